package dev.windlass.engine.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RefusalsTest {
    private static final long WINDOW_MILLIS = 1_000;
    private static final long WAIT_MILLIS = 10_000;
    private static final long BYTES = 100;

    private long now;
    private final Refusals refusals = new Refusals(() -> now, () -> new Refusals.Since(1, 1), 1 << 30);

    /** The node has room for three batches, and its sender drops each that is refused. */
    @Test
    void theRefusalsOfABurstDoNotKeepCausingOthers() {
        long room = 3 * BYTES;
        refusals.add("burst", 0, Refusals.NONE, 10 * room, WAIT_MILLIS);
        long lastRefused = 0;

        for (long window = 1; window < 100; window++) {
            now += WINDOW_MILLIS;
            refusals.expire();
            if (refusals.bytesBefore(window) + BYTES > room) {
                refusals.add("batch " + window, window, Refusals.NONE, BYTES, WAIT_MILLIS);
                lastRefused = now;
            }
        }

        assertThat(lastRefused).isBetween(WINDOW_MILLIS, WAIT_MILLIS);
    }

    @Test
    void aBatchThatComesBackHasRoomKeptBehindEarlierOnes() {
        refusals.add("early", 0, Refusals.NONE, BYTES, WAIT_MILLIS);
        refusals.add("late", 1, Refusals.NONE, BYTES, WAIT_MILLIS);
        refusals.add("late", 1, Refusals.NONE, BYTES, WAIT_MILLIS);

        assertThat(refusals.bytesBefore(2)).isEqualTo(2 * BYTES);
        refusals.remove("early");
        refusals.remove("late");
        assertThat(refusals.bytesBefore(2)).isZero();
    }
}
