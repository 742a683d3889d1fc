package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Batch;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.knownbugs.KnownBug;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Each test asserts what should happen. */
class OpenKafkaBugsTest extends SourceFixture {
    /** The cluster does not take the far part of the run, so the links behind it stay undelivered. */
    @Test
    @KnownBug(fails = "the first open window")
    void aFewLinksBehindAVeryLongRunFromAFastClockHoldTheirWindow() throws Exception {
        int part = 4 * Batch.SAFE_LINKS;
        int runEnd = 2 * part + 2 * Sequel.NEAR_OFFSETS;
        produce(0, 0, part, 5_000);
        produce(0, part, 2 * part, 900_000);
        produce(0, 2 * part, runEnd, 900_001);
        produce(0, runEnd, runEnd + 20, 6_000);
        cluster.refusesTime = time -> time == 900_001;

        start(Duration.ZERO, NEVER);

        await(() -> cluster.firstOpenWindow() > 5);
        assertThat(cluster.firstOpenWindow()).as("the first open window").isEqualTo(6);
    }

    /** The cluster has room only for links of its first open window. */
    @Test
    @KnownBug(fails = "the links that got in")
    void aLinkBehindMoreLaterLinksThanFitIsSent() throws Exception {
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

    /** The nodes are upgraded, and the source is not. It lists no group, and has no writer. */
    @Test
    @KnownBug(fails = "the changes that applied again")
    void aBackupKnowsOfTagsThatASourceOfRelease5HasRead() throws Exception {
        producer.send(new ProducerRecord<>(topic, 0, null, "+1")).get();
        try (WindlassClient client = new WindlassClient(cluster.url())) {
            String memo = "windlass/6/0/0/" + Bookmark.NOT_ASKED + "/0:1/0:1//0:1/" + Times.NONE.word() + "/0/";
            var _ = client.tag("fraud")
                    .changeInTurn(
                            Keys.prefixOf(commits().topicId(), group) + "0-1",
                            new Turn(1, memo),
                            /* adds= */ true,
                            List.of("1"));
        }
        cluster.closeBefore(1);
        cluster.restore(0, cluster.backUp(0));
        commit(0, "");
        tagParser = new ContentsTest.SignedAccounts();

        readUpTo(1);

        assertThat(cluster.accepted()).as("the changes that applied again").isEmpty();
    }

    @Test
    @KnownBug(fails = "the letters")
    void aLostRecordOfAnUnfinishedBatchGetsALetter() throws Exception {
        cluster.closeBefore(1);
        produce(0, 0, 1, 1_000);
        readUpTo(1);
        produce(0, 1, 2, 1_000);
        produce(0, 2, 3, 0);
        leaveUnfinished(2);
        broker.truncate(topic, 1);
        produce(0, 3, 6, 1_000);

        readUpTo(4);

        assertThat(letterCount()).as("the letters").isPositive();
    }
}
