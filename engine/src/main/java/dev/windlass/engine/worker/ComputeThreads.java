package dev.windlass.engine.worker;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.health.Effort;
import dev.windlass.engine.loop.Threads;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Runs partitions' work on the compute threads, and adds up how long a loop has waited for them. */
record ComputeThreads(Fibers fibers, int count, int lightRows, AtomicLong busyNanos, AtomicLong mailedRows)
        implements Threads {
    private static final long ALONE_MILLIS = 3;

    @Override
    public void run(int copies, Runnable task) {
        long start = fibers.nowNanos();
        fibers.compute(copies, task);
        busyNanos.addAndGet(fibers.nowNanos() - start);
    }

    long busyMillis() {
        return Math.ceilDiv(busyNanos.get(), 1_000_000);
    }

    /**
     * Runs work on few rows on one thread at first, and wakes others only once it has turned out to be long all the
     * same.
     */
    @Override
    public void share(int copies, long rows, Consumer<BooleanSupplier> task) {
        if (copies == 1 || rows >= lightRows || !endsAlone(task)) {
            Threads.super.share(copies, rows, task);
        }
    }

    @Override
    public void noteMailed(long rows) {
        mailedRows.addAndGet(rows);
    }

    Effort effort() {
        return new Effort(busyMillis(), mailedRows.get());
    }

    private boolean endsAlone(Consumer<BooleanSupplier> task) {
        boolean[] isInTime = {true};
        run(1, () -> {
            long until = fibers.now() + ALONE_MILLIS;
            task.accept(() -> {
                isInTime[0] = fibers.now() <= until;
                return isInTime[0];
            });
        });
        return isInTime[0];
    }
}
