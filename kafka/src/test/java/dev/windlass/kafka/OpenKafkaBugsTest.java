package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Batch;
import dev.windlass.knownbugs.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Each test asserts what should happen. */
class OpenKafkaBugsTest extends SourceFixture {
    /** The cluster does not take the far part of the run, so the links behind it stay undelivered. */
    @Test
    @KnownBug(fails = "the first open window")
    void aFewLinksInsideAVeryLongRunAtAPartitionsStartHoldTheirWindow() throws Exception {
        int part = 4 * Batch.SAFE_LINKS;
        int runEnd = 2 * part + 2 * Sequel.NEAR_OFFSETS;
        produce(0, 0, 2 * part, 900_000);
        produce(0, 2 * part, runEnd, 900_001);
        produce(0, runEnd, runEnd + 20, 6_000);
        produce(0, runEnd + 20, runEnd + part, 900_001);
        cluster.refusesTime = time -> time == 900_001;

        start(Duration.ZERO, NEVER);

        await(() -> cluster.firstOpenWindow() > 5);
        assertThat(cluster.firstOpenWindow()).as("the first open window").isEqualTo(6);
    }
}
