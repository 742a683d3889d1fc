package dev.windlass.server.node;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Runs the last steps of a node that has been told to leave. */
final class Farewell implements Executor {
    /** Lets the node answer the call that told it so. */
    private static final Duration DELAY = Duration.ofMillis(500);

    /** The steps wait for a handover, so they must not take the one thread that runs all timers of the process. */
    @Override
    public void execute(Runnable steps) {
        CompletableFuture.delayedExecutor(
                        DELAY.toMillis(),
                        TimeUnit.MILLISECONDS,
                        Thread.ofPlatform().name("farewell")::start)
                .execute(steps);
    }
}
