package dev.windlass.engine.health;

import java.util.function.LongSupplier;

/**
 * What a node that answers may lack, and for how many rounds of reports that is tolerated before the node loses its
 * partitions.
 *
 * <p>Most lacks may follow the partitions to their next owner. So each node that is dropped for one doubles the time
 * that the next one gets, or the cluster would drop its nodes one after the other.
 */
public enum Lack {
    /** Room on its disk, without which it can neither spill nor archive. */
    DISK(1, 120),
    /**
     * A working connection to another node. It is tolerated briefly, since the complaints from one congestion come and
     * go within a second of each other.
     */
    PEER(4, 4),
    /** Access to the journals of its partitions. */
    STORAGE(24, 240),
    /**
     * A network, disk and processor as fast as its peers'. It is tolerated for longer than a single pause shows in the
     * timings.
     */
    SPEED(20, 20 << 10);

    private static final int FORGOTTEN_AFTER_ROUNDS = 2_400;

    private final int firstRounds;
    private final int maxRounds;

    Lack(int firstRounds, int maxRounds) {
        this.firstRounds = firstRounds;
        this.maxRounds = maxRounds;
    }

    /** Returns for how many rounds this lack is tolerated while no node has been dropped for it. */
    public int firstRounds() {
        return firstRounds;
    }

    /**
     * Returns for how long a cluster tolerates this lack, as a back-off that grows with each node that is dropped for
     * it.
     */
    public Backoff newTolerance(LongSupplier round) {
        return new Backoff(round, firstRounds, maxRounds, FORGOTTEN_AFTER_ROUNDS);
    }
}
