package dev.windlass.server.security;

import dev.windlass.engine.platform.Metadata;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/** Metadata in memory, for one thread, that fails when it is told to. */
final class FlakyMetadata implements Metadata {
    boolean cutOff;
    boolean loseWriteAnswers;
    Runnable afterRead = () -> {};

    private final Map<String, Versioned> values = new HashMap<>();

    @Override
    public CompletableFuture<Optional<Versioned>> read(String key) {
        Optional<Versioned> value = Optional.ofNullable(values.get(key));
        afterRead.run();
        return answer(value, cutOff);
    }

    @Override
    public CompletableFuture<Boolean> compareAndSet(String key, int expectedVersion, byte[] value) {
        boolean matches = !cutOff
                && expectedVersion == (values.containsKey(key) ? values.get(key).version() : ABSENT);
        if (matches) {
            values.put(key, new Versioned(value, expectedVersion + 1));
        }
        return answer(matches, cutOff || loseWriteAnswers);
    }

    @Override
    public CompletableFuture<Void> delete(String key) {
        throw new UnsupportedOperationException();
    }

    private static <T> CompletableFuture<T> answer(T value, boolean lost) {
        return lost ? CompletableFuture.failedFuture(new TimeoutException()) : CompletableFuture.completedFuture(value);
    }
}
