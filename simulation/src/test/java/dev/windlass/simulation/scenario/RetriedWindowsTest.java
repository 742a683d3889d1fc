package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Retry;
import dev.windlass.simulation.workload.RetractedLinks;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that has failed is told so in the next attempt, and can then publish the window without its own work. */
class RetriedWindowsTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void windowsAreExactAndRetractionsApplyAlthoughFirstAttemptsFail(long seed) {
        Scenario s = LinkStoreTest.scenario(seed);
        RetractedLinks workload = new RetractedLinks(24, 0, Map.of());
        s.workload = workload;
        Set<Retry> seen = EnumSet.noneOf(Retry.class);
        s.probe.superstep = (place, step) -> {
            seen.add(step.headroom().retry());
            boolean isDoomed = place.window() >= 3 && place.window() < 12 && place.window() % 3 != 2;
            if (isDoomed
                    && step.number() == 2
                    && place.partition() == 1
                    && step.headroom().retry() == Retry.NONE) {
                throw new IllegalStateException("Out of cheese");
            }
        };
        s.run(() -> {
            for (long window = 0; window < 60; window++) {
                LinkStoreTest.submit(s, window, 40);
                if (window >= 2 && window < 12) {
                    s.clients.writer().submitInOrder(workload.anyRetraction(s.world.random()));
                }
                s.clients.publish(window);
            }
            s.clients.verify(2);
        });
        assertThat(seen).contains(Retry.AFTER_OWN_WORK);
        assertThat(workload.applied()).isEqualTo(10);
    }
}
