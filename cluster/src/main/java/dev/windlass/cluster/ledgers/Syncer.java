package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.disk.DiskCalls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Syncs the files of one run of a store, and ends that run at the first write or sync that fails. The system may drop
 * the bytes of a failed sync and still show them to readers, so nothing that is confirmed afterwards could be trusted.
 */
final class Syncer implements AutoCloseable {
    /** How many syncs may run at once. Several help, since a file system commits together the syncs that wait at the same time. */
    private static final int THREADS = 8;

    private static final long QUICK_NANOS = 1_000_000;
    private static final int SYNCS_IN_MEAN = 8;

    /** Makes a file durable, or the names in a directory. */
    interface Device {
        void sync(Path path) throws IOException;
    }

    interface Write {
        void run() throws IOException;
    }

    private final ExecutorService threads = Executors.newFixedThreadPool(
            THREADS, Thread.ofPlatform().name("ledger-sync-", 0).daemon().factory());
    private final AtomicReference<IOException> failure = new AtomicReference<>();
    private final AtomicInteger pending = new AtomicInteger();
    private final Device device;

    /** A moving mean of the time of a sync. A disk counts as slow until it has shown otherwise. */
    private final AtomicLong usualNanos = new AtomicLong(2 * QUICK_NANOS);

    Syncer(Device device) {
        this.device = device;
    }

    void sync(Path path) throws IOException {
        long startNanos = System.nanoTime();
        device.sync(path);
        long nanos = System.nanoTime() - startNanos;
        usualNanos.updateAndGet(usual -> usual + (nanos - usual) / SYNCS_IN_MEAN);
    }

    /** Tells whether the latest syncs were so quick that a thread with other duties may wait for one. */
    boolean isQuick() {
        return usualNanos.get() < QUICK_NANOS;
    }

    /** Runs a write, unless an earlier one has failed. */
    void guard(Write write) throws IOException {
        requireHealthy();
        try (var _ = DiskCalls.OF_PROCESS.begin()) {
            write.run();
        } catch (IOException e) {
            failure.compareAndSet(null, e);
            throw e;
        }
    }

    CompletableFuture<Void> guardInBackground(Write write) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        pending.incrementAndGet();
        threads.execute(() -> {
            try {
                guard(write);
                done.complete(null);
            } catch (IOException | RuntimeException e) {
                done.completeExceptionally(e);
            }
        });
        return done.whenComplete((_, _) -> pending.decrementAndGet());
    }

    /** Returns how many syncs are under way or waiting for a thread. */
    int pending() {
        return pending.get();
    }

    void requireHealthy() throws IOException {
        IOException first = failure.get();
        if (first != null) {
            throw new IOException("A write has failed: " + first.getMessage(), first);
        }
    }

    /** Waits for the syncs that are under way. */
    @Override
    public void close() {
        failure.compareAndSet(null, new IOException("The store is closed"));
        threads.close();
    }
}
