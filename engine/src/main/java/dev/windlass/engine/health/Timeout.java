package dev.windlass.engine.health;

import java.util.function.LongSupplier;

/**
 * Tells whether something has gone on for too long. The limit is passed with each check, since most limits grow while
 * the cluster is overloaded.
 *
 * <p>The clock may count anything. One that counts its owner's own rounds stands still while the owner is paused, so
 * that the owner does not wake up and blame everybody else.
 */
public final class Timeout {
    private final LongSupplier clock;
    private boolean running;
    private long startedAt;

    /** Creates a time-out that is not running. */
    public Timeout(LongSupplier clock) {
        this.clock = clock;
    }

    public static Timeout started(LongSupplier clock) {
        Timeout timeout = new Timeout(clock);
        timeout.restart();
        return timeout;
    }

    public void restart() {
        running = true;
        startedAt = clock.getAsLong();
    }

    public void stop() {
        running = false;
    }

    /** Times a condition for as long as it holds without a break. */
    public void runWhile(boolean condition) {
        if (!condition) {
            stop();
        } else if (!running) {
            restart();
        }
    }

    public boolean isRunning() {
        return running;
    }

    /** Returns how long it has been running, or 0 if it is not. */
    public long elapsed() {
        return running ? clock.getAsLong() - startedAt : 0;
    }

    /** Tells whether it is running, and has been for at least so long. */
    public boolean hasReached(long limit) {
        return running && elapsed() >= limit;
    }

    /** Tells whether it is running, and has been for less than so long. */
    public boolean isWithin(long limit) {
        return running && elapsed() < limit;
    }
}
