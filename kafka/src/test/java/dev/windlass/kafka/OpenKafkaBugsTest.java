package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Batch;
import dev.windlass.client.Link;
import dev.windlass.client.WindlassClient;
import dev.windlass.knownbugs.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test asserts what should happen. */
class OpenKafkaBugsTest extends SourceFixture {
    @Test
    @KnownBug(fails = "the links after the reset")
    void linksThatTheLastReleaseSentCountOnceAfterAReset() throws Exception {
        produce(0, 0, 3, 0);
        try (WindlassClient client = new WindlassClient(cluster.url());
                Topics topics = new Topics(settings(NEVER, NEVER))) {
            client.send(Batch.compact("kafka-csv-1", List.of(new Link("0", "hub", 0), new Link("1", "hub", 0))));
            commit(2, "windlass 4 " + topics.prepare(cluster.id).topicId() + " 2 0 0:2, 0 0");
        }
        readUpTo(3);
        assertThat(cluster.accepted()).isEqualTo(ids(3));

        commit(0, "");
        readUpTo(3);

        assertThat(cluster.accepted()).as("the links after the reset").isEqualTo(ids(3));
    }

    @Test
    @KnownBug(fails = "the first record keeps its verdict")
    void aRecordKeepsItsVerdictThroughManyChangesOfLeader() {
        Judged judged = Judged.NONE;
        for (int epoch = 0; epoch <= Judged.MAX_RANGES; epoch++) {
            judged = judged.passing(epoch, new Position(epoch + 1, epoch));
        }

        assertThat(judged.keepsVerdict(new Position(2, 1))).isTrue();
        assertThat(judged.keepsVerdict(new Position(1, 0)))
                .as("the first record keeps its verdict")
                .isTrue();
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
}
