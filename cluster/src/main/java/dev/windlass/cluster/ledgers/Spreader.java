package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.ledgers.LedgerRecords.Fragment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * Brings copies back to where the {@link CopyLayout} wants them, after failures or new zones have left them elsewhere.
 *
 * <table>
 *   <caption>What a node does about each ledger that it holds</caption>
 *   <tr><td>crowded<td>Its copy shares a zone with another, and some zone has none.<td>It moves its own copy there.
 *   <tr><td>astray<td>It is open, on nodes that are no group.<td>It seals it, and the writer begins another.
 * </table>
 *
 * A closed ledger may stay astray, since it needs no seal and so holds up no start. Both copies in one zone may try to move, and the
 * record's version lets one of them win.
 */
final class Spreader {
    /**
     * How often open ledgers are checked for being on the wrong nodes, since they can move without any news to this
     * node. Most such ledgers have been replaced by then anyway.
     */
    private static final Duration OPEN_LEDGERS_INTERVAL = Duration.ofSeconds(60);

    private final Peers peers;
    private final Catalog catalog;
    private final LedgerClient client;
    private final DueLedgers unexamined = new DueLedgers();
    private final DueLedgers movable = new DueLedgers();
    private final Set<Long> examined = new HashSet<>();
    private final Set<Long> open = ConcurrentHashMap.newKeySet();

    /** For each ledger with two copies in this node's zone, the zones that lack a copy of it. */
    private final Map<Long, Set<String>> crowded = new ConcurrentHashMap<>();

    private final Map<String, Long> zoneFitSinceNanos = new HashMap<>();
    private volatile Map<String, List<Integer>> examinedUnder = Map.of();
    private volatile boolean reviewingAll;

    /**
     * The zones that were up when this node last made sure that it knew of all its ledgers with two copies in one zone.
     */
    private volatile Set<String> upWhenExamined = Set.of();

    private long openLedgersSeenNanos = System.nanoTime();

    /**
     * The ledgers held at the start count as examined. Without zones only open ledgers matter, and a start seals those
     * that it finds.
     */
    Spreader(Peers peers, Catalog catalog, LedgerClient client, Set<Long> heldAtStart) {
        this.peers = peers;
        this.catalog = catalog;
        this.client = client;
        examined.addAll(heldAtStart);
    }

    /** Tells whether copies are about to move. Copies that wait for a zone which is down or full do not count. */
    boolean isBusy() {
        if (!peers.layout().zones().equals(examinedUnder) || reviewingAll || !upWhenExamined.containsAll(zonesUp())) {
            return true;
        }
        return crowded.values().stream().flatMap(Set::stream).distinct().anyMatch(peers::isZoneUp);
    }

    int crowdedLedgers() {
        return crowded.size();
    }

    void round(Catalog.Index lastRead, BooleanSupplier stop) throws IOException, InterruptedException {
        Set<String> up = zonesUp();
        Catalog.Index index = lastRead;
        if (!upWhenExamined.containsAll(up)) {
            // Read this node's ledgers afresh. Copies may have come, and open ledgers moved, up to the moment at which
            // the zone returned.
            index = Futures.await(catalog.currentIndex(peers.self()));
            examined.removeAll(open);
        }
        Map<String, List<Integer>> zones = peers.layout().zones();
        if (!zones.equals(examinedUnder)) {
            reviewingAll = true;
            examinedUnder = zones;
            examined.clear();
        }
        examined.retainAll(index.ledgers());
        open.retainAll(index.ledgers());
        crowded.keySet().retainAll(index.ledgers());
        index.requests().forEach(request -> examined.remove(request.ledgerId()));
        index.ledgers().stream().filter(examined::add).forEach(unexamined::add);
        unexamined.workOff(ledgerId -> note(Futures.await(catalog.read(ledgerId))), stop);
        if (unexamined.isEmpty()) {
            reviewingAll = false;
            upWhenExamined = up;
        }

        Set<String> ready = readyZones(zones);
        List<Long> waiting = new ArrayList<>(crowded.keySet());
        // Shuffle them, since the other node in this zone has the same ledgers to move, and should not copy the same
        // one at the same time.
        Collections.shuffle(waiting);
        waiting.stream()
                .filter(ledgerId -> !Collections.disjoint(crowded.getOrDefault(ledgerId, Set.of()), ready))
                .forEach(movable::add);
        movable.workOff(ledgerId -> spread(ledgerId, ready), stop);

        if (System.nanoTime() - openLedgersSeenNanos
                > peers.config().spaced(OPEN_LEDGERS_INTERVAL).toNanos()) {
            openLedgersSeenNanos = System.nanoTime();
            regroup(stop);
        }
    }

    /**
     * Seals the open ledgers whose nodes are not one of the {@link CopyGroups}, unless the ledgers that replace them
     * would probably be no better.
     */
    void regroup(BooleanSupplier stop) throws IOException, InterruptedException {
        DueLedgers due = new DueLedgers();
        open.forEach(due::add);
        boolean helps = peers.areMostGroupsWhole();
        due.workOff(
                ledgerId -> {
                    Versioned<LedgerMetadata> record = Futures.await(catalog.read(ledgerId));
                    boolean astray = !peers.layout().groups().contains(LedgerRecords.lastNodes(record.getValue()));
                    note(helps && astray ? client.settleFor(peers.self(), ledgerId) : record);
                },
                stop);
    }

    /**
     * Returns the zones that may be given copies. A zone's first nodes to return would get all of them, so its other
     * nodes are awaited for a while.
     */
    private Set<String> readyZones(Map<String, List<Integer>> zones) {
        long now = System.nanoTime();
        zoneFitSinceNanos.keySet().removeIf(zone -> !peers.isZoneUp(zone));
        return zones.keySet().stream()
                .filter(peers::isZoneUp)
                .filter(zone -> now - zoneFitSinceNanos.computeIfAbsent(zone, _ -> now)
                                >= peers.giveUpAfter().toNanos()
                        || zones.getOrDefault(zone, List.of()).stream().allMatch(peers::isHealthy))
                .collect(Collectors.toSet());
    }

    private Set<String> zonesUp() {
        return peers.layout().zones().keySet().stream().filter(peers::isZoneUp).collect(Collectors.toSet());
    }

    private void note(Versioned<LedgerMetadata> record) {
        LedgerMetadata ledger = record.getValue();
        Set<String> lacking = ledger.getAllEnsembles().values().stream()
                .flatMap(ensemble -> peers.zonesToMoveTo(Peers.nodesOf(ensemble)).stream())
                .collect(Collectors.toSet());
        crowded.compute(ledger.getLedgerId(), (_, _) -> lacking.isEmpty() ? null : lacking);
        if (LedgerRecords.holdsOpenEnd(ledger, peers.self())) {
            open.add(ledger.getLedgerId());
        } else {
            open.remove(ledger.getLedgerId());
        }
    }

    private void spread(long ledgerId, Set<String> ready) throws IOException, InterruptedException {
        Versioned<LedgerMetadata> record = Futures.await(catalog.read(ledgerId));
        if (!Collections.disjoint(peers.zonesToMoveTo(LedgerRecords.lastNodes(record.getValue())), ready)) {
            record = client.settleFor(peers.self(), ledgerId);
        }
        for (Fragment fragment : LedgerRecords.finishedFragments(record.getValue(), peers.self())) {
            Optional<Integer> to = peers.chooseIn(
                    peers.zonesToMoveTo(fragment.nodes()).stream()
                            .filter(ready::contains)
                            .toList(),
                    LedgerRecords.holders(record.getValue()));
            if (to.isPresent()) {
                record = client.moveCopy(record, fragment, peers.self(), to.get());
            }
        }
        note(record);
    }
}
