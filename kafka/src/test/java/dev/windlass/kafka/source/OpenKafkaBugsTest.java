package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Batch;
import dev.windlass.kafka.source.time.RecordsAfterLeap;
import dev.windlass.knownbugs.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Each test asserts what should happen. */
class OpenKafkaBugsTest extends SourceFixture {
    /** The cluster does not take the far part of the run, so the links behind it stay undelivered. */
    @Test
    @KnownBug(fails = "the first open window")
    void aFewLinksPastTheFirstHourOfARunAtAPartitionsStartHoldTheirWindow() throws Exception {
        long hour = Duration.ofHours(1).toMillis();
        int part = 4 * Batch.SAFE_LINKS;
        int runEnd = 2 * part + 2 * RecordsAfterLeap.NEAR_OFFSETS;
        produce(0, 0, 2 * part, 5 * hour);
        produce(0, 2 * part, runEnd, 7 * hour);
        produce(0, runEnd, runEnd + 20, 2 * hour);
        produce(0, runEnd + 20, runEnd + part, 7 * hour);
        cluster.refusesTime = time -> time == 7 * hour;

        start(Duration.ZERO, NEVER);

        await(() -> cluster.firstOpenWindow() > 0);
        assertThat(cluster.firstOpenWindow())
                .as("the first open window")
                .isLessThanOrEqualTo(2 * hour / ModelCluster.WINDOW_MILLIS);
    }

    /** The cluster has room only for links of its first open window, whatever that window waits for. */
    @Test
    @KnownBug(fails = "the links that got in")
    void aLinkBehindMoreLaterLinksThanTheDisksHoldIsSent() throws Exception {
        cluster.isOutOfMemory = true;
        grace = Duration.ofSeconds(1);
        int later = 3 * Batch.SAFE_LINKS;
        produce(0, 0, later, 2_500);
        produce(0, later, later + 1, 1_900);
        produce(0, later + 1, 2 * later, 9_000);
        start(Duration.ZERO, NEVER);
        await(() -> cluster.firstOpenWindow() > 0);

        Thread.sleep(5_000);

        assertThat(cluster.accepted()).as("the links that got in").contains("0", Integer.toString(later));
    }
}
