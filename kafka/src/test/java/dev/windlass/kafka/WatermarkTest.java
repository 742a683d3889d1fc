package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Status;
import dev.windlass.kafka.Bookmark.Intent;
import dev.windlass.kafka.Watermark.Sighting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.junit.jupiter.api.Test;

/** Windows last 10 s, the grace is 1 s, a partition is idle after 5 s, and the longest hold is 60 s. */
class WatermarkTest {
    private static final Status CLUSTER =
            new Status(true, true, null, 0L, "", "manual", 10_000, 8, List.of(), List.of(), null, List.of(), null);

    private static final Status WALL_CLOCK =
            new Status(true, true, null, 98L, "", "wall", 10_000, 8, List.of(), List.of(), null, List.of(), null);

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
        assertThat(after(1, caughtUp(0, 5), lagging(1, 9_999))).isEqualTo(100);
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
        Sighting pushedBack = new Sighting(0, 5, 5_000, false, true);

        assertThat(after(0, pushedBack, lagging(1, 55))).isZero();
        assertThat(after(600, pushedBack, lagging(1, 55))).isZero();
        assertThat(after(60, new Sighting(0, 6, 5_000, false, true), lagging(1, 55)))
                .isEqualTo(5);
    }

    @Test
    void oneLinkFromAFastClockDoesNotMoveAPartitionsTime() {
        assertThat(Bookmark.at(0)
                        .intending(Intent.until(Position.at(3)))
                        .settling(5, 900, 6)
                        .time())
                .isEqualTo(6);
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
                live));
    }

    private long after(long seconds, Sighting... sightings) {
        nowSeconds += seconds;
        return watermark.advance(List.of(sightings), cluster, 1_000 * nowSeconds, Duration.ofSeconds(seconds));
    }

    private static Sighting lagging(int partition, long seconds) {
        return new Sighting(partition, seconds, 1_000 * seconds, false, false);
    }

    private static Sighting caughtUp(int partition, long seconds) {
        return new Sighting(partition, seconds, 1_000 * seconds, true, false);
    }
}
