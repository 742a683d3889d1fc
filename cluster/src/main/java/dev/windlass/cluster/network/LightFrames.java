package dev.windlass.cluster.network;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.TimeUnit;

/**
 * Limits the time that the network thread spends on light frames, the small messages of lookups, in one round of its connections,
 * and drops the rest. Otherwise a round of hundreds of full connections would take so long that every answer came too late.
 */
final class LightFrames {
    private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** This many frames are always handled in a round, whatever the time, since the process may merely have been paused. */
    private static final int ALWAYS_TAKEN = 256;

    private static final FastThreadLocal<LightFrames> OF_THREAD = new FastThreadLocal<>() {
        @Override
        protected LightFrames initialValue() {
            return new LightFrames();
        }
    };

    private int count;
    private long firstAtNanos;

    static boolean takesAnother(EventExecutor thread) {
        LightFrames round = OF_THREAD.get();
        if (round.count++ == 0) {
            round.firstAtNanos = System.nanoTime();
            // Reset the count in a task, since tasks run once all connections have been read.
            thread.execute(() -> round.count = 0);
        }
        return round.count <= ALWAYS_TAKEN || System.nanoTime() - round.firstAtNanos < ROUND_NANOS;
    }
}
