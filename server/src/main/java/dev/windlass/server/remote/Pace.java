package dev.windlass.server.remote;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * How many batches or pages may be under way. They share one line, so more than it carries only makes each take longer, until all look
 * silent and start again. The number doubles with each round of quick verdicts, and falls with each slow one.
 */
final class Pace {
    /** Half the time after which a client gives up on a silent request. */
    private static final Duration QUICK = Duration.ofSeconds(2);

    private final int most;
    private int allowed = 1;
    private int calls;

    Pace(int most) {
        this.most = most;
    }

    synchronized int allowed() {
        return allowed;
    }

    /** Makes a call once fewer than are allowed are under way, and notes its time. */
    <T> T call(Supplier<T> call) {
        int allowedAtStart = awaitTurn();
        long startNanos = System.nanoTime();
        try {
            return call.get();
        } finally {
            end(Duration.ofNanos(System.nanoTime() - startNanos), allowedAtStart);
        }
    }

    private synchronized int awaitTurn() {
        try {
            while (calls >= allowed) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted while waiting for the line", e);
        }
        calls++;
        return allowed;
    }

    private synchronized void end(Duration taken, int allowedAtStart) {
        note(taken, allowedAtStart);
        calls--;
        notifyAll();
    }

    /** @param underWay how many were allowed when the batch started, so that one slow round does not count many times */
    synchronized void note(Duration taken, int underWay) {
        if (taken.compareTo(QUICK) > 0) {
            allowed = Math.clamp(underWay * QUICK.toMillis() / taken.toMillis(), 1, allowed);
        } else if (allowed < Math.min(most, 2 * underWay)) {
            allowed++;
        }
    }
}
