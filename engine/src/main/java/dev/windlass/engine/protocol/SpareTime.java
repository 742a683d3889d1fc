package dev.windlass.engine.protocol;

/**
 * How long a pass may last for the sake of the job's own background work.
 *
 * @param superstepMillis what a superstep has lately cost, at least 1
 * @param isOvertime whether this time may make windows late. If so, each window of a batch gets it, counted from when that window
 *     starts to run.
 */
public record SpareTime(long millis, long superstepMillis, boolean isOvertime) {
    public SpareTime(long millis, long superstepMillis) {
        this(millis, superstepMillis, /* isOvertime= */ false);
    }

    public int superstepsAfter(long elapsedMillis) {
        return Math.clamp(Math.ceilDiv(millis - elapsedMillis, superstepMillis), 0, Integer.MAX_VALUE);
    }
}
