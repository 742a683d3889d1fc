package dev.windlass.simulation.world;

import dev.windlass.engine.EngineSettings;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The machines, and which of the one-way links between them are cut. Cuts may overlap: each is mended once. */
public final class Topology {
    private static final long NEVER = Long.MAX_VALUE;

    /** What a firewall can cut by itself. */
    public enum Port {
        CLIENTS,
        ENGINE,
        STORAGE,
        METADATA
    }

    private record PortCut(Port port, int caller, int called) {}

    private final World world;
    private final List<Machine> machines;
    private final int[][] cuts;
    private final Set<List<Integer>> bulkCuts = new HashSet<>();
    private final Set<PortCut> portCuts = new HashSet<>();
    private final Set<Integer> losingLargeFrames = new HashSet<>();
    private final long[] inMinoritySinceMillis;
    private int packetBytes = 1_460;

    public Topology(World world, int nodes) {
        this.world = world;
        this.machines =
                IntStream.range(0, nodes).mapToObj(n -> new Machine(world, n)).toList();
        this.cuts = new int[nodes][nodes];
        this.inMinoritySinceMillis = new long[nodes];
        Arrays.fill(inMinoritySinceMillis, NEVER);
    }

    public int nodes() {
        return machines.size();
    }

    public int voters() {
        return EngineSettings.voters(nodes());
    }

    public Machine machine(int node) {
        return machines.get(node);
    }

    public boolean isOpen(int from, int to) {
        return from == to || cuts[from][to] == 0;
    }

    /** Tells whether a request from one node would reach another, be served, and be answered. */
    public boolean answers(Port port, int asker, int server) {
        return !isCut(port, asker, server)
                && isOpen(asker, server)
                && isOpen(server, asker)
                && machine(server).process().isRunning();
    }

    /** Loses all that the first nodes send to the second. */
    public void cut(List<Integer> from, List<Integer> to) {
        change(from, to, 1);
    }

    public void mend(List<Integer> from, List<Integer> to) {
        change(from, to, -1);
    }

    /** Keeps some nodes from calling one port of others, until {@link #mendPorts}. */
    public void cutPort(Port port, List<Integer> callers, List<Integer> called) {
        callers.forEach(caller -> called.forEach(other -> portCuts.add(new PortCut(port, caller, other))));
    }

    public void mendPorts() {
        portCuts.clear();
    }

    public boolean isCut(Port port, int caller, int called) {
        return !portCuts.isEmpty() && portCuts.contains(new PortCut(port, caller, called));
    }

    /** Loses for good what one node sends to another in the bulk lane, which has a connection of its own. */
    public void cutBulk(int from, int to) {
        bulkCuts.add(List.of(from, to));
    }

    public int packetBytes() {
        return packetBytes;
    }

    public void setPacketBytes(int bytes) {
        packetBytes = bytes;
    }

    /** Loses for good all frames from a node that do not fit in one packet. */
    public void loseLargeFrames(int from) {
        losingLargeFrames.add(from);
    }

    public boolean losesFrame(int from, int bytes) {
        return bytes > packetBytes && losingLargeFrames.contains(from);
    }

    public boolean isBulkCut(int from, int to) {
        return !bulkCuts.isEmpty() && bulkCuts.contains(List.of(from, to));
    }

    /** Tells whether no chain of links, in either direction, has led to a majority of the voters since that time. */
    public boolean inMinoritySince(int node, long millis) {
        return inMinoritySinceMillis[node] <= millis;
    }

    private void change(List<Integer> from, List<Integer> to, int change) {
        from.forEach(sender -> to.forEach(receiver -> cuts[sender][receiver] += change));
        for (int node = 0; node < nodes(); node++) {
            BitSet side = new BitSet();
            collectSide(node, side);
            boolean inMajority = side.get(0, voters()).cardinality() > voters() / 2;
            inMinoritySinceMillis[node] = inMajority ? NEVER : Math.min(inMinoritySinceMillis[node], world.millis());
        }
    }

    private void collectSide(int node, BitSet side) {
        side.set(node);
        for (int other = 0; other < nodes(); other++) {
            if (!side.get(other) && (isOpen(node, other) || isOpen(other, node))) {
                collectSide(other, side);
            }
        }
    }
}
