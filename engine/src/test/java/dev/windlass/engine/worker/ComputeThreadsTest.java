package dev.windlass.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.ThreadScheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ComputeThreadsTest {
    @Test
    void workOfUnderAMillisecondCounts() {
        ThreadScheduler scheduler = new ThreadScheduler(1);
        Fibers fibers = new Fibers(scheduler, 0);
        for (int run = 0; run < 100; run++) {
            ComputeThreads threads = new ComputeThreads(fibers, 1, 0, new AtomicLong(), new AtomicLong());
            CompletableFuture.runAsync(() -> threads.run(1, Thread::yield), scheduler::spawn)
                    .join();

            assertThat(threads.effort().millis()).isPositive();
        }
    }
}
