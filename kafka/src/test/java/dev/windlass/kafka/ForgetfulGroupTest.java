package dev.windlass.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Batch;
import dev.windlass.client.ClientOptions;
import dev.windlass.client.Link;
import dev.windlass.client.WindlassClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Each link counts once, whatever becomes of the group's offsets and however long the sources are down. */
class ForgetfulGroupTest extends SourceFixture {
    private final long timestamp = System.currentTimeMillis();

    @Test
    void linksCountOnceAfterTheOffsetsAreReset() throws Exception {
        produce(0, 0, 10, 0);
        readUpTo(10);

        commit(0, "");
        readUpTo(10);
        produce(0, 10, 20, 0);
        commit(5, "");
        readUpTo(20);

        assertThat(cluster.accepted()).isEqualTo(ids(20));
    }

    @Test
    void linksCountOnceAfterAResetOverManyLeaderEpochs() throws Exception {
        int epochs = Judged.MAX_RANGES + 3;
        for (int epoch = 0; epoch < epochs; epoch++) {
            producer.close();
            broker.stop();
            broker.start();
            createProducer();
            produce(0, 2 * epoch, 2 * epoch + 2, 0);
        }
        readUpTo(2L * epochs);

        for (long offset : new long[] {1, 0}) {
            commit(offset, "");
            readUpTo(2L * epochs);
        }

        assertThat(cluster.accepted()).isEqualTo(ids(2 * epochs));
    }

    @Test
    void aResetOverLinksThatTheLastReleaseSentStopsTheSourceUntilItIsPastThem() throws Exception {
        upgradeAfterTwoLinks();
        produce(0, 2, 3, 0);
        readUpTo(3);

        assertThatAResetStopsAtTheFirstTwoLinks();
    }

    @Test
    void suchAResetStopsItThoughThisReleaseHasSentNothingYet() throws Exception {
        upgradeAfterTwoLinks();
        Running running = start(NEVER, NEVER);
        await(() -> firstCommit().metadata().startsWith("windlass 5"));
        running.stop();
        produce(0, 2, 3, 0);

        assertThatAResetStopsAtTheFirstTwoLinks();
    }

    private void upgradeAfterTwoLinks() throws Exception {
        produce(0, 0, 2, 0);
        try (WindlassClient client = new WindlassClient(cluster.url());
                Topics topics = new Topics(settings(NEVER, NEVER))) {
            client.send(Batch.compact("kafka-csv-1", List.of(new Link("0", "hub", 0), new Link("1", "hub", 0))));
            commit(2, "windlass 4 " + topics.prepare(cluster.id).topicId() + " 2 0 0:2, 0 0");
        }
    }

    private void assertThatAResetStopsAtTheFirstTwoLinks() throws Exception {
        commit(0, "");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatItStops(start(NEVER, NEVER))
                    .hasMessageContainingAll("offsets 0 to 1", "earlier release", "--to-offset 2");
        }
        commit(2, "");
        readUpTo(3);
        assertThat(cluster.accepted()).isEqualTo(ids(3));
    }

    @Test
    void unfinishedBatchesCountOnceAfterTheOffsetsAreLost() throws Exception {
        int links = 2 * Batch.SAFE_LINKS;
        // A new group would not cut its batches here.
        produce(0, 0, 3, 0);
        readUpTo(3);
        produce(0, 3, links, 0);
        cluster.losesReply = () -> true;
        Running first = start(NEVER, NEVER);
        await(() -> cluster.accepted().size() > 3);
        first.stop();
        cluster.losesReply = () -> false;
        admin.deleteConsumerGroups(List.of(group)).all().get();
        produce(0, links, links + 5, 0);

        readUpTo(links + 5);

        assertThat(cluster.accepted().stream().sorted().toList())
                .isEqualTo(ids(links + 5).stream().sorted().toList());
    }

    @Test
    void linksCountOnceAfterKafkaHasGoneBackToAnEarlierCommit() throws Exception {
        produce(0, 0, 10, 0);
        readUpTo(10);
        OffsetAndMetadata earlier = firstCommit();
        produce(0, 10, 20, 0);
        readUpTo(20);

        commit(earlier.offset(), earlier.metadata());
        produce(0, 20, 30, 0);
        readUpTo(30);

        assertThat(cluster.accepted()).isEqualTo(ids(30));
    }

    @Test
    void newRecordsCountInARestoredKafkaThatIsShorterThanBefore() throws Exception {
        restoreKafkaAndWrite(3);

        readUpTo(13);

        assertThat(cluster.accepted()).isEqualTo(ids(23));
    }

    @Test
    void newRecordsCountInARestoredKafkaThatIsLongerThanBeforeAndReadFromItsStart() throws Exception {
        restoreKafkaAndWrite(15);
        commit(0, "");

        readUpTo(25);

        assertThat(cluster.accepted()).isEqualTo(ids(35));
    }

    @Test
    void newRecordsCountInARestoredKafkaThoughTheFirstIsTheSameAsBefore() throws Exception {
        restoreKafkaAndWrite(0);
        write(10, 11);
        write(20, 23);

        readUpTo(14);

        assertThat(cluster.accepted()).containsAll(ids(23)).hasSize(24);
    }

    @Test
    void soDoTheyIfTheRestoredLogHasGrownPastTheOldOne() throws Exception {
        restoreKafkaAndWrite(0);
        write(10, 11);
        write(20, 35);

        readUpTo(26);

        assertThat(cluster.accepted()).containsAll(ids(35)).hasSize(36);
    }

    @Test
    void aRestoredEpochThatStartsAsBeforeAndIsCutShortStopsTheSource() throws Exception {
        restoreKafkaAndWrite(0);
        write(10, 11);
        write(20, 23);
        broker.stop();
        broker.start();

        assertThatItStops(start(NEVER, NEVER)).hasMessageContainingAll("offsets 10 to 13", "cannot tell");
    }

    @Test
    void newRecordsCountInARestoredKafkaThoughRetentionHasDeletedTheFirst() throws Exception {
        restoreKafkaAndWrite(5);
        admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(12)))
                .all()
                .get();
        commit(12, "");

        readUpTo(15);

        assertThat(cluster.accepted()).hasSize(23).endsWith("22", "23", "24");
    }

    @Test
    void whatIsLeftOfAnEpochsOnlyBatchCountsOnceAfterAReset() throws Exception {
        produce(0, 0, 10, 0);
        produce(0, 10, 20, 0);
        readUpTo(20);
        broker.truncate(topic, 10);
        produce(0, 20, 25, 0);
        commit(0, "");

        readUpTo(15);

        assertThat(cluster.accepted()).isEqualTo(ids(25));
    }

    @Test
    void invalidRecordsGetTheirLettersAgainWhenARestoreHasTakenThoseBack() throws Exception {
        int runs = Judged.MAX_RANGES + 4;
        produce(0, 0, 1, 0);
        readUpTo(1);
        for (int run = 1; run <= runs; run++) {
            var _ = producer.send(new ProducerRecord<>(topic, 0, null, "junk " + run));
            produce(0, run, run + 1, 0);
        }
        broker.backUp();
        readUpTo(2L * runs + 1);
        produce(0, runs + 1, runs + 2, 0);
        readUpTo(2L * runs + 2);
        producer.close();
        broker.restore();
        createProducer();

        readUpTo(2L * runs + 1);

        assertThat(letterCount()).isEqualTo(runs);
        assertThat(letters(runs).stream().map(ConsumerRecord::value)).doesNotHaveDuplicates();
        assertThat(cluster.accepted()).isEqualTo(ids(runs + 2));
    }

    /** The latest memo then has the first batch as it was cut short, and that batch's own memo has it whole. */
    @Test
    void aBatchThatWasCutShortAndIsUnfinishedCountsOnceAfterAReset() throws Exception {
        int links = 20 + Batch.SAFE_LINKS;
        cluster.answersReusedKeys = true;
        produce(0, 0, 10, 0);
        produce(0, 10, 20, 0);
        leaveUnfinished(20);
        broker.truncate(topic, 10);
        produce(0, 20, links, 1);
        cluster.refusesTime = time -> time == 0;
        leaveUnfinished(links);
        cluster.refusesTime = _ -> false;
        commit(0, "");

        readUpTo(links - 10);

        assertThat(cluster.accepted().size()).isEqualTo(links);
    }

    @Test
    void anEpochThatARestoredCommitKnowsCountsOnceThoughBothItsEndsAreGone() throws Exception {
        OffsetAndMetadata restored = loseBothEndsOfAnEpoch();
        commit(restored.offset(), restored.metadata());

        readUpTo(25);

        assertThat(cluster.accepted()).isEqualTo(ids(35));
    }

    @Test
    void theStopAfterAResetIntoSuchAnEpochNamesNoRecordOfTheNext() throws Exception {
        var _ = loseBothEndsOfAnEpoch();
        commit(5, "");
        assertThatItStops(start(NEVER, NEVER)).hasMessageContaining("--to-offset 10 ");
        commit(10, "");

        readUpTo(25);

        assertThat(cluster.accepted()).isEqualTo(ids(35));
    }

    /** Of 20 records that have counted, offsets 2 to 9 are left, and 15 new ones follow. Returns the commit at offset 5. */
    private OffsetAndMetadata loseBothEndsOfAnEpoch() throws Exception {
        produce(0, 0, 5, 0);
        readUpTo(5);
        OffsetAndMetadata early = firstCommit();
        produce(0, 5, 10, 0);
        produce(0, 10, 20, 0);
        readUpTo(20);
        cluster.answersReusedKeys = true;
        broker.truncate(topic, 10);
        produce(0, 20, 35, 0);
        admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(2)))
                .all()
                .get();
        return early;
    }

    /** Writes records that are the same each time. */
    private void write(int fromId, int toId) {
        for (int id = fromId; id < toId; id++) {
            var _ = producer.send(new ProducerRecord<>(topic, 0, timestamp, null, link(id, 0)));
        }
        producer.flush();
    }

    /** The source waits for the cluster's status, and so fetches nothing, until the log has grown past its offset. */
    @Test
    void aSourceThatStaysInItsGroupThroughARestoreOfKafkaSkipsNothing() throws Exception {
        kafka.put("session.timeout.ms", 100_000);
        produce(0, 0, 10, 0);
        Running running = start(NEVER, NEVER);
        await(() -> committedOffsets() == 10);
        broker.backUp();
        produce(0, 10, 20, 0);
        await(() -> committedOffsets() == 20);

        ModelCluster frozen = cluster;
        synchronized (frozen) {
            await(frozen::hasWaitingCall);
            producer.close();
            broker.restore();
            createProducer();
            produce(0, 20, 35, 0);
        }

        sources.remove(running);
        await(() -> running.task().isDone() || cluster.accepted().size() > 20);
        running.source().stop();
        assertThat(cluster.accepted()).isEqualTo(ids(20));
        assertThatItStops(running)
                .hasMessageContainingAll("Offsets 10 to 19 of " + topic, "restored", "--reset-offsets");
        cluster.answersReusedKeys = true;
        commit(5, "");
        readUpTo(25);
        assertThat(cluster.accepted()).isEqualTo(ids(35));
    }

    /** The new records get the epoch and the offsets of records 10 and later, which the cluster has had. */
    private void restoreKafkaAndWrite(int newRecords) throws Exception {
        produce(0, 0, 10, 0);
        readUpTo(10);
        broker.backUp();
        write(10, 15);
        readUpTo(15);
        produce(0, 15, 20, 0);
        readUpTo(20);

        cluster.answersReusedKeys = true;
        producer.close();
        broker.restore();
        createProducer();
        produce(0, 20, 20 + newRecords, 0);
    }

    @Test
    void linksCountOnceAfterAResetIntoALogThatHasLostItsEnd() throws Exception {
        produce(0, 0, 10, 0);
        readUpTo(10);
        produce(0, 10, 20, 0);
        readUpTo(20);

        broker.truncate(topic, 10);
        produce(0, 20, 25, 0);
        commit(0, "");
        readUpTo(15);

        assertThat(cluster.accepted()).isEqualTo(ids(25));
    }

    @Test
    void anUnfinishedBatchGetsAllItsLettersAfterAReset() throws Exception {
        int runs = Judged.MAX_RANGES + 4;
        for (int run = 0; run < runs; run++) {
            var _ = producer.send(new ProducerRecord<>(topic, 0, null, "junk " + run));
            produce(0, run, run + 1, 0);
        }
        leaveUnfinished(runs);

        commit(2, "");
        readUpTo(2L * runs);

        assertThat(cluster.accepted()).isEqualTo(ids(runs));
        assertThat(letterCount()).isEqualTo(runs - 1);
        assertThat(letters(runs - 1).stream().map(ConsumerRecord::value))
                .doesNotHaveDuplicates()
                .doesNotContain("junk 0");
    }

    @Test
    void lettersThatWereOwedAreWrittenAfterAReset() throws Exception {
        produce(0, 0, 10, 0);
        readUpTo(10);
        produce(0, 10, 11, 0);
        try (Topics topics = new Topics(settings(NEVER, NEVER));
                WindlassClient client = new WindlassClient(List.of(cluster.url()), ClientOptions.defaults())) {
            Commits commits = topics.prepare(cluster.id);
            Bookmark read = commits.read(firstCommit()).orElseThrow();
            Bookmark owing = read.owing(new Debt(1, 4, List.of(new Debt.Span(1, 4, "denied"))))
                    .intendingUntil(new Position(11, read.position().epoch()));
            List<Link> links = List.of(parse(link(10, 0).getBytes(UTF_8), 0L));
            var _ = client.send(
                    new Memos(client, commits, 0).encode(owing.intents().getFirst(), links, Marks.NONE, owing));
        }

        commit(3, "");
        readUpTo(11);

        assertThat(letterCount()).isOne();
        assertThat(deadLetters(1)).containsExactly("denied " + topic + "/0/3 " + link(3, 0));
    }

    private long letterCount() throws Exception {
        TopicPartition letters = new TopicPartition(topic + "-rejected", 0);
        return admin.listOffsets(Map.of(letters, OffsetSpec.latest()))
                .partitionResult(letters)
                .get()
                .offset();
    }

    private OffsetAndMetadata firstCommit() throws Exception {
        return admin.listConsumerGroupOffsets(group)
                .partitionsToOffsetAndMetadata()
                .get()
                .get(new TopicPartition(topic, 0));
    }

    @Test
    void aResetBringsInTheRecordsThatWereSkippedOrRejected() throws Exception {
        produce(0, 0, 2, 0);
        from = OffsetSpec.latest();
        readUpTo(2);
        produce(0, 2, 4, 0);
        produce(0, 4, 5, System.currentTimeMillis() + Duration.ofDays(1).toMillis());
        readUpTo(5);
        assertThat(cluster.accepted()).containsExactly("2", "3");

        cluster.clockLeadMillis = Duration.ofDays(2).toMillis();
        commit(0, "");
        readUpTo(5);

        assertThat(cluster.accepted()).containsExactlyInAnyOrderElementsOf(ids(5));
    }

    @Test
    void anUnfinishedBatchCountsOnceAfterAllSourcesWereDownForHours() throws Exception {
        produce(0, 0, 1, 0);
        leaveUnfinished(1);
        cluster.clockLeadMillis = Duration.ofHours(2).toMillis();
        cluster.forgetKeys();

        readUpTo(1);

        assertThat(cluster.accepted()).isEqualTo(ids(1));
    }

    @Test
    void aCountedLinkGetsNoLetterOnceItsWindowHasClosed() throws Exception {
        produce(0, 0, 1, 0);
        leaveUnfinished(1);
        cluster.clockLeadMillis = Duration.ofHours(2).toMillis();
        cluster.forgetKeys();
        cluster.closeBefore(5);

        readUpTo(1);
        commit(0, "");
        producer.send(new ProducerRecord<>(topic, 0, null, "not json")).get();
        readUpTo(2);

        assertThat(deadLetters(1)).containsExactly("invalid " + topic + "/0/1 not json");
    }
}
