package dev.windlass.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.examples.KMeans.Point;
import dev.windlass.testkit.TestKit;
import dev.windlass.testkit.TestRun;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KMeansTest {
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
