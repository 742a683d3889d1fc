package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.client.Batch;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.kafka.source.delivery.Delivery;
import dev.windlass.kafka.source.delivery.Rejections;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Each link counts once, whatever becomes of the group's offsets and however long the sources are down. */
class ForgetfulGroupTest extends SourceFixture {
    /** The number of runs of rejected records, which is more than a bookmark lists. */
    private static final int RUNS = 2 * Rejections.SPANS_PER_PAGE + 4;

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
        int epochs = 19;
        for (int epoch = 0; epoch < epochs; epoch++) {
            beginEpoch();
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
    void anEpochOfAbortedRecordsLeavesNoGapInWhatIsKnownAfterAReset() throws Exception {
        produce(0, 0, 2, 0);
        readUpTo(2);
        beginEpoch();
        abortOneRecord();
        readUpTo(4);
        beginEpoch();
        produce(0, 2, 3, 0);
        readUpTo(5);

        commit(5, "");
        produce(0, 3, 4, 0);
        readUpTo(6);

        commit(0, "");
        readUpTo(6);

        assertThat(cluster.accepted()).isEqualTo(ids(4));
    }

    @Test
    void newRecordsCountWhereARestoredKafkaHadOnlyAbortedOnes() throws Exception {
        restoreKafkaOverAnEpochOfAbortedRecords();
        produce(0, 3, 6, 0);

        assertThatSourcesAskUntilResetTo(2, "cannot tell");
        readUpTo(5);

        assertThat(cluster.accepted()).isEqualTo(ids(6));
    }

    @Test
    void soDoThoseThatComeOnlyAfterTheSourceHasStarted() throws Exception {
        restoreKafkaOverAnEpochOfAbortedRecords();
        assertThatSourcesAskUntilResetTo(2, "cannot tell");
        start(NEVER, NEVER);
        await(() -> !firstCommit().metadata().isEmpty());

        produce(0, 3, 6, 0);

        await(() -> committedOffsets() == 5);
        assertThat(cluster.accepted()).isEqualTo(ids(6));
    }

    private void restoreKafkaOverAnEpochOfAbortedRecords() throws Exception {
        produce(0, 0, 2, 0);
        readUpTo(2);
        broker.backUp();
        abortOneRecord();
        readUpTo(4);
        beginEpoch();
        produce(0, 2, 3, 0);
        readUpTo(5);
        restoreKafka();
    }

    /** Writes one record in a transaction and aborts it. With its marker, that takes two offsets. */
    private void abortOneRecord() throws Exception {
        try (var transactional = openTransaction(0, List.of(link(99, 0)))) {
            transactional.abortTransaction();
        }
    }

    private void beginEpoch() {
        producer.close();
        broker.stop();
        broker.start();
        createProducer();
    }

    private void restoreKafka() throws Exception {
        producer.close();
        broker.restore();
        createProducer();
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

        assertThatSourcesAskUntilResetTo(10, "read to offset 20", "cannot tell");
        readUpTo(13);

        assertThat(cluster.accepted()).isEqualTo(ids(23));
    }

    @Test
    void newRecordsCountInARestoredKafkaThatIsLongerThanBeforeAndReadFromItsStart() throws Exception {
        restoreKafkaAndWrite(15);
        commit(0, "");

        assertThatSourcesAskUntilResetTo(10, "cannot tell");
        readUpTo(25);

        assertThat(cluster.accepted()).isEqualTo(ids(35));
    }

    @Test
    void newRecordsCountInARestoredKafkaThoughTheFirstIsTheSameAsBefore() throws Exception {
        restoreKafkaAndWrite(0);
        write(10, 11);
        write(20, 23);

        assertThatSourcesAskUntilResetTo(10, "cannot tell");
        readUpTo(14);

        assertThat(cluster.accepted()).containsAll(ids(23)).hasSize(24);
    }

    @Test
    void soDoTheyIfTheRestoredLogHasGrownPastTheOldOne() throws Exception {
        restoreKafkaAndWrite(0);
        write(10, 11);
        write(20, 35);

        assertThatSourcesAskUntilResetTo(10, "cannot tell");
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

        assertThatItStops(start(NEVER, NEVER)).hasMessageContainingAll("read to offset 20", "cannot tell");
    }

    @Test
    void newRecordsOfSuchAnEpochAreNotPassedOverAfterAReset() throws Exception {
        restoreKafkaAndWrite(0);
        write(10, 11);
        write(20, 23);
        beginEpoch();
        commit(10, "");

        assertThatSourcesAskUntilResetTo(10, "cannot tell");
        readUpTo(14);

        assertThat(cluster.accepted()).as("the links that counted").containsAll(ids(23));
    }

    /** Neither end of the epoch's old range has a record now, as if compaction had removed them. */
    @Test
    void newTransactionsCountInARestoredKafka() throws Exception {
        restoreKafkaAndWrite(0);
        abortOneRecord();
        try (var transactional = openTransaction(
                0, IntStream.range(20, 27).mapToObj(id -> link(id, 0)).toList())) {
            transactional.commitTransaction();
        }
        await(() -> endOf(topic) == 20);

        assertThatSourcesAskUntilResetTo(10, "cannot tell");
        readUpTo(20);

        assertThat(cluster.accepted()).as("the links that counted").isEqualTo(ids(27));
    }

    @Test
    void newRecordsCountInARestoredKafkaThoughRetentionHasDeletedTheFirst() throws Exception {
        restoreKafkaAndWrite(5);
        admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(12)))
                .all()
                .get();
        commit(12, "");

        assertThatSourcesAskUntilResetTo(12, "cannot tell");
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

        assertThatSourcesAskUntilResetTo(10, "it is offset 10");
        readUpTo(15);

        assertThat(cluster.accepted()).isEqualTo(ids(25));
    }

    @Test
    void invalidRecordsGetTheirLettersAgainWhenARestoreHasTakenThoseBack() throws Exception {
        loseLettersInARestore(run -> "junk " + run);

        assertThatSourcesAskUntilResetTo(2L * RUNS + 1, "cannot tell");
        readWithLettersUpTo(2L * RUNS + 1);

        assertThat(letterCount()).isEqualTo(RUNS);
        assertThat(letters(RUNS).stream().map(ConsumerRecord::value)).doesNotHaveDuplicates();
        assertThat(cluster.accepted()).isEqualTo(ids(RUNS + 2));
    }

    @Test
    void rejectedLinksGetTheirLettersAgainWhenARestoreHasTakenThoseBack() throws Exception {
        loseLettersInARestore(
                run -> link(100 + run, timestamp + Duration.ofDays(1).toMillis()));

        assertThatSourcesAskUntilResetTo(2L * RUNS + 1, "cannot tell");
        readWithLettersUpTo(2L * RUNS + 1);

        assertThat(letterCount()).as("the number of letters").isEqualTo(RUNS);
    }

    @Test
    void invalidRecordsGetTheirLettersAgainAfterARestoreAndAReset() throws Exception {
        loseLettersInARestore(run -> "junk " + run);
        commit(0, "");

        assertThatSourcesAskUntilResetTo(2L * RUNS + 1, "cannot tell");
        readWithLettersUpTo(2L * RUNS + 1);

        assertThat(letterCount()).as("the number of letters").isEqualTo(RUNS);
    }

    @Test
    void invalidRecordsGetTheirLettersAgainThoughTheRestoredKafkaHasNoCommit() throws Exception {
        loseLettersInARestore(run -> "junk " + run);
        admin.deleteConsumerGroups(List.of(group)).all().get();

        assertThatSourcesAskUntilResetTo(2L * RUNS + 1, "cannot tell");
        readWithLettersUpTo(2L * RUNS + 1);

        assertThat(letterCount()).isEqualTo(RUNS);
        assertThat(cluster.accepted()).isEqualTo(ids(RUNS + 2));
    }

    @Test
    void recordsBehindATransactionThatIsOpenInARestoredKafkaCountOnceAndGetTheirLetters() throws Exception {
        produce(0, 0, 1, 0);
        readUpTo(1);
        beginEpoch();
        try (var transactional = openTransaction(0, List.of(link(99, 0)))) {
            alternateLinksWith(run -> "junk " + run);
            broker.backUp();
            transactional.commitTransaction();
        }
        readUpTo(2L * RUNS + 3);
        produce(0, RUNS + 1, RUNS + 2, 0);
        readUpTo(2L * RUNS + 4);
        List<String> counted = cluster.accepted();
        restoreKafka();

        Running running = start(NEVER, NEVER);
        await(() -> running.source().stats().partitions() > 0);
        Thread.sleep(2_000);
        // The producer's next run aborts the transaction.
        try (var next = openTransaction(0, List.of())) {
            next.abortTransaction();
        }

        assertThatItStops(running).hasMessageContaining("cannot tell");
        commit(2L * RUNS + 3, "");
        readWithLettersUpTo(2L * RUNS + 3);
        assertThat(cluster.accepted()).isEqualTo(counted);
        assertThat(letterCount()).isEqualTo(RUNS);
    }

    /** The offset may have been set there already, so this also waits for a source to have committed it. */
    private void readWithLettersUpTo(long offset) throws Exception {
        Running running = start(NEVER, NEVER);
        await(() -> {
            OffsetAndMetadata commit = firstCommit();
            return commit.offset() == offset && !commit.metadata().isEmpty();
        });
        running.stop();
    }

    private void alternateLinksWith(IntFunction<String> rejected) {
        for (int run = 1; run <= RUNS; run++) {
            var _ = producer.send(new ProducerRecord<>(topic, 0, null, rejected.apply(run)));
            produce(0, run, run + 1, 0);
        }
    }

    /** The backup has the rejected records, each between two links, and none of their letters. */
    private void loseLettersInARestore(IntFunction<String> rejected) throws Exception {
        produce(0, 0, 1, 0);
        readUpTo(1);
        alternateLinksWith(rejected);
        broker.backUp();
        readUpTo(2L * RUNS + 1);
        produce(0, RUNS + 1, RUNS + 2, 0);
        readUpTo(2L * RUNS + 2);
        restoreKafka();
    }

    @Test
    void anUnfinishedBatchThatKafkaHasCutShortCountsOnceAfterAReset() throws Exception {
        int links = 20 + Batch.SAFE_LINKS;
        produce(0, 0, 10, 0);
        produce(0, 10, 20, 0);
        leaveUnfinished(20);
        broker.truncate(topic, 10);
        produce(0, 20, links, 1);
        commit(0, "");

        assertThatSourcesAskUntilResetTo(10, "it is offset 10");
        readUpTo(links - 10);

        assertThat(cluster.accepted()).isEqualTo(ids(links));
    }

    @Test
    void aBatchThatArrivesAfterAResetDoesNotCount() throws Exception {
        Batch delayed = delayABatchOfTenRecordsBehindTen();
        commit(0, "");
        produce(0, 20, 25, 0);
        readUpTo(25);

        try (WindlassClient client = new WindlassClient(cluster.url())) {
            assertThatThrownBy(() -> client.send(delayed)).isInstanceOf(WindlassException.class);
        }

        assertThat(cluster.accepted()).isEqualTo(ids(25));
    }

    /** A paused node or a cut network keeps one batch, with more in the source's hands, and the group goes back a little. */
    @Test
    void noBatchOvertakesADelayedOneAndEachLinkCountsOnceWhenThatArrives() throws Exception {
        int links = 2 * Delivery.MAX_BATCH_RECORDS;
        produce(0, 0, 1_000, 0);
        readUpTo(1_000);
        produce(0, 1_000, 1_001, 1);
        produce(0, 1_001, links, 0);
        cluster.refusesTime = time -> time == 1;
        Running first = start(NEVER, NEVER);
        for (int attempt = 0; attempt < 3; attempt++) {
            cluster.lastRefused = null;
            await(() -> cluster.lastRefused != null);
        }
        first.stop();
        assertThat(cluster.accepted()).isEqualTo(ids(1_000));

        cluster.refusesTime = _ -> false;
        commit(900, "");
        readUpTo(links);

        Batch delayed = Objects.requireNonNull(cluster.lastRefused);
        try (WindlassClient client = new WindlassClient(cluster.url())) {
            assertThatThrownBy(() -> client.send(delayed))
                    .isInstanceOfSatisfying(
                            WindlassException.class,
                            refusal -> assertThat(refusal.status()).isIn(409, 422));
        }
        assertThat(cluster.accepted()).isEqualTo(ids(links));
    }

    /** It arrives after the successor has read the bookmark, and takes the turn that the successor wants. */
    @Test
    void oneThatArrivesDuringATakeoverCountsOnce() throws Exception {
        Batch delayed = delayABatchOfTenRecordsBehindTen();
        commit(0, "");
        produce(0, 20, 25, 0);
        try (WindlassClient client = new WindlassClient(cluster.url())) {
            AtomicBoolean hasArrived = new AtomicBoolean();
            // The first records that are parsed are those of the bookmark's batch.
            parser = (value, timestamp) -> {
                if (!hasArrived.getAndSet(true)) {
                    assertThat(client.send(delayed).accepted()).isPositive();
                }
                return parse(value, timestamp);
            };

            readUpTo(25);
        }

        assertThat(cluster.accepted()).isEqualTo(ids(25));
    }

    private Batch delayABatchOfTenRecordsBehindTen() throws Exception {
        produce(0, 0, 10, 0);
        Running first = start(NEVER, NEVER);
        await(() -> committedOffsets() == 10);
        cluster.refusesTime = _ -> true;
        produce(0, 10, 20, 0);
        await(() -> cluster.lastRefused != null);
        first.stop();
        cluster.refusesTime = _ -> false;
        return Objects.requireNonNull(cluster.lastRefused);
    }

    @Test
    void aGroupThatHasLostItsOffsetsGoesOnThoughNewGroupsStartAtTheEnd() throws Exception {
        from = OffsetSpec.latest();
        Running first = start(NEVER, NEVER);
        await(() -> first.source().stats().partitions() > 0);
        produce(0, 0, 5, 0);
        await(() -> committedOffsets() == 5);
        first.stop();
        admin.deleteConsumerGroups(List.of(group)).all().get();
        produce(0, 5, 10, 0);

        start(NEVER, NEVER);

        await(() -> cluster.accepted().size() == 10);
        assertThat(cluster.accepted()).isEqualTo(ids(10));
    }

    @Test
    void oneResetAnswersForAllPartitions() throws Exception {
        broker.backUp();
        for (int partition = 0; partition < PARTITIONS; partition++) {
            produce(partition, partition, partition + 1, 0);
        }
        readUpTo(PARTITIONS);
        restoreKafka();
        Map<TopicPartition, OffsetAndMetadata> starts = new HashMap<>();
        for (int partition = 0; partition < PARTITIONS; partition++) {
            produce(partition, PARTITIONS + partition, PARTITIONS + partition + 1, 0);
            starts.put(new TopicPartition(topic, partition), new OffsetAndMetadata(0));
        }

        assertThatItStops(start(NEVER, NEVER)).hasMessageContaining("cannot tell");
        admin.alterConsumerGroupOffsets(group, starts).all().get();
        readUpTo(PARTITIONS);

        assertThat(cluster.accepted()).containsExactlyInAnyOrderElementsOf(ids(2 * PARTITIONS));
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
        assertThatItStops(start(NEVER, NEVER)).hasMessageContaining("it is offset 10");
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

    /** The source fetches nothing until the log has grown past its offset. */
    @Test
    void aSourceThatStaysInItsGroupThroughARestoreOfKafkaSkipsNothing() throws Exception {
        kafka.put("session.timeout.ms", 100_000);
        CompletableFuture<Void> grown = new CompletableFuture<>();
        kafka.putAll(CommitHook.settings(offset -> {
            if (offset == 20) {
                grown.join();
            }
        }));
        produce(0, 0, 10, 0);
        Running running = start(NEVER, NEVER);
        await(() -> committedOffsets() == 10);
        broker.backUp();
        produce(0, 10, 20, 0);
        await(() -> committedOffsets() == 20);

        try {
            await(() -> grown.getNumberOfDependents() > 0);
            restoreKafka();
            produce(0, 20, 35, 0);
        } finally {
            grown.complete(null);
        }

        sources.remove(running);
        await(() -> running.task().isDone() || cluster.accepted().size() > 20);
        running.source().stop();
        assertThat(cluster.accepted()).isEqualTo(ids(20));
        assertThatItStops(running)
                .hasMessageContainingAll(topic + "-0 was read to offset 20", "restored", "--reset-offsets");
        endSessions();
        commit(10, "");
        readUpTo(25);
        assertThat(cluster.accepted()).isEqualTo(ids(35));
    }

    /**
     * Removes the group's members, as their time-out would. A consumer does not leave a group that a restore has taken back to an
     * earlier generation.
     */
    private void endSessions() throws Exception {
        if (admin.describeConsumerGroups(List.of(group)).all().get().values().stream()
                .anyMatch(found -> !found.members().isEmpty())) {
            admin.removeMembersFromConsumerGroup(group, new RemoveMembersFromConsumerGroupOptions())
                    .all()
                    .get();
        }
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

        restoreKafka();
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
        assertThatSourcesAskUntilResetTo(10, "it is offset 10");
        readUpTo(15);

        assertThat(cluster.accepted()).isEqualTo(ids(25));
    }

    @Test
    void anUnfinishedBatchGetsAllItsLettersAfterAReset() throws Exception {
        for (int run = 0; run < RUNS; run++) {
            var _ = producer.send(new ProducerRecord<>(topic, 0, null, "junk " + run));
            produce(0, run, run + 1, 0);
        }
        leaveUnfinished(RUNS);

        commit(2, "");
        readUpTo(2L * RUNS);

        assertThat(cluster.accepted()).isEqualTo(ids(RUNS));
        assertThat(letterCount()).isEqualTo(RUNS - 1);
        assertThat(letters(RUNS - 1).stream().map(ConsumerRecord::value))
                .doesNotHaveDuplicates()
                .doesNotContain("junk 0");
    }

    @Test
    void aResetHasTheLettersFromItsOffsetOnWrittenAgain() throws Exception {
        long future = timestamp + Duration.ofDays(1).toMillis();
        produce(0, 0, 1, 0);
        produce(0, 1, 4, future);
        produce(0, 4, 10, 0);
        readUpTo(10);
        cluster.clockLeadMillis = Duration.ofDays(2).toMillis();

        commit(3, "");
        readUpTo(10);

        assertThat(letterCount()).isEqualTo(4);
        assertThat(deadLetters(4).getLast()).isEqualTo("future " + topic + "/0/3 " + link(3, future));
        assertThat(cluster.accepted()).hasSize(7);
    }

    @Test
    void aResetToRecordsThatWereSkippedStopsTheSource() throws Exception {
        produce(0, 0, 2, 0);
        from = OffsetSpec.latest();
        readUpTo(2);
        produce(0, 2, 4, 0);
        readUpTo(4);
        produce(0, 4, 8, 0);
        commit(0, "");
        assertThatSourcesAskUntilResetTo(6, "offsets 0 to 1", "skipped", "--to-offset 2 ");
        readUpTo(8);

        commit(3, "");

        assertThatItStops(start(NEVER, NEVER)).hasMessageContainingAll("offsets 3 to 5", "--to-offset 6 ");
        assertThat(cluster.accepted()).containsExactly("2", "3", "6", "7");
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
