package dev.windlass.engine.read;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/**
 * Keeps lookups from piling up behind a partition that no node answers for. Each waiting lookup occupies one of its client's
 * connections, so even if only one in fifty needs that partition, they would soon occupy all. A few may wait for the failover, which
 * spares a lone reader an error. The rest are refused.
 *
 * <p>Only the thread of the {@link Ticks} may use it.
 */
final class Stalls {
    /** So many of a node's lookups may wait for a failover at once. Further ones are refused. */
    static final int SEATS = 2;

    private static final long REMEMBERED_MILLIS = 1_000;
    private static final long OVERTAKEN_MILLIS = 200;
    private static final int REMEMBERED_ANSWERS = 8;

    /**
     * A lookup that has waited this long counts as stuck in any case. Otherwise, once stuck lookups hold all of a
     * client's connections, no later one could overtake them and show it.
     */
    private static final long LONGEST_MILLIS = 1_200;

    private final LongSupplier clock;
    private final Semaphore seats = new Semaphore(SEATS);
    private final long[] stalledUntil;
    private final long[] answeredAt;
    private long lastEndedLeftAt = Long.MIN_VALUE;
    private double slowShare;

    Stalls(LongSupplier clock, int partitions) {
        this.clock = clock;
        this.stalledUntil = new long[partitions];
        this.answeredAt = new long[partitions];
        Arrays.fill(stalledUntil, Long.MIN_VALUE);
        Arrays.fill(answeredAt, Long.MIN_VALUE);
    }

    /** Lets a lookup wait until it ends, if fewer than {@link #SEATS} are waiting, and tells whether it may. */
    boolean seat(CompletableFuture<?> lookup) {
        if (!seats.tryAcquire()) {
            return false;
        }
        var _ = lookup.whenComplete((_, _) -> seats.release());
        return true;
    }

    void noteEnded(long leftAt) {
        if (leftAt > lastEndedLeftAt) {
            lastEndedLeftAt = leftAt;
        }
    }

    /** Notes whether another node's first answer about a row took far longer than a healthy node's would. */
    void notePace(boolean wasSlow) {
        slowShare += ((wasSlow ? 1 : 0) - slowShare) / REMEMBERED_ANSWERS;
    }

    /**
     * Tells whether a lookup is stuck, and so should be refused. On a cluster that is slow for everybody, a refusal
     * would only add load. So there only {@link #LONGEST_MILLIS} counts, and not that a later lookup has ended first,
     * or that a partition's holders seem unwell.
     */
    boolean isStuckSince(long leftAt, boolean lacksHolders) {
        boolean othersAreQuick = slowShare < 0.5;
        return (othersAreQuick && (lacksHolders || lastEndedLeftAt >= leftAt + OVERTAKEN_MILLIS))
                || clock.getAsLong() >= leftAt + LONGEST_MILLIS;
    }

    void noteStalled(int partition) {
        stalledUntil[partition] = clock.getAsLong() + REMEMBERED_MILLIS;
    }

    void noteAnswered(int partition, long now) {
        stalledUntil[partition] = Long.MIN_VALUE;
        answeredAt[partition] = now;
    }

    /** Tells whether a partition has answered none of this node's lookups for {@link #OVERTAKEN_MILLIS}. */
    boolean isSilent(int partition) {
        return answeredAt[partition] <= clock.getAsLong() - OVERTAKEN_MILLIS;
    }

    /** Tells whether a lookup was recently refused because a partition did not answer, and that partition has been silent since. */
    boolean hasStalled(int partition) {
        return stalledUntil[partition] > clock.getAsLong();
    }
}
