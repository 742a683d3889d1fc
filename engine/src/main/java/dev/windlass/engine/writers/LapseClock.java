package dev.windlass.engine.writers;

import dev.windlass.engine.protocol.Retries;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * The clock by which named writers lapse. It stands still while the cluster cannot take their calls. Afterwards nobody
 * lapses for as long again, up to one time-out and retry, since a client that has paused or tried a dead node needs
 * that long to be back.
 */
final class LapseClock {
    /**
     * If two steps of this clock are further apart, this process was paused, and the time between them does not count.
     */
    private static final long LONGEST_STEP_MILLIS = 500;

    private static final int MAX_STOPS = 64;

    /**
     * A stretch of monotonic time in which this clock stood still. The first one also covers all time before it, of
     * which nothing is known.
     */
    private record Stop(long from, long to) {}

    private final LongSupplier monotonicMillis;
    private final Deque<Stop> stops = new ArrayDeque<>();
    private long time;
    private long steppedAt;
    private long owedMillis;

    /** {@code deafMillis} is for how long the cluster has been unable to take writers' calls until now. */
    LapseClock(LongSupplier monotonicMillis, long deafMillis) {
        this.monotonicMillis = monotonicMillis;
        this.steppedAt = monotonicMillis.getAsLong();
        this.stops.add(new Stop(steppedAt, steppedAt));
        this.owedMillis = Math.clamp(deafMillis, 0, Retries.DETOUR_MILLIS);
    }

    /** Advances the clock, if the cluster has been taking writers' calls since the last step. */
    void step(boolean hearing) {
        long millis = sinceStep();
        steppedAt += millis;
        if (hearing && millis <= LONGEST_STEP_MILLIS) {
            time += millis;
            owedMillis = Math.max(0, owedMillis - millis);
        } else {
            owedMillis = Math.min(owedMillis + millis, Retries.DETOUR_MILLIS);
            noteStop(steppedAt - millis, steppedAt);
        }
    }

    /**
     * Starts afresh with no extra time owed. It is for when there are no writers whose calls could have been missed.
     */
    void settle() {
        long from = steppedAt;
        steppedAt = monotonicMillis.getAsLong();
        noteStop(from, steppedAt);
        owedMillis = 0;
    }

    /** Tells whether no writer may lapse yet, because the cluster has lately been unable to take calls. */
    boolean owesTime() {
        return owedMillis > 0;
    }

    long time() {
        return time;
    }

    /**
     * Returns this clock's time for a call that comes now. It includes the time since the last step, so that the next
     * step does not make the call look older than it is.
     */
    long stamp() {
        return time + Math.min(sinceStep(), LONGEST_STEP_MILLIS);
    }

    /** Returns the time for a call that came so long ago, or a later one if that is not known. */
    long stampAgo(long ageMillis) {
        long moment = Math.max(
                monotonicMillis.getAsLong() - ageMillis, stops.getFirst().to());
        if (moment >= steppedAt) {
            return stamp();
        }
        long stoppedMillis = stops.stream()
                .mapToLong(stop -> Math.max(0, stop.to() - Math.max(moment, stop.from())))
                .sum();
        return time - (steppedAt - moment - stoppedMillis);
    }

    private void noteStop(long from, long to) {
        stops.add(new Stop(stops.getLast().to() == from ? stops.removeLast().from() : from, to));
        if (stops.size() > MAX_STOPS) {
            stops.removeFirst();
        }
    }

    private long sinceStep() {
        return monotonicMillis.getAsLong() - steppedAt;
    }
}
