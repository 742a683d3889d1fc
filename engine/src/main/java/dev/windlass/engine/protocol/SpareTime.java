package dev.windlass.engine.protocol;

/**
 * How long a pass may last for the sake of work that the job has taken on by itself.
 *
 * @param superstepMillis what a superstep has lately cost, at least 1
 * @param isOvertime whether it may make windows late. Each window of a batch then has it, from its entry on.
 */
public record SpareTime(long millis, long superstepMillis, boolean isOvertime) {
    public SpareTime(long millis, long superstepMillis) {
        this(millis, superstepMillis, /* isOvertime= */ false);
    }

    public int superstepsAfter(long elapsedMillis) {
        return Math.clamp(Math.ceilDiv(millis - elapsedMillis, superstepMillis), 0, Integer.MAX_VALUE);
    }
}
