package dev.windlass.simulation.platform;

import dev.windlass.engine.platform.Pulse;
import dev.windlass.engine.platform.Scheduler;
import dev.windlass.simulation.world.Machine;
import dev.windlass.simulation.world.NodeProcess;
import dev.windlass.simulation.world.World;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;

/** One process's clocks and threads, in virtual time. */
final class SimScheduler implements Scheduler {
    private static final int MAX_COMPUTE_MICROS = 400;
    private static final int MAX_LONG_COMPUTE_MICROS = 20_000;
    private static final int STANDARD_WORK_MICROS = 4_000;
    private static final double LONG_COMPUTE_CHANCE = 0.005;
    private static final long LONGEST_TIMER_MILLIS = 1L << 40;

    private final Meter meter;
    private final NodeProcess process;
    private final World world;
    private final RandomGenerator random;
    private final long originMillis;

    SimScheduler(Meter meter, NodeProcess process) {
        this.meter = meter;
        this.process = process;
        this.world = process.world();
        this.random = new SplittableRandom(world.random().nextLong());
        // Each process counts from its own start, so that comparing two processes' readings goes wrong.
        this.originMillis = world.millis() - (world.chance(0.5) ? 0 : random.nextInt(1_000_000));
    }

    @Override
    public long monotonicMillis() {
        return world.millis() - originMillis;
    }

    @Override
    public long wallMillis() {
        return process.machine().wallMillis();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void spawn(Runnable fiber) {
        process.start(fiber);
    }

    /** Always gives up the turn, as the real scheduler may, even if there is nothing to wait for. */
    @Override
    public void park(CompletableFuture<?> wake) {
        (wake.isDone() ? timer(0) : wake.handle((_, _) -> true)).join();
    }

    @Override
    public CompletableFuture<Void> timer(long delayMillis) {
        CompletableFuture<Void> timer = new CompletableFuture<>();
        process.after(Math.clamp(delayMillis, 0, LONGEST_TIMER_MILLIS) * 1_000, () -> timer.complete(null));
        return timer;
    }

    /** Runs work in one instant of simulated time, somewhere between the call and the future's completion. */
    @Override
    public CompletableFuture<Void> compute(Runnable work) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        if (meter.admits(Operation.COMPUTE, process)) {
            Machine machine = process.machine();
            long micros = computeMicros();
            if (micros > machine.slowed(MAX_COMPUTE_MICROS)) {
                machine.noteLongStep(micros * machine.jobSlowdown());
            }
            process.after(micros * machine.jobSlowdown() + machine.computeDelayMicros(), () -> {
                try {
                    work.run();
                    process.after(computeMicros(), () -> done.complete(null));
                } catch (RuntimeException e) {
                    done.completeExceptionally(new CompletionException(e));
                }
            });
        }
        return done;
    }

    @Override
    public CompletableFuture<Long> doStandardWork(long delayMillis) {
        return timer(delayMillis).thenCompose(_ -> standardWork());
    }

    private CompletableFuture<Long> standardWork() {
        CompletableFuture<Long> done = new CompletableFuture<>();
        long cpuMicros = process.machine().slowed(STANDARD_WORK_MICROS);
        process.after(cpuMicros + computeMicros(), () -> done.complete(cpuMicros));
        return done;
    }

    @Override
    public CompletableFuture<Long> nap(int count, long millis) {
        long dueAt = monotonicMillis() + count * millis;
        CompletableFuture<Void> naps = timer(millis);
        for (int nap = 1; nap < count; nap++) {
            naps = naps.thenCompose(_ -> timer(millis));
        }
        return naps.thenApply(_ -> 1_000 * (monotonicMillis() - dueAt));
    }

    private long computeMicros() {
        int limit = world.chance(LONG_COMPUTE_CHANCE) ? MAX_LONG_COMPUTE_MICROS : MAX_COMPUTE_MICROS;
        return process.machine().slowed(world.random().nextInt(limit));
    }

    @Override
    public void followPulse(Pulse.Listener listener) {
        long dueAt = monotonicMillis() + Pulse.INTERVAL.toMillis();
        var _ = timer(Pulse.INTERVAL.toMillis()).thenRun(() -> {
            listener.onBeat(monotonicMillis(), monotonicMillis() - dueAt);
            followPulse(listener);
        });
    }

    @Override
    public int cores() {
        return process.machine().cores();
    }
}
