package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import dev.windlass.simulation.workload.Relay;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A few records come in the grace, far less than a hundredth of their window. The tests note when its passes end. */
class StragglersTest {
    private static final int GRACE_MILLIS = 5_000;
    private static final int PUNCTUAL_RECORDS = 10_000;

    /** Makes a pass long beside a message, as in a large cluster. */
    private static final int SUPERSTEP_MILLIS = 50;

    /** For each pass, how long before the window was due it ended. */
    private final List<Long> passes = new ArrayList<>();

    @Test
    void thoseThatComeInGoodTimeLeaveTheCloseNoLoop() {
        run(IntStream.of(4_000, 2_000));

        assertThat(passes).hasSizeGreaterThan(1).allMatch(beforeDue -> beforeDue > 0);
    }

    @Test
    void thoseThatNeverEndCostAFewPassesOfWhichNoneDelaysTheLast() {
        run(IntStream.iterate(GRACE_MILLIS, beforeDue -> beforeDue > 0, beforeDue -> beforeDue - 60));

        assertThat(passes).hasSizeBetween(3, 7);
        assertThat(passes.getLast()).isNegative();
        assertThat(passes.get(passes.size() - 2)).isPositive();
    }

    private void run(IntStream stragglersBeforeDue) {
        Scenario s = new Scenario(1);
        s.partitions = s.nodes;
        s.clock = ClockMode.WALL;
        s.windowMillis = 10_000;
        s.grace = Duration.ofMillis(GRACE_MILLIS);
        s.workload = new Relay(30, 3);
        s.run(() -> {
            long window = s.cluster.settings().windowOf(now(s)) + 1;
            long end = s.cluster.settings().startOf(window + 1);
            long due = end + GRACE_MILLIS;
            s.cluster
                    .nodes()
                    .forEach(node -> s.cluster.process(node).machine().setComputeDelayMillis(SUPERSTEP_MILLIS));
            s.probe.finish = (place, _) -> {
                if (place.partition() == 0) {
                    passes.add(due - now(s));
                }
            };
            long[] times = new long[PUNCTUAL_RECORDS];
            Arrays.fill(times, end - 1);
            s.clients.writer().submitAt(times);
            stragglersBeforeDue.forEach(beforeDue -> s.world.start(() -> {
                s.world.sleep(due - beforeDue - now(s));
                s.clients.writer().submitAt(end - 1);
            }));
            s.clients.publish(window);
            s.clients.readWhole(window);
        });
    }

    private static long now(Scenario s) {
        return s.clients.watermark().now();
    }
}
