package dev.windlass.cluster.ledgers;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * Frees this node's files of closed ledgers that lie wholly on other nodes: those that were copied again while it was away, that it has
 * moved to another zone, or that a failed move has left here. journal/decisions/storage/freeing-surplus-copies.md says why no seal and no
 * move can miss them.
 */
final class SurplusCopies {
    private static final Duration REVIEW_INTERVAL = Duration.ofSeconds(5);

    /**
     * A file that this node was never told about is left alone for this many times the wait for a lost node. It may be
     * a copy on its way here, which a slow network can hold up for minutes.
     */
    private static final int QUIET_FOR_ABSENCES = 10;

    private final Peers peers;
    private final Catalog catalog;
    private final DueLedgers due = new DueLedgers();

    /**
     * The ledgers whose files cannot be freed yet. They are checked again, since nothing tells this node when they can.
     */
    private final Set<Long> kept = ConcurrentHashMap.newKeySet();

    private final Set<Long> noticed = ConcurrentHashMap.newKeySet();
    private Map<Long, Size> unexplained = Map.of();
    private long reviewedAtNanos = System.nanoTime();

    private record Size(long bytes, long sinceNanos) {}

    SurplusCopies(Peers peers, Catalog catalog) {
        this.peers = peers;
        this.catalog = catalog;
    }

    /**
     * Queues a ledger for freeing if it lies wholly on other nodes. Call it for each that this node held at its start,
     * or of whose change it is told.
     */
    void consider(LedgerMetadata ledger) {
        if (liesElsewhere(ledger)) {
            due.add(ledger.getLedgerId());
        }
    }

    /** Like {@link #consider}, for a ledger that this node has come across by chance. */
    void notice(LedgerMetadata ledger) {
        if (liesElsewhere(ledger)) {
            noticed.add(ledger.getLedgerId());
        }
    }

    void round(GuardedBookie bookie, Set<Long> listed, boolean straysAreReturned, BooleanSupplier stop)
            throws IOException, InterruptedException {
        if (System.nanoTime() - reviewedAtNanos
                > peers.config().spaced(REVIEW_INTERVAL).toNanos()) {
            reviewedAtNanos = System.nanoTime();
            kept.forEach(due::add);
            kept.clear();
            findLeftovers(bookie, listed);
        }
        RecordsAhead records = new RecordsAhead(catalog, due);
        due.workOff(
                ledgerId -> {
                    if (bookie.bytesOf(ledgerId) > 0) {
                        free(bookie, records.take(ledgerId), straysAreReturned);
                    }
                },
                stop);
    }

    private void findLeftovers(GuardedBookie bookie, Set<Long> listed) {
        long quietNanos = peers.giveUpAfter().multipliedBy(QUIET_FOR_ABSENCES).toNanos();
        Set<Long> stored = bookie.ledgerIds();
        noticed.retainAll(stored);
        Map<Long, Size> sizes = new HashMap<>();
        for (long ledgerId : stored) {
            if (noticed.contains(ledgerId) || !listed.contains(ledgerId)) {
                Size now = new Size(bookie.bytesOf(ledgerId), reviewedAtNanos);
                Size last = unexplained.getOrDefault(ledgerId, now);
                Size size = last.bytes() == now.bytes() ? last : now;
                if (reviewedAtNanos - size.sinceNanos() > quietNanos) {
                    noticed.remove(ledgerId);
                    due.add(ledgerId);
                } else {
                    sizes.put(ledgerId, size);
                }
            }
        }
        unexplained = sizes;
    }

    private void free(GuardedBookie bookie, Versioned<LedgerMetadata> record, boolean straysAreReturned)
            throws IOException, InterruptedException {
        LedgerMetadata ledger = record.getValue();
        if (!liesElsewhere(ledger)) {
            return;
        }
        boolean mayComeBack = ledger.getAllEnsembles().values().stream()
                        .anyMatch(ensemble -> peers.mayMoveToOwnZone(Peers.nodesOf(ensemble)))
                || LedgerRecords.standIns(ledger).stream().anyMatch(each -> each.absent() == peers.self());
        if (!ledger.isClosed() || mayComeBack || (LedgerRecords.mayHaveStrays(ledger) && !straysAreReturned)) {
            kept.add(ledger.getLedgerId());
        } else {
            // Rewrite the record before deleting. Its new version fails any move under way that has counted on this
            // file.
            bookie.free(ledger.getLedgerId(), () -> catalog.update(ledger, record.getVersion(), Set.of()));
        }
    }

    private boolean liesElsewhere(LedgerMetadata ledger) {
        return !LedgerRecords.nodes(ledger).contains(peers.self());
    }
}
