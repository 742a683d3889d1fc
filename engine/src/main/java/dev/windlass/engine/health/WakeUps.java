package dev.windlass.engine.health;

/**
 * How many short sleeps a process has timed, and by how much they have ended late in all. A message that reaches the
 * process waits about as long as a sleep is late.
 */
public record WakeUps(long count, long lateMicros) {
    public static final WakeUps NONE = new WakeUps(0, 0);

    public WakeUps plus(WakeUps more) {
        return new WakeUps(count + more.count, lateMicros + more.lateMicros);
    }

    public WakeUps since(WakeUps earlier) {
        return new WakeUps(count - earlier.count, lateMicros - earlier.lateMicros);
    }

    /** Returns these wake-ups as if each had been so much sooner. */
    public WakeUps allowing(long micros) {
        return new WakeUps(count, Math.max(0, lateMicros - count * micros));
    }

    public double meanMillis() {
        return lateMicros / 1_000.0 / Math.max(1, count);
    }
}
