package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SilentNodesTest {
    private static final long SINCE = 100_000;
    private static final long NEVER = Long.MAX_VALUE;

    private final SilentNodes nodes = new SilentNodes();

    @Test
    void theLongerANodeIsSilentTheLessItCanHold() {
        assertThat(whileSilentAt(SINCE + 1_500)).isNegative();
        assertThat(whileSilentAt(SINCE + 2_000)).isEqualTo(SINCE);
        assertThat(whileSilentAt(SINCE + 9_999)).isEqualTo(SINCE);
        assertThat(whileSilentAt(SINCE + 30_000)).isEqualTo(SINCE + 25_000);
        assertThat(whileSilentAt(SINCE + 60_000)).isEqualTo(SINCE + 60_000);
    }

    @Test
    void aNodeThatReturnsDuringAnOutageHoldsEveryWindowUntilItsClientsHaveRetried() {
        long back = SINCE + 120_000;
        nodes.note(1, SINCE, NEVER, back, true);

        assertThat(nodes.outstandingSince(back + 1_999)).isNegative();
        assertThat(nodes.outstandingSince(back + 2_000)).isEqualTo(back + 2_000);
    }

    @Test
    void anOutageThatEndsWithoutTheNodeLeavesEarlierWindowsFreeToClose() {
        nodes.note(1, SINCE, NEVER, SINCE + 2_400, true);

        assertThat(whileSilentAt(SINCE + 2_500)).isEqualTo(SINCE);
    }

    @Test
    void aQueueThatIsSentDuringASilenceIsAwaitedForOneTimeOut() {
        whileSilentAt(SINCE + 3_000);
        nodes.noteQueue(SINCE - 20_000, SINCE + 3_000);

        assertThat(whileSilentAt(SINCE + 7_999)).isEqualTo(SINCE - 20_000);
        assertThat(whileSilentAt(SINCE + 8_000)).isEqualTo(SINCE);
    }

    @Test
    void aCrashEndsTheWaitForClientsThatWouldSitOutAPause() {
        nodes.note(1, SINCE, SINCE + 6_000, SINCE + 7_000, false);

        assertThat(nodes.outstandingSince(SINCE + 7_999)).isEqualTo(SINCE);
        assertThat(nodes.outstandingSince(SINCE + 8_000)).isEqualTo(SINCE + 3_000);
    }

    private long whileSilentAt(long now) {
        nodes.note(1, SINCE, NEVER, now, false);
        return nodes.outstandingSince(now);
    }
}
