package dev.windlass.engine.read;

import dev.windlass.api.Keys;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.protocol.Followers;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.wire.Message;
import dev.windlass.engine.wire.Rpc;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The fast way to {@linkplain PublishedWindow#follow follow} a row: each node takes it as far as its own copies go, and sends it
 * straight on to a holder of the next partition. Nothing here waits or retries. At any obstacle the row goes back as it is, to be
 * taken further by calls. Any thread may use this.
 */
public final class Walks {
    /** Ends a walk that goes round in circles after its caller has gone. */
    private static final int MAX_STEPS = 64;

    /** A larger row would hold up the small messages that share its lane. */
    private static final int MAX_ROW_BYTES = 64 << 10;

    private final NodeContext node;
    private final LocalCopies copies;
    private final Holders holders;
    private final Ticker ticker;
    private final Map<Long, UnderWay> underWay = new ConcurrentHashMap<>();

    /** Starts at random, so that the end of an earlier process's walk matches none. */
    private final AtomicLong nextNumber;

    /** What stays the same during a walk. The epoch is as in {@link Ask}. */
    public record Route(int origin, long number, long epoch, long window, String query) {}

    /** Brings a row to a holder of the partition that it names. */
    public record Walk(Route route, int steps, Rows row) implements Message {}

    /** Brings a row back to its origin. */
    public record Walked(long number, Rows row) implements Message {}

    private record UnderWay(long startedAt, Rows start, CompletableFuture<Rows> result) {}

    Walks(NodeContext node, LocalCopies copies, Holders holders) {
        this.node = node;
        this.copies = copies;
        this.holders = holders;
        this.nextNumber = new AtomicLong(node.fibers().random().nextLong());
        this.ticker = new Ticker(node.fibers(), this::giveUpLateWalks, () -> !underWay.isEmpty());
        node.rpc().serveNoticesAside(Walk.class, (_, walk) -> goOn(walk, /* mayForward= */ false));
        node.rpc().serveNoticesAside(Walked.class, (_, walked) -> end(walked));
    }

    /** Returns the row as far as it has got. */
    CompletableFuture<Rows> walk(long window, long epoch, String query, Rows start) {
        Route route = new Route(node.id(), nextNumber.getAndIncrement(), epoch, window, query);
        CompletableFuture<Rows> result = new CompletableFuture<>();
        underWay.put(route.number(), new UnderWay(node.fibers().now(), start, result));
        ticker.wake();
        goOn(new Walk(route, 0, start), /* mayForward= */ true);
        return result;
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
                    .answer(query.get(), walk.row(), route.window())
                    .whenComplete((answer, _) -> afterStep(walk, answer));
            return;
        }
        int holder = holders.first(partition);
        if (mayForward && holder != Followers.NOBODY && holder != node.id()) {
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
        UnderWay walk = underWay.remove(walked.number());
        if (walk != null) {
            walk.result().complete(walked.row());
        }
    }

    private void giveUpLateWalks() {
        long now = node.fibers().now();
        underWay.forEach((number, walk) -> {
            if (now - walk.startedAt() >= Rpc.LATE_MILLIS) {
                end(new Walked(number, walk.start()));
            }
        });
    }
}
