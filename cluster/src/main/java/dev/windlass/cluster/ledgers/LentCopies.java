package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.ledgers.LedgerRecords.Fragment;
import dev.windlass.cluster.ledgers.LedgerRecords.StandIn;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * When a node returns, gives it back the copies of ledgers that this node took in its place, or else the disks would
 * stay uneven. No entries are sent: if that node no longer has a whole copy, the copy stays here.
 */
final class LentCopies {
    private final Peers peers;
    private final Catalog catalog;
    private final LedgerClient client;
    private final Map<Long, List<StandIn>> held = new ConcurrentHashMap<>();
    private final DueLedgers due = new DueLedgers();

    LentCopies(Peers peers, Catalog catalog, LedgerClient client) {
        this.peers = peers;
        this.catalog = catalog;
        this.client = client;
    }

    /**
     * Notes whether this node holds a ledger in place of another node. Call it for each that it held at its start, or
     * of whose change it is told.
     */
    void consider(LedgerMetadata ledger) {
        List<StandIn> own = ownIn(ledger);
        held.compute(ledger.getLedgerId(), (_, _) -> own.isEmpty() ? null : own);
    }

    void round(Set<Long> listed, BooleanSupplier stop) throws IOException, InterruptedException {
        held.keySet().retainAll(listed);
        held.forEach((ledgerId, own) -> {
            if (own.stream().anyMatch(each -> peers.seemsUp(each.absent()))) {
                due.add(ledgerId);
            }
        });
        due.workOff(this::giveBack, stop);
    }

    private void giveBack(long ledgerId) throws IOException, InterruptedException {
        Versioned<LedgerMetadata> record = Futures.await(catalog.read(ledgerId));
        for (StandIn own : ownIn(record.getValue())) {
            if (peers.seemsUp(own.absent())) {
                record = giveBack(record, own);
            }
        }
        consider(record.getValue());
    }

    private Versioned<LedgerMetadata> giveBack(Versioned<LedgerMetadata> record, StandIn own)
            throws IOException, InterruptedException {
        LedgerMetadata ledger = record.getValue();
        Optional<Fragment> fragment = LedgerRecords.finishedFragments(ledger, peers.self()).stream()
                .filter(each -> each.first() == own.first() && peers.mayTakeOwnPlace(own.absent(), each.nodes()))
                .findAny();
        if (fragment.isPresent()) {
            if (!Futures.await(client.reaches(own.absent()))) {
                peers.failed(own.absent());
                return record;
            }
            if (client.holdsEnds(own.absent(), ledger.getLedgerId(), fragment.get())) {
                return client.moveCopy(record, fragment.get(), peers.self(), own.absent());
            }
        }
        // The copy stays here. Remove the note that it is lent, since the other node keeps its file for as long as the
        // record has that.
        List<StandIn> others = LedgerRecords.standIns(ledger).stream()
                .filter(each -> !each.equals(own))
                .toList();
        return Futures.await(catalog.update(LedgerRecords.withStandIns(ledger, others), record.getVersion(), Set.of()));
    }

    private List<StandIn> ownIn(LedgerMetadata ledger) {
        return LedgerRecords.standIns(ledger).stream()
                .filter(each -> each.node() == peers.self())
                .toList();
    }
}
