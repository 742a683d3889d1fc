package dev.windlass.engine.read;

import dev.windlass.engine.platform.Network;
import dev.windlass.engine.platform.Scheduler;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongUnaryOperator;

/**
 * Runs all of a node's work on {@link Walks} on one network thread, so that none of it needs a lock. Any thread may hand it a task.
 * It runs all waiting tasks, and then one <em>tick</em>: a function that handles in bulk whatever those tasks have queued.
 */
final class Ticks {
    /**
     * The least time between two messages of questions from a busy node to another. journal/decisions/reads/the-asker-walks.md has
     * the figures for other gaps.
     */
    static final long GAP_NANOS = 1_500_000;

    static final long NEVER = Long.MAX_VALUE;

    private final Network network;
    private final Scheduler clock;
    private final LongUnaryOperator tick;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isRunDue = new AtomicBoolean();
    private long alarmAtNanos = NEVER;

    /**
     * {@code tick} is given the present time. It returns the time at which it wants to run again even if no task comes, or
     * {@link #NEVER}.
     */
    Ticks(Network network, Scheduler clock, LongUnaryOperator tick) {
        this.network = network;
        this.clock = clock;
        this.tick = tick;
    }

    void execute(Runnable task) {
        tasks.add(task);
        if (!isRunDue.get() && isRunDue.compareAndSet(false, true)) {
            network.runAmongFrames(0, () -> {
                isRunDue.set(false);
                run();
            });
        }
    }

    private void run() {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
        }
        long wantedAtNanos = tick.applyAsLong(clock.monotonicNanos());
        if (wantedAtNanos < alarmAtNanos) {
            alarmAtNanos = wantedAtNanos;
            network.runAmongFrames(Math.max(1, wantedAtNanos - clock.monotonicNanos()), () -> ring(wantedAtNanos));
        }
    }

    /** Runs when a timer fires. Timers cannot be cancelled, so one that has been replaced by an earlier timer does nothing. */
    private void ring(long atNanos) {
        if (atNanos == alarmAtNanos) {
            alarmAtNanos = NEVER;
            run();
        }
    }
}
