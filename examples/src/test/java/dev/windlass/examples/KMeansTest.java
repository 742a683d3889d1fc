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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KMeansTest {
    /** Release 0.3.0 has accepted and stored any finite point. */
    @ParameterizedTest
    @ValueSource(doubles = {1e150, 1e200, 1e308, Double.MAX_VALUE})
    void pointsWhoseSumsOverflowAreAveraged(double far) {
        try (TestRun run = TestKit.of(new KMeans()).withParameter("k", 1).start()) {
            run.publish(Collections.nCopies(1_000, new Point(far, -far)));
            assertThat(run.read(KMeans.CENTRES).get(0).x()).isCloseTo(far, withinPercentage(1e-9));

            run.publish(IntStream.range(0, 1_000)
                    .mapToObj(y -> new Point(y % 4 == 0 ? 0 : far, y))
                    .toList());
            assertThat(run.read(KMeans.CENTRES).get(0).x()).isCloseTo(0.75 * far, withinPercentage(1e-9));
            assertThat(run.read(KMeans.CENTRES).get(0).y()).isEqualTo(499.5);
        }
    }

    @Test
    void aPointWhoseSquaredDistancesOverflowGoesToTheNearestCentre() {
        try (TestRun run = TestKit.of(new KMeans()).withParameter("k", 2).start()) {
            run.publish(List.of(new Point(-1e308, 0), new Point(1e308, 0)));
            run.publish(List.of(new Point(-9e307, 0), new Point(9e307, 0)));

            assertThat(run.read(KMeans.CENTRES).values())
                    .containsExactlyInAnyOrder(new Point(-9e307, 0), new Point(9e307, 0));
        }
    }

    @Test
    void aPointThatIsNotFiniteIsInvalid() {
        assertThatIllegalArgumentException().isThrownBy(() -> new Point(Double.POSITIVE_INFINITY, 0));
        assertThatIllegalArgumentException().isThrownBy(() -> new Point(0, Double.NaN));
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
