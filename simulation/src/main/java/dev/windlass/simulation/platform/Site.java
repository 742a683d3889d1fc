package dev.windlass.simulation.platform;

import dev.windlass.engine.platform.Platform;
import dev.windlass.simulation.world.NodeProcess;
import dev.windlass.simulation.world.Topology;
import dev.windlass.simulation.world.World;

/** All that the nodes of one cluster share: machines, a network and the two stores. */
public final class Site {
    private final World world;
    private final Topology topology;
    private final Meter meter = new Meter();
    private final Wires wires;
    private final Quorum quorum;
    private final MetadataStore metadata = new MetadataStore();
    private final LedgerStore ledgers;
    private Weather weather = Weather.CALM;

    public Site(World world, int nodes) {
        this.world = world;
        this.topology = new Topology(world, nodes);
        this.quorum = new Quorum(world, topology);
        this.ledgers = new LedgerStore(world);
        this.wires = new Wires(world, topology);
    }

    public Platform platformFor(NodeProcess process, SimScratch scratch) {
        return new Platform(
                new SimScheduler(meter, process),
                new SimNetwork(this, process),
                new SimLedgers(this, process),
                new SimMetadata(this, process),
                scratch);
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

    public LedgerStore ledgers() {
        return ledgers;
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
