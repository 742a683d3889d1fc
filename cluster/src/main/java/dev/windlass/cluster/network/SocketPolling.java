package dev.windlass.cluster.network;

import io.netty.channel.SelectStrategy;
import io.netty.channel.SelectStrategyFactory;
import io.netty.util.IntSupplier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Has a network thread look at its sockets at short intervals, instead of being woken for each frame, while it gets a crowd of small ones. Network
 * cards do the same with their interrupts. Waking a thread costs both sides more than a small frame does.
 */
final class SocketPolling implements SelectStrategyFactory {
    private static final long NAP_NANOS = TimeUnit.MICROSECONDS.toNanos(600);
    private static final long CROWD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A thread with little to do would wake more often by napping. So after this many naps in vain, it leaves off for a while. */
    private static final int VAIN_NAPS = 3;

    private static final long BREAK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private volatile long crowdEndsAt = System.nanoTime();

    void noteCrowd() {
        crowdEndsAt = System.nanoTime() + CROWD_NANOS;
    }

    @Override
    public SelectStrategy newSelectStrategy() {
        return new OfOneThread();
    }

    private final class OfOneThread implements SelectStrategy {
        private long breakEndsAt = System.nanoTime();
        private int napsSinceWork;

        @Override
        public int calculateStrategy(IntSupplier readySockets, boolean hasTasks) throws Exception {
            long now = System.nanoTime();
            if (!hasTasks && (now - crowdEndsAt >= 0 || now - breakEndsAt < 0)) {
                return SELECT;
            }
            int ready = readySockets.get();
            if (ready != 0 || hasTasks) {
                napsSinceWork = 0;
            } else if (napsSinceWork++ < VAIN_NAPS) {
                LockSupport.parkNanos(NAP_NANOS);
            } else {
                napsSinceWork = 0;
                breakEndsAt = now + BREAK_NANOS;
            }
            return ready;
        }
    }
}
