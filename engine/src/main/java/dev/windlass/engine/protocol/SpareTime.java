package dev.windlass.engine.protocol;

/**
 * How long a pass may last for the sake of the job's own background work.
 *
 * @param superstepMillis what a superstep has lately cost, at least 1
 */
public record SpareTime(long millis, long superstepMillis, Kind kind) {
    /** What the time means for the windows that wait. */
    public enum Kind {
        /** It ends early if another window closes on the wall clock. */
        YIELDING,
        /** It lasts although windows close. */
        FIRM,
        /** It is firm, and each window of a batch gets it, counted from when that window starts to run. */
        OVERTIME
    }

    public int superstepsAfter(long elapsedMillis) {
        return Math.clamp(Math.ceilDiv(millis - elapsedMillis, superstepMillis), 0, Integer.MAX_VALUE);
    }
}
