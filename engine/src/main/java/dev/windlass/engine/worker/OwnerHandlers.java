package dev.windlass.engine.worker;

import dev.windlass.api.LoopContext;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.InputWindows;
import dev.windlass.engine.backup.BackupCalls;
import dev.windlass.engine.backup.LayoutMark;
import dev.windlass.engine.backup.Page;
import dev.windlass.engine.backup.Pager;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.ingest.FindInput;
import dev.windlass.engine.ingest.FindLatest;
import dev.windlass.engine.ingest.GroupJudge;
import dev.windlass.engine.ingest.InputLog;
import dev.windlass.engine.ingest.Intake;
import dev.windlass.engine.ingest.ReadInput;
import dev.windlass.engine.ingest.ReadOrdered;
import dev.windlass.engine.ingest.ReadTurn;
import dev.windlass.engine.ingest.Submit;
import dev.windlass.engine.ingest.Submits;
import dev.windlass.engine.ingest.TakePlace;
import dev.windlass.engine.memory.CallMemory;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.protocol.ClusterView;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Origin;
import dev.windlass.engine.protocol.Shape;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.read.AnswerSizes;
import dev.windlass.engine.read.Ask;
import dev.windlass.engine.read.PartitionRows;
import dev.windlass.engine.read.QueryTurns;
import dev.windlass.engine.replica.Follow;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.wire.Callers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/** Answers the requests that go to a partition's owner. */
final class OwnerHandlers {
    /** About the memory of the fiber that answers. */
    private static final int CALL_BYTES = 2 << 10;

    /**
     * How many partitions answer a query at once, for each core. It is enough to keep the threads busy while the next
     * waiting request wakes up.
     */
    private static final int PARTITIONS_AT_ONCE_PER_CORE = 4;

    /** The share of the memory for answers that waiting requests may take. The rest is for those being answered. */
    private static final double WAITING_SHARE = 0.5;

    private final NodeContext node;
    private final ClusterView view;
    private final OwnedPartitions partitions;
    private final BooleanSupplier attemptIsReady;
    /**
     * Limits the reads for exports and backups that run at once, so that few of their pages are in the heap, and other
     * reads find a thread.
     */
    private final Permits bulkReads;

    private final QueryTurns turns;
    private final AnswerSizes sizes;

    private OwnerHandlers(NodeContext node, OwnedPartitions partitions, BooleanSupplier attemptIsReady) {
        this.node = node;
        this.view = node.view();
        this.partitions = partitions;
        this.attemptIsReady = attemptIsReady;
        this.sizes = new AnswerSizes(node);
        int cores = node.platform().scheduler().cores();
        this.bulkReads = new Permits(node.fibers(), cores);
        this.turns = new QueryTurns(node.fibers(), PARTITIONS_AT_ONCE_PER_CORE * cores, (long)
                (WAITING_SHARE * node.memory().limitBytes(Use.ANSWERS)));
    }

    static void open(NodeContext node, OwnedPartitions partitions, BooleanSupplier attemptIsReady) {
        OwnerHandlers handlers = new OwnerHandlers(node, partitions, attemptIsReady);
        Intake intake = new Intake(node, partitions.admission().outstanding());
        node.rpc().serveThrough(request -> intake.enter(List.of(request)), Submit.class, (request, room) -> {
            intake.awaitRoom(List.of(request), room);
            return handlers.inputOf(request.partition()).submit(request.submission());
        });
        GroupJudge groups = new GroupJudge(node, partitions::openInput);
        node.rpc().serveThrough(request -> intake.enter(request.all()), Submits.class, (request, room) -> {
            intake.awaitRoom(request.all(), room);
            return groups.answer(request);
        });
        node.rpc()
                .serve(
                        ReadTurn.class,
                        request -> handlers.inputOf(request.partition()).stateOf(request.key()));
        node.rpc()
                .serve(
                        ReadOrdered.class,
                        request -> handlers.bulkReads.call(() ->
                                handlers.inputOf(LoopContext.ORDERED_PARTITION).read(request)));
        node.rpc()
                .serve(
                        TakePlace.class,
                        _ -> handlers.inputOf(LoopContext.ORDERED_PARTITION).takePlace());
        node.rpc()
                .serveThrough(
                        request -> handlers.roomFor(request.covering()),
                        FindInput.class,
                        (request, _) -> handlers.findInput(request));
        node.rpc()
                .serveThrough(
                        request -> handlers.roomFor(request.covering()),
                        FindLatest.class,
                        (request, _) -> handlers.findLatest(request));
        node.rpc().serve(ReadInput.class, request -> handlers.bulkReads.call(() -> handlers.readInput(request)));
        node.rpc()
                .serve(
                        Follow.class,
                        follow -> partitions
                                .restored(follow.partition(), Partition::state)
                                .addFollower(follow.follower()));
        node.rpc().serveThrough(handlers::reserveFor, Ask.class, handlers::answer);
        node.rpc()
                .serve(
                        BackupCalls.ReadPage.class,
                        request -> handlers.bulkReads.call(() -> handlers.readPage(request)));
        node.rpc().serve(BackupCalls.LoadPage.class, handlers::loadPage);
    }

    /**
     * Reserves memory for a request. An export's is never refused, since exports are few, and each has one round of
     * questions under way for each of its streams.
     */
    private Reservation reserveFor(Ask ask) {
        long bytes = CALL_BYTES
                + node.memory()
                        .sizeOf(ask.requests().stream().map(PartitionRows::rows).toList());
        if (!ask.bulk()) {
            return node.memory().reserve(Use.ANSWERS, bytes);
        }
        Reservation room = node.memory().openGauge(Use.EXPORTS);
        room.resize(bytes);
        return room;
    }

    private InputLog inputOf(int partition) {
        InputLog log = partitions.restored(partition, Partition::input);
        if (!view.isInContact()) {
            throw EngineException.unavailable("Node " + node.id() + " is not in contact with a coordinator");
        }
        return log;
    }

    /**
     * Counts a request's memory. It is never refused, since a backlog that fills the node is just what it asks about.
     */
    private Reservation roomFor(Rows covering) {
        Reservation room = node.memory().openGauge(Use.INPUT);
        room.resize(2 * node.memory().sizeOf(covering));
        return room;
    }

    private InputWindows findInput(FindInput request) {
        partitions.admission().screening().require(request.screening());
        partitions.requireEpoch(request.epoch());
        return request.answer(
                node,
                Arrays.stream(request.partitions()).mapToObj(this::inputOf).toList());
    }

    private FindLatest.Found findLatest(FindLatest request) {
        partitions.requireEpoch(request.epoch());
        return request.answer(
                node,
                Arrays.stream(request.partitions()).mapToObj(this::inputOf).toList());
    }

    private ReadInput.Page readInput(ReadInput request) {
        partitions.requireEpoch(request.epoch());
        Origin origin = view.progress().origin();
        if (origin != null && request.window() <= origin.window()) {
            throw EngineException.noLongerKept(request.window());
        }
        return partitions.restored(request.partition(), Partition::input).read(request);
    }

    private Page readPage(BackupCalls.ReadPage request) {
        partitions.requireEpoch(request.epoch());
        CarriedState state = partitions
                .restored(request.partition(), owned -> owned.stateAsOf(request.window()))
                .state();
        LayoutMark mark = LayoutMark.of(Shape.of(node.settings(), node.catalog().job()));
        long position = mark.removedFrom(request.position());
        return mark.addedTo(node.fibers().compute(() -> Pager.read(node, state, request.window(), position)));
    }

    /**
     * Loads a page of a backup. It is refused until this node's attempt is ready, because one that began before the
     * restore first rolls everything back.
     */
    private BackupCalls.Wanted loadPage(BackupCalls.LoadPage request) {
        Loader loader =
                partitions.restored(request.partition(), Partition::state).loader();
        Origin origin = view.progress().origin();
        if (origin == null || !view.progress().comesFrom(request.backup()) || !attemptIsReady.getAsBoolean()) {
            throw EngineException.unavailable("Node " + node.id() + " is not ready for the restore yet");
        }
        return new BackupCalls.Wanted(loader.load(origin.window(), request.page()));
    }

    /** Answers a query. A brief one skips the line of {@link QueryTurns}, since it costs less than queueing would. */
    private Ask.Answers answer(Ask ask, Reservation request) {
        Query query = node.catalog().requireQuery(ask.query());
        if (ask.bulk()) {
            return bulkReads.call(() -> gather(begin(ask, query, request, () -> {})));
        }
        if (query.handler() instanceof Query.BriefHandler) {
            return gather(begin(ask, query, request, () -> {}));
        }
        // While this request waits in line, let another be the oldest reservation, which may pass the limit on memory.
        request.stepAside();
        List<CompletableFuture<PartitionRows>> answers;
        try (QueryTurns.Turn turn = turns.await(ask, request.bytes())) {
            request.rejoin();
            answers = begin(ask, query, request, turn::noteAnswered);
            // Give up the place after a while even if the query goes on, or all others of its kind would be refused
            // until its end.
            node.fibers()
                    .awaitDone(
                            CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)),
                            TimeLimits.RESEND_MILLIS);
        }
        return gather(answers);
    }

    private Ask.Answers gather(List<CompletableFuture<PartitionRows>> answers) {
        return new Ask.Answers(node.fibers().awaitAll(answers));
    }

    private List<CompletableFuture<PartitionRows>> begin(
            Ask ask, Query query, Reservation room, Runnable afterEachPartition) {
        CallMemory memory = new CallMemory(room);
        memory.take(room.bytes());
        sizes.awaitRoom(memory, ask.query(), ask.requests());
        LongPredicate heardWithin = Callers.current();
        BooleanSupplier callerWaits = () -> heardWithin.test(TimeLimits.RESEND_MILLIS);
        List<CompletableFuture<PartitionRows>> answers = new ArrayList<>();
        for (PartitionRows request : ask.requests()) {
            partitions
                    .replicas()
                    .queriesOf(request.partition(), ask.window(), ask.epoch())
                    .ifPresent(queue -> answers.add(queue.answer(query, request.rows(), ask.window(), callerWaits)
                            .thenApply(rows -> {
                                afterEachPartition.run();
                                memory.take(sizes.measure(ask.query(), List.of(request), List.of(rows)));
                                return new PartitionRows(request.partition(), rows);
                            })));
        }
        return answers;
    }
}
