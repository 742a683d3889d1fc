package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.unstable.RowLimit;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.contraction.store.Forest;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargestComponentTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 64, 65, 1_600, 65_536})
    void theBudgetOfRowsEndsBeforeAllAccountsCouldOutgrowOneComponent(int partitions) {
        RowLimit accounts = JobPlan.of(ComponentsJob.CONTRACTION, Map.of()).declared(RowLimit.class).stream()
                .filter(limit -> limit.part().equals(Forest.ACCOUNTS.name()))
                .findFirst()
                .orElseThrow();
        long possible = Math.min((1L << 34) - 1, (long) partitions * Forest.MAX_REFERENCE);

        assertThat((long) partitions * accounts.rowsInOneOf(partitions)).isBetween(possible - partitions, possible);
    }
}
