package dev.windlass.kafka.source.time;

/** The cluster's time, carried on from its last status. This machine's wall clock has no part in it. For any thread. */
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
