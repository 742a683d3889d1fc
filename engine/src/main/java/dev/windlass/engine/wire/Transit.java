package dev.windlass.engine.wire;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Network;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Times a call in the bulk lane, and leaves out the time that its request and its answer spend in the network.
 *
 * <p>Neither end can see what waits in the buffers between them. But a connection keeps its order, so once a small
 * {@link Chaser} has been there and back, all that was sent before it has arrived or is lost. One chaser starts the
 * node's time to answer, and a second, sent when that is up, shows that no answer is on its way. A chaser that
 * overtakes, as after a new connection, only ends a call early.
 */
final class Transit {
    /** The first {@link Chaser} is sent after this long. Most calls have ended by then, and so need none. */
    private static final long FIRST_CHASE_MILLIS = 400;

    /** How often a node that is still serving a call hears that its caller waits. */
    private static final long REMINDER_MILLIS = 1_000;

    private final Fibers fibers;
    private final long timeoutMillis;
    private final LongSupplier heardAt;
    private final Consumer<CompletableFuture<Record>> chase;
    private final long startedAt;
    private long chaseAt;
    private boolean requestIsThrough;
    private @Nullable CompletableFuture<Record> back;

    /**
     * A small request that follows a call on the same connection, and is answered at once. A refusal from a release
     * that does not know it serves just as well.
     */
    record Chaser(@Nullable Long call) implements Request<Back> {
        @Override
        public Network.Lane lane() {
            return Network.Lane.BULK;
        }
    }

    /**
     * The answer to a {@link Chaser}. {@code serving} tells whether the node is still working on the call that it
     * names.
     */
    record Back(boolean serving) {}

    /**
     * Starts timing a call.
     *
     * @param heardAt tells when the node last answered a ping
     * @param chase sends a chaser, whose answer completes the future
     */
    Transit(Fibers fibers, long timeoutMillis, LongSupplier heardAt, Consumer<CompletableFuture<Record>> chase) {
        this.fibers = fibers;
        this.timeoutMillis = timeoutMillis;
        this.heardAt = heardAt;
        this.chase = chase;
        this.startedAt = fibers.now();
        this.chaseAt = startedAt + FIRST_CHASE_MILLIS;
    }

    /** Tells whether to give up, and sends a chaser if one is due. Call it regularly, once the request has been sent. */
    boolean isOverdue() {
        long now = fibers.now();
        if (now - Math.max(startedAt, heardAt.getAsLong()) >= timeoutMillis) {
            return true;
        }
        if (back != null && back.isDone()) {
            boolean serving =
                    back.state() == Future.State.SUCCESS && back.resultNow() instanceof Back(boolean still) && still;
            if (requestIsThrough && !serving) {
                return true;
            }
            requestIsThrough = true;
            back = null;
            chaseAt = now + (serving ? REMINDER_MILLIS : timeoutMillis - FIRST_CHASE_MILLIS);
        }
        // Send a chaser only to a node that answers pings. They would only pile up on the way to a silent one.
        if (now >= chaseAt && heardAt.getAsLong() >= startedAt) {
            back = back == null ? new CompletableFuture<>() : back;
            chase.accept(back);
            // Send it again soon, since a chaser can be lost too.
            chaseAt = now + Rpc.PING_MILLIS;
        }
        return false;
    }
}
