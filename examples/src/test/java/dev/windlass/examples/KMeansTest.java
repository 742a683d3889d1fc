package dev.windlass.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.windlass.examples.KMeans.Point;
import dev.windlass.testkit.TestKit;
import dev.windlass.testkit.TestRun;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KMeansTest {
    @Test
    void aPointWhoseSumsCouldOverflowIsInvalidAndTheLargestOthersAreAveraged() {
        assertThatIllegalArgumentException().isThrownBy(() -> new Point(1e308, 0));

        try (TestRun run = TestKit.of(new KMeans()).withParameter("k", 1).start()) {
            run.publish(Collections.nCopies(1_000, new Point(1e150, -1e150)));

            assertThat(run.read(KMeans.CENTRES).get(0).x()).isCloseTo(1e150, withinPercentage(1e-9));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachWindowGoesOnFromThePreviousCentres(boolean crash) {
        TestKit kit = TestKit.of(new KMeans()).withParameter("k", 2).withCrashAtEverySuperstep(crash);
        try (TestRun run = kit.start()) {
            run.publish(List.of(new Point(0, 0), new Point(2, 0), new Point(100, 1), new Point(100, 3)));
            Map<Integer, Point> first = run.read(KMeans.CENTRES);
            assertThat(first.values()).containsExactlyInAnyOrder(new Point(1, 0), new Point(100, 2));
            int left = first.get(0).x() == 1 ? 0 : 1;

            // From fresh seeds these two points would get a centre each.
            run.publish(List.of(new Point(4, 4), new Point(6, 4)));
            assertThat(run.read(KMeans.CENTRES)).isEqualTo(Map.of(left, new Point(5, 4), 1 - left, new Point(100, 2)));
        }
    }
}
