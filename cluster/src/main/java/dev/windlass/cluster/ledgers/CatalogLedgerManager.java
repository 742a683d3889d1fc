package dev.windlass.cluster.ledgers;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.LedgerMetadataListener;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.Processor;
import org.apache.bookkeeper.versioning.Version;
import org.apache.bookkeeper.versioning.Versioned;
import org.apache.zookeeper.AsyncCallback.VoidCallback;

/** The {@link Catalog} as BookKeeper sees it. It offers no way to list or watch all ledgers, which would not scale. */
class CatalogLedgerManager implements LedgerManager {
    private final Catalog catalog;
    private final Peers peers;

    CatalogLedgerManager(Catalog catalog, Peers peers) {
        this.catalog = catalog;
        this.peers = peers;
    }

    @Override
    public CompletableFuture<Versioned<LedgerMetadata>> createLedgerMetadata(long ledgerId, LedgerMetadata metadata) {
        return catalog.create(
                LedgerRecords.withNotary(metadata, peers.chooseNotary(LedgerRecords.lastNodes(metadata)), -1));
    }

    @Override
    public CompletableFuture<Versioned<LedgerMetadata>> readLedgerMetadata(long ledgerId) {
        return catalog.read(ledgerId);
    }

    @Override
    public CompletableFuture<Versioned<LedgerMetadata>> writeLedgerMetadata(
            long ledgerId, LedgerMetadata metadata, Version current) {
        return catalog.update(metadata, current, Set.of());
    }

    @Override
    public CompletableFuture<Void> removeLedgerMetadata(long ledgerId, Version version) {
        return catalog.delete(ledgerId);
    }

    @Override
    public LedgerRangeIterator getLedgerRanges(long timeoutMillis) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void asyncProcessLedgers(
            Processor<Long> processor, VoidCallback done, Object ctx, int success, int failure) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void registerLedgerMetadataListener(long ledgerId, LedgerMetadataListener listener) {}

    @Override
    public void unregisterLedgerMetadataListener(long ledgerId, LedgerMetadataListener listener) {}

    @Override
    public void close() {}
}
