package dev.windlass.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.ThreadScheduler;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ComputeThreadsTest {
    @Test
    void workOfUnderAMillisecondCounts() {
        Fibers fibers = new Fibers(new ThreadScheduler(1), 1);
        for (int run = 0; run < 100; run++) {
            ComputeThreads threads = new ComputeThreads(fibers, 1, 0, new AtomicLong(), new AtomicLong());
            fibers.enter(() -> {
                threads.run(1, Thread::yield);
                return true;
            });

            assertThat(threads.effort().millis()).isPositive();
        }
    }
}
