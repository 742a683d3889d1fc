package dev.windlass.server.node;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Runs the last steps of a node that has been told to leave. */
final class Farewell implements Executor {
    /** The delay before the last steps, which lets the node answer the call that told it to leave. */
    static final Duration DELAY = Duration.ofMillis(500);

    /**
     * Runs the steps on a thread of their own. They wait for a handover, so they must not take the one thread that
     * runs all timers of the process.
     */
    @Override
    public void execute(Runnable steps) {
        CompletableFuture.delayedExecutor(
                        DELAY.toMillis(),
                        TimeUnit.MILLISECONDS,
                        Thread.ofPlatform().name("farewell")::start)
                .execute(steps);
    }
}
