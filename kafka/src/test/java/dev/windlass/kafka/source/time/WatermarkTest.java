package dev.windlass.kafka.source.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Status;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.log.Position;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.junit.jupiter.api.Test;

/** Windows last 10 s, the grace is 1 s, a partition is idle after 5 s, and the longest hold is 60 s. */
class WatermarkTest {
    private static final Status CLUSTER = new Status(
            true, true, null, 0L, null, "", "manual", 10_000, 8, List.of(), List.of(), null, List.of(), null, null,
            null, false, false, false, List.of(), List.of(), null, Map.of(), null);

    private static final Status WALL_CLOCK = new Status(
            true, true, null, 98L, null, "", "wall", 10_000, 8, List.of(), List.of(), null, List.of(), null, null, null,
            false, false, false, List.of(), List.of(), null, Map.of(), null);

    private Status cluster = CLUSTER;
    private Watermark watermark = watermark(false);
    private long nowSeconds = 1_000;

    @Test
    void followsTheSlowestPartitionLessTheGrace() {
        assertThat(after(0, lagging(0, 20), lagging(1, 500))).isEqualTo(1);
        assertThat(after(0, lagging(0, 21), lagging(1, 500))).isEqualTo(2);
        assertThat(watermark.isFarAhead(500_000, CLUSTER)).isTrue();
        assertThat(watermark.isFarAhead(21_000, CLUSTER)).isFalse();
    }

    @Test
    void aPartitionStopsHoldingOnceItHasBeenIdle() {
        assertThat(after(0, caughtUp(0, 5), lagging(1, 55))).isZero();
        assertThat(after(4, caughtUp(0, 5), lagging(1, 55))).isZero();
        assertThat(after(1, caughtUp(0, 5), lagging(1, 55))).isEqualTo(5);
        assertThat(after(1, lagging(0, 5), lagging(1, 95))).isEqualTo(5);
    }

    @Test
    void aLaggardIsLeftBehindOnceAndHoldsAgainWhenItHasCaughtUp() {
        assertThat(after(500, lagging(0, 5), lagging(1, 55))).isZero();
        assertThat(after(59, lagging(0, 5), lagging(1, 55))).isZero();
        assertThat(after(1, lagging(0, 5), lagging(1, 55))).isEqualTo(5);
        assertThat(after(1, lagging(0, 25), lagging(1, 75))).isEqualTo(7);
        assertThat(after(1, lagging(0, 85), lagging(1, 155))).isEqualTo(8);
    }

    @Test
    void liveWindowsCloseWithoutLinksButNeverAheadOfThePresent() {
        watermark = watermark(true);

        assertThat(after(0, caughtUp(0, 5), lagging(1, 55))).isEqualTo(5);
        assertThat(after(5, caughtUp(0, 5), lagging(1, 9_999))).isEqualTo(100);
    }

    @Test
    void onTheWallClockTheBoundRunsOutThoughEveryPartitionLags() {
        cluster = WALL_CLOCK;

        assertThat(after(0, lagging(0, 985), lagging(1, 986))).isEqualTo(98);
        assertThat(after(59, lagging(0, 985), lagging(1, 986))).isEqualTo(98);
        assertThat(after(1, lagging(0, 985), lagging(1, 986))).isEqualTo(105);
        assertThat(after(10, caughtUp(0, 985), caughtUp(1, 986))).isEqualTo(106);
    }

    @Test
    void timeInWhichTheClusterGivesTheLaggardNoVerdictDoesNotCount() {
        PartitionSighting pushedBack = sending(5);

        assertThat(after(0, pushedBack, lagging(1, 55))).isZero();
        assertThat(after(600, pushedBack, lagging(1, 55))).isZero();
        assertThat(after(60, sending(6), lagging(1, 55))).isEqualTo(5);
    }

    @Test
    void oneLinkFromAFastClockDoesNotMoveAPartitionsTime() {
        assertThat(LinkTimes.NONE.after(5, 900, 6).tip()).isEqualTo(6);
    }

    @Test
    void laterLinksTakeBackWhatAFastClockHasShown() {
        assertThat(LinkTimes.NONE.after(5, 900, 900, 6, 7).tip()).isEqualTo(7);
    }

    @Test
    void theFirmTimeOutlastsARunFromAFastClockAndOneOfStragglers() {
        RecentTimes recent = new RecentTimes();

        assertThat(recent.add(run(900, RecentTimes.WITNESSES - 1))).isEmpty();
        assertThat(recent.add(run(5, RecentTimes.WITNESSES)).map(RecentTimes.Median::time))
                .hasValue(5L);
        assertThat(recent.add(run(6, RecentTimes.WITNESSES)).map(RecentTimes.Median::time))
                .hasValue(6L);
        assertThat(recent.add(run(0, RecentTimes.WITNESSES)).map(RecentTimes.Median::time))
                .hasValue(6L);
    }

    @Test
    void theTipCountsOnlyOnceAllThatKafkaHadIsDelivered() {
        assertThat(after(0, busy(10, 900, 50))).isZero();
        assertThat(after(1, busy(20, 900, 50))).isZero();
        assertThat(after(1, busy(50, 25, 60))).isZero();
        assertThat(after(1, busy(60, 35, 70))).isEqualTo(2);
    }

    @Test
    void aBusyPartitionHoldsAgainOnceItsLinksAreInTime() {
        cluster = WALL_CLOCK;
        assertThat(after(0, lagging(0, 985))).isEqualTo(98);
        assertThat(after(60, lagging(0, 985))).isEqualTo(105);
        assertThat(after(1, lagging(0, 1_060))).isEqualTo(105);

        assertThat(after(50, lagging(0, 1_060))).isEqualTo(105);
    }

    @Test
    void onTheWallClockAQuietPartitionIsWaitedForUntilItIsIdle() {
        cluster = WALL_CLOCK;

        assertThat(after(4, caughtUp(0, 985))).isEqualTo(99);
        assertThat(after(1, caughtUp(0, 985))).isEqualTo(100);
    }

    @Test
    void recordsThatWaitForAFollowerHoldTheirWindowUntilProducersHaveRecovered() {
        cluster = WALL_CLOCK;
        assertThat(after(8, caughtUp(0, 985))).isEqualTo(100);
        assertThat(after(1, caughtUp(0, 985).hidingRecords())).isEqualTo(100);
        assertThat(after(20, caughtUp(0, 985).hidingRecords())).isEqualTo(100);

        assertThat(after(29, caughtUp(0, 1_055))).isEqualTo(100);
        assertThat(after(1, caughtUp(0, 1_055))).isEqualTo(105);
    }

    @Test
    void aNewLeaderThatHasNothingHoldsTheWindowUntilProducersHaveFoundIt() {
        cluster = WALL_CLOCK;
        Position end = new Position(985, 1);
        PartitionSighting underNewLeader = new PartitionSighting(0, end, LinkTimes.NONE, end, false, false);
        assertThat(after(8, caughtUp(0, 985))).isEqualTo(100);

        assertThat(after(1, underNewLeader)).isEqualTo(100);
        assertThat(after(29, underNewLeader)).isEqualTo(100);
        assertThat(after(1, underNewLeader)).isEqualTo(103);
    }

    @Test
    void lateLinksDoNotTakeBackWhatPunctualOnesHaveShown() {
        cluster = WALL_CLOCK;
        assertThat(after(0, busy(10, 1_000, 20))).isEqualTo(98);
        assertThat(after(1, busy(20, 1_000, 30))).isEqualTo(98);
        assertThat(after(1, busy(30, 5, 40))).isEqualTo(98);

        assertThat(after(1, busy(40, 1_002, 50))).isEqualTo(99);
    }

    @Test
    void aWindowThatWaitsForProducersDoesNotClaimToWaitForLaterBatches() {
        cluster = WALL_CLOCK;
        assertThat(after(0, lagging(0, 995))).isEqualTo(99);
        watermark.noteKafkaOutage();

        assertThat(after(20, lagging(0, 1_015))).isEqualTo(99);
        assertThat(watermark.timeHeldBy(0)).isEqualTo(1_014_000);
    }

    @Test
    void whenTheWaitForProducersRunsOutUnreadRecordsStillHoldTheirWindows() {
        cluster = WALL_CLOCK;
        assertThat(after(0, lagging(0, 995))).isEqualTo(99);
        watermark.noteKafkaOutage();
        assertThat(after(20, lagging(0, 1_015))).isEqualTo(99);
        watermark.noteKafkaOutage();

        assertThat(after(60, lagging(0, 1_025))).isEqualTo(102);
        assertThat(after(30, lagging(0, 1_105))).isEqualTo(110);
        watermark.noteKafkaOutage();
        assertThat(after(20, lagging(0, 1_125))).isEqualTo(110);
    }

    @Test
    void aTrickleOfRecordsThatAreNoLinksLeavesItsPartitionIdle() {
        assertThat(after(0, rubbish(10, 20), lagging(1, 55))).isZero();
        assertThat(after(1, rubbish(20, 30), lagging(1, 55))).isZero();
        assertThat(after(3, rubbish(25, 40), lagging(1, 55))).isZero();
        assertThat(after(1, rubbish(40, 50), lagging(1, 55))).isZero();
        assertThat(after(1, rubbish(45, 60), lagging(1, 95))).isZero();

        assertThat(after(1, rubbish(55, 900), lagging(1, 95))).isEqualTo(5);
        assertThat(after(1, rubbish(60, 900), lagging(1, 95))).isEqualTo(5);
    }

    @Test
    void aTrickleOfLinksDoesNotLeaveItsPartitionIdle() {
        for (int look = 1; look < 10; look++) {
            assertThat(after(1, busy(10L * look, 5, 10L * look), lagging(1, 55)))
                    .isZero();
        }
    }

    @Test
    void onTheWallClockATrickleOfRecordsThatAreNoLinksHoldsNoWindow() {
        cluster = WALL_CLOCK;

        assertThat(after(5, rubbish(10, 20))).isEqualTo(98);
        assertThat(after(1, rubbish(15, 30))).isEqualTo(98);
        assertThat(after(1, rubbish(25, 40))).isEqualTo(100);
    }

    @Test
    void aSourceThatStartsWaitsForTheProducersThatAnotherIsWaitingFor() {
        cluster = WALL_CLOCK;
        PartitionSighting recovering = sighting(0, 7, LinkTimes.NONE.recoveringUntil(1_020_000), 7, false);

        assertThat(after(0, recovering)).isEqualTo(98);
        assertThat(after(19, recovering)).isEqualTo(98);
        assertThat(watermark.viewOf(0).recoveredAt()).isEqualTo(1_020_000);
        assertThat(after(1, recovering)).isEqualTo(101);
    }

    @Test
    void anOutageBeforeTheFirstSightOfAPartitionCountsToo() {
        cluster = WALL_CLOCK;
        watermark.noteKafkaOutage();

        assertThat(after(0, caughtUp(0, 985))).isEqualTo(98);
        assertThat(after(29, caughtUp(0, 985))).isEqualTo(98);
        assertThat(after(1, caughtUp(0, 985))).isEqualTo(102);
    }

    @Test
    void aSourceThatStartsUnderANewLeaderWaitsForItsProducers() {
        cluster = WALL_CLOCK;
        Position end = new Position(7, 1);
        PartitionSighting reopened = new PartitionSighting(0, end, LinkTimes.NONE, end, false, false);

        assertThat(after(0, new PartitionSighting(0, new Position(7, 0), LinkTimes.NONE, end, false, false)))
                .isEqualTo(98);
        assertThat(after(29, reopened)).isEqualTo(98);
        assertThat(after(1, reopened)).isEqualTo(102);
    }

    @Test
    void theWaitForProducersDoesNotEndOverUnreadRecords() {
        cluster = WALL_CLOCK;
        LinkTimes ahead = LinkTimes.NONE.withFirm(1_030_000);
        assertThat(after(8, caughtUp(0, 985))).isEqualTo(100);
        watermark.noteKafkaOutage();
        assertThat(after(1, sighting(0, 990, LinkTimes.NONE, 990, false))).isEqualTo(100);

        assertThat(after(30, sighting(0, 2_000, ahead, 3_000, false))).isEqualTo(100);
        assertThat(watermark.timeHeldBy(0)).isLessThan(1_010_000);
        assertThat(after(1, sighting(0, 2_000, ahead.clearedUntil(1_015_000), 3_500, false)))
                .isEqualTo(101);
        assertThat(after(1, sighting(0, 3_000, ahead.counting(1_000), 4_000, false)))
                .isEqualTo(102);
        assertThat(watermark.viewOf(0).recoveredAt()).isEqualTo(LinkTimes.UNKNOWN);
    }

    @Test
    void aSourceThatStartsAfterThatWaitFirstReadsWhatProducersKeptBack() {
        cluster = WALL_CLOCK;
        LinkTimes times = LinkTimes.NONE.withFirm(1_000_000).recoveringUntil(990_000);

        assertThat(after(0, sighting(0, 7, times, 9, false))).isEqualTo(98);
        assertThat(after(1, sighting(0, 9, times, 12, false))).isEqualTo(99);
    }

    @Test
    void aPartitionThatMustBeReadToEndTheWaitForProducersIsNotFarAhead() {
        cluster = WALL_CLOCK;
        assertThat(after(0, lagging(0, 995), lagging(1, 995))).isEqualTo(99);
        watermark.noteKafkaOutage();
        assertThat(after(1, lagging(0, 995), lagging(1, 995))).isEqualTo(99);
        assertThat(after(40, lagging(0, 1_035), lagging(1, 1_035))).isEqualTo(99);

        // The cluster gives no verdicts meanwhile, so this is not counted against the longest hold.
        nowSeconds += 200;
        assertThat(after(1, lagging(0, 1_100), lagging(1, 1_230))).isEqualTo(99);

        assertThat(watermark.isFarAhead(1_100_000, cluster)).isFalse();
        assertThat(watermark.isFarAhead(1_230_000, cluster)).isTrue();
    }

    @Test
    void aReplayDoesNotUseUpTheLongestHold() {
        assertThatAReplayHoldsWindow(0);
    }

    @Test
    void norDoesItAfterGoLive() {
        cluster = WALL_CLOCK;

        assertThatAReplayHoldsWindow(98);
    }

    private void assertThatAReplayHoldsWindow(long window) {
        watermark.noteReplay(/* isUnderWay= */ true, /* wasLive= */ true);
        for (int minute = 1; minute <= 5; minute++) {
            assertThat(after(60, busy(minute, minute, 1_000), lagging(1, 1_055)))
                    .as("the first open window during the replay")
                    .isEqualTo(window);
            assertThat(watermark.isCaughtUp()).isFalse();
        }

        watermark.noteReplay(/* isUnderWay= */ false, /* wasLive= */ true);
        assertThat(after(59, busy(6, 6, 1_000), lagging(1, 1_055))).isEqualTo(window);
        assertThat(after(1, busy(7, 7, 1_000), lagging(1, 1_055))).isEqualTo(105);
    }

    @Test
    void aBusyGroupHasCaughtUpOnceEachPartitionIsReadToAnEndThatItHadAMomentAgo() {
        after(0, busy(1, 5, 1_000), caughtUp(1, 5));
        after(60, busy(1_000, 900, 1_500), caughtUp(1, 5));
        assertThat(watermark.isCaughtUp()).isFalse();

        after(2, busy(1_500, 1_060, 1_520), caughtUp(1, 5));
        assertThat(watermark.isCaughtUp()).isTrue();
    }

    @Test
    void norDoesTheWayToLinksThatALookAheadHasFound() {
        for (int minute = 1; minute <= 5; minute++) {
            LinkTimes times = LinkTimes.NONE.after(run(100_000L * minute, 2)).withFirm(21_000);
            assertThat(after(60, sighting(0, minute, times, 1_000, true), lagging(1, 900)))
                    .isEqualTo(2);
        }
    }

    private static PartitionSighting rubbish(long offset, long end) {
        return sighting(0, offset, LinkTimes.NONE, end, false);
    }

    private static long[] run(long time, int links) {
        return LongStream.generate(() -> time).limit(links).toArray();
    }

    private static Watermark watermark(boolean live) {
        return new Watermark(new SourceSettings(
                Map.of(),
                "in",
                "group",
                "out",
                OffsetSpec.earliest(),
                Duration.ofSeconds(1),
                Duration.ofSeconds(5),
                Duration.ofSeconds(60),
                live,
                SourceSettings.Late.REJECT,
                /* believesOffsets= */ false));
    }

    private long after(long seconds, PartitionSighting... sightings) {
        nowSeconds += seconds;
        return watermark.advance(List.of(sightings), cluster, 1_000 * nowSeconds, Duration.ofSeconds(seconds));
    }

    private static PartitionSighting lagging(int partition, long seconds) {
        return sighting(partition, seconds, LinkTimes.NONE.withFirm(1_000 * seconds), Long.MAX_VALUE, false);
    }

    private static PartitionSighting caughtUp(int partition, long seconds) {
        return sighting(partition, seconds, LinkTimes.NONE.withFirm(1_000 * seconds), seconds, false);
    }

    private static PartitionSighting sending(long offset) {
        return sighting(0, offset, LinkTimes.NONE.withFirm(5_000), Long.MAX_VALUE, true);
    }

    private static PartitionSighting busy(long offset, long tipSeconds, long end) {
        return sighting(
                0, offset, LinkTimes.NONE.after(run(1_000 * tipSeconds, 2)).counting(offset), end, false);
    }

    private static PartitionSighting sighting(int partition, long offset, LinkTimes times, long end, boolean sending) {
        return new PartitionSighting(partition, new Position(offset, 0), times, new Position(end, 0), false, sending);
    }
}
