package dev.windlass.server.support;

import dev.windlass.engine.platform.Metadata;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** One node's way to metadata in this JVM, which a test can cut. */
public final class MemoryMetadata implements Metadata {
    public volatile boolean cutOff;

    /** Each runs once, before the next such call. */
    public final AtomicReference<Runnable> beforeReading = new AtomicReference<>(() -> {});

    public final AtomicReference<Runnable> beforeWriting = new AtomicReference<>(() -> {});

    private final Map<String, Versioned> values;

    public MemoryMetadata() {
        this(new HashMap<>());
    }

    private MemoryMetadata(Map<String, Versioned> values) {
        this.values = values;
    }

    public MemoryMetadata fromAnotherNode() {
        return new MemoryMetadata(values);
    }

    @Override
    public CompletableFuture<Optional<Versioned>> read(String key) {
        beforeReading.getAndSet(() -> {}).run();
        return answer(() -> Optional.ofNullable(values.get(key)));
    }

    @Override
    public CompletableFuture<Boolean> compareAndSet(String key, int expectedVersion, byte[] value) {
        beforeWriting.getAndSet(() -> {}).run();
        return answer(() -> {
            boolean matches = (values.containsKey(key) ? values.get(key).version() : ABSENT) == expectedVersion;
            if (matches) {
                values.put(key, new Versioned(value, expectedVersion + 1));
            }
            return matches;
        });
    }

    @Override
    public CompletableFuture<Void> delete(String key) {
        return answer(() -> values.remove(key)).thenAccept(_ -> {});
    }

    private <T> CompletableFuture<T> answer(Supplier<T> operation) {
        synchronized (values) {
            return cutOff
                    ? CompletableFuture.failedFuture(new IOException("cut off"))
                    : CompletableFuture.completedFuture(operation.get());
        }
    }
}
