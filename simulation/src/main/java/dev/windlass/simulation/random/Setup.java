package dev.windlass.simulation.random;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Limit;
import dev.windlass.engine.Tuning;
import dev.windlass.simulation.workload.Components;
import dev.windlass.simulation.workload.JoiningLinks;
import dev.windlass.simulation.workload.Relay;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.workload.Walks;
import dev.windlass.simulation.workload.Workload;
import dev.windlass.simulation.world.World;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** A cluster's settings and job. Limits are often tiny, so that a short run rolls, spills, cuts and expires. */
record Setup(EngineSettings settings, Tuning tuning, Workload workload) {
    private static final long MEMORY_BYTES = 256 << 20;
    private static final int MAX_SUPERSTEPS = 1_000;

    /** Named writers need the wall clock, and the fewer other waits there are, the more rests on their marks. */
    static Setup draw(World world, boolean withWriters) {
        return draw(world, withWriters, List.of(1, 2, 3, 3, 4, 5, 5, 5, 6, 7, 8, 9));
    }

    static Setup draw(World world, boolean withWriters, List<Integer> sizes) {
        return new Setup(drawSettings(world, withWriters, world.pick(sizes)), drawTuning(world), drawWorkload(world));
    }

    private static EngineSettings drawSettings(World world, boolean withWriters, int nodes) {
        RandomGenerator random = world.random();
        List<Long> retentions = List.of(1L, 3L, 10L, 1_000L);
        return new EngineSettings(
                nodes,
                random.nextInt(1, 2 * nodes + 2),
                Duration.ofMillis(world.pick(List.of(100, 400, 1_000, 2_000))),
                Duration.ofMillis(world.pick(List.of(0, 500, 2_000))),
                withWriters
                        ? Duration.ofMillis(world.pick(List.of(0, 0, 0, 1_000)))
                        : EngineSettings.DEFAULT_MAX_RETRY_WAIT,
                withWriters ? ClockMode.WALL : world.pick(List.of(ClockMode.values())),
                random.nextInt(1, 5),
                world.pick(retentions),
                world.pick(retentions),
                EngineSettings.DEFAULT_KEY_RETENTION,
                MAX_SUPERSTEPS,
                MEMORY_BYTES);
    }

    private static Tuning drawTuning(World world) {
        Tuning tuning = Tuning.defaults();
        for (Limit limit : Limit.values()) {
            tuning = tuning.withLimit(limit, world.pick(List.of(limit.least(), 4 * limit.least(), limit.standard())));
        }
        return tuning.withBufferBytes(world.pick(List.of(1L, 1L << 10, 1L << 20)))
                .withSegmentBytes(world.pick(List.of(1L << 8, 1L << 11, 1L << 20)))
                .withCutEverySupersteps(world.pick(List.of(1, 3, 1_000)))
                .withGridFromNodes(world.pick(List.of(2, 100)))
                .withPassRecordsPerNode(world.pick(List.of(0L, 1L, 100_000L)))
                .withPassBytes(world.pick(List.of(1L << 7, 1L << 10, 1L << 20)))
                .withStandbys(world.pick(List.of(Tuning.Standbys.values())));
    }

    private static Workload drawWorkload(World world) {
        RandomGenerator random = world.random();
        if (world.chance(0.3)) {
            var components = new Components(world.pick(List.of(ComponentsJob.values())), world.pick(List.of(30, 300)));
            return components.job() == ComponentsJob.CONTRACTION
                    ? new JoiningLinks(components, world.pick(List.of(0, 4, 12, 16_384)))
                    : components;
        }
        if (world.chance(0.25)) {
            boolean storesMarks = world.chance(0.6);
            return new Walks(random.nextInt(2, 40), random.nextInt(8), storesMarks, !storesMarks || world.chance(0.5));
        }
        if (world.chance(0.4)) {
            return new Relay(random.nextInt(2, 40), random.nextInt(0, 4));
        }
        return new Sums(random.nextInt(2, 40), random.nextInt(1, 8), random.nextInt(1, 5), true);
    }
}
