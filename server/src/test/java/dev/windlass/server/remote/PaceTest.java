package dev.windlass.server.remote;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PaceTest {
    /** The batches of a round share the line, so each takes as long as all of them one after another. */
    @ParameterizedTest
    @CsvSource({"10, 32", "300, 6", "1600, 1", "9000, 1"})
    void settlesAtWhatTheLineCarries(long millisPerBatch, int expected) {
        Pace pace = new Pace(32);
        int most = 0;
        for (int round = 0; round < 20; round++) {
            int underWay = pace.allowed();
            most = Math.max(most, underWay);
            for (int batch = 0; batch < underWay; batch++) {
                pace.note(Duration.ofMillis(underWay * millisPerBatch), underWay);
            }
        }

        assertThat(pace.allowed()).isGreaterThanOrEqualTo(expected);
        assertThat(most).isLessThanOrEqualTo(Math.min(32, 2 * expected));
    }
}
