package dev.windlass.cluster.network;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Has a network thread look at its sockets at short intervals, instead of being woken for each frame, while it gets a crowd of small ones. Network
 * cards do the same with their interrupts. Waking a thread costs both sides more than a small frame does.
 */
final class Naps implements SelectStrategy {
    private static final long NAP_NANOS = TimeUnit.MICROSECONDS.toNanos(300);
    private static final long CROWD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private volatile long crowdEndsAt = System.nanoTime();

    void noteCrowd() {
        crowdEndsAt = System.nanoTime() + CROWD_NANOS;
    }

    @Override
    public int calculateStrategy(IntSupplier readySockets, boolean hasTasks) throws Exception {
        if (!hasTasks && (NAP_NANOS == 0 || System.nanoTime() - crowdEndsAt >= 0)) {
            return SELECT;
        }
        int ready = readySockets.get();
        if (ready != 0 || hasTasks) {
            return ready;
        }
        LockSupport.parkNanos(NAP_NANOS);
        return readySockets.get();
    }
}
