package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.ledgers.LedgerRecords.Fragment;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * Makes the copies of a node that stays away, or is retiring, again on other nodes.
 *
 * <p>Each node looks only at the ledgers that it shares with the lost one, and the first surviving holder of a fragment
 * moves it. So the work spreads over the cluster with no leader and no locks. If two nodes both move a fragment, the
 * record's version lets one of them win.
 */
final class Relocator {
    /**
     * How often all ledgers are looked at again. After a move, this node may have become the one to move a ledger that
     * it has seen already, and a retirement must not be left waiting.
     */
    private static final Duration REVIEW_INTERVAL = Duration.ofSeconds(5);

    private final Peers peers;
    private final Catalog catalog;
    private final LedgerClient client;
    private final DueLedgers due = new DueLedgers();
    private final Map<Integer, Catalog.Index> indexesOfLost = new HashMap<>();
    private final Set<Long> seen = new HashSet<>();
    private long reviewedAtNanos = System.nanoTime();

    Relocator(Peers peers, Catalog catalog, LedgerClient client) {
        this.peers = peers;
        this.catalog = catalog;
        this.client = client;
    }

    boolean isBusy() {
        return !due.isEmpty();
    }

    void round(Set<Long> heldHere, BooleanSupplier stop) throws IOException, InterruptedException {
        Set<Integer> lost = new HashSet<>(peers.lost());
        lost.addAll(peers.retiring());
        if (!peers.retiring().isEmpty()
                && due.isEmpty()
                && System.nanoTime() - reviewedAtNanos > REVIEW_INTERVAL.toNanos()) {
            indexesOfLost.clear();
        }
        if (!lost.equals(indexesOfLost.keySet())) {
            // Look at all ledgers again, since this node may now be their first surviving holder.
            seen.clear();
            reviewedAtNanos = System.nanoTime();
            indexesOfLost.keySet().retainAll(lost);
        }
        seen.retainAll(heldHere);
        for (int node : lost) {
            // Nothing new is placed on a lost node, so its list of ledgers is read once.
            if (!indexesOfLost.containsKey(node)) {
                indexesOfLost.put(node, Futures.await(catalog.currentIndex(node)));
            }
        }
        for (Catalog.Index index : indexesOfLost.values()) {
            index.ledgers().stream()
                    .filter(heldHere::contains)
                    .filter(seen::add)
                    .forEach(due::add);
        }
        due.workOff(ledgerId -> relocate(ledgerId, lost), stop);
    }

    private void relocate(long ledgerId, Set<Integer> lost) throws IOException, InterruptedException {
        for (int node : lost) {
            if (indexesOfLost.getOrDefault(node, Catalog.Index.UNREAD).ledgers().contains(ledgerId)) {
                relocate(ledgerId, node, lost);
            }
        }
    }

    private void relocate(long ledgerId, int from, Set<Integer> lost) throws IOException, InterruptedException {
        if (!peers.canSpare(from)) {
            throw new IOException("too few nodes are healthy to replace node " + from);
        }
        Versioned<LedgerMetadata> record = client.settleFor(from, ledgerId);
        for (Fragment fragment : LedgerRecords.finishedFragments(record.getValue(), from)) {
            Optional<Integer> mover = fragment.nodes().stream()
                    .filter(node -> !peers.lost().contains(node))
                    .min(Comparator.comparing(lost::contains));
            if (mover.equals(Optional.of(peers.self()))) {
                List<Integer> others =
                        fragment.nodes().stream().filter(node -> node != from).toList();
                int to = peers.choose(others, lost).orElseThrow(() -> new IOException("no node can take another copy"));
                record = peers.retiring().contains(from)
                        ? client.moveCopy(record, fragment, from, to)
                        : client.lendCopy(record, fragment, from, to);
            }
        }
    }
}
