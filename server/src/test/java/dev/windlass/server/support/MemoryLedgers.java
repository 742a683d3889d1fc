package dev.windlass.server.support;

import dev.windlass.engine.platform.Ledgers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** Ledgers of one owner in this JVM. A test can step in between two calls, as another node would. */
public final class MemoryLedgers implements Ledgers {
    public final Map<Long, List<byte[]>> stored = new ConcurrentHashMap<>();

    /** Each of these runs once. */
    public final AtomicReference<Runnable> afterWriting = new AtomicReference<>(() -> {});

    public final AtomicReference<Runnable> beforeReading = new AtomicReference<>(() -> {});

    private final AtomicLong ids = new AtomicLong();

    @Override
    public CompletableFuture<Writer> create(String owner) {
        long id = ids.incrementAndGet();
        stored.put(id, new ArrayList<>());
        return CompletableFuture.completedFuture(new Handle(id, stored.get(id), afterWriting));
    }

    @Override
    public CompletableFuture<List<Long>> ownedBy(String owner) {
        return CompletableFuture.completedFuture(List.copyOf(stored.keySet()));
    }

    @Override
    public CompletableFuture<Reader> seal(long id) {
        beforeReading.getAndSet(() -> {}).run();
        List<byte[]> entries = stored.get(id);
        return entries == null
                ? CompletableFuture.failedFuture(new IOException("no such ledger"))
                : CompletableFuture.completedFuture(new Handle(id, entries, new AtomicReference<>(() -> {})));
    }

    @Override
    public CompletableFuture<Reader> peek(long id, int entries) {
        return seal(id);
    }

    @Override
    public CompletableFuture<Void> delete(long id) {
        return CompletableFuture.completedFuture(stored.remove(id)).thenAccept(_ -> {});
    }

    @Override
    public void avoid(Set<Integer> nodes) {}

    @Override
    public void avoidSlow(Set<Integer> nodes) {}

    @Override
    public void setThrifty(boolean thrifty) {}

    @Override
    public void setCatchingUp(boolean catchingUp) {}

    @Override
    public Copies copies() {
        return Copies.COMPLETE;
    }

    private record Handle(long id, List<byte[]> entries, AtomicReference<Runnable> onClose) implements Writer {
        @Override
        public CompletableFuture<Void> append(byte[] entry) {
            if (entry.length > MAX_ENTRY_BYTES) {
                throw new IllegalArgumentException("The entry is too large");
            }
            return CompletableFuture.completedFuture(entries.add(entry)).thenAccept(_ -> {});
        }

        @Override
        public int size() {
            return entries.size();
        }

        @Override
        public CompletableFuture<List<byte[]>> read(int from, int to) {
            return CompletableFuture.completedFuture(entries.subList(from, to));
        }

        @Override
        public void close() {
            onClose.getAndSet(() -> {}).run();
        }
    }
}
