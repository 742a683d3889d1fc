package dev.windlass.engine.writers;

import dev.windlass.engine.protocol.Retries;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * The clock by which writers lapse. It stands still while the cluster is deaf to them. Afterwards it owes them as long again, up to one
 * detour: by then a client has paused or met a node that was gone, and needs that long to be back.
 */
final class LapseClock {
    /** A longer step means that this process was paused. */
    private static final long LONGEST_STEP_MILLIS = 500;

    private static final int MAX_STOPS = 64;

    /** A stretch of monotonic time in which this clock stood still. The first also stands for all that is not known. */
    private record Stop(long from, long to) {}

    private final LongSupplier monotonicMillis;
    private final Deque<Stop> stops = new ArrayDeque<>();
    private long time;
    private long steppedAt;
    private long owedMillis;

    /** {@code deafMillis} is how long the cluster has been deaf until now. */
    LapseClock(LongSupplier monotonicMillis, long deafMillis) {
        this.monotonicMillis = monotonicMillis;
        this.steppedAt = monotonicMillis.getAsLong();
        this.stops.add(new Stop(steppedAt, steppedAt));
        this.owedMillis = Math.clamp(deafMillis, 0, Retries.DETOUR_MILLIS);
    }

    /** Takes in whether the cluster has been hearing since the last step. */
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

    /** Starts afresh, when there is nobody to whom the cluster may have been deaf. */
    void settle() {
        long from = steppedAt;
        steppedAt = monotonicMillis.getAsLong();
        noteStop(from, steppedAt);
        owedMillis = 0;
    }

    /** Tells whether nobody may lapse yet, whatever the time. */
    boolean owesTime() {
        return owedMillis > 0;
    }

    long time() {
        return time;
    }

    /** Returns the time for a call that comes now, so that the next step does not age it by time from before it. */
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
