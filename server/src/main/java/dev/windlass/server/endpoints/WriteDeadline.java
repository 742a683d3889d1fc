package dev.windlass.server.endpoints;

import dev.windlass.engine.memory.Use;
import dev.windlass.server.http.Call;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Limits the time of a write during which a watchlist's stream holds memory that others may need. If the write is
 * slow and others do wait, the reader is cut off. It loses nothing, since it resumes after the last event that it
 * has whole.
 */
public final class WriteDeadline implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Call call;
    private volatile boolean isMet;

    public WriteDeadline(Call call) {
        this.call = call;
        checkLater();
    }

    @Override
    public void close() {
        isMet = true;
    }

    private void checkLater() {
        CompletableFuture.delayedExecutor(PATIENCE.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                .execute(this::check);
    }

    private void check() {
        if (isMet) {
            return;
        }
        if (call.room().account().isAwaited(Use.WATCHES)) {
            call.hangUp();
        } else {
            checkLater();
        }
    }
}
