package dev.windlass.cluster.ledgers;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Keeps a record of how far a ledger is synced, with one write under way at a time. A write covers all the entries that
 * were synced during the one before. If it fails, so do all later ones.
 */
final class ConfirmedEnd {
    private final LongFunction<CompletableFuture<Void>> store;
    private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
    private boolean lastWriteHasBegun = true;
    private long lastSyncedId;

    ConfirmedEnd(LongFunction<CompletableFuture<Void>> store) {
        this.store = store;
    }

    /** Completes once the record includes an entry, which must be synced with all before it. */
    synchronized CompletableFuture<Void> include(long entryId) {
        lastSyncedId = Math.max(lastSyncedId, entryId);
        if (lastWriteHasBegun) {
            lastWriteHasBegun = false;
            lastWrite = lastWrite.thenCompose(_ -> write());
        }
        return lastWrite;
    }

    private synchronized CompletableFuture<Void> write() {
        lastWriteHasBegun = true;
        return store.apply(lastSyncedId);
    }
}
