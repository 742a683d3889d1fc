package dev.windlass.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.client.Batch;
import dev.windlass.client.Link;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.kafka.source.log.RecordChecksum;
import dev.windlass.kafka.source.log.Rereading;
import dev.windlass.kafka.source.time.LinkTimes;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;

/** A group goes on from what an earlier release has left. Release 0.4.0 is played by its stored forms. */
class UpgradeTest extends SourceFixture {
    private static final String NO_DEBT = "0, :0:0";

    /** Batches 2, 3 and 4 have ten records each, behind the first ten. */
    private static final String UNDER_WAY = " 2 20 0 3 30 0 4 40 0";

    @Test
    void aGroupThatWasStoppedGoesOnAndKnowsItsRecordsAfterAReset() throws Exception {
        produce(0, 0, 15, 0);
        send(1, 0, 10, line(0, NO_DEBT, "1", "", " 1 10 0"));
        commit(10, line(10, NO_DEBT, "1", read(0, 10), ""));

        readUpTo(15);
        commit(0, "");
        readUpTo(15);

        assertThat(cluster.accepted()).isEqualTo(ids(15));
    }

    @Test
    void ofTheBatchesThatWereUnderWayEachCountsOnceWhetherItHadArrivedOrNot() throws Exception {
        String line = leaveBatchThreeUnsent();
        commit(10, line);

        readUpTo(45);
        send(3, 20, 30, line);

        assertThat(cluster.accepted()).containsExactlyInAnyOrderElementsOf(ids(45));
        assertThat(letterCount()).isZero();
    }

    @Test
    void soItIsIfTheOffsetsAreResetFirstAndALaterBatchIsStillOnItsWay() throws Exception {

        String line = leaveBatchThreeUnsent();
        commit(0, "");

        readUpTo(45);

        assertThatThrownBy(() -> send(7, 40, 45, line)).isInstanceOf(WindlassException.class);
        assertThat(cluster.accepted()).containsExactlyInAnyOrderElementsOf(ids(45));
    }

    @Test
    void soItIsIfTheOffsetsAreLost() throws Exception {
        var _ = leaveBatchThreeUnsent();

        readUpTo(45);

        assertThat(cluster.accepted()).containsExactlyInAnyOrderElementsOf(ids(45));
    }

    private String leaveBatchThreeUnsent() throws Exception {
        produce(0, 0, 45, 0);
        String line = line(10, NO_DEBT, "4", read(0, 10), UNDER_WAY);
        send(1, 0, 10, line(0, NO_DEBT, "1", "", " 1 10 0"));
        send(2, 10, 20, line);
        send(4, 30, 40, line);
        return line;
    }

    @Test
    void aBatchWhoseEndKafkaHasLostIsNamedAndNewRecordsCount() throws Exception {
        produce(0, 0, 1, 0);
        produce(0, 1, 2, 0);
        String line = line(0, NO_DEBT, "1", "", " 1 2 0");
        send(1, 0, 2, line);
        commit(0, line);
        broker.truncate(topic, 1);
        produce(0, 2, 4, 0);

        start(NEVER, NEVER);
        await(() -> committedOffsets() == 3);

        assertThat(cluster.accepted()).isEqualTo(ids(4));
        assertThat(deadLetters(2))
                .containsExactlyInAnyOrder(
                        "unconfirmed " + topic + "/0/0 " + link(0, 0), "unconfirmed " + topic + "/0/1 ");
    }

    @Test
    void lettersThatWereOwedAreWritten() throws Exception {
        produce(0, 0, 10, 0);
        put("series-1", new Turn(1, "3,0:1:late,1:1:denied,"), List.of());
        String owing = line(10, "7,5:2:future, series:1:4", "1", read(0, 10), "");
        commit(1, owing.replaceFirst(" 10 ", " 1 "));

        readUpTo(10);

        assertThat(letters(4))
                .extracting(letter ->
                        header(letter, "reason") + header(letter, "origin").replace(topic, ""))
                .containsExactly("late/0/1", "denied/0/3", "future/0/6", "future/0/7");
        assertThat(cluster.accepted()).isEmpty();
    }

    @Test
    void aGroupThatWasReadingRecordsAgainCountsNoneOfThemTwice() throws Exception {
        produce(0, 0, 35, 0);
        send(1, 0, 30, line(0, NO_DEBT, "1", "", " 1 30 0"));
        commit(10, line(10, NO_DEBT, "2", read(0, 30), " 2 20 0"));

        readUpTo(35);

        assertThat(cluster.accepted()).isEqualTo(ids(35));
    }

    @Test
    void aResetOverLinksThatAnEarlierReleaseSentStopsTheSourceUntilItIsPastThem() throws Exception {
        produce(0, 0, 3, 0);
        commit(2, line(2, NO_DEBT, "0,2,0,-1:0:0,", "", ""));
        readUpTo(3);

        commit(0, "");
        assertThatSourcesAskUntilResetTo(2, "offsets 0 to 1", "earlier release", "--to-offset 2 ");
        readUpTo(3);

        assertThat(cluster.accepted()).containsExactly("2");
    }

    @Test
    void soDoesOneBeforeThisReleaseHasRun() throws Exception {
        produce(0, 0, 3, 0);
        put("earlier", new Turn(2, "earlier"), List.of());

        commit(0, "");
        assertThatSourcesAskUntilResetTo(2, "offsets 0 to 1", "earlier release", "--to-offset 2 ");
        readUpTo(3);

        assertThat(cluster.accepted()).containsExactly("2");
    }

    @Test
    void aBatchThatAnEarlierReleaseBeganStopsTheSource() throws Exception {
        produce(0, 0, 3, 0);
        commit(1, line(1, NO_DEBT, "0,1,0,-1:0:0,", "", " kafka-csv-2 2 0"));

        assertThatSourcesAskUntilResetTo(2, "offsets 1 to 1", "--to-offset 2 ");
        readUpTo(3);

        assertThat(cluster.accepted()).containsExactly("2");
    }

    /** The first two links may have gone to another cluster. */
    @Test
    void aCommitThatNamesNoClusterSkipsNothingAndClosesNoWindow() throws Exception {
        produce(0, 0, 3, 5_000);
        commit(2, "windlass 4 " + commits().topicId() + " 2 0 0:2, 5000 5000");

        assertThatSourcesAskUntilResetTo(0, "offset 2 of " + topic, "0.3.0", "--to-earliest");
        assertThat(cluster.firstOpenWindow()).isZero();
        readUpTo(3);

        assertThat(cluster.accepted()).isEqualTo(ids(3));
    }

    @Test
    void linksCountOnceAfterAResetThatHasWipedOutSuchACommit() throws Exception {
        cluster.id = UUID.randomUUID().toString();
        produce(0, 0, 3, 0);
        try (WindlassClient client = new WindlassClient(cluster.url())) {
            var _ = client.send(
                    Batch.compact("kafka-csv-2", List.of(new Link("0", "hub", 0), new Link("1", "hub", 0))));
        }
        commit(0, "");

        assertThatSourcesAskUntilResetTo(2, "0.3.0", "--from offsets");
        believesOffsets = true;
        readUpTo(3);

        assertThat(cluster.accepted()).isEqualTo(ids(3));
    }

    private String line(long offset, String debt, String turn, String read, String batches) throws Exception {
        return "windlass 5 %s %d %s %d 0 %s 0 0 %d %d %s %s  0 0:%d, 0 0%s"
                .formatted(
                        commits().topicId(),
                        offset,
                        cluster.id,
                        offset,
                        debt,
                        LinkTimes.UNKNOWN,
                        LinkTimes.UNKNOWN,
                        turn,
                        read,
                        offset,
                        batches);
    }

    private String read(long from, long until) throws Exception {
        try (var consumer = new KafkaConsumer<>(kafka, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            long last = RecordChecksum.in(new Rereading(consumer, new TopicPartition(topic, 0)), from, until)
                    .checksum();
            return "0:%s:%s:%s,"
                    .formatted(
                            Long.toString(from, 36),
                            Long.toString(until - from, 36),
                            Long.toString(last * (RecordChecksum.MAX_CHECKSUM + 1) + 1, 36));
        }
    }

    private void send(long turn, int fromId, int toId, String line) throws Exception {
        List<Link> links = ids(toId).stream()
                .skip(fromId)
                .map(id -> new Link(id, "hub", 0))
                .toList();
        put(Long.toString(turn), new Turn(turn, line.replace(' ', '/') + "|1"), links);
    }

    private void put(String name, Turn turn, List<Link> links) throws Exception {
        UUID reader = UUID.nameUUIDFromBytes((commits().topicId() + " " + group).getBytes(UTF_8));
        try (WindlassClient client = new WindlassClient(cluster.url())) {
            var _ = client.send(
                    Batch.compact("kafka-" + reader + "-0-" + name, links).inTurn(turn));
        }
    }
}
