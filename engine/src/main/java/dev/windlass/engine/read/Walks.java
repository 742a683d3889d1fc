package dev.windlass.engine.read;

import dev.windlass.api.Keys;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.wire.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The fast way to {@linkplain PublishedWindow#follow follow} a row: each owner sends it straight on to the next, without
 * a fiber. Nothing here waits or retries. At any obstacle the row goes back as it is, to be taken further by calls.
 */
public final class Walks {
    /** After this, the row is taken to be lost. */
    private static final long PATIENCE_MILLIS = 400;

    /** Ends a walk that goes round in circles after its caller has gone. */
    private static final int MAX_STEPS = 64;

    /** A larger row would hold up the small messages that share its lane. */
    private static final int MAX_ROW_BYTES = 64 << 10;

    private final NodeContext node;
    private final Queues queues;
    private final Map<Long, CompletableFuture<Rows>> underWay = new HashMap<>();

    /** Starts at random, so that the end of an earlier process's walk matches none. */
    private long nextNumber;

    /** This node's partitions. */
    public interface Queues {
        /** Returns a partition's queue if its state is here, and holds a window that was published by an epoch. */
        Optional<QueryQueue> readable(int partition, long epoch, long window);
    }

    /** What stays the same during a walk. The epoch is as in {@link Ask}. */
    public record Route(int origin, long number, long epoch, long window, String query) {}

    /** Brings a row to the owner of the partition that it names. It gets no answer. */
    public record Walk(Route route, int steps, Rows row) implements Request<Request.Done> {}

    /** Brings a row back to its origin. It gets no answer. */
    public record Walked(long number, Rows row) implements Request<Request.Done> {}

    Walks(NodeContext node, Queues queues) {
        this.node = node;
        this.queues = queues;
        this.nextNumber = node.platform().scheduler().random().nextLong();
        node.rpc().serveAtOnce(Walk.class, walk -> {
            step(walk);
            return new Request.Done();
        });
        node.rpc().serveAtOnce(Walked.class, walked -> {
            end(walked);
            return new Request.Done();
        });
    }

    /** Returns the row as far as it has got. This is for threads that are not fibers. */
    Rows walk(long window, String query, Rows row) {
        node.fibers().requireOutsideFibers();
        CompletableFuture<Rows> result = new CompletableFuture<>();
        node.fibers().runInTurn(() -> start(window, query, row, result));
        return result.join();
    }

    private void start(long window, String query, Rows row, CompletableFuture<Rows> result) {
        if (!node.view().isInContact()) {
            result.complete(row);
            return;
        }
        Route route = new Route(node.id(), nextNumber++, node.view().plan().epoch(), window, query);
        underWay.put(route.number(), result);
        sendOn(new Walk(route, 0, row));
        CompletableFuture<Void> timer = node.platform().scheduler().timer(PATIENCE_MILLIS);
        var _ = timer.thenRun(() -> node.fibers().runInTurn(() -> end(new Walked(route.number(), row))));
        var _ = result.thenRun(() -> timer.cancel(false));
    }

    private void sendOn(Walk walk) {
        int[] owners = node.view().plan().owners();
        int partition = partitionOf(walk);
        if (partition < 0 || partition >= owners.length || walk.steps() == MAX_STEPS) {
            sendBack(walk);
        } else if (owners[partition] == node.id()) {
            step(walk);
        } else {
            node.rpc().tell(owners[partition], walk);
        }
    }

    private void step(Walk walk) {
        Route route = walk.route();
        Optional<QueryQueue> queue = queues.readable(partitionOf(walk), route.epoch(), route.window());
        Optional<Query> query = node.catalog().query(route.query());
        if (queue.isEmpty() || query.isEmpty()) {
            sendBack(walk);
            return;
        }
        var _ = queue.get()
                .answer(query.get(), walk.row(), route.window())
                .whenComplete((answer, _) -> node.fibers().runInTurn(() -> goOn(walk, answer)));
    }

    /** After a failure there is no answer. The origin then asks again with a call, and gets the reason. */
    private void goOn(Walk walk, @Nullable Rows answer) {
        if (answer != null && answer.size() == 1 && answer.encodedBytes() <= MAX_ROW_BYTES) {
            sendOn(new Walk(walk.route(), walk.steps() + 1, answer));
        } else {
            sendBack(walk);
        }
    }

    private void sendBack(Walk walk) {
        Walked walked = new Walked(walk.route().number(), walk.row());
        if (walk.route().origin() == node.id()) {
            end(walked);
        } else {
            node.rpc().tell(walk.route().origin(), walked);
        }
    }

    private void end(Walked walked) {
        CompletableFuture<Rows> result = underWay.remove(walked.number());
        if (result != null) {
            result.complete(walked.row());
        }
    }

    /** Is negative for {@link PublishedWindow#END}. */
    private static int partitionOf(Walk walk) {
        return Keys.addressPartition(walk.row().get(0, 0));
    }
}
