package dev.windlass.engine.worker;

/**
 * What a barrier has lately cost this node, judged by the supersteps in which it had next to nothing to do. It may then have waited
 * for another's work, but not if it is the busiest node. So the least figure of all nodes is the cost of the barrier itself.
 */
final class BarrierWaits {
    static final int UNKNOWN = -1;

    private static final long IDLE_NANOS = 3_000_000;

    /** Each wait counts this much of the one after it. Stops of a node make few waits long, so it takes the mean of many. */
    private static final double KEPT = 0.95;

    private double nanos;
    private double count;

    void note(long computedNanos, long waitedNanos) {
        if (computedNanos <= IDLE_NANOS) {
            nanos = nanos * KEPT + waitedNanos;
            count = count * KEPT + 1;
        }
    }

    int millis() {
        return count == 0 ? UNKNOWN : (int) (nanos / count / 1_000_000);
    }
}
