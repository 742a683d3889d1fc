package dev.windlass.engine.read;

import dev.windlass.api.Keys;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Requester;
import dev.windlass.engine.protocol.Followers;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.wire.Message;
import dev.windlass.engine.wire.Rpc;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * {@linkplain PublishedWindow#follow Follows} rows. Each node takes a row as far as its own copies go, and sends it straight on to a
 * holder of the next partition, without a fiber. Nothing on that way waits or retries. At any obstacle the row goes back as it is,
 * and its origin takes it further by calls. Any thread may use this.
 */
public final class Walks {
    /** Ends a walk that goes round in circles after its caller has gone. */
    private static final int MAX_STEPS = 64;

    /** A larger row would hold up the small messages that share its lane. */
    private static final int MAX_ROW_BYTES = 64 << 10;

    private static final int MAX_LATE_NODES = 8;

    /** On a busy node all walks are slow, and repeating them by calls would make it busier. */
    private static final int LATE_AFTER_USUAL_TIMES = 4;

    private static final double WEIGHT_OF_LAST_WALK = 1.0 / 32;

    /** A walk that took longer has met a pause, and says nothing about how long to wait for the next. */
    private static final long MAX_USUAL_MILLIS = 4 * Rpc.LATE_MILLIS;

    private final NodeContext node;
    private final LocalCopies copies;
    private final Holders holders;
    private final Ticker ticker;
    private final Map<Long, UnderWay> underWay = new ConcurrentHashMap<>();

    /** Starts at random, so that the end of an earlier process's walk matches none. */
    private final AtomicLong nextNumber;

    /** How long the last few dozen walks took that came back. Updates race, which an estimate can bear. */
    private volatile double usualMillis;

    /**
     * What stays the same during a walk. The epoch is as in {@link Ask}.
     *
     * @param late nodes that have not answered the origin. Those on the way get no answers, and so cannot notice that.
     */
    public record Route(int origin, long number, long epoch, long window, String query, int[] late) {}

    /** Brings a row to a holder of the partition that it names. */
    public record Walk(Route route, int steps, Rows row) implements Message {}

    /** Brings a row back to its origin. */
    public record Walked(long number, Rows row) implements Message {}

    private static final class UnderWay {
        final Route route;
        final Query query;
        final Rows start;
        final long startedAt;
        final CompletableFuture<Rows> result = new CompletableFuture<>();
        final AtomicBoolean isCalling = new AtomicBoolean();

        UnderWay(Route route, Query query, Rows start, long startedAt) {
            this.route = route;
            this.query = query;
            this.start = start;
            this.startedAt = startedAt;
        }
    }

    Walks(NodeContext node, LocalCopies copies, Holders holders) {
        this.node = node;
        this.copies = copies;
        this.holders = holders;
        this.nextNumber = new AtomicLong(node.fibers().random().nextLong());
        this.ticker = new Ticker(node.fibers(), this::repeatLateWalks, () -> !underWay.isEmpty());
        node.rpc().serveNoticesAside(Walk.class, (_, walk) -> goOn(walk, /* mayForward= */ false));
        node.rpc().serveNoticesAside(Walked.class, (_, walked) -> end(walked));
    }

    CompletableFuture<Rows> follow(long window, long epoch, Query query, Rows start) {
        int[] late = node.rpc()
                .lateNodes()
                .filter(other -> !node.view().isDown(other))
                .limit(MAX_LATE_NODES)
                .toArray();
        Route route = new Route(node.id(), nextNumber.getAndIncrement(), epoch, window, query.name(), late);
        UnderWay walk = new UnderWay(route, query, start, node.fibers().now());
        underWay.put(route.number(), walk);
        ticker.wake();
        goOn(new Walk(route, 0, start), /* mayForward= */ true);
        return walk.result;
    }

    /** A row that was sent here in vain is not forwarded, since two nodes could then pass it to and fro. */
    private void goOn(Walk walk, boolean mayForward) {
        Route route = walk.route();
        int partition = Keys.addressPartition(walk.row().get(0, 0));
        Optional<Query> query = node.catalog().query(route.query());
        if (partition < 0
                || partition >= node.settings().partitions()
                || walk.steps() == MAX_STEPS
                || query.isEmpty()) {
            sendBack(walk);
            return;
        }
        Optional<QueryQueue> queue = copies.queriesOf(partition, route.window(), route.epoch());
        if (queue.isPresent()) {
            var _ = queue.get()
                    .answerSoonest(query.get(), walk.row(), route.window())
                    .whenComplete((answer, _) -> afterStep(walk, answer));
            return;
        }
        int holder = holders.first(partition);
        if (mayForward
                && holder != Followers.NOBODY
                && holder != node.id()
                && Arrays.stream(route.late()).noneMatch(late -> late == holder)) {
            node.rpc().tell(holder, walk);
        } else {
            sendBack(walk);
        }
    }

    /** After a failure there is no answer. The origin then asks again with a call, and gets the reason. */
    private void afterStep(Walk walk, @Nullable Rows answer) {
        if (answer != null && answer.size() == 1 && answer.encodedBytes() <= MAX_ROW_BYTES) {
            goOn(new Walk(walk.route(), walk.steps() + 1, answer), /* mayForward= */ true);
        } else {
            sendBack(walk);
        }
    }

    private void sendBack(Walk walk) {
        node.rpc().tell(walk.route().origin(), new Walked(walk.route().number(), walk.row()));
    }

    private void end(Walked walked) {
        UnderWay walk = underWay.get(walked.number());
        if (walk == null) {
            return;
        }
        long tookMillis = node.fibers().now() - walk.startedAt;
        if (tookMillis <= MAX_USUAL_MILLIS) {
            double usual = usualMillis;
            usualMillis = usual + WEIGHT_OF_LAST_WALK * (tookMillis - usual);
        }
        if (walked.row().get(0, 0) == PublishedWindow.END) {
            underWay.remove(walked.number());
            walk.result.complete(walked.row());
        } else {
            goOnByCalls(walk, walked.row());
        }
    }

    /** A late row may still come back first. */
    private void repeatLateWalks() {
        double dueBefore = node.fibers().now() - Math.max(Rpc.LATE_MILLIS, LATE_AFTER_USUAL_TIMES * usualMillis);
        for (UnderWay walk : underWay.values()) {
            if (walk.startedAt <= dueBefore) {
                goOnByCalls(walk, walk.start);
            }
        }
    }

    private void goOnByCalls(UnderWay walk, Rows from) {
        if (walk.isCalling.compareAndSet(false, true)) {
            var _ = node.fibers().begin(() -> call(walk, from)).whenComplete((end, failure) -> {
                underWay.remove(walk.route.number());
                var _ = failure == null ? walk.result.complete(end) : walk.result.completeExceptionally(failure);
            });
        }
    }

    private Rows call(UnderWay walk, Rows from) {
        Route route = walk.route;
        Rows row = from;
        while (row.get(0, 0) != PublishedWindow.END && !walk.result.isDone()) {
            int partition = walk.query
                    .routing()
                    .partitionOf(row.get(0, 0), node.settings().partitions());
            Ask ask = new Ask(
                    route.epoch(),
                    route.window(),
                    route.query(),
                    List.of(new PartitionRows(partition, row)),
                    false,
                    Ask.rankOf(node.id(), route.number()));
            row = new Scatter(node, holders, ask, requesterOf(walk.query), (_, _) -> {})
                    .run()
                    .getFirst();
        }
        return row;
    }

    /** Nobody tells a walk that its client has left. A brief step that takes long is stuck, so it is given up. */
    private Requester requesterOf(Query query) {
        long until = node.fibers().now() + node.router().patienceMillis();
        return () -> {
            if (query.handler() instanceof Query.BriefHandler && node.fibers().now() >= until) {
                throw EngineException.unavailable("No node has answered query '" + query.name() + "' in time");
            }
        };
    }
}
