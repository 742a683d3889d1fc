package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Retry;
import dev.windlass.engine.protocol.Report;
import org.junit.jupiter.api.Test;

class PassScaleTest {
    private static final Report.Failure LACK_OF_HEAP = new Report.Failure("", /* ofJob= */ true, /* lacksHeap= */ true);

    private long now;
    private final PassScale scale = new PassScale(() -> now);

    @Test
    void inputShrinksOnlyIfTheWindowFailsWithoutTheJobsOwnWorkToo() {
        scale.noteFailure(LACK_OF_HEAP, /* hadOwnWork= */ true);
        assertScale(Retry.AFTER_OWN_WORK, 0, 2);

        scale.noteFailure(LACK_OF_HEAP, /* hadOwnWork= */ true);
        assertScale(Retry.AFTER_INPUT, 2, 3);
    }

    @Test
    void aRetryEndsWithItsWindowAndTheHeapComesBackSlowly() {
        scale.noteFailure(LACK_OF_HEAP, /* hadOwnWork= */ true);
        scale.notePublished();
        assertScale(Retry.NONE, 0, 2);

        now += 121_000;
        scale.notePublished();
        assertScale(Retry.NONE, 0, 1);
    }

    @Test
    void aNodesOwnTroubleCostsTheJobNothing() {
        scale.noteFailure(new Report.Failure("", /* ofJob= */ false, /* lacksHeap= */ false), /* hadOwnWork= */ true);
        assertScale(Retry.NONE, 0, 0);
    }

    private void assertScale(Retry retry, int halvings, int spareHalvings) {
        assertThat(scale.retry()).isEqualTo(retry);
        assertThat(scale.halvings()).isEqualTo(halvings);
        assertThat(scale.spareHalvings()).isEqualTo(spareHalvings);
    }
}
