package dev.windlass.engine.wire;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Network;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Times a call in the bulk lane, and leaves out the time that its request and its answer spend on the line.
 *
 * <p>Neither end can see what waits in the buffers between them. But a connection keeps its order, so once a small
 * {@link Chaser} has been there and back, all that was sent before it has arrived or is lost. One chaser starts the node's time
 * to answer, and a second, sent when that is up, shows that no answer is on its way. One that overtakes only ends a call early.
 */
final class Transit {
    /** Most calls have ended by then, and so cost no chaser. */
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

    /** It is answered at once. The refusal of a release that does not know it does as well. */
    record Chaser(@Nullable Long call) implements Request<Back> {
        @Override
        public Network.Lane lane() {
            return Network.Lane.BULK;
        }
    }

    /** {@code serving} tells whether the node is still at the call that the chaser names. */
    record Back(boolean serving) {}

    /**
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
        // Chasers would only pile up on the way to a silent node.
        if (now >= chaseAt && heardAt.getAsLong() >= startedAt) {
            back = back == null ? new CompletableFuture<>() : back;
            chase.accept(back);
            // A chaser can be lost too.
            chaseAt = now + Rpc.PING_MILLIS;
        }
        return false;
    }
}
