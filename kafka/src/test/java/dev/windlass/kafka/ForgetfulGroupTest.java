package dev.windlass.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Batch;
import dev.windlass.client.ClientOptions;
import dev.windlass.client.Link;
import dev.windlass.client.WindlassClient;
import dev.windlass.knownbugs.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Each link counts once, whatever becomes of the group's offsets and however long the sources are down. */
class ForgetfulGroupTest extends SourceFixture {
    /** More runs of rejected records than a commit lists. */
    private static final int RUNS = Judged.MAX_RANGES + 4;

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

        Bookmark bookmark = commits().read(firstCommit()).orElseThrow();
        Judged judged = bookmark.judged();
        for (int later = 1; later <= Judged.MAX_RANGES; later++) {
            judged = judged.passing(
                    5 + later, new Position(6 + later, bookmark.position().epoch() + later));
        }
        assertThat(judged.earlier().unknownUntil()).isZero();
        assertThat(cluster.accepted()).isEqualTo(ids(4));
    }

    @Test
    void newRecordsCountWhereARestoredKafkaHadOnlyAbortedOnes() throws Exception {
        restoreKafkaOverAnEpochOfAbortedRecords();
        produce(0, 3, 6, 0);

        readUpTo(5);

        assertThat(cluster.accepted()).isEqualTo(ids(6));
    }

    @Test
    void soDoThoseThatComeOnlyAfterTheSourceHasStarted() throws Exception {
        restoreKafkaOverAnEpochOfAbortedRecords();
        String restored = firstCommit().metadata();
        start(NEVER, NEVER);
        await(() -> !firstCommit().metadata().equals(restored));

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

    /** With its marker, it takes two offsets. */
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

    private Commits commits() throws Exception {
        try (Topics topics = new Topics(settings(NEVER, NEVER))) {
            return topics.prepare(cluster.id);
        }
    }

    @Test
    void aCommitWithNoChecksumOfItsLastRecordShowsNoRestore() throws Exception {
        produce(0, 0, 10, 0);
        readUpTo(10);
        Commits commits = commits();
        Bookmark read = commits.read(firstCommit()).orElseThrow();
        Judged.Range range = read.judged().read().getFirst();
        Marks firstOnly = new Marks(range.marks().first(), Marks.NONE.last());
        Judged judged = read.judged().within(List.of(new Judged.Range(range.epoch(), 0, 10, firstOnly)));
        commit(10, commits.write(read.recalling(judged)).metadata());
        produce(0, 10, 20, 0);

        readUpTo(20);

        assertThat(cluster.accepted()).isEqualTo(ids(20));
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

    @Test
    void suchAResetStopsItAtTheEndOfABatchThatTheLastReleaseLeftUnfinished() throws Exception {
        upgradeWithAnUnfinishedBatchFrom(1);
        readUpTo(2);
        produce(0, 2, 3, 0);

        assertThatAResetStopsAtTheFirstTwoLinks();
    }

    @Test
    void soItDoesIfThatBatchWasThePartitionsFirst() throws Exception {
        upgradeWithAnUnfinishedBatchFrom(0);
        readUpTo(2);
        produce(0, 2, 3, 0);

        assertThatAResetStopsAtTheFirstTwoLinks();
    }

    @Test
    void withNoResetASourceGoesOnThoughKafkaHasLostTheEndOfThatBatch() throws Exception {
        cluster.answersReusedKeys = true;
        upgradeWithAnUnfinishedBatchFrom(0);
        readUpTo(2);
        broker.truncate(topic, 1);
        readUpTo(1);
        produce(0, 2, 4, 0);

        readUpTo(3);

        assertThat(cluster.accepted()).isEqualTo(ids(4));
    }

    @Test
    @KnownBug(fails = "the links that counted")
    void linksCountOnceAfterAResetThatComesBeforeTheUpgradedSourceHasRun() throws Exception {
        upgradeAfterTwoLinks();
        produce(0, 2, 3, 0);
        commit(0, "");

        readUntilItStopsOrHasReached(3);

        assertThat(cluster.accepted()).as("the links that counted").doesNotHaveDuplicates();
    }

    private void readUntilItStopsOrHasReached(long offset) throws Exception {
        Running running = start(NEVER, NEVER);
        sources.remove(running);
        await(() -> running.task().isDone() || committedOffsets() == offset);
        running.source().stop();
        await(running.task()::isDone);
    }

    private void upgradeAfterTwoLinks() throws Exception {
        produce(0, 0, 2, 0);
        sendAsTheLastRelease(0, 2);
        commit(2, "windlass 4 " + commits().topicId() + " 2 0 0:2, 0 0");
    }

    /** The cluster has two links. */
    private void upgradeWithAnUnfinishedBatchFrom(int offset) throws Exception {
        produce(0, 0, 1, 0);
        produce(0, 1, 2, 0);
        if (offset > 0) {
            sendAsTheLastRelease(0, offset);
        }
        sendAsTheLastRelease(offset, 2);
        commit(
                offset,
                "windlass 4 %s %d 0 0:%d, 0 0 kafka-csv-2 2 0"
                        .formatted(commits().topicId(), offset, offset));
    }

    private void sendAsTheLastRelease(int fromId, int toId) {
        List<Link> links = ids(toId).stream()
                .skip(fromId)
                .map(id -> new Link(id, "hub", 0))
                .toList();
        try (WindlassClient client = new WindlassClient(cluster.url())) {
            client.send(Batch.compact("kafka-csv-" + toId, links));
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
    @KnownBug(fails = "the links that counted")
    void newRecordsOfSuchAnEpochAreNotPassedOverAfterAReset() throws Exception {
        restoreKafkaAndWrite(0);
        write(10, 11);
        write(20, 23);
        beginEpoch();
        commit(10, "");

        readUpTo(14);

        assertThat(cluster.accepted()).as("the links that counted").containsAll(ids(23));
    }

    /** Neither end of the epoch's old range has a record now, as if compaction had removed them. */
    @Test
    @KnownBug(fails = "the links that counted")
    void newTransactionsCountInARestoredKafka() throws Exception {
        restoreKafkaAndWrite(0);
        abortOneRecord();
        try (var transactional = openTransaction(
                0, IntStream.range(20, 27).mapToObj(id -> link(id, 0)).toList())) {
            transactional.commitTransaction();
        }
        await(() -> endOf(topic) == 20);

        readUntilItStopsOrHasReached(20);

        assertThat(cluster.accepted()).as("the links that counted").isEqualTo(ids(27));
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
        loseLettersInARestore(run -> "junk " + run);

        readUpTo(2L * RUNS + 1);

        assertThat(letterCount()).isEqualTo(RUNS);
        assertThat(letters(RUNS).stream().map(ConsumerRecord::value)).doesNotHaveDuplicates();
        assertThat(cluster.accepted()).isEqualTo(ids(RUNS + 2));
    }

    @Test
    @KnownBug(fails = "the number of letters")
    void rejectedLinksGetTheirLettersAgainWhenARestoreHasTakenThoseBack() throws Exception {
        loseLettersInARestore(
                run -> link(100 + run, timestamp + Duration.ofDays(1).toMillis()));

        readUpTo(2L * RUNS + 1);

        assertThat(letterCount()).as("the number of letters").isEqualTo(RUNS);
    }

    @Test
    @KnownBug(fails = "the number of letters")
    void invalidRecordsGetTheirLettersAgainAfterARestoreAndAReset() throws Exception {
        loseLettersInARestore(run -> "junk " + run);
        commit(0, "");

        readUpTo(2L * RUNS + 1);

        assertThat(letterCount()).as("the number of letters").isEqualTo(RUNS);
    }

    @Test
    void invalidRecordsGetTheirLettersAgainThoughTheRestoredKafkaHasNoCommit() throws Exception {
        loseLettersInARestore(run -> "junk " + run);
        admin.deleteConsumerGroups(List.of(group)).all().get();

        readUpTo(2L * RUNS + 1);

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

        await(() -> committedOffsets() == 2L * RUNS + 3);
        assertThat(cluster.accepted()).isEqualTo(counted);
        assertThat(letterCount()).isEqualTo(RUNS);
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
            restoreKafka();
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
        return endOf(topic + "-rejected");
    }

    private long endOf(String name) throws Exception {
        TopicPartition partition = new TopicPartition(name, 0);
        return admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                .partitionResult(partition)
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
