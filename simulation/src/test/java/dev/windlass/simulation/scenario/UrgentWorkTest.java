package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Superstep;
import dev.windlass.engine.ClockMode;
import dev.windlass.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Urgent work gets the time that one-second windows do not need, even where they have none to spare, and makes them late by only a
 * bounded amount.
 */
class UrgentWorkTest {
    private static final int WINDOWS = 30;
    private static final int DELAY_MILLIS = 25;

    /** Each pass needs some supersteps, and takes further ones for as long as it has any to spare. */
    private static final class Endless implements Workload, Job {
        private final int neededSupersteps;
        private final boolean isUrgent;

        /** How many supersteps had time to spare, and how many of those came after the needed ones. */
        long withTime;

        long further;

        Endless(int neededSupersteps, boolean isUrgent) {
            this.neededSupersteps = neededSupersteps;
            this.isUrgent = isUrgent;
        }

        @Override
        public void define(Dataflow flow) {
            flow.declare(Finish.WAKE, Finish.URGENT_WORK);
            flow.source(Schema.of(Long.class)).window().iterateIncrementally(context -> new Loop() {
                @Override
                public void entry(Superstep step) {
                    step(step);
                }

                @Override
                public void step(Superstep step) {
                    boolean isNeeded = step.number() < neededSupersteps;
                    boolean hasTime = step.headroom().spareSupersteps() > 0;
                    if (hasTime && context.partition() == 0) {
                        withTime++;
                        further += isNeeded ? 0 : 1;
                    }
                    if (isNeeded || hasTime) {
                        step.voteToContinue();
                    }
                }

                @Override
                public void finish(Finish finish) {
                    finish.wakeAt(context.window());
                    finish.publish(Finish.URGENT_WORK, isUrgent ? 1 : 0);
                }
            });
        }

        @Override
        public JobPlan plan() {
            return JobPlan.of(this, Map.of());
        }

        @Override
        public void addRecord(Rows batch, long time, RandomGenerator random) {
            batch.add(time);
        }

        @Override
        public List<String> read(PublishedWindow window) {
            return List.of();
        }

        @Override
        public Workload.Model newModel() {
            return new Workload.Model() {
                @Override
                public void apply(long window, Rows records) {}

                @Override
                public List<String> facts() {
                    return List.of();
                }
            };
        }
    }

    @Test
    void itGetsTheRestOfEachWindowOfALoadedCluster() {
        Endless usual = new Endless(20, /* isUrgent= */ false);
        Endless urgent = new Endless(20, /* isUrgent= */ true);

        long usualLag = worstLagWith(usual);
        long urgentLag = worstLagWith(urgent);

        assertThat(usual.further).isLessThan(WINDOWS);
        assertThat(urgent.further).isGreaterThan(6L * WINDOWS);
        assertThat(usualLag).isLessThan(1_500);
        assertThat(urgentLag).isLessThan(2_500);
    }

    @Test
    void itGetsAShareOfEachWindowOfAClusterThatFallsBehind() {
        Endless usual = new Endless(60, /* isUrgent= */ false);
        Endless urgent = new Endless(60, /* isUrgent= */ true);

        long usualLag = worstLagWith(usual);
        long urgentLag = worstLagWith(urgent);

        assertThat(urgent.withTime).isGreaterThan(Math.max(10L * WINDOWS, usual.withTime * 3 / 2));
        assertThat(urgentLag).isLessThan(usualLag + 2_500);
    }

    private static long worstLagWith(Endless job) {
        Scenario s = new Scenario(1);
        s.nodes = 3;
        s.partitions = 3;
        s.clock = ClockMode.WALL;
        s.grace = Duration.ofMillis(100);
        s.workload = job;
        long[] worst = {0};
        s.run(() -> {
            s.cluster
                    .nodes()
                    .forEach(node -> s.cluster.process(node).machine().setSendDelayMicros(1_000L * DELAY_MILLIS));
            long first = s.clients.watermark().now() / s.windowMillis + 3;
            LongStream.range(first, first + WINDOWS).forEach(window -> s.world.start(() -> s.submit(window, 1)));
            s.clients.publish(first + WINDOWS - 1);
            worst[0] = LongStream.range(first, first + WINDOWS)
                    .mapToObj(window -> BackupTest.call(s, node -> node.summary(window, Duration.ZERO)))
                    .mapToLong(each -> each.publishedAt() - each.dueAt())
                    .max()
                    .orElseThrow();
        });
        return worst[0];
    }
}
