package dev.windlass.engine.read;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/**
 * Keeps lookups from piling up behind a partition that no node answers for. Each holds one of its client's connections, so the one in fifty that
 * needs such a partition would soon hold them all. A few may wait for the failover, which spares a lone reader an error. The rest are refused.
 *
 * <p>Any thread may use this.
 */
final class Stalls {
    /** So many of a node's lookups may wait through any one kind of outage. */
    static final int SEATS = 2;

    private static final long REMEMBERED_MILLIS = 1_000;
    private static final long OVERTAKEN_MILLIS = 200;

    /** Once all connections are held, nothing overtakes. */
    private static final long LONGEST_MILLIS = 1_200;

    private final LongSupplier clock;
    private final Semaphore seats = new Semaphore(SEATS);
    private final Map<Integer, Long> stalledUntil = new ConcurrentHashMap<>();
    private volatile long lastEndedLeftAt = Long.MIN_VALUE;

    Stalls(LongSupplier clock) {
        this.clock = clock;
    }

    /** Tells whether a lookup may wait until it ends. */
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

    /** Tells a lookup that is stuck from one on a cluster that is slow for all, which a refusal would only make busier. */
    boolean isStuckSince(long leftAt) {
        return lastEndedLeftAt >= leftAt + OVERTAKEN_MILLIS || clock.getAsLong() >= leftAt + LONGEST_MILLIS;
    }

    void noteStalled(int partition) {
        stalledUntil.put(partition, clock.getAsLong() + REMEMBERED_MILLIS);
    }

    void noteAnswered(int partition) {
        stalledUntil.remove(partition);
    }

    boolean hasStalled(int partition) {
        return stalledUntil.containsKey(partition);
    }

    boolean isEmpty() {
        return stalledUntil.isEmpty();
    }

    void forgetOld() {
        stalledUntil.values().removeIf(until -> until < clock.getAsLong());
    }
}
