package dev.windlass.client;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** How long one attempt waits for a node that sends nothing. For one thread at a time. */
final class Silence {
    /** A node that answers other calls, and sends nothing of this one for so long, has lost it. */
    private static final Duration LONGEST = Duration.ofMinutes(10);

    private final long limitNanos;
    private final BooleanSupplier isAtWork;
    private long atWorkNanos = System.nanoTime();

    /**
     * Creates a limit on silence.
     *
     * @param isAtWork asked when the limit is reached. If the node is alive and only making the reply wait, the
     *     limit starts again
     */
    Silence(Duration limit, BooleanSupplier isAtWork) {
        limitNanos = limit.toNanos();
        this.isAtWork = isAtWork;
    }

    /** Returns when to give up on a silence that began at a time, both by {@link System#nanoTime}. Ask again then. */
    long deadline(long sinceNanos) {
        long now = System.nanoTime();
        long deadline = (atWorkNanos - sinceNanos > 0 ? atWorkNanos : sinceNanos) + limitNanos;
        if (now - deadline < 0 || now - sinceNanos > LONGEST.toNanos() || !isAtWork.getAsBoolean()) {
            return deadline;
        }
        atWorkNanos = System.nanoTime();
        return atWorkNanos + limitNanos;
    }
}
