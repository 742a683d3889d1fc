package dev.windlass.engine.read;

import dev.windlass.engine.fiber.Fibers;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * One timer that checks many requests which may have been lost. A timer for each would cost about as much as the
 * request.
 */
final class RetryTimer {
    private static final long TICK_MILLIS = 10;

    /**
     * The fiber ends after so many ticks without need. So steady reads keep one fiber going, and a node without reads
     * has none.
     */
    private static final int IDLE_TICKS = 100;

    private final Fibers fibers;
    private final Runnable tick;
    private final BooleanSupplier isNeeded;
    private final AtomicBoolean running = new AtomicBoolean();
    private volatile boolean woken;

    /** {@code tick} runs on a fiber, every few milliseconds for as long as {@code isNeeded} holds. */
    RetryTimer(Fibers fibers, Runnable tick, BooleanSupplier isNeeded) {
        this.fibers = fibers;
        this.tick = tick;
        this.isNeeded = isNeeded;
    }

    /** Starts the ticks unless they are running. Call it after {@code isNeeded} has become true, from any thread. */
    void wake() {
        if (!woken) {
            woken = true;
        }
        if (!running.get() && running.compareAndSet(false, true)) {
            fibers.spawn(this::run);
        }
    }

    private void run() {
        for (int idle = 0; idle < IDLE_TICKS; idle = woken || isNeeded.getAsBoolean() ? 0 : idle + 1) {
            woken = false;
            fibers.sleep(TICK_MILLIS);
            tick.run();
        }
        running.set(false);
        if (isNeeded.getAsBoolean()) {
            wake();
        }
    }
}
