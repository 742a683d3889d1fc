package dev.windlass.engine.worker;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.loop.Threads;
import java.util.concurrent.atomic.AtomicLong;

/** Runs partitions' turns beside the fibers, and adds up how long a loop has waited for them. */
record ComputeThreads(Fibers fibers, int count, AtomicLong busyMillis) implements Threads {
    @Override
    public void run(int copies, Runnable task) {
        long start = fibers.now();
        fibers.compute(copies, task);
        busyMillis.addAndGet(fibers.now() - start);
    }
}
