package dev.windlass.simulation.platform;

import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.platform.Zones;
import dev.windlass.simulation.world.NodeProcess;
import dev.windlass.simulation.world.Topology.Port;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * One process's client of the {@link LedgerStore}. Creating, listing, sealing and deleting also need the metadata store. Writing
 * needs every copy, and reading one. Sealing needs two, or one witness and two further nodes.
 */
final class SimLedgers implements Ledgers {
    private static final int COPIES = 3;
    private static final int COPIES_TO_SEAL = 2;

    private final Site site;
    private final NodeProcess process;
    private final Set<Long> peeked = new HashSet<>();
    private final List<Ledger> unsettled;
    private Set<Integer> avoided = Set.of();
    private Set<Integer> slow = Set.of();

    SimLedgers(Site site, NodeProcess process) {
        this.site = site;
        this.process = process;
        this.unsettled = new ArrayList<>(site.ledgers().heldBy(process.node()));
    }

    @Override
    public CompletableFuture<Writer> create(String owner) {
        return StoreCall.start(
                site, process, Operation.LEDGER_CREATE, () -> place(List.of()).isPresent(), () -> {
                    Ledger ledger =
                            site.ledgers().create(owner, place(List.of()).orElseThrow());
                    ledger.holders().forEach(node -> ledger.addWitness(processOf(node)));
                    return new SimWriter(site, process, this, ledger);
                });
    }

    @Override
    public CompletableFuture<List<Long>> ownedBy(String owner) {
        return StoreCall.start(
                site,
                process,
                Operation.LEDGER_LIST,
                this::reachesMetadata,
                () -> site.ledgers().ownedBy(owner));
    }

    @Override
    public CompletableFuture<Reader> seal(long ledgerId) {
        return StoreCall.start(
                site,
                process,
                Operation.LEDGER_SEAL,
                () -> site.ledgers().find(ledgerId).map(this::canSeal).orElse(true) && reachesMetadata(),
                () -> new SimReader(site, process, site.ledgers().seal(ledgerId)));
    }

    @Override
    public CompletableFuture<Reader> peek(long ledgerId, int entries) {
        if (peeked.contains(ledgerId)) {
            try {
                return CompletableFuture.completedFuture(
                        new SimReader(site, process, site.ledgers().peek(ledgerId, entries)));
            } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
            }
        }
        return StoreCall.<Reader>start(
                        site,
                        process,
                        Operation.LEDGER_READ,
                        this::reachesMetadata,
                        () -> new SimReader(site, process, site.ledgers().peek(ledgerId, entries)))
                .thenApply(reader -> {
                    peeked.add(ledgerId);
                    return reader;
                });
    }

    @Override
    public CompletableFuture<Void> delete(long ledgerId) {
        return StoreCall.start(
                        site,
                        process,
                        Operation.LEDGER_DELETE,
                        this::reachesMetadata,
                        () -> site.ledgers().delete(ledgerId))
                .thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Boolean> reaches(int node) {
        return CompletableFuture.completedFuture(site.topology().answers(Port.STORAGE, process.node(), node));
    }

    @Override
    public void avoid(Set<Integer> nodes) {
        avoided = Set.copyOf(nodes);
    }

    @Override
    public void avoidSlow(Set<Integer> nodes) {
        slow = Set.copyOf(nodes);
    }

    @Override
    public void setThrifty(boolean thrifty) {}

    @Override
    public void setCatchingUp(boolean catchingUp) {
        process.machine().setCatchingUp(catchingUp);
        // The real store seals what it finds at its start, as soon as it can. Here such ledgers stay open.
        unsettled.stream().filter(this::canSeal).forEach(ledger -> ledger.addWitness(process));
        unsettled.removeIf(ledger -> ledger.isWitness(process));
    }

    @Override
    public Copies copies() {
        return process.machine().isDiskFull() ? Copies.DISK_FULL : Copies.COMPLETE;
    }

    boolean avoids(int node) {
        return avoided.contains(node);
    }

    /** Moves a ledger's copies off slow nodes, as far as others can take them. */
    void leaveSlowNodes(Ledger ledger) {
        if (ledger.holders().stream().anyMatch(slow::contains)) {
            place(ledger.holders()).ifPresent(holders -> move(ledger, holders));
        }
    }

    void move(Ledger ledger, List<Integer> holders) {
        holders.stream()
                .filter(node -> !ledger.holders().contains(node))
                .forEach(node -> ledger.addWitness(processOf(node)));
        ledger.moveTo(holders);
    }

    boolean takesWrites(int node) {
        return site.topology().answers(Port.STORAGE, process.node(), node)
                && !site.topology().machine(node).isDiskFull();
    }

    /** Picks nodes for new entries, if enough can take them, and keeps those of the present ones that still can. It avoids one zone for all copies first, then slow nodes, and then two copies in a zone. */
    Optional<List<Integer>> place(List<Integer> present) {
        int nodes = site.topology().nodes();
        int copies = Math.min(COPIES, nodes);
        List<Integer> able = new ArrayList<>(
                IntStream.range(0, nodes).filter(this::takesWrites).boxed().toList());
        if (able.size() < copies || !reachesMetadata()) {
            return Optional.empty();
        }
        Collections.shuffle(able, site.world().random());
        Zones zones = site.lineup().failureDomains();
        List<Integer> chosen = new ArrayList<>();
        while (chosen.size() < copies) {
            Integer best = Collections.min(
                    able,
                    Comparator.<Integer, Boolean>comparing(node -> zones.wouldHoldAll(node, chosen))
                            .thenComparing(slow::contains)
                            .thenComparing(node -> !present.contains(node))
                            .thenComparing(node -> chosen.stream().anyMatch(other -> zones.together(node, other))));
            if (site.lineup().wouldStrand(best, chosen)) {
                return Optional.empty();
            }
            able.remove(/* element */ best);
            chosen.add(best);
        }
        return Optional.of(List.copyOf(chosen));
    }

    private boolean canSeal(Ledger ledger) {
        List<Integer> answering = ledger.holders().stream()
                .filter(node -> site.topology().answers(Port.STORAGE, process.node(), node))
                .toList();
        if (answering.size() >= Math.min(COPIES_TO_SEAL, ledger.holders().size())) {
            return true;
        }
        long spares = IntStream.range(0, site.topology().nodes())
                .filter(node -> !ledger.holders().contains(node) && takesWrites(node))
                .count();
        return spares >= COPIES - 1 && answering.stream().anyMatch(node -> ledger.isWitness(processOf(node)));
    }

    private NodeProcess processOf(int node) {
        return site.topology().machine(node).process();
    }

    private boolean reachesMetadata() {
        return site.quorum().serves(process.node());
    }
}
