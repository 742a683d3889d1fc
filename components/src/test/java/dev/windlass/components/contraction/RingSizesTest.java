package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.store.ForestView;
import dev.windlass.components.contraction.store.SizeIndex;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.read.RingReader.Order;
import dev.windlass.components.read.RingReader.Ring;
import dev.windlass.engine.local.LocalRunner;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RingSizesTest {
    private static final int KEPT_WINDOWS = 100;
    private static final int WINDOWS = 3_000;

    private static final Query ROWS = new Query("rows-of-sizes", Routing.BY_ADDRESS, (_, state) -> {
        Rows count = new Rows(1);
        count.add(state.table(SizeIndex.SIZES).size());
        return count;
    });

    private final Job job = flow -> {
        new Contraction().define(flow);
        ForestView.declare(flow, ROWS);
    };

    @Test
    void aRingThatGrowsInEveryWindowLeavesNoRowsBehindAndKeptWindowsStayRight() {
        var options = LocalRunner.Options.defaults()
                .withPartitions(1)
                .withWindowMillis(1_000)
                .withKeptWindows(KEPT_WINDOWS);
        try (var runner = new LocalRunner(JobPlan.of(job, Map.of()), options)) {
            for (long window = 0; window < WINDOWS; window++) {
                Rows batch = new Rows(3);
                LinkRows.add(batch, 0, window + 1, window * 1_000);
                runner.run(window, List.of(batch));
            }

            assertThat(runner.open(WINDOWS - 1)
                            .askAll(ROWS, new Rows(1))
                            .getFirst()
                            .get(0, 0))
                    .isLessThan(3 * KEPT_WINDOWS);
            for (long window = WINDOWS - KEPT_WINDOWS; window < WINDOWS; window++) {
                assertThat(Contraction.reader(runner.open(window)).top(Order.SIZE, 10, Long.MAX_VALUE))
                        .extracting(Ring::size)
                        .containsExactly(window + 2);
            }
        }
    }
}
