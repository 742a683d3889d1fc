package dev.windlass.engine.log;

import dev.windlass.engine.platform.Ledgers;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies what a {@link Sieve} leaves of a segment, so that each record keeps its position. Empty pieces make up for the entries that
 * it no longer fills, which any release reads as it does other pieces.
 */
final class SegmentCopy {
    private static final int MAX_UNCONFIRMED_PADDING = 1_024;

    /** Only the flag, which says that the record goes on. See {@link Fragments}. */
    private static final byte[] EMPTY_PIECE = {0};

    private final Storage storage;
    private final Sieve sieve;
    private final Ledgers.@Nullable Writer ledger;
    private CompletableFuture<Void> synced = CompletableFuture.completedFuture(null);
    private int entries;
    private long bytesRead;
    private long bytesKept;
    private boolean fits = true;

    /** Creates a copy that writes to {@code ledger}. Without a ledger it only measures the size. */
    SegmentCopy(Storage storage, Sieve sieve, Ledgers.@Nullable Writer ledger) {
        this.storage = storage;
        this.sieve = sieve;
        this.ledger = ledger;
    }

    /** Takes the segment's next records, and returns true once their copies are durable. */
    boolean add(List<Logged> records) {
        for (Logged record : records) {
            bytesRead += record.bytes().length;
            Optional<byte[]> kept = storage.fibers().compute(() -> sieve.keep().apply(record.bytes()));
            if (kept.isPresent()) {
                int start = Span.entryOf(record.span().start());
                if (entries < start) {
                    writeUpTo(start, sieve.filler());
                }
                writeUpTo(Span.entryOf(record.span().end()), kept.get());
            }
        }
        storage.fibers().await(synced);
        return true;
    }

    /** Returns how many entries there are up to the end of the last record that is kept. */
    int entries() {
        return entries;
    }

    long bytesRead() {
        return bytesRead;
    }

    /** Tells whether every record has room in its place, and the copy frees enough. */
    boolean isWorthWriting() {
        return fits && bytesKept < sieve.mostKeptShare() * bytesRead;
    }

    private void writeUpTo(int end, byte[] record) {
        int padding = end - entries - Fragments.entryCount(storage, record);
        fits &= padding >= 0;
        entries = end;
        bytesKept += record.length;
        if (ledger != null) {
            for (int count = 1; count <= padding; count++) {
                synced = ledger.append(EMPTY_PIECE);
                if (count % MAX_UNCONFIRMED_PADDING == 0) {
                    storage.fibers().await(synced);
                }
            }
            synced = Fragments.append(storage, ledger, record);
        }
    }
}
