package dev.windlass.components.contraction;

import static dev.windlass.components.contraction.RetractingRun.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.testing.BindingOracle;
import dev.windlass.components.testing.Harness;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Removes links that did not bind. */
class UnboundRemovalTest {
    private static final AccountId DEVICE = AccountId.parse("device:1");
    private static final int CUSTOMERS = 900;

    /** Only the first two customers' links to the device bind, so removing the others changes no ring. */
    @ParameterizedTest
    @ValueSource(strings = {"pairs", "account", "seen"})
    void theyCostARepairNothing(String how) {
        Meter meter = new Meter();
        meter.start();
        BindingOracle rules = new BindingOracle(List.of(), Map.of("device:", 2), WINDOW_MILLIS);
        try (RetractingRun run = new RetractingRun(
                meter.around(JobPlan.of(new Contraction(), rules.parameters())),
                rules,
                Harness.REPEATABLE.withPartitions(3))) {
            IntStream.range(0, 2).forEach(customer -> meet(run, customer));
            run.close(1);
            IntStream.range(2, CUSTOMERS).forEach(customer -> meet(run, customer));
            switch (how) {
                case "pairs" ->
                    IntStream.range(0, CUSTOMERS)
                            .forEach(customer -> run.retractPair(AccountId.of(customer), DEVICE, null));
                case "account" -> run.retractAccount(DEVICE);
                default -> run.retractSeen(0, Long.MAX_VALUE);
            }
            run.close(1);
            run.close(1);

            assertThat(run.hasPending()).isFalse();
            assertThat(meter.takeLog()).singleElement().asString().contains("has moved 3 accounts");
            SplitChecks.assertExact(run, 2, new Random(1));
        }
    }

    private static void meet(RetractingRun run, int customer) {
        run.link(List.of(new Link(AccountId.of(customer), DEVICE, run.window() * WINDOW_MILLIS + customer, "")));
    }
}
