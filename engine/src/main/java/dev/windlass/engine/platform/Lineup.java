package dev.windlass.engine.platform;

import dev.windlass.engine.EngineSettings;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Which nodes a cluster has. Nodes learn of a change at different times, and no answer depends on their agreeing.
 *
 * @param size one more than the highest node number ever given out
 * @param retiring nodes that still run, but should hand their work over
 * @param retired nodes that are gone for good; no voter ever is
 * @param changing whether a change has been asked for and is not complete
 * @param awaitsNewcomers whether nodes have been announced that are not let in yet, and may already be refusing clients
 * @param machines which nodes share a host, as if each host were a zone
 */
public record Lineup(
        int size,
        Set<Integer> retiring,
        Set<Integer> retired,
        boolean changing,
        boolean awaitsNewcomers,
        Zones zones,
        Zones machines) {
    private static final int COPIES = 3;

    public Lineup(int size, Set<Integer> retiring, Set<Integer> retired, boolean changing, boolean awaitsNewcomers) {
        this(size, retiring, retired, changing, awaitsNewcomers, Zones.NONE, Zones.NONE);
    }

    public Lineup(int size, Set<Integer> retiring, Set<Integer> retired, boolean changing) {
        this(size, retiring, retired, changing, /* awaitsNewcomers= */ false);
    }

    public Lineup withZones(Zones named) {
        return new Lineup(size, retiring, retired, changing, awaitsNewcomers, named, machines);
    }

    public Lineup withMachines(Zones hosts) {
        return new Lineup(size, retiring, retired, changing, awaitsNewcomers, zones, hosts);
    }

    /** Returns what an owner and its standby should not share: a zone, or without zones a machine, if there are three or more. */
    public Zones failureDomains() {
        List<Integer> nodes = nodes().boxed().toList();
        Zones inEffect = zones.inEffectAmong(nodes);
        return inEffect.isEmpty() ? separateMachines() : inEffect;
    }

    /**
     * Returns the nodes grouped by machine, if there are three or more machines. With fewer, each node counts as one of
     * its own.
     */
    public Zones separateMachines() {
        return machines.group(nodes().boxed().toList()).size() >= COPIES ? machines : Zones.NONE;
    }

    public static Lineup of(int nodes) {
        return new Lineup(nodes, Set.of(), Set.of(), false);
    }

    /** Returns the nodes that are not retired, in order. */
    public IntStream nodes() {
        return IntStream.range(0, size).filter(this::contains);
    }

    public boolean contains(int node) {
        return node < size && (retired.isEmpty() || !retired.contains(node));
    }

    public int count() {
        return size - retired.size();
    }

    public boolean keepsQuorumWithout(Collection<Integer> lost) {
        return 2 * lost.stream().filter(node -> node < voters()).count() < voters();
    }

    /** Tells whether links are still taken once some nodes are lost. */
    public boolean carriesOnWithout(Collection<Integer> lost) {
        return keepsQuorumWithout(lost) && count() - lost.size() >= COPIES;
    }

    /** Returns the nodes of each zone that the cluster could lose and still take links. */
    public List<List<Integer>> losableZones() {
        List<Integer> nodes = nodes().boxed().toList();
        return zones.inEffectAmong(nodes).group(nodes).values().stream()
                .filter(this::carriesOnWithout)
                .toList();
    }

    /**
     * Tells whether adding a node to a ledger's holders would put all copies into one zone that the cluster must be
     * able to lose. A zone that is cut off could write only such ledgers, and the other zones could then take over none
     * of its partitions.
     */
    public boolean wouldStrand(int node, Collection<Integer> holders) {
        return zones.wouldHoldAll(node, holders) && losableZones().stream().anyMatch(zone -> zone.contains(node));
    }

    public int voters() {
        return EngineSettings.voters(size);
    }
}
