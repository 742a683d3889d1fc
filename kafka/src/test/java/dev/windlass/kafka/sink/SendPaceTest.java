package dev.windlass.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendPaceTest {
    private static final int RECORD_BYTES = 100;
    private static final int STEP_MILLIS = 10;

    private long millis;

    /** Kafka takes ten seconds' worth at once, as a quota allows, and then keeps to the rate. */
    @ParameterizedTest
    @CsvSource({"2000, 90", "50000, 25", "5000000, 25"})
    void theLineStaysBusyAndNoRecordWaitsLong(int bytesPerSecond, int longestWaitSeconds) {
        SendPace pace = new SendPace(() -> TimeUnit.MILLISECONDS.toNanos(millis));
        long waiting = 0;
        long taken = 0;
        int seconds = 120;
        for (; millis <= seconds * 1_000L; millis += STEP_MILLIS) {
            for (; pace.hasRoom(); waiting += RECORD_BYTES) {
                pace.noteSent(RECORD_BYTES);
            }
            assertThat(waiting / bytesPerSecond).isLessThan(longestWaitSeconds);
            int takenNow = (int) Math.min(waiting, bytesPerSecond * (10_000 + millis) / 1_000 - taken);
            pace.noteTaken(takenNow);
            taken += takenNow;
            waiting -= takenNow;
        }
        assertThat(taken).isEqualTo((10L + seconds) * bytesPerSecond);
    }
}
