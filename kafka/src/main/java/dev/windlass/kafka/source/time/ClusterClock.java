package dev.windlass.kafka.source.time;

/**
 * Estimates the cluster's time: that of its last status plus the time elapsed since. It does not use this machine's
 * wall clock. Any thread may use it.
 */
public final class ClusterClock {
    private record Reading(long millis, long atNanos) {}

    private volatile Reading last;

    public ClusterClock(long millis) {
        last = new Reading(millis, System.nanoTime());
    }

    public void set(long millis) {
        last = new Reading(millis, System.nanoTime());
    }

    public long millis() {
        Reading reading = last;
        return reading.millis() + (System.nanoTime() - reading.atNanos()) / 1_000_000;
    }
}
