package dev.windlass.engine.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.closing.WindowCloser.Close;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetryWaitsTest {
    @Test
    void eachWindowGetsTheWaitsSinceItWasDue() {
        RetryWaits waits = new RetryWaits();
        waits.add(11, 1_000);
        waits.add(11, 3_000);
        waits.add(13, 200);
        waits.add(16, 30);

        assertThat(waits.closes(10, 15, 7))
                .containsExactly(new Close(11, 7, 4_230), new Close(13, 7, 230), new Close(15, 7, 30));
        assertThat(waits.closes(15, 16, 8)).containsExactly(new Close(16, 8, 30));
        assertThat(waits.closes(16, 17, 9)).containsExactly(new Close(17, 9, 0));
    }

    @Test
    void theWaitsOfManyWindowsAreSavedInLittleRoomAndNoneIsLost() {
        RetryWaits waits = new RetryWaits();
        LongStream.rangeClosed(1, 10_000).forEach(dueBelow -> waits.add(dueBelow, 10));

        assertThat(waits.save()).hasSizeBetween(64, 128);
        assertThat(waits.save().stream().mapToLong(RetryWaits.Wait::millis).sum())
                .isEqualTo(100_000);
    }
}
