package dev.windlass.cluster.ledgers;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells a bookie's garbage collector which of its ledgers to keep: all but those that are certainly deleted. */
final class LiveLedgers extends CatalogLedgerManager {
    private static final int MAX_LOOKUPS_PER_ROUND = 1_000;

    private final Catalog catalog;
    private final int node;
    private final CheckedStorage storage;
    private Catalog.Index index = Catalog.Index.UNREAD;

    LiveLedgers(Catalog catalog, int node, CheckedStorage storage) {
        super(catalog);
        this.catalog = catalog;
        this.node = node;
        this.storage = storage;
    }

    /** The collector listed the stored ledgers before this call, so it can never take a new one for deleted. */
    @Override
    public LedgerRangeIterator getLedgerRanges(long timeoutMillis) {
        return new LedgerRangeIterator() {
            private boolean delivered;

            @Override
            public boolean hasNext() {
                return !delivered;
            }

            @Override
            public LedgerRange next() throws IOException {
                delivered = true;
                Set<Long> kept = storedAndNotDeleted();
                // A range cannot be empty.
                kept.add(Entries.NO_LEDGER_ID);
                return new LedgerRange(kept);
            }
        };
    }

    private Set<Long> storedAndNotDeleted() throws IOException {
        Set<Long> stored = new HashSet<>();
        storage.ledgerIds().forEach(stored::add);
        try {
            index = Futures.await(catalog.index(node, index));
            List<Long> unlisted = stored.stream()
                    .filter(ledgerId -> !index.ledgers().contains(ledgerId))
                    .limit(MAX_LOOKUPS_PER_ROUND)
                    .toList();
            if (!unlisted.isEmpty()) {
                stored.removeAll(Futures.await(catalog.deletedAmong(unlisted)));
            }
            return stored;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
