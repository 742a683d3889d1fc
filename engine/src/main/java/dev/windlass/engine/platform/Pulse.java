package dev.windlass.engine.platform;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The one thread of a process that measures how late its threads get to run, because it was paused or is short of CPU. */
public final class Pulse {
    public static final Duration INTERVAL = Duration.ofMillis(200);
    private static final Set<Listener> LISTENERS = new CopyOnWriteArraySet<>();

    static {
        Thread.ofPlatform().name("pulse").daemon().start(Pulse::keepBeating);
    }

    /** Is told five times a second, and returns at once. */
    public interface Listener {
        void onBeat(long nowMillis, long lateMillis);
    }

    private Pulse() {}

    public static void add(Listener listener) {
        LISTENERS.add(listener);
    }

    public static void remove(Listener listener) {
        LISTENERS.remove(listener);
    }

    @SuppressWarnings("ThreadPriorityCheck") // This method measures the scheduler.
    private static void keepBeating() {
        long lastMillis = nowMillis();
        while (true) {
            LockSupport.parkNanos(INTERVAL.toNanos());
            // Yield, so as to queue for a core like the working threads. A thread that has just slept would go ahead of
            // them.
            Thread.yield();
            long nowMillis = nowMillis();
            for (Listener listener : LISTENERS) {
                listener.onBeat(nowMillis, nowMillis - lastMillis - INTERVAL.toMillis());
            }
            lastMillis = nowMillis;
        }
    }

    private static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
