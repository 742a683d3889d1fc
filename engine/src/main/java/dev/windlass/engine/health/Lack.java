package dev.windlass.engine.health;

import java.util.function.LongSupplier;

/**
 * What a node that answers may lack, and for how many rounds a member is borne with while it does.
 *
 * <p>Most lacks may follow the partitions to their next owner. So each node that is dropped for one doubles the next
 * one's time, or the cluster would drop its nodes one after the other.
 */
public enum Lack {
    /** Room on its disk, without which it can neither spill nor archive. */
    DISK(1, 120),
    /** A link to another node. The complaints of one congestion come and go within a second of each other. */
    PEER(4, 4),
    /** The use of a partition's journals. */
    STORAGE(24, 240),
    /** The speed of its peers' network, disk or processor. One pause shows in the timings for less than this. */
    SPEED(20, 20 << 10);

    private static final int FORGOTTEN_AFTER_ROUNDS = 2_400;

    private final int firstRounds;
    private final int maxRounds;

    Lack(int firstRounds, int maxRounds) {
        this.firstRounds = firstRounds;
        this.maxRounds = maxRounds;
    }

    /** Returns for how many rounds it is borne with while no node has been dropped for it. */
    public int firstRounds() {
        return firstRounds;
    }

    /** Returns a cluster's tolerance of this lack, in which a failure is a node dropped for it. */
    public Backoff newTolerance(LongSupplier round) {
        return new Backoff(round, firstRounds, maxRounds, FORGOTTEN_AFTER_ROUNDS);
    }
}
