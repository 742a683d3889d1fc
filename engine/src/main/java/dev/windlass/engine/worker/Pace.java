package dev.windlass.engine.worker;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Scheduler;
import java.util.Arrays;

/** Times the same small piece of work every few seconds, so that machines can be compared whatever their jobs do. */
final class Pace {
    private static final long INTERVAL_MILLIS = 2_000;

    /** Their median is reported, so that one pause does not make a node slow. */
    private final long[] lastMillis = new long[3];

    Pace(Fibers fibers, Scheduler scheduler) {
        fibers.spawn(() -> {
            for (int slot = 0; ; slot = (slot + 1) % lastMillis.length) {
                long start = fibers.now();
                fibers.await(scheduler.doStandardWork());
                lastMillis[slot] = fibers.now() - start;
                fibers.sleep(Math.max(0, INTERVAL_MILLIS - lastMillis[slot]));
            }
        });
    }

    long standardWorkMillis() {
        return Arrays.stream(lastMillis).sorted().toArray()[lastMillis.length / 2];
    }
}
