package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.budget.Footprint;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LoadingTest {
    private static final List<Footprint> SIZES =
            List.of(new Footprint(0, 400_000_000, 100_000_000), new Footprint(1, 50_000_000, 0));

    private long millis;
    private final Loading loading = new Loading(() -> millis);

    @Test
    void aNodeIsExcusedForAsLongAsASlowReplayWouldTake() {
        assertThat(secondsExcused(0, 1)).isEqualTo(110);
    }

    @Test
    void eachPartitionThatIsLoadedGivesTheRestTheirWholeTime() {
        loading.review(Map.of(7, Set.of(0, 1)), SIZES);
        millis += 100_000;

        assertThat(secondsExcused(1)).isEqualTo(10);
    }

    @Test
    void aNodeThatLoadsNothingIsNotExcused() {
        assertThat(secondsExcused()).isZero();
    }

    private int secondsExcused(Integer... partitions) {
        int seconds = 0;
        for (; loading.review(Map.of(7, Set.of(partitions)), SIZES).contains(7); seconds++) {
            millis += 1_000;
        }
        return seconds;
    }
}
