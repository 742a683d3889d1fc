package dev.windlass.simulation.platform;

import dev.windlass.engine.host.Platform;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.platform.Zones;
import dev.windlass.simulation.world.NodeProcess;
import dev.windlass.simulation.world.Topology;
import dev.windlass.simulation.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.SegmentAllocator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** All that the nodes of one cluster share: machines, a network and the two stores. */
public final class Site {
    /** So small that little data spans many pages. */
    private static final int PAGE_BYTES = 256;

    private final World world;
    private final Topology topology;
    private final Meter meter = new Meter();
    private final Wires wires;
    private final Quorum quorum;
    private final MetadataStore metadata = new MetadataStore();
    private final LedgerStore ledgers;
    private final List<SimDisk> disks;
    private final Lineup[] heardLineups;
    private final BitSet outOfPages = new BitSet();
    private Lineup lineup;
    private Weather weather = Weather.CALM;

    public Site(World world, int nodes) {
        this.world = world;
        this.topology = new Topology(world, nodes);
        this.quorum = new Quorum(world, topology);
        this.ledgers = new LedgerStore(world);
        this.disks = IntStream.range(0, nodes)
                .mapToObj(node -> new SimDisk(topology.machine(node)))
                .toList();
        this.lineup = Lineup.of(nodes);
        this.heardLineups = new Lineup[nodes];
        Arrays.fill(heardLineups, lineup);
        this.wires = new Wires(world, topology);
    }

    public Platform platformFor(NodeProcess process, SimScratch scratch, long pageCapacityBytes) {
        return platformFor(process, scratch, pageCapacityBytes, MemoryAccount.unlimited());
    }

    public Platform platformFor(NodeProcess process, SimScratch scratch, long pageCapacityBytes, MemoryAccount memory) {
        return new Platform(
                new UUID(0, world.seed()),
                "simulated",
                new SimScheduler(meter, process),
                new SimNetwork(this, process),
                new SimLedgers(this, process),
                new SimMetadata(this, process),
                scratch,
                new PagePool(PAGE_BYTES, pageCapacityBytes, pageSourceOf(process.node())),
                memory,
                disk(process.node()).mountedBy(process, () -> ledgers.bytesOn(process.node())),
                () -> heardLineups[process.node()]);
    }

    public World world() {
        return world;
    }

    public Topology topology() {
        return topology;
    }

    public Meter meter() {
        return meter;
    }

    public MetadataStore metadata() {
        return metadata;
    }

    /** Returns the simulated time at which the metadata store last got a leader. */
    public long metadataElectedAtMillis() {
        return quorum.electedAtMillis();
    }

    public int metadataLeader() {
        return quorum.leader();
    }

    public LedgerStore ledgers() {
        return ledgers;
    }

    public SimDisk disk(int node) {
        return disks.get(node);
    }

    /** Gives a machine's disk a size, which its ledgers and its local copies share. */
    public void setDiskBytes(int node, long bytes) {
        topology.machine(node)
                .limitDisk(bytes, () -> ledgers.bytesOn(node) + disk(node).bytes());
    }

    /** Refuses a node further pages, as happens when its memory is used up and its disk has no room for the overflow. */
    public void setOutOfPages(int node, boolean out) {
        outOfPages.set(node, out);
    }

    private SegmentAllocator pageSourceOf(int node) {
        Arena arena = Arena.ofAuto();
        return (bytes, alignment) -> {
            if (outOfPages.get(node)) {
                throw new UncheckedIOException(new IOException("The disk is full"));
            }
            return arena.allocate(bytes, alignment);
        };
    }

    public Lineup lineup() {
        return lineup;
    }

    /** Changes which machines are the cluster's nodes. Each hears of that in its own time, within the given limit. */
    public void setLineup(Lineup next, long maxDelayMillis) {
        lineup = next;
        for (int each = 0; each < heardLineups.length; each++) {
            int node = each;
            world.after(1_000 * world.random().nextLong(maxDelayMillis + 1), () -> heardLineups[node] = lineup);
        }
    }

    /** Puts node I in zone I mod {@code count}. */
    public void setZones(int count, long maxDelayMillis) {
        Map<Integer, String> zones =
                lineup.nodes().boxed().collect(Collectors.toMap(node -> node, node -> "zone-" + node % count));
        setLineup(lineup.withZones(new Zones(zones)), maxDelayMillis);
    }

    /** Breaks some nodes' connections to another, and refuses their next, as a crash does or a firewall may. */
    public void refuseConnections(List<Integer> from, int to) {
        from.forEach(node -> wires.refuse(node, to));
    }

    public void setWeather(Weather weather) {
        this.weather = weather;
    }

    Weather weather() {
        return weather;
    }

    Wires wires() {
        return wires;
    }

    Quorum quorum() {
        return quorum;
    }
}
