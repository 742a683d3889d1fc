package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.Clients;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.brokers.LogProbe;
import dev.windlass.kafka.source.brokers.SourceTopic;
import dev.windlass.kafka.source.closing.Closer;
import dev.windlass.kafka.source.delivery.Bookmark;
import dev.windlass.kafka.source.delivery.BookmarkStore;
import dev.windlass.kafka.source.delivery.Commits;
import dev.windlass.kafka.source.delivery.LastingKeys;
import dev.windlass.kafka.source.delivery.ReadingGroups;
import dev.windlass.kafka.source.delivery.Rejections;
import dev.windlass.kafka.source.delivery.Rejections.Span;
import dev.windlass.kafka.source.delivery.ReplayedStamps;
import dev.windlass.kafka.source.letters.DeadLetters;
import dev.windlass.kafka.source.letters.OwedLetterWriter;
import dev.windlass.kafka.source.log.Rereading;
import dev.windlass.kafka.source.takeover.LastBatch;
import dev.windlass.kafka.source.takeover.Takeover;
import dev.windlass.kafka.source.time.PartitionSighting;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.event.EventRecordingLogger;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.SubstituteLogger;

/** Kafka loses, replaces or deletes records. Each that it still has is accepted, dead-lettered or named in a stop. */
class ChangedLogTest extends SourceFixture {
    @Test
    void newRecordsAtTheOffsetsOfAnUnfinishedBatchAreAccepted() throws Exception {
        produce(0, 0, 100, 0);
        readUpTo(100);
        produce(0, 100, 200, 0);
        leaveUnfinished(200);

        broker.truncate(topic, 100);
        produce(0, 200, 300, 0);
        start(NEVER, NEVER);

        await(() -> committedOffsets() == 200);
        assertThat(cluster.accepted()).isEqualTo(ids(300));
    }

    @Test
    void newRecordsBeforeTheBookmarkAreAccepted() throws Exception {
        produce(0, 0, 100, 0);
        produce(0, 100, 200, 0);
        readUpTo(200);

        broker.truncate(topic, 100);
        produce(0, 200, 350, 0);
        start(NEVER, NEVER);

        await(() -> committedOffsets() == 250);
        assertThat(cluster.accepted()).isEqualTo(ids(350));
    }

    /** Another member of the group decides by these sightings, and must not let the new records' window close. */
    @Test
    void aPartitionThatIsRefilledUpToItsBookmarkHasNotCaughtUp() throws Exception {
        produce(0, 0, 100, 0);
        produce(0, 100, 200, 0);
        readUpTo(200);
        broker.truncate(topic, 100);
        produce(0, 200, 300, 0);

        kafka.put("group.id", topic);
        try (SourceTopic topics = new SourceTopic(settings(NEVER, NEVER))) {
            assertThat(topics.sightings(topics.prepare(cluster.id)))
                    .filteredOn(sighting -> sighting.partition() == 0)
                    .singleElement()
                    .returns(200L, sighting -> sighting.read().offset())
                    .returns(0L, sighting -> sighting.times().tip())
                    .returns(false, PartitionSighting::isCaughtUp)
                    .returns(false, PartitionSighting::sending);
        }
    }

    @Test
    void aRunningSourceDeliversWhatItHoldsOfALostTailAndThenTheNewRecords() throws Exception {
        produce(0, 0, 100, 0);
        start(NEVER, NEVER);
        await(() -> committedOffsets() == 100);
        cluster.losesReply = () -> true;
        produce(0, 100, 200, 0);
        await(() -> cluster.accepted().size() > 100);

        broker.truncate(topic, 100);
        int held = cluster.accepted().size();
        produce(0, 200, 350, 0);
        cluster.losesReply = () -> false;

        await(() -> committedOffsets() == 250);
        assertThat(cluster.accepted())
                .doesNotHaveDuplicates()
                .startsWith(ids(held).toArray(String[]::new))
                .containsAll(ids(350).subList(200, 350));
    }

    @Test
    void lostRecordsWhoseLettersWereOwedGetEmptyOnes() throws Exception {
        produce(0, 0, 1, 0);
        readUpTo(1);
        OffsetAndMetadata beforeTheLetter = firstCommit();
        producer.send(new ProducerRecord<>(topic, 0, null, "junk")).get();
        readUpTo(2);
        commit(beforeTheLetter.offset(), beforeTheLetter.metadata());

        broker.truncate(topic, 1);
        start(NEVER, NEVER);

        assertThat(deadLetters(2)).endsWith("invalid " + topic + "/0/1 ");
    }

    @Test
    void aLostRecordOfAnUnfinishedBatchGetsALetter() throws Exception {
        cluster.closeBefore(1);
        produce(0, 0, 1, 1_000);
        readUpTo(1);
        produce(0, 1, 2, 1_000);
        produce(0, 2, 3, 0);
        leaveUnfinished(2);
        broker.truncate(topic, 1);
        produce(0, 3, 6, 1_000);

        start(NEVER, NEVER);
        await(() -> committedOffsets() == 4);

        assertThat(deadLetters(2)).containsExactly("unconfirmed " + topic + "/0/1 ", "unconfirmed " + topic + "/0/2 ");
    }

    @Test
    void whatIsLeftOfAnUnfinishedBatchIsNamedThoughNoNewRecordComes() throws Exception {
        produce(0, 0, 2, 0);
        produce(0, 2, 5, 0);
        leaveUnfinished(5);

        broker.truncate(topic, 2);
        start(NEVER, NEVER);

        await(() -> committedOffsets() == 2);
        String lost = "unconfirmed " + topic + "/0/";
        assertThat(deadLetters(5))
                .containsExactlyInAnyOrder(unconfirmed(0, 0), unconfirmed(1, 1), lost + "2 ", lost + "3 ", lost + "4 ")
                .containsSubsequence(unconfirmed(0, 0), unconfirmed(1, 1));
        produce(0, 5, 7, 0);
        await(() -> committedOffsets() == 4);
        assertThat(cluster.accepted()).isEqualTo(ids(7));
    }

    @Test
    void aRepeatedResetCountsNothingAgainWhenCompactionHasTakenTheLastRecordThatWasRead() throws Exception {
        for (int id = 0; id < 3; id++) {
            producer.send(new ProducerRecord<>(topic, 0, id == 1 ? "kept" : "filler", link(id, 0)))
                    .get();
        }
        readUpTo(3);
        compactUntilTheFirstRecordIsAt(1);
        await(() -> {
            producer.send(new ProducerRecord<>(topic, 0, "filler", link(9, 0))).get();
            try (Rereading log = new Rereading(settings(NEVER, NEVER), new TopicPartition(topic, 0))) {
                return log.head(2, 3).isEmpty();
            }
        });

        for (int reset = 0; reset < 2; reset++) {
            commit(0, "");
            assertThatItStops(start(NEVER, NEVER)).hasMessageContaining("offset 3");
        }
        commit(3, "");
        readUpTo(endOf(topic));

        assertThat(cluster.accepted()).containsOnlyOnce("0", "1", "2");
    }

    @Test
    void whatCompactionLeftOfAnUnfinishedBatchIsNamed() throws Exception {
        for (int id = 0; id < 3; id++) {
            producer.send(new ProducerRecord<>(topic, 0, "key", link(id, 0))).get();
        }
        leaveUnfinished(3);

        compactUntilTheFirstRecordIsAt(2);
        start(NEVER, NEVER);

        assertThat(deadLetters(3))
                .startsWith("unconfirmed " + topic + "/0/0 ", "unconfirmed " + topic + "/0/1 ", unconfirmed(2, 2));
        assertThat(cluster.accepted()).startsWith("0", "1", "2").containsOnlyOnce("2");
    }

    @Test
    void aResetIntoAnEpochWhoseFirstRecordCompactionHasRemovedCountsNothingTwice() throws Exception {
        readThreeLinksAndCompactUntil(2, "key", "key", "key");

        start(NEVER, NEVER);

        await(() -> committedOffsets() >= 3);
        assertThat(cluster.accepted()).startsWith("0", "1", "2").containsOnlyOnce("2");
    }

    @Test
    void aResetIntoAnEpochWhoseFirstAndLastRecordsCompactionHasRemovedStopsTheSource() throws Exception {
        readThreeLinksAndCompactUntil(1, "filler", "key", "filler");

        assertThatItStops(start(NEVER, NEVER)).hasMessageContaining("it is offset 3");
        assertThat(cluster.accepted()).isEqualTo(ids(3));

        commit(3, "");
        start(NEVER, NEVER);

        await(() -> committedOffsets() > 3);
        assertThat(cluster.accepted()).startsWith("0", "1", "2").containsOnlyOnce("0", "1", "2");
    }

    private void readThreeLinksAndCompactUntil(long firstLeft, String... keys) throws Exception {
        for (int id = 0; id < keys.length; id++) {
            producer.send(new ProducerRecord<>(topic, 0, keys[id], link(id, 0))).get();
        }
        readUpTo(3);
        producer.send(new ProducerRecord<>(topic, 0, "filler", link(9, 0))).get();
        compactUntilTheFirstRecordIsAt(firstLeft);
        commit(0, "");
    }

    @Test
    void anOwedLetterIsWrittenThoughCompactionHasRemovedItsRecord() throws Exception {
        for (String value : List.of("not json", link(1, 0), link(2, 0), "not json")) {
            producer.send(new ProducerRecord<>(topic, 0, "key", value)).get();
        }
        compactUntilTheFirstRecordIsAt(3);

        assertThatLettersArePaidForOffsetsZeroTwoAndThree("not json");
    }

    @Test
    void anOwedLetterIsWrittenThoughRetentionHasDeletedItsRecord() throws Exception {
        produce(0, 0, 6, 0);
        deleteBefore(5);

        assertThatLettersArePaidForOffsetsZeroTwoAndThree("");
    }

    private void assertThatLettersArePaidForOffsetsZeroTwoAndThree(String lastValue) throws Exception {
        TopicPartition partition = new TopicPartition(topic, 0);
        Queue<SubstituteLoggingEvent> events = new ArrayDeque<>();
        Logger log = new EventRecordingLogger(new SubstituteLogger("test", events, false), events);
        SourceSettings settings = settings(NEVER, NEVER);
        Rejections rejections = Rejections.NONE.with(
                List.of(new Span(0, 0, 1, "invalid"), new Span(0, 2, 3, "late"), new Span(0, 3, 4, "invalid")));
        try (WindlassClient client = new WindlassClient(cluster.url());
                DeadLetters deadLetters = new DeadLetters(settings, cluster.id)) {
            new OwedLetterWriter(settings, parser, deadLetters, log)
                    .start(partition, new BookmarkStore(new LastingKeys(client, commits(), null), 0), rejections, 0, 4)
                    .get();
        }

        assertThat(deadLetters(3))
                .containsExactly(
                        "invalid " + topic + "/0/0 ",
                        "late " + topic + "/0/2 ",
                        "invalid " + topic + "/0/3 " + lastValue);
        assertThat(events.stream()
                        .map(event -> MessageFormatter.basicArrayFormat(event.getMessage(), event.getArgumentArray())))
                .singleElement()
                .asString()
                .contains("removed " + (lastValue.isEmpty() ? 3 : 2) + " rejected records among offsets 0 to 3 of "
                        + partition);
    }

    @Test
    void recordsThatRetentionDeletedUnreadAreNamedUntilTheOffsetIsReset() throws Exception {
        produce(0, 0, 10, 0);
        readUpTo(10);
        produce(0, 10, 30, 0);
        deleteBefore(25);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatItStops(start(NEVER, NEVER))
                    .hasMessageContainingAll(topic + "/0", "offsets 10 to 24", "--to-offset 25");
        }

        commit(25, "");
        readUpTo(30);
        assertThat(cluster.accepted())
                .isEqualTo(Stream.concat(ids(10).stream(), ids(30).stream().skip(25))
                        .toList());
    }

    @Test
    void aSourceThatRetentionOvertakesDeliversWhatItHoldsAndNamesTheRest() throws Exception {
        int records = 60;
        String padding = " ".repeat(900_000);
        for (int id = 0; id < records; id++) {
            producer.send(new ProducerRecord<>(topic, 0, null, link(id, 0) + padding))
                    .get();
        }
        cluster.losesReply = () -> true;
        Running running = start(NEVER, NEVER);
        await(() -> !cluster.accepted().isEmpty());

        deleteBefore(records);
        cluster.losesReply = () -> false;

        assertThatItStops(running)
                .hasMessageContaining("offsets " + cluster.accepted().size() + " to 59 ");
        assertThat(cluster.accepted()).isEqualTo(ids(Math.toIntExact(committedOffsets())));
    }

    @Test
    void recordsThatRetentionDeletedUnreadAreReportedThoughTheOffsetsHaveExpired() throws Exception {
        produce(0, 0, 10, 0);
        readUpTo(10);
        produce(0, 10, 30, 0);
        deleteBefore(25);
        admin.deleteConsumerGroups(List.of(group)).all().get();

        assertThatItStops(start(NEVER, NEVER)).hasMessageContainingAll("offsets 10 to 24", "--to-offset 25");
    }

    @Test
    void recordsDeletedBeforeTheGroupBeganAreNoFault() throws Exception {
        produce(0, 0, 10, 0);
        deleteBefore(8);

        readUpTo(10);

        assertThat(cluster.accepted()).containsExactly("8", "9");
    }

    @Test
    void anOffsetPastTheEndIsNamed() throws Exception {
        produce(0, 0, 10, 0);
        commit(20, "");

        assertThatItStops(start(NEVER, NEVER)).hasMessageContainingAll(topic + "-0", "offset 20", "ends at 10");
        assertThat(cluster.accepted()).isEmpty();
    }

    @Test
    void anOffsetThatAToolMovedUnderTheOldMetadataCountsNothingTwice() throws Exception {
        produce(0, 0, 10, 0);
        readUpTo(10);
        produce(0, 10, 20, 0);
        leaveUnfinished(20);
        commit(5, firstCommit().metadata());

        readUpTo(20);

        assertThat(cluster.accepted()).isEqualTo(ids(20));
    }

    @Test
    void aTopicThatIsCreatedAgainStopsTheSourceAndIsThenReadFromItsStart() throws Exception {
        produce(0, 0, 10, 0);
        Running first = start(NEVER, NEVER);
        await(() -> committedOffsets() == 10);

        recreateTopic();
        produce(0, 10, 30, 0);

        assertThatItStops(first).hasMessageContainingAll(topic, "was deleted");
        assertThat(cluster.accepted()).isEqualTo(ids(10));
        readUpTo(20);
        assertThat(cluster.accepted()).isEqualTo(ids(30));
    }

    @Test
    void aBookmarkFromAnotherTopicOfThatNameIsRefused() throws Exception {
        produce(0, 0, 10, 0);
        readUpTo(10);
        OffsetAndMetadata old = firstCommit();
        recreateTopic();
        produce(0, 10, 30, 0);
        commit(old.offset(), old.metadata());

        assertThatItStops(start(NEVER, NEVER)).hasMessageContainingAll("another topic", "--reset-offsets");
        assertThat(cluster.accepted()).isEqualTo(ids(10));
    }

    @Test
    void aTakeoverRepeatsNoBatchWithTheRecordsOfAnotherTopic() throws Exception {
        produce(0, 0, 1, 0);
        leaveUnfinished(1);
        Commits old = commits();
        recreateTopic();
        produce(0, 1, 2, 0);
        SourceSettings settings = settings(NEVER, NEVER);
        TopicPartition partition = new TopicPartition(topic, 0);

        try (WindlassClient client = new WindlassClient(cluster.url());
                SourceTopic topics = new SourceTopic(settings);
                LogProbe probe = new LogProbe(settings, topics, old);
                var consumer = Clients.loneConsumer(kafka, "", IsolationLevel.READ_COMMITTED)) {
            LastingKeys keys = new LastingKeys(client, old, null);
            Closer closer =
                    new Closer(settings, client, topics, probe, old, client.recentStatus(), /* sendsLinks= */ true);
            var means = new Takeover.Means(
                    consumer,
                    client,
                    keys,
                    new ReadingGroups(keys, settings.live()),
                    closer,
                    probe,
                    topics,
                    old,
                    parser,
                    ReplayedStamps.NONE,
                    settings);
            BookmarkStore bookmarkStore = new BookmarkStore(keys, 0);
            LastBatch last =
                    new LastBatch(means, means.deliveryOf(bookmarkStore, 0), partition, probe.recordsOf(partition));

            assertThatThrownBy(() -> last.settle(Bookmark.of(bookmarkStore.latest()), 0))
                    .hasMessageContaining("was deleted");
        }
    }

    private String unconfirmed(long offset, int id) {
        return "unconfirmed " + topic + "/0/" + offset + " " + link(id, 0);
    }

    private void deleteBefore(long offset) throws Exception {
        changesABatch = true;
        admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset)))
                .all()
                .get();
    }

    private void compactUntilTheFirstRecordIsAt(long offset) throws Exception {
        changesABatch = true;
        List<AlterConfigOp> settings = Map.of(
                        "cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0")
                .entrySet()
                .stream()
                .map(setting -> new AlterConfigOp(
                        new ConfigEntry(setting.getKey(), setting.getValue()), AlterConfigOp.OpType.SET))
                .toList();
        admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), settings))
                .all()
                .get();
        TopicPartition partition = new TopicPartition(topic, 0);
        await(() -> {
            // Only a write ends a segment, and the last segment is never compacted.
            producer.send(new ProducerRecord<>(topic, 0, "filler", link(9, 0))).get();
            var first = admin.listOffsets(Map.of(partition, OffsetSpec.forTimestamp(0)));
            return first.partitionResult(partition).get().offset() == offset;
        });
    }

    private void recreateTopic() throws Exception {
        producer.close();
        admin.deleteTopics(List.of(topic)).all().get();
        createTopicAndProducer();
    }
}
