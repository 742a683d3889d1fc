package dev.windlass.engine.ingest;

import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.engine.BatchArrival;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.KeyState;
import dev.windlass.engine.Requester;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.fiber.TurnQueue;
import dev.windlass.engine.memory.CallMemory;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Senders;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.wire.Message;
import dev.windlass.engine.writers.WriterRelay;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes a client's submissions to the owners of their keys. Its methods are for threads that are not fibers. */
public final class Gateway {
    private static final int MAX_LOST_PLACES = 3;

    private final NodeContext node;
    private final Outstanding outstanding;
    private final Admission admission;
    private final Forwarder forwarder;
    private final TurnQueue turns;
    private final WriterRelay writers;

    /**
     * Tells a key's owner that its batch was refused unread. The owner knows the batch's window if it has refused it
     * before, and will see its retry.
     */
    record RefusedUnread(String key, @Nullable BegunEarlier moment) implements Message {}

    /**
     * Tells a key's owner when a refused batch began to arrive. Windows that were not due then must wait for it, even
     * if they were due at the refusal.
     */
    record BegunEarlier(String key, long term, long sequence, long firstNotDue) implements Message {
        static BegunEarlier of(String key, Outstanding.Beginning begun) {
            return new BegunEarlier(key, begun.since().term(), begun.since().sequence(), begun.firstNotDue());
        }
    }

    public Gateway(NodeContext node, Admission admission, WriterRelay writers) {
        this.node = node;
        this.admission = admission;
        this.writers = writers;
        this.outstanding = admission.outstanding();
        this.forwarder = new Forwarder(node, admission.credit());
        this.turns = new TurnQueue(node.fibers());
        node.rpc().serveNotices(RefusedUnread.class, (_, notice) -> {
            outstanding.noteUnread(notice.key());
            Optional.ofNullable(notice.moment()).ifPresent(this::backdate);
        });
        node.rpc().serveNotices(BegunEarlier.class, (_, notice) -> backdate(notice));
    }

    private void backdate(BegunEarlier notice) {
        outstanding.backdate(
                notice.key(),
                new Outstanding.Beginning(new Refusals.Since(notice.term(), notice.sequence()), notice.firstNotDue()));
    }

    public Verdict submit(Submission submission) {
        return submit(new Outstanding.Call(), submission, submission.records(), Senders.PLAIN);
    }

    /**
     * Submits an ordered submission after reserving its {@linkplain Places place in the order}, so that it cannot
     * overtake its client's later requests.
     */
    public Verdict submitWhileAwaited(Submission ordered) {
        for (int lost = 0; lost < MAX_LOST_PLACES; lost++) {
            long place = node.fibers().enter(() -> node.router().withPlan(TimeLimits.ROUTING_MILLIS, this::takePlace));
            Requester.requireCurrentWaiting();
            try {
                return submit(ordered.inPlace(place));
            } catch (EngineException e) {
                if (e.reason() != EngineException.Reason.TURN_PASSED) {
                    throw e;
                }
            }
        }
        throw EngineException.unavailable(
                "The change was dropped, because later changes or windows kept overtaking it. Give it an idempotency key");
    }

    private long takePlace(Plan plan) {
        int partition = LoopContext.ORDERED_PARTITION;
        return node.rpc()
                .call(
                        plan.owners()[partition],
                        new TakePlace(),
                        TimeLimits.RESEND_MILLIS,
                        () -> node.view().plan().ownedSince()[partition] == plan.ownedSince()[partition])
                .place();
    }

    public KeyState stateOf(String key) {
        ReadTurn request = new ReadTurn(partitionOf(key), key);
        return node.fibers().enter(() -> node.router().callOwner(request.partition(), request));
    }

    /** Notes a batch's first byte. {@code check} throws for a submission that must not go on. It does not block. */
    public BatchArrival expect(String key, Consumer<Submission> check) {
        Outstanding.Call call = new Outstanding.Call();
        turns.add(() -> outstanding.begin(call));
        return new BatchArrival() {
            private @Nullable Rows read;
            private String writer = Senders.PLAIN;
            private Runnable endWritersCall = () -> {};

            @Override
            public void noteWriter(String name) {
                writer = name;
                endWritersCall = beginCallOf(name);
            }

            @Override
            public void noteRead(Rows records) {
                read = records;
            }

            @Override
            public int[] ownPartitions() {
                return IntStream.range(0, node.settings().partitions())
                        .filter(Gateway.this::isOwn)
                        .toArray();
            }

            @Override
            public Verdict submit(Submission submission) {
                check.accept(submission);
                return Gateway.this.submit(call, submission, read == null ? submission.records() : read, writer);
            }

            @Override
            public CompletableFuture<Verdict> begin(Submission submission) {
                check.accept(submission);
                return Gateway.this.begin(call, submission, read == null ? submission.records() : read, writer);
            }

            @Override
            public void turnAway(EngineException refusal) {
                Rows records = Objects.requireNonNull(read);
                Submission unsent = new Submission(key, 0, records, new byte[0]);
                long[] windows = Part.windowsOf(records, node.settings());
                var _ = node.fibers()
                        .join(inTurn(() -> outstanding.during(
                                call, unsent, records, windows, () -> CompletableFuture.failedFuture(refusal))));
            }

            @Override
            public void close() {
                endWritersCall.run();
                endWritersCall = () -> {};
                turns.add(() -> outstanding.endArrival(call).ifPresent(begun -> tellBegun(key, begun)));
            }
        };
    }

    /** Keeps a named writer from lapsing until the result is run. Neither step blocks. */
    public Runnable beginCallOf(String writer) {
        turns.add(() -> writers.beginCall(writer));
        return () -> turns.add(() -> writers.endCall(writer));
    }

    private Verdict submit(Outstanding.Call arrival, Submission submission, Rows read, String writer) {
        Supplier<Verdict> call = () -> node.fibers().join(begin(arrival, submission, read, writer));
        // A batch that stays in this node is not copied for the network, and {@link Intake} counts its rows. So do not
        // count them twice.
        return CallMemory.current()
                .filter(_ -> isOwn(partitionOf(submission.key())))
                .map(memory -> memory.without(2 * node.memory().sizeOf(submission.records()), call))
                .orElseGet(call);
    }

    private CompletableFuture<Verdict> begin(
            Outstanding.Call arrival, Submission submission, Rows read, String writer) {
        int partition = partitionOf(submission.key());
        // Ordered records have no time yet, and so cannot be late.
        long[] windows = Submission.isOrdered(submission.key()) ? new long[0] : Part.windowsOf(read, node.settings());
        return inTurn(() -> {
            arrival.hasMark = writers.markOf(writer).isPresent();
            return outstanding.during(
                    arrival, submission, read, windows, () -> forward(writer, partition, submission, windows));
        });
    }

    private CompletableFuture<Verdict> inTurn(Supplier<CompletableFuture<Verdict>> call) {
        CompletableFuture<CompletableFuture<Verdict>> begun = new CompletableFuture<>();
        turns.add(() -> begun.complete(call.get()));
        return begun.thenCompose(verdict -> verdict);
    }

    private CompletableFuture<Verdict> forward(String writer, int partition, Submission submission, long[] windows) {
        long startedAt = node.fibers().now();
        // Keep the window of the writer's mark open only if the batch names no window itself. A writer of several
        // streams does name one, since if all its batches had the priority of its mark's window, they would crowd out
        // the one that matters.
        Optional<Long> mark = submission.heldTime() == null ? writers.markOf(writer) : Optional.empty();
        Submission held = mark.map(submission::holding).orElse(submission);
        boolean isNamed = !writer.equals(Senders.PLAIN) && windows.length > 0;
        return forwarder.send(new Submit(partition, isNamed ? held.namingAWriter() : held), verdict -> {
            if (isNamed && !verdict.repeated() && !writers.isSurelyRegistered(writer)) {
                BatchAge.ofAccepted(List.of(submission.records()), verdict).ifPresent(outstanding::noteNewBatch);
            }
            if (!verdict.repeated() && addsRecords(submission, windows, verdict)) {
                // Date the acceptance in the middle of the call, so that it is ordered correctly with a
                // writer's mark that comes just before or just after.
                admission.noteAccepted(
                        writer, node.view().clusterTime() - (node.fibers().now() - startedAt) / 2);
            }
        });
    }

    /**
     * Tells whether a verdict has accepted any records. An ordered submission, such as a change of tags, has no windows
     * and so does not count. So it does not end the protection of a writer that is kept for as long as it is the only
     * sender.
     */
    private boolean addsRecords(Submission submission, long[] windows, Verdict verdict) {
        for (long window : windows) {
            long time = node.settings().startOf(window);
            if (verdict.accepts(time) || (submission.restamps() && verdict.acceptsRestamped(time))) {
                return submission.records().size() > 0;
            }
        }
        return false;
    }

    /** Notes that the batch with this key has been turned away before it was read. It does not block. */
    public void noteRefusedUnread(String key) {
        node.fibers()
                .spawn(() -> node.rpc()
                        .tell(keeperOf(key), new RefusedUnread(key, BegunEarlier.of(key, outstanding.noteHandedOn()))));
    }

    /** Notes that a batch has been turned away of which nothing is known. It does not block. */
    public void noteTurnedAway() {
        node.fibers().runInTurn(outstanding::noteTurnedAway);
    }

    private void tellBegun(String key, Outstanding.Beginning begun) {
        node.fibers().spawn(() -> node.rpc().tell(keeperOf(key), BegunEarlier.of(key, begun)));
    }

    private boolean isOwn(int partition) {
        Plan plan = node.view().plan();
        return plan.epoch() > 0 && plan.owners()[partition] == node.id();
    }

    /** Returns the owner of a key's partition, or this node if it cannot reach that owner. */
    private int keeperOf(String key) {
        Plan plan = node.view().plan();
        int owner = plan.epoch() == 0 ? node.id() : plan.owners()[partitionOf(key)];
        return node.rpc().isSilent(owner) ? node.id() : owner;
    }

    private int partitionOf(String key) {
        return Submit.partitionOf(key, node.settings().partitions());
    }
}
