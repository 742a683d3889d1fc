package dev.windlass.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.examples.ShortestPaths.WeightedEdge;
import dev.windlass.testkit.TestKit;
import dev.windlass.testkit.TestRun;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShortestPathsTest {
    @Test
    void aVertexWhoseDistanceOverflowsIsStillReached() {
        TestKit kit = TestKit.of(new ShortestPaths()).withParameter("source", 1);
        try (TestRun run = kit.start()) {
            run.publish(List.of(new WeightedEdge(1, 2, 1e308), new WeightedEdge(2, 3, 1e308)));

            assertThat(run.read(ShortestPaths.DISTANCES)).containsEntry(3L, Double.POSITIVE_INFINITY);
        }
    }
}
