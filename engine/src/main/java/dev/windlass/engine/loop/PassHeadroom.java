package dev.windlass.engine.loop;

import dev.windlass.api.Retry;
import java.util.function.IntUnaryOperator;

/**
 * The part of a {@link dev.windlass.api.Headroom} that is set for a whole pass. {@code superstepsAfter} gives how many
 * more supersteps the job may spend on its own work, after the one that begins now.
 */
public record PassHeadroom(
        long memoryBytes,
        long reservedBytes,
        long diskBytes,
        long heapBytes,
        IntUnaryOperator superstepsAfter,
        boolean isClosed,
        boolean isBehind,
        int partitionsPerThread,
        Retry retry,
        boolean awaitsHandover,
        int barrierMillis) {
    public static final PassHeadroom UNLIMITED = new PassHeadroom(
            Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, _ -> Integer.MAX_VALUE, /* isBehind= */ false);

    /** Creates one with a single partition for each thread, for callers where that is so or where time does not matter. */
    public PassHeadroom(
            long memoryBytes, long diskBytes, long heapBytes, IntUnaryOperator superstepsAfter, boolean isBehind) {
        this(
                memoryBytes,
                0,
                diskBytes,
                heapBytes,
                superstepsAfter,
                /* isClosed= */ isBehind,
                isBehind,
                1,
                Retry.NONE,
                /* awaitsHandover= */ false,
                /* barrierMillis= */ 0);
    }

    public PassHeadroom with(Retry next) {
        return new PassHeadroom(
                memoryBytes,
                reservedBytes,
                diskBytes,
                heapBytes,
                superstepsAfter,
                isClosed,
                isBehind,
                partitionsPerThread,
                next,
                awaitsHandover,
                barrierMillis);
    }

    public PassHeadroom withBarrierMillis(int millis) {
        return new PassHeadroom(
                memoryBytes,
                reservedBytes,
                diskBytes,
                heapBytes,
                superstepsAfter,
                isClosed,
                isBehind,
                partitionsPerThread,
                retry,
                awaitsHandover,
                millis);
    }
}
