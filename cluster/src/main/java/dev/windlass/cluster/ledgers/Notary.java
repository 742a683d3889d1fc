package dev.windlass.cluster.ledgers;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.api.LedgerMetadata;

/**
 * A writer's handle on the <em>notary</em> of one open ledger: the fourth node, which stores the ledger's
 * {@link Receipts} and has no copy of its latest entries. The ledger's record names that node, so whoever seals the
 * ledger knows whom to ask.
 *
 * <p>If the notary fails, or is given a copy, the writer names another in the record. That write itself serves as the
 * receipt for all entries so far, and fails once sealing has begun. While no fourth node is healthy, the ledger has no
 * notary, and goes on without receipts. It gets one as soon as one is, even if it is idle.
 */
final class Notary {
    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    private final Peers peers;
    private final Catalog catalog;
    private final Receipts receipts;
    private final long ledgerId;
    private volatile Optional<Integer> node;

    /** Whether the record may name another notary than {@link #node}, since a write to it has had no answer. */
    private volatile boolean isInDoubt;

    private volatile boolean isSealed;

    Notary(Peers peers, Catalog catalog, Receipts receipts, LedgerMetadata ledger) {
        this.peers = peers;
        this.catalog = catalog;
        this.receipts = receipts;
        this.ledgerId = ledger.getLedgerId();
        this.node = LedgerRecords.notary(ledger);
    }

    Optional<Integer> node() {
        return node;
    }

    /** Tells whether the ledger is open and has no notary, so that a seal may need all its copies. */
    boolean isMissing() {
        return node.isEmpty() && !isSealed;
    }

    /**
     * Leaves a receipt for an entry that the nodes in {@code holders} have synced, and completes once the entry may be acknowledged.
     * Only one call may be under way at a time.
     */
    CompletableFuture<Void> record(long entryId, List<Integer> holders) {
        Optional<Integer> current = node;
        if (current.isEmpty()) {
            return peers.chooseNotary(holders).isEmpty() && !isInDoubt ? DONE : replace(entryId, holders);
        }
        if (!peers.mayBeNotary(current.get(), holders)) {
            return replace(entryId, holders);
        }
        return receipts.leave(current.get(), ledgerId, entryId).exceptionallyCompose(failure -> {
            if (BKException.getExceptionCode(failure) != BKException.Code.LedgerFencedException) {
                peers.failed(current.get());
            }
            return replace(entryId, holders);
        });
    }

    private CompletableFuture<Void> replace(long entryId, List<Integer> holders) {
        Optional<Integer> next = peers.chooseNotary(holders);
        return catalog.read(ledgerId).thenCompose(record -> {
            LedgerMetadata ledger = record.getValue();
            isSealed = ledger.getState() != LedgerMetadata.State.OPEN;
            if (ledger.isClosed() && ledger.getLastEntryId() >= entryId) {
                return DONE;
            }
            if (isSealed) {
                return CompletableFuture.failedFuture(new BKException.BKLedgerFencedException());
            }
            isInDoubt = true;
            return catalog.update(LedgerRecords.withNotary(ledger, next, entryId), record.getVersion(), Set.of())
                    .thenRun(() -> {
                        node = next;
                        isInDoubt = false;
                    })
                    .exceptionallyCompose(failure -> Futures.isOvertaken(failure)
                            ? replace(entryId, holders)
                            : CompletableFuture.failedFuture(failure));
        });
    }
}
