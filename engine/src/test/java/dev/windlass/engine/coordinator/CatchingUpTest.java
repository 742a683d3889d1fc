package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CatchingUpTest {
    private final CatchingUp catchingUp = new CatchingUp();

    @Test
    void everyDueWindowRunsAloneWhileTheClusterGainsOnTheClock() {
        assertThat(runAlone(0, 100, window -> 50 + window * 9 / 10)).isEqualTo(100);
    }

    @Test
    void oneThatFallsFurtherBehindPutsItsWindowsFirstUntilItHasCaughtUp() {
        assertThat(runAlone(0, 100, window -> 50 + window * 11 / 10)).isLessThan(20);
        assertThat(runAlone(300, 310, window -> window + 1)).isEqualTo(10);
        assertThat(runAlone(310, 400, _ -> 1_000)).isEqualTo(90);
    }

    private long runAlone(long from, long to, LongUnaryOperator firstOpenAt) {
        return LongStream.range(from, to)
                .filter(window -> catchingUp.firstToRunAlone(window, window, firstOpenAt.applyAsLong(window)) == window)
                .count();
    }
}
