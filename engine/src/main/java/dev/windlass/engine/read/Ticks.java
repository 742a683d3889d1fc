package dev.windlass.engine.read;

import dev.windlass.engine.platform.Network;
import dev.windlass.engine.platform.Scheduler;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongUnaryOperator;

/**
 * Runs all of a node's work on {@link Walks} on one network thread, so that none of it needs a lock. Any thread may hand it a task. It runs all tasks
 * that have come, and then a <em>tick</em>, which deals with all that they have left together.
 */
final class Ticks {
    /** The least time between a busy node's questions to another. journal/decisions/reads/the-asker-walks.md has the figures for other gaps. */
    static final long GAP_NANOS = 1_500_000;

    static final long NEVER = Long.MAX_VALUE;

    private final Network network;
    private final Scheduler clock;
    private final LongUnaryOperator tick;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isRunDue = new AtomicBoolean();
    private long alarmAtNanos = NEVER;

    /** {@code tick} gets the time, and returns when it is to run again even without a task, or {@link #NEVER}. */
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

    /** An alarm cannot be taken back, so one that an earlier has replaced does nothing. */
    private void ring(long atNanos) {
        if (atNanos == alarmAtNanos) {
            alarmAtNanos = NEVER;
            run();
        }
    }
}
