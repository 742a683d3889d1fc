package dev.windlass.simulation.platform;

import dev.windlass.simulation.world.Topology;
import dev.windlass.simulation.world.World;

/** Decides who can use the metadata store: it needs a leader that a majority of the voters follow. */
final class Quorum {
    private static final int MIN_ELECTION_MILLIS = 200;
    private static final int MAX_ELECTION_MILLIS = 3_000;

    private final World world;
    private final Topology topology;
    private int leader;
    private long electedAtMillis;

    Quorum(World world, Topology topology) {
        this.world = world;
        this.topology = topology;
        this.leader = world.random().nextInt(topology.voters());
    }

    /** Tells whether a node can reach a voter that follows a working leader. */
    boolean serves(int node) {
        if (!canLead(leader)) {
            elect();
            return false;
        }
        for (int voter = 0; voter < topology.voters(); voter++) {
            if (topology.answers(node, voter) && topology.answers(voter, leader)) {
                return world.millis() >= electedAtMillis;
            }
        }
        return false;
    }

    private void elect() {
        int first = world.random().nextInt(topology.voters());
        for (int i = 0; i < topology.voters() && !canLead(leader); i++) {
            leader = (first + i) % topology.voters();
        }
        electedAtMillis = world.millis() + world.random().nextInt(MIN_ELECTION_MILLIS, MAX_ELECTION_MILLIS);
    }

    private boolean canLead(int candidate) {
        int followers = 0;
        for (int voter = 0; voter < topology.voters(); voter++) {
            followers += topology.answers(candidate, voter) ? 1 : 0;
        }
        return topology.machine(candidate).process().isRunning() && followers > topology.voters() / 2;
    }
}
