package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.server.backup.SavedTurns;
import java.util.List;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A restored cluster's source has another group than the one that had read its topic for the backup. */
class RenamedGroupTest extends SourceFixture {
    @Test
    void changesOfATagDoNotApplyAgain() throws Exception {
        tagParser = new ContentsTest.SignedAccounts();
        tag("+0");
        restoreAndRename();
        tag("+1");

        assertThatItAsks("kafka-" + topic + ".", "exactly");
        group = topic;
        commit(0, "");
        readUpTo(2);

        assertThat(cluster.accepted()).containsExactly("+1");
    }

    @Test
    void norDoTheyAfterABackupOfTheClusterThatHasAsked() throws Exception {
        tagParser = new ContentsTest.SignedAccounts();
        tag("+0");
        restoreAndRename();
        assertThatItAsks("kafka-" + topic + ".");

        cluster.restore(0, cluster.backUp(0));
        group = topic + "-third";

        assertThatItAsks("kafka-" + topic + ".");
    }

    @Test
    void restampedLinksAreNotLost() throws Exception {
        restamps = true;
        produce(0, 0, 1, 0);
        restoreAndRename();
        produce(0, 1, 2, 0);

        assertThatItAsks("kafka-" + topic + ".", "restamped");
    }

    @Test
    void norAreTheyIfTheBackupHasNoPlaces() throws Exception {
        restamps = true;
        produce(0, 0, 1, 0);
        cluster.restore(0, SavedTurns.UNKNOWN);

        assertThatItAsks("restamped");
    }

    @Test
    void aStartAtTheEndSkipsNoLink() throws Exception {
        produce(0, 0, 1, 0);
        restoreAndRename();
        produce(0, 1, 2, 1_000);
        from = OffsetSpec.latest();

        assertThatItAsks("kafka-" + topic + ".", "--from latest");
    }

    @Test
    void aGroupThatIsNewNeedsConsentOnlyOnce() throws Exception {
        tagParser = new ContentsTest.SignedAccounts();
        tag("+0");
        restoreAndRename();

        believesOffsets = true;
        readUpTo(1);
        believesOffsets = false;
        producer.send(new ProducerRecord<>(topic, 1, null, "+1")).get();
        readUpTo(2);

        assertThat(cluster.accepted()).containsExactly("+0", "+1");
    }

    @Test
    void linksThatGoByTheirTimesNeedNone() throws Exception {
        produce(0, 0, 1, 0);
        restoreAndRename();
        produce(0, 1, 2, 1_000);

        readUpTo(2);

        assertThat(cluster.accepted()).containsExactly("1");
    }

    @Test
    void norDoTagsOfATopicThatWasReadOnlyForLinks() throws Exception {
        produce(0, 0, 1, 0);
        restoreAndRename();
        tagParser = new ContentsTest.SignedAccounts();
        tag("+1");

        readUpTo(2);

        assertThat(cluster.accepted()).contains("+1");
    }

    private void tag(String change) throws Exception {
        producer.send(new ProducerRecord<>(topic, 0, null, change)).get();
    }

    private void restoreAndRename() throws Exception {
        readUpTo(1);
        cluster.closeBefore(1);
        cluster.restore(0, cluster.backUp(0));
        admin.deleteConsumerGroups(List.of(group)).all().get();
        group = topic + "-second";
    }

    private void assertThatItAsks(String... words) throws Exception {
        Running running = start(NEVER, NEVER);
        sources.remove(running);
        await(() -> running.task().isDone() || hasCommittedAsReader());
        running.source().stop();
        assertThatItStops(running).hasMessageContainingAll(words).hasMessageContaining("--from offsets");
        assertThat(cluster.accepted()).isEmpty();
    }

    private boolean hasCommittedAsReader() throws Exception {
        TopicPartition partition = new TopicPartition(topic, 0);
        OffsetAndMetadata commit = firstCommit();
        return commit != null && commits().read(partition, commit).read().hasEpoch();
    }
}
