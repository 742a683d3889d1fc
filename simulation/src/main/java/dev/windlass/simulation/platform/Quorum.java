package dev.windlass.simulation.platform;

import dev.windlass.simulation.world.Machine;
import dev.windlass.simulation.world.Topology;
import dev.windlass.simulation.world.Topology.Port;
import dev.windlass.simulation.world.World;

/** Decides who can use the metadata store: it needs a leader that a majority of the voters follow. */
final class Quorum {
    private static final int MIN_ELECTION_MILLIS = 200;
    private static final int MAX_ELECTION_MILLIS = 3_000;

    // A leader whose commits are slow for a while gives way by itself, but not often, and not in its first minute.
    private static final int SLOW_COMMIT_MICROS = 400_000;
    private static final int SLOW_FOR_MILLIS = 2_500;
    private static final int REST_MILLIS = 60_000;

    private final World world;
    private final Topology topology;
    private int leader;
    private long electedAtMillis;
    private long quickCommitAtMillis;
    private final long[] restsUntilMillis;

    Quorum(World world, Topology topology) {
        this.world = world;
        this.topology = topology;
        this.restsUntilMillis = new long[topology.voters()];
        this.leader = world.random().nextInt(topology.voters());
    }

    int leader() {
        return leader;
    }

    /** Returns when the last election ended, or will end. */
    long electedAtMillis() {
        return electedAtMillis;
    }

    /** Tells whether a node can reach a voter that follows a working leader. */
    boolean serves(int node) {
        if (!canLead(leader)) {
            // A lone voter that is only paused has nobody to lose its office to.
            if (topology.voters() > 1 || !topology.machine(leader).process().isAlive()) {
                elect();
            }
            return false;
        }
        for (int voter = 0; voter < topology.voters(); voter++) {
            if (topology.answers(Port.METADATA, node, voter) && topology.answers(Port.METADATA, voter, leader)) {
                return world.millis() >= electedAtMillis;
            }
        }
        return false;
    }

    /** Returns how much longer a call takes for slow links of its caller or of the leader, who has to ask a follower. */
    long microsForSlowLinks(Machine caller) {
        Machine leading = topology.machine(leader);
        Machine follower = topology.machine((leader + 1) % topology.voters());
        Machine other = topology.machine((leader + 2) % topology.voters());
        long commitMicros = Math.min(roundTrip(leading, follower), roundTrip(leading, other));
        if (commitMicros < SLOW_COMMIT_MICROS) {
            quickCommitAtMillis = world.millis();
        } else if (world.millis() - quickCommitAtMillis > SLOW_FOR_MILLIS
                && world.millis() - electedAtMillis > REST_MILLIS) {
            stepDown(leader);
        }
        return caller.sendTo(leading, 0) + commitMicros + leading.sendTo(caller, 0);
    }

    /** Has a voter give way if it leads. The others need not notice a silence first, so the election is short. */
    void stepDown(int voter) {
        int next = (voter + 1) % topology.voters();
        if (voter == leader && next != voter && canLead(next) && world.millis() >= restsUntilMillis[voter]) {
            restsUntilMillis[voter] = world.millis() + REST_MILLIS;
            leader = next;
            electedAtMillis = world.millis() + world.random().nextInt(MIN_ELECTION_MILLIS, 4 * MIN_ELECTION_MILLIS);
        }
    }

    private static long roundTrip(Machine from, Machine to) {
        return from.sendTo(to, 0) + to.sendTo(from, 0);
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
            followers += topology.answers(Port.METADATA, candidate, voter) ? 1 : 0;
        }
        return topology.machine(candidate).process().isRunning() && followers > topology.voters() / 2;
    }
}
