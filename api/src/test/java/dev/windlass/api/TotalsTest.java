package dev.windlass.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.windlass.api.keyed.KeyedLoop;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import org.junit.jupiter.api.Test;

class TotalsTest {
    @Test
    void aStartThatWouldCountOnceForEachPartitionIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> planWith(100, Long::sum))
                .withMessageContaining("neutral");
    }

    @Test
    void aStartThatIsAFloorIsAllowed() {
        assertThat(planWith(100, Math::max).declared(Aggregate.class)).anyMatch(total -> total.identity() == 100);
    }

    private static JobPlan planWith(long start, LongBinaryOperator fold) {
        Job job = flow -> {
            KeyedLoop<Long, Long> loop =
                    KeyedLoop.over(flow.source(Long.class), Long.class, Long.class, (key, to) -> to.accept(key, key));
            var _ = loop.longTotal(start, fold);
            loop.entry(_ -> {});
        };
        return JobPlan.of(job, Map.of());
    }
}
