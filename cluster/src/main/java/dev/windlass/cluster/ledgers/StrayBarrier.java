package dev.windlass.cluster.ledgers;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.bookkeeper.client.api.LedgerMetadata;

/**
 * Keeps a ledger of an earlier release from being sealed until the nodes have returned its {@link Strays}. Until then
 * it proves nothing that the listed nodes lack an entry. It waits for every node but those that the operator retires,
 * since all copies of an entry may have gone to one node.
 */
final class StrayBarrier {
    private static final Duration READ_INTERVAL = Duration.ofMillis(200);

    private final Peers peers;
    private final Catalog catalog;
    private Set<Integer> returned = Set.of();
    private boolean asked;
    private long firstAskedNanos;
    private long nextReadNanos;

    StrayBarrier(Peers peers, Catalog catalog) {
        this.peers = peers;
        this.catalog = catalog;
    }

    void requirePassed(LedgerMetadata ledger) throws IOException, InterruptedException {
        if (LedgerRecords.mayHaveStrays(ledger) && !LedgerRecords.hasOneCopy(ledger)) {
            requirePassed(ledger.getLedgerId());
        }
    }

    private synchronized void requirePassed(long ledgerId) throws IOException, InterruptedException {
        long now = System.nanoTime();
        if (!asked) {
            asked = true;
            firstAskedNanos = now;
            nextReadNanos = now;
        }
        if (!missing().isEmpty() && now - nextReadNanos >= 0) {
            nextReadNanos = now + peers.config().spaced(READ_INTERVAL).toNanos();
            returned = Futures.await(catalog.nodesThatReturnedStrays());
        }
        List<Integer> missing = missing();
        long staying = missing.stream()
                .filter(node -> !peers.retiring().contains(node))
                .count();
        if (!missing.isEmpty() && (staying > 0 || !peers.isLong(Duration.ofNanos(now - firstAskedNanos)))) {
            throw new IOException(
                    ("Ledger %d of an earlier release cannot be sealed until nodes %s have checked their stores."
                                    + " Start those that are down. Retire those that are gone for good, or start them on empty disks")
                            .formatted(ledgerId, missing.subList(0, Math.min(missing.size(), 10))));
        }
    }

    private List<Integer> missing() {
        return peers.config()
                .known()
                .lineup()
                .nodes()
                .filter(node -> !returned.contains(node))
                .boxed()
                .toList();
    }
}
