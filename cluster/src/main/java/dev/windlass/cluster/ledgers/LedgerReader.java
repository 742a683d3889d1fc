package dev.windlass.cluster.ledgers;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.windlass.cluster.ledgers.Entries.Entry;
import dev.windlass.engine.platform.Ledgers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.api.ReadHandle;

/** Reads the confirmed entries of one ledger. */
class LedgerReader implements Ledgers.Reader {
    private final LedgerClient client;
    private final ReadHandle original;

    /** The handle for reads. It is replaced when one fails, since the ledger's copies may have moved. */
    private volatile ReadHandle latest;

    LedgerReader(LedgerClient client, ReadHandle handle) {
        this.client = client;
        original = handle;
        latest = handle;
    }

    static CompletableFuture<Ledgers.Reader> seal(LedgerClient client, long ledgerId) {
        return client.seal(ledgerId)
                .thenCompose(handle -> handle.getLastAddConfirmed() < 0
                        ? failedFuture(new IOException("Ledger " + ledgerId + " has lost its entries"))
                        : completedFuture(new LedgerReader(client, handle)));
    }

    /**
     * Opens a ledger's first entries. It trusts the caller that they are confirmed, since the ledger's own record may
     * not say so yet.
     */
    static CompletableFuture<Ledgers.Reader> peek(LedgerClient client, long ledgerId, int entries) {
        return client.openAsLastSeen(ledgerId).thenApply(handle -> new LedgerReader(client, handle) {
            @Override
            public int size() {
                return entries;
            }
        });
    }

    @Override
    public long id() {
        return original.getId();
    }

    @Override
    public int size() {
        return Math.toIntExact(original.getLastAddConfirmed() + 1 - Entries.FIRST_ENTRY_ID);
    }

    @Override
    public CompletableFuture<List<byte[]>> read(int from, int to) {
        if (from < 0 || from > to || to > size()) {
            return outOfRange(from, to);
        }
        return readRest(new ArrayList<>(to - from), from + (long) Entries.FIRST_ENTRY_ID, to - from);
    }

    /** Unlike the default, this fetches no more than it returns. */
    @Override
    public CompletableFuture<List<byte[]>> readSome(int from, int to, int maxBytes) {
        if (from < 0 || from >= to || to > size()) {
            return outOfRange(from, to);
        }
        return fetch(from + (long) Entries.FIRST_ENTRY_ID, to + (long) Entries.FIRST_ENTRY_ID, maxBytes)
                .thenApply(batch -> batch.stream().map(Entry::data).toList());
    }

    @Override
    public void close() {}

    private CompletableFuture<List<byte[]>> outOfRange(int from, int to) {
        return failedFuture(new IndexOutOfBoundsException(
                "Entries %d to %d are not among the %d of ledger %d".formatted(from, to, size(), id())));
    }

    private CompletableFuture<List<byte[]>> readRest(List<byte[]> entries, long firstId, int count) {
        if (entries.size() == count) {
            return completedFuture(entries);
        }
        return fetch(firstId + entries.size(), firstId + count, LedgerClient.BATCH_BYTES)
                .thenCompose(batch -> {
                    batch.forEach(entry -> entries.add(entry.data()));
                    return readRest(entries, firstId, count);
                });
    }

    private CompletableFuture<List<Entry>> fetch(long first, long end, int maxBytes) {
        return client.readSome(latest, first, end, maxBytes)
                .exceptionallyCompose(_ -> client.open(id()).thenCompose(reopened -> {
                    latest = reopened;
                    return client.readSome(reopened, first, end, maxBytes);
                }));
    }
}
