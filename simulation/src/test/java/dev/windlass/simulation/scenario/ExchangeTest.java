package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.Limit;
import dev.windlass.simulation.workload.Sums;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Supersteps by the grid, by stars, and by both when mail is too much for the stars. */
class ExchangeTest {
    private static final int SUPERSTEPS = 30;

    @Test
    void withoutAGridALightSuperstepTakesOneHop() {
        Scenario s = new Scenario(1);
        s.nodes = 16;
        s.partitions = 16;
        s.workload = new Sums(60, SUPERSTEPS, 3, true);
        List<Long> stepTimes = new ArrayList<>();
        s.probe.superstep = (place, _) -> {
            if (place.stage() == Scenario.SUMS_LOOP && place.partition() == 0) {
                stepTimes.add(s.world.millis());
            }
        };

        s.run(() -> {
            s.submit(0, 50);
            s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setSendDelayMicros(10_000));
            s.clients.publish(0);
        });

        assertThat((stepTimes.getLast() - stepTimes.getFirst()) / (stepTimes.size() - 1))
                .isBetween(10L, 15L);
    }

    /** Nodes 0 and 1 are peers in the grid, and centres of stars. A sender would repeat its frame only after 250 ms. */
    @ParameterizedTest
    @CsvSource({"1, 1000000", "1000000, 1000000", "1000000, 32"})
    void aLinkThatHoldsFramesBackCostsLittle(int starMessages, int starMailBytes) {
        Scenario s = new Scenario(1);
        s.nodes = 9;
        s.partitions = 18;
        s.workload = new Sums(60, SUPERSTEPS, 3, true);
        s.tuning = s.tuning
                .withGridFromNodes(2)
                .withLimit(Limit.STAR_MEMBERS, 3)
                .withLimit(Limit.STAR_MESSAGES, starMessages)
                .withLimit(Limit.STAR_MAIL_BYTES, starMailBytes);
        List<Long> stepTimes = new ArrayList<>();
        s.probe.superstep = (place, step) -> {
            if (place.stage() == Scenario.SUMS_LOOP && place.partition() == 0) {
                stepTimes.add(s.world.millis());
                if (step.number() == 10) {
                    s.cluster.site().topology().cutBulk(0, 1);
                }
            }
        };

        s.run(() -> {
            s.submit(0, 50);
            s.close(0);
            s.clients.verify(1);
        });

        assertThat(IntStream.range(1, SUPERSTEPS)
                        .mapToLong(step -> stepTimes.get(step) - stepTimes.get(step - 1))
                        .max()
                        .orElseThrow())
                .isBetween(20L, 150L);
    }
}
