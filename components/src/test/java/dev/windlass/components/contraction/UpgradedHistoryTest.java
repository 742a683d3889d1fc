package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Table;
import dev.windlass.components.contraction.store.Era;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.testing.Harness;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class UpgradedHistoryTest {
    private static final int ACCOUNTS = 20;
    private static final int TAKES_EFFECT = 2;

    /** Release 0.6.0 dated the new node of such an account like that of one which returns after a real absence. */
    @Test
    void noRingDatesFromTheWindowInWhichAnAccountWentAndCameBack() {
        LoopWatcher asInRelease060 = (context, finish) -> {
            Table extra = finish.table(Nodes.EXTRA);
            IntStream.range(0, extra.size())
                    .forEach(row -> extra.set(row, Nodes.EXTRA.width() - 1, Era.of(TAKES_EFFECT)));
        };
        try (var run = new RetractingRun(
                asInRelease060.watching(JobPlan.of(new Contraction(), Map.of())),
                Harness.REPEATABLE.withPartitions(2))) {
            LongStream.range(0, ACCOUNTS).forEach(account -> run.link(account, account));
            run.close(1);
            run.retractAccounts(
                    LongStream.range(0, ACCOUNTS).mapToObj(AccountId::of).toList());
            run.close(1);
            LongStream.range(0, ACCOUNTS / 2).forEach(pair -> run.link(2 * pair, 2 * pair + 1));
            run.close(1);

            assertThat(run.hasPending()).isFalse();
            assertThat(LongStream.range(0, ACCOUNTS)
                            .mapToObj(account -> Contraction.reader(run.runner.open(TAKES_EFFECT))
                                    .history(AccountId.of(account), 1)
                                    .orElseThrow()
                                    .formedWindow()))
                    .containsOnlyNulls();
        }
    }
}
