package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.client.Batch;
import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.SourceStats;
import dev.windlass.kafka.source.brokers.LogProbe;
import dev.windlass.kafka.source.brokers.PartitionLag;
import dev.windlass.kafka.source.brokers.SourceTopic;
import dev.windlass.kafka.source.closing.Closer;
import dev.windlass.kafka.source.delivery.Commits;
import dev.windlass.kafka.source.delivery.Rejections;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.log.Rereading;
import dev.windlass.kafka.source.time.LinkTimes;
import dev.windlass.kafka.source.time.PartitionSighting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;

/** Each link counts once, and windows close in time, while Kafka keeps its records. */
class KafkaSourceTest extends SourceFixture {
    @Test
    void aBatchWhoseReplyWasLostCountsOnceThoughMoreRecordsHaveArrived() throws Exception {
        cluster.losesReply = () -> true;
        produce(0, 0, 10, 0);
        Running first = start(NEVER, NEVER);
        await(() -> !cluster.accepted().isEmpty());
        first.stop();
        assertThat(committedOffsets()).isZero();

        produce(0, 10, 20, 0);
        cluster.losesReply = () -> false;
        start(NEVER, NEVER);

        await(() -> committedOffsets() == 20);
        assertThat(cluster.accepted()).isEqualTo(ids(20));
    }

    @Test
    void manyBatchesOfOnePartitionEachCountOnceAfterATakeover() throws Exception {
        int links = 5 * Batch.SAFE_LINKS;
        cluster.losesReply = () -> true;
        produce(0, 0, links, 0);
        Running first = start(NEVER, NEVER);
        await(() -> !cluster.accepted().isEmpty());
        first.stop();
        assertThat(committedOffsets()).isZero();

        produce(0, links, links + 10, 0);
        Random random = new Random(3);
        cluster.losesReply = random::nextBoolean;
        start(NEVER, NEVER);

        await(() -> committedOffsets() == links + 10);
        assertThat(cluster.accepted().stream().sorted().toList())
                .isEqualTo(ids(links + 10).stream().sorted().toList());
    }

    @Test
    void everyLinkCountsOnceThroughRebalancesAndLostReplies() throws Exception {
        Random random = new Random(7);
        cluster.losesReply = () -> random.nextInt(3) == 0;
        int links = 0;
        start(NEVER, NEVER);
        for (int member = 0; member < 4; member++) {
            start(NEVER, NEVER);
            for (int burst = 0; burst < 30; burst++, links += 300) {
                produce(burst % PARTITIONS, links, links + 300, links);
                Thread.sleep(10);
            }
            sources.get(member).stop();
        }
        long total = links;

        await(() -> committedOffsets() == total && cluster.firstOpenWindow() >= total / ModelCluster.WINDOW_MILLIS - 1);
        assertThat(cluster.accepted().stream().sorted().toList())
                .isEqualTo(ids(links).stream().sorted().toList());
    }

    /** The group does this to a source that has been paused. The source's next call may come before it has heard. */
    @Test
    void aSourceThatIsPutOutOfItsGroupJoinsAgain() throws Exception {
        start(NEVER, NEVER);
        for (int round = 1; round <= 8; round++) {
            long links = round;
            produce(0, round - 1, round, 0);
            await(() -> committedOffsets() == links);
            admin.removeMembersFromConsumerGroup(topic, new RemoveMembersFromConsumerGroupOptions())
                    .all()
                    .get();
        }
        produce(0, 8, 9, 0);

        await(() -> committedOffsets() == 9);
        assertThat(cluster.accepted()).isEqualTo(ids(9));
    }

    /** Only the classic protocol refuses every commit of a member that has been put out. */
    @Test
    void aGroupOfTheNewerProtocolGoesOnUnderTheClassicOne() throws Exception {
        kafka.remove("heartbeat.interval.ms");
        kafka.putAll(Map.of(
                "group.protocol",
                "consumer",
                "group.remote.assignor",
                "uniform",
                "group.id",
                group,
                "enable.auto.commit",
                false));
        try (var earlier = new KafkaConsumer<>(kafka, new StringDeserializer(), new StringDeserializer())) {
            earlier.subscribe(List.of(topic));
            await(() -> earlier.poll(Duration.ofMillis(50)).isEmpty()
                    && !earlier.assignment().isEmpty());
        }
        produce(0, 0, 5, 0);

        start(NEVER, NEVER);

        await(() -> committedOffsets() == 5);
        assertThat(admin.describeConsumerGroups(List.of(group)).all().get().values())
                .extracting(ConsumerGroupDescription::type)
                .containsExactly(GroupType.CLASSIC);
    }

    @Test
    void rejectedRecordsBecomeDeadLettersWithTheirReason() throws Exception {
        produce(0, 0, 2, 5_000);
        start(Duration.ZERO, NEVER);
        await(() -> cluster.firstOpenWindow() == 5);
        String late = link(2, 4_999);
        String future = link(3, Long.MAX_VALUE);
        for (String value : List.of(late, "not json", "{\"src\": 1}", future, link(4, 5_000))) {
            producer.send(new ProducerRecord<>(topic, 0, null, value)).get();
        }

        await(() -> committedOffsets() == 7);

        assertThat(deadLetters(4))
                .containsExactlyInAnyOrder(
                        "late " + topic + "/0/2 " + late,
                        "invalid " + topic + "/0/3 not json",
                        "invalid " + topic + "/0/4 {\"src\": 1}",
                        "future " + topic + "/0/5 " + future);
        assertThat(cluster.accepted()).containsExactly("0", "1", "4");
        assertThat(sources.getFirst().source().stats().records())
                .isEqualTo(Map.of(
                        "accepted",
                        3L,
                        "invalid",
                        2L,
                        "late",
                        1L,
                        "future",
                        1L,
                        "denied",
                        0L,
                        "unconfirmed",
                        0L,
                        "partial",
                        0L));
        assertThat(cluster.firstOpenWindow()).isEqualTo(5);
    }

    @Test
    void aLaggingPartitionHoldsItsWindowAndAnIdleOneDoesNot() throws Exception {
        try (KafkaProducer<String, String> lagging = openTransactionWith(link(2, 500))) {
            produce(0, 0, 2, 5_000);
            start(Duration.ZERO, NEVER);
            await(() -> cluster.accepted().size() == 2);
            Thread.sleep(1_000);
            assertThat(cluster.firstOpenWindow()).isZero();

            lagging.commitTransaction();
        }

        await(() -> cluster.firstOpenWindow() == 5);
        assertThat(cluster.accepted()).isEqualTo(ids(3));
    }

    @Test
    void aPauseOfTheSourceDoesNotUseUpALaggingPartitionsTime() throws Exception {
        SourceSettings settings = settings(NEVER, Duration.ofSeconds(4));
        try (SourceTopic topics = new SourceTopic(settings);
                WindlassClient client = new WindlassClient(cluster.url());
                LogProbe probe = new LogProbe(settings, topics, topics.prepare(cluster.id))) {
            Commits commits = topics.prepare(cluster.id);
            commit(
                    0,
                    commits.write(new Commits.Commit(0, Position.at(0), false, LinkTimes.NONE.withFirm(5_000), false))
                            .metadata());
            Closer closer =
                    new Closer(settings, client, topics, probe, commits, client.status(), /* sendsLinks= */ true);

            lookOnce(closer);
            Thread.sleep(settings.maxHold());
            lookOnce(closer);
        }

        assertThat(cluster.firstOpenWindow()).isZero();
    }

    private static void lookOnce(Closer closer) {
        try (ExecutorService background = Executors.newVirtualThreadPerTaskExecutor()) {
            closer.tend(List.of(), background);
            assertThat(closer.isLooking()).isTrue();
            while (closer.isLooking()) {
                LockSupport.parkNanos(1_000_000);
                closer.tend(List.of(), background);
            }
        }
    }

    @Test
    void theHoldIsBounded() throws Exception {
        try (KafkaProducer<String, String> lagging = openTransactionWith(link(2, 500))) {
            produce(0, 0, 2, 5_000);
            start(Duration.ZERO, Duration.ofMillis(500));
            await(() -> cluster.firstOpenWindow() == 5);

            lagging.commitTransaction();
        }

        assertThat(deadLetters(1)).singleElement().asString().startsWith("late");
    }

    @Test
    void onTheWallClockALaggingPartitionHoldsItsWindowAndAnIdleOneDoesNot() throws Exception {
        long time = System.currentTimeMillis();
        long window = time / ModelCluster.WINDOW_MILLIS;
        try (KafkaProducer<String, String> lagging = openTransactionWith(link(0, time))) {
            start(Duration.ZERO, NEVER);
            await(cluster::isHeld);
            cluster.useWallClock();
            Thread.sleep(2 * ModelCluster.WINDOW_MILLIS);
            assertThat(cluster.firstOpenWindow()).isLessThanOrEqualTo(window);

            lagging.commitTransaction();
        }

        await(() -> cluster.firstOpenWindow() > window + 2);
        assertThat(cluster.accepted()).isEqualTo(ids(1));
    }

    @Test
    void aPartitionTakesNoMoreThanItsShareOfASmallHeap() throws Exception {
        int records = 6_000;
        heapBytes = 12 << 20;
        for (int id = 0; id < records; id++) {
            var _ = producer.send(new ProducerRecord<>(topic, 0, null, link(id, 0) + " ".repeat(1_000)));
        }
        producer.flush();
        cluster.losesReply = () -> true;

        start(NEVER, NEVER);

        await(() -> !cluster.accepted().isEmpty());
        assertThat(cluster.accepted().size()).isLessThan(1_000);
        cluster.losesReply = () -> false;
        await(() -> committedOffsets() == records);
        assertThat(cluster.accepted()).isEqualTo(ids(records));
    }

    /** While Kafka does not answer, a source cannot renew its hold. */
    @Test
    void aHoldLastsForTheLongestHoldAfterItsWindowIsDue() throws Exception {
        Duration maxHold = Duration.ofMinutes(1);
        live = true;
        grace = Duration.ofSeconds(2);
        long window = System.currentTimeMillis() / ModelCluster.WINDOW_MILLIS;

        start(Duration.ZERO, maxHold);
        await(() -> cluster.firstOpenWindow() > window + 1);

        assertThat(cluster.shortestHoldMillis)
                .isGreaterThanOrEqualTo(maxHold.plus(grace).toMillis());
    }

    @Test
    void allThatAGroupSendsIsFromOneSoleWriterWhichTakesThePlaceOfItsHold() throws Exception {
        for (int run = 0; run <= Rejections.SPANS_PER_PAGE; run++) {
            var _ = producer.send(new ProducerRecord<>(topic, 0, null, "junk"));
            produce(0, run, run + 1, 0);
        }
        produce(1, -1, 0, 0);

        readUpTo(2L * Rejections.SPANS_PER_PAGE + 3);

        assertThat(cluster.holds())
                .containsExactly("kafka-" + group + "." + commits().topicId())
                .isEqualTo(cluster.releasedHolds);
        assertThat(cluster.isSole).isTrue();
        assertThat(cluster.hasPlainSender).isFalse();
    }

    /** The cluster may have the first link from a backup. */
    @Test
    void lateLinksAreRestampedUnlessTheirWindowHadClosedBeforeTheGroupBegan() throws Exception {
        restamps = true;
        cluster.closeBefore(2);
        produce(0, -1, 0, 1_999);
        produce(0, 0, 1, 2_000);
        readUpTo(2);
        cluster.closeBefore(5);
        produce(0, 1, 2, 2_000);
        produce(0, -2, -1, 1_999);

        readUpTo(4);

        assertThat(cluster.accepted()).isEqualTo(ids(2));
        assertThat(deadLetters(2))
                .containsExactly(
                        "late " + topic + "/0/0 " + link(-1, 1_999), "late " + topic + "/0/3 " + link(-2, 1_999));
    }

    @Test
    void onTheWallClockTheHoldIsBoundedToo() throws Exception {
        long time = System.currentTimeMillis();
        try (KafkaProducer<String, String> lagging = openTransactionWith(link(0, time))) {
            start(NEVER, Duration.ofMillis(500));
            await(cluster::isHeld);
            cluster.useWallClock();
            await(() -> cluster.firstOpenWindow() > time / ModelCluster.WINDOW_MILLIS);

            lagging.commitTransaction();
        }

        assertThat(deadLetters(1)).singleElement().asString().startsWith("late");
    }

    @Test
    void twoFastLinksWithALateOneBetweenThemAreNotInARow() throws Exception {
        produce(0, 0, 2, 5_000);
        start(Duration.ZERO, NEVER);
        await(() -> cluster.firstOpenWindow() == 5);

        produce(0, 2, 3, 9_000);
        produce(0, 3, 4, 4_000);
        produce(0, 4, 5, 9_000);
        produce(0, 5, 7, 6_000);

        assertThatWindowsCloseUpTo(6, 7);
    }

    @Test
    void linksTakeTheirPartitionNoFurtherThanTheirRecordsTimestamps() throws Exception {
        for (int id = 0; id < 3; id++) {
            producer.send(new ProducerRecord<>(topic, 0, 2_000L, null, link(id, 9_000)))
                    .get();
        }
        start(Duration.ZERO, NEVER);

        assertThatWindowsCloseUpTo(2, 3);
    }

    @Test
    void timestampsInSecondsDoNotKeepWindowsOpen() throws Exception {
        long seconds = Duration.ofDays(2).toSeconds();
        for (int id = 0; id < 3; id++) {
            producer.send(new ProducerRecord<>(topic, 0, seconds, null, link(id, seconds * 1_000)))
                    .get();
        }
        start(Duration.ZERO, NEVER);

        assertThatWindowsCloseUpTo(seconds, 3);
    }

    @Test
    void aPartitionThatIsAddedIsReadFromItsStart() throws Exception {
        produce(0, 0, 5, 0);
        start(NEVER, NEVER);
        await(() -> committedOffsets() == 5);

        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(PARTITIONS + 1)))
                .all()
                .get();
        produce(PARTITIONS, 5, 10, 0);

        await(() -> committedOffsets() == 10);
        assertThat(cluster.accepted()).isEqualTo(ids(10));
    }

    /** Windows wait only for the partitions that have been sighted. */
    @Test
    void aPartitionThatIsAddedIsSightedAtOnce() throws Exception {
        try (SourceTopic topics = new SourceTopic(settings(NEVER, NEVER))) {
            Commits commits = topics.prepare(cluster.id);
            assertThat(topics.sightings(commits)).hasSize(PARTITIONS);
            admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(PARTITIONS + 1)))
                    .all()
                    .get();
            await(() -> admin.describeTopics(List.of(topic)).allTopicNames().get().values().stream()
                    .allMatch(grown -> grown.partitions().size() > PARTITIONS));

            assertThat(topics.sightings(commits)).hasSize(PARTITIONS + 1);
        }
    }

    /** Each source looks at all partitions, and only one of them opens the new one. */
    @Test
    void aSourceSoonSeesThatAPartitionWhichIsAddedHidesNothing() throws Exception {
        try (SourceTopic topics = new SourceTopic(settings(NEVER, NEVER));
                LogProbe probe = new LogProbe(settings(NEVER, NEVER), topics, topics.prepare(cluster.id))) {
            Position start = new Position(0, 0);
            List<PartitionSighting> known =
                    List.of(new PartitionSighting(0, start, LinkTimes.NONE, start, false, false));
            List<PartitionSighting> added =
                    List.of(new PartitionSighting(PARTITIONS, start, LinkTimes.NONE, start, false, false));
            await(() -> probe.withHiddenRecords(known).equals(known));

            admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(PARTITIONS + 1)))
                    .all()
                    .get();

            await(() -> probe.withHiddenRecords(added).equals(added));
        }
    }

    @Test
    void aGroupThatStartsAtTheEndDoesSoOnceAndReadsAllOfALaterPartition() throws Exception {
        produce(0, 100, 105, 0);
        from = OffsetSpec.latest();
        readUpTo(5);

        produce(0, 0, 3, 0);
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(PARTITIONS + 1)))
                .all()
                .get();
        produce(PARTITIONS, 3, 6, 0);
        readUpTo(11);

        assertThat(cluster.accepted()).containsExactlyInAnyOrderElementsOf(ids(6));
    }

    @Test
    void aGroupThatStartsAtATimeReadsFromEachPartitionsFirstRecordOfThatTime() throws Exception {
        long now = System.currentTimeMillis();
        producer.send(new ProducerRecord<>(topic, 0, now - 9, null, link(8, 0))).get();
        producer.send(new ProducerRecord<>(topic, 0, now - 5, null, link(0, 0))).get();
        producer.send(new ProducerRecord<>(topic, 0, now - 7, null, link(1, 0))).get();
        producer.send(new ProducerRecord<>(topic, 1, now - 6, null, link(9, 0))).get();
        from = OffsetSpec.forTimestamp(now - 5);

        readUpTo(4);

        assertThat(cluster.accepted()).isEqualTo(ids(2));
    }

    @Test
    void lagAndItsCauseShowWhileTheClusterRefuses() throws Exception {
        produce(0, 0, 5, 0);
        KafkaSource source = start(NEVER, NEVER).source();
        await(() -> committedOffsets() == 5);
        assertThat(source.stats().waitingFor()).isEmpty();

        cluster.losesReply = () -> true;
        produce(0, 5, 12, 0);
        await(() -> !source.stats().waitingFor().isEmpty());

        assertThat(source.stats().waitingFor()).containsExactly(SourceStats.Dependency.CLUSTER);
        assertThat(source.stats().partitions()).isEqualTo(PARTITIONS);
        assertThat(source.lags())
                .containsExactlyInAnyOrder(
                        new PartitionLag(0, 5, 12), new PartitionLag(1, 0, 0), new PartitionLag(2, 0, 0));
    }

    @Test
    void anAbortedTransactionIsPassedOver() throws Exception {
        try (KafkaProducer<String, String> aborting = openTransactionWith(link(9, 0))) {
            produce(1, 0, 2, 0);
            start(NEVER, NEVER);
            aborting.abortTransaction();
        }

        await(() -> committedOffsets() == 4);
        assertThat(cluster.accepted()).isEqualTo(ids(2));
    }

    @Test
    void aBatchOfIdsThatAreAllQuotesFitsTheSmallestNode() throws Exception {
        String id = "\\\"".repeat(128);
        String value = "{\"src\":\"%s\",\"dst\":\"%s\",\"kind\":\"card\"}".formatted(id, id);
        kafka.put("max.partition.fetch.bytes", 16 << 20);
        for (int link = 0; link < Batch.SAFE_LINKS; link++) {
            var _ = producer.send(new ProducerRecord<>(topic, 0, null, value));
        }
        producer.flush();

        // Let empty partitions count as idle at once. The links have the present time, so if a batch is slow, the
        // source reads ahead, sees that, and would wait for those partitions.
        start(Duration.ZERO, NEVER);

        await(() -> committedOffsets() == Batch.SAFE_LINKS);
        assertThat(cluster.accepted()).hasSize(Batch.SAFE_LINKS);
    }

    @Test
    void batchesShrinkUntilAProxyTakesThem() throws Exception {
        cluster.maxBodyBytes = 10_000;
        produce(0, 0, 5_000, 0);

        readUpTo(5_000);

        assertThat(cluster.accepted()).isEqualTo(ids(5_000));
    }

    @Test
    void aLinkThatLooksLikeAHeaderIsALink() throws Exception {
        producer.send(new ProducerRecord<>(topic, 0, null, "{\"src\":\"src\",\"dst\":\"dst\",\"kind\":\"time\"}"))
                .get();
        start(NEVER, NEVER);

        await(() -> committedOffsets() == 1);
        assertThat(cluster.accepted()).containsExactly("src");
    }

    @Test
    void aWindowClosesThoughTheClusterHasNoRoomForLaterOnes() throws Exception {
        cluster.isFullOfLaterWindows = true;
        produce(0, 0, 2, 500);
        start(Duration.ZERO, NEVER);
        await(() -> committedOffsets() == 2);

        produce(0, 2, 4, 1_500);

        assertThatWindowsCloseUpTo(1, 4);
        assertThat(cluster.accepted()).isEqualTo(ids(4));
    }

    /** A cluster that is short of memory takes a batch only if that says that the first open window waits for it. */
    @Test
    void aLinkBehindMoreLaterLinksThanFitIsSent() throws Exception {
        cluster.isFullOfLaterWindows = true;
        grace = Duration.ofSeconds(1);
        int later = 3 * Batch.SAFE_LINKS;
        produce(0, 0, later, 2_500);
        produce(0, later, later + 1, 1_900);
        produce(0, later + 1, 2 * later, 9_000);
        start(Duration.ZERO, NEVER);
        await(() -> cluster.firstOpenWindow() > 1);

        assertThat(cluster.accepted()).as("the links that got in").contains("0", Integer.toString(later));
    }

    @Test
    void windowsCloseThoughTheLinksOfTheGraceDoNotFit() throws Exception {
        cluster.isOutOfMemory = true;
        grace = Duration.ofSeconds(1);
        int links = 3 * Batch.SAFE_LINKS;
        for (int window = 0; window < 4; window++) {
            produce(0, window * links, (window + 1) * links, 1_000 * window + 500);
        }
        produce(0, -2, 0, 9_000);

        start(Duration.ZERO, NEVER);

        await(() -> committedOffsets() >= 4L * links);
        // The two last links, whose ids are negative, only show that time has moved on.
        assertThat(cluster.accepted().stream().filter(id -> !id.startsWith("-")))
                .hasSize(4 * links)
                .doesNotHaveDuplicates();
    }

    @Test
    void aLookAheadLeavesTheGraceToAQuietBackfill() throws Exception {
        cluster.isOutOfMemory = true;
        grace = Duration.ofSeconds(1);
        produce(0, 0, 2, 2_500);
        start(Duration.ZERO, NEVER);
        await(() -> cluster.firstOpenWindow() > 0);
        Thread.sleep(2_000);

        produce(0, 2, 3, 1_900);
        cluster.isOutOfMemory = false;

        await(() -> committedOffsets() == 3);
        assertThat(cluster.accepted()).isEqualTo(ids(3));
    }

    @Test
    void inABackfillAPartitionThatIsStillSendingLateLinksIsNotIdle() throws Exception {
        cluster.closeBefore(5);
        produce(0, 0, 2, 1_000);
        readUpTo(2);

        assertThat(commits()
                        .read(new TopicPartition(topic, 0), firstCommit())
                        .times()
                        .links())
                .isEqualTo(2);
    }

    @Test
    void aLookAheadClosesNoWindowThatAnUnsentLinkIsFor() throws Exception {
        cluster.isOutOfMemory = true;
        grace = Duration.ofSeconds(1);
        int links = 3 * Batch.SAFE_LINKS;
        produce(0, 0, links, 2_500);
        produce(0, links, links + 1, 1_900);
        produce(0, links + 1, 2 * links, 9_000);
        start(Duration.ZERO, NEVER);

        await(() -> cluster.firstOpenWindow() > 0);
        assertThat(cluster.firstOpenWindow()).isOne();
        cluster.isOutOfMemory = false;

        await(() -> committedOffsets() == 2L * links);
        assertThat(cluster.accepted()).hasSize(2 * links);
    }

    @Test
    void aRunFromAFastClockInAHistoryMakesNothingLate() throws Exception {
        produce(0, 0, 10, 1_000);
        produce(0, 10, 500, 900_000);
        try (KafkaProducer<String, String> lagging = openTransactionWith(link(500, 2_000))) {
            produce(1, 501, 503, 3_000);
            produce(0, 503, 505, 3_000);
            start(Duration.ZERO, NEVER);
            await(() -> committedOffsets() == 502);

            lagging.commitTransaction();
        }

        assertThatWindowsCloseUpTo(3, 506);
        assertThat(cluster.accepted()).containsExactlyInAnyOrderElementsOf(ids(505));
    }

    @Test
    void liveWindowsFollowTheClustersTimeAndNotTheSources() throws Exception {
        live = true;
        cluster.clockLeadMillis = -Duration.ofHours(1).toMillis();
        start(Duration.ZERO, NEVER);

        await(() -> cluster.firstOpenWindow() > 0);

        assertThat(cluster.firstOpenWindow() * ModelCluster.WINDOW_MILLIS)
                .isLessThanOrEqualTo(System.currentTimeMillis() + cluster.clockLeadMillis);
    }

    @Test
    void aSecondTopicOfAGroupHasItsOwnHoldAndItsOwnStart() throws Exception {
        produce(0, 0, 1, 0);
        start(NEVER, NEVER);
        await(() -> committedOffsets() == 1);
        topic += "-second";
        producer.close();
        createTopicAndProducer();
        produce(0, 100, 105, 0);
        from = OffsetSpec.latest();

        start(NEVER, NEVER);

        await(() -> committedOffsets() == 6 && cluster.holds().size() == 2);
        assertThat(cluster.accepted()).isEqualTo(ids(1));
    }

    @Test
    void aSourceWaitsForAClusterThatIsDownAsItStarts() throws Exception {
        cluster.isDown = true;
        produce(0, 0, 1, 0);
        KafkaSource source = start(NEVER, NEVER).source();
        await(() -> !source.stats().waitingFor().isEmpty());

        cluster.isDown = false;

        await(() -> committedOffsets() == 1);
    }

    @Test
    void theStatusOfAStartingNodeMakesNoLinkOfABackfillFuture() throws Exception {
        produce(0, 0, 1, 0);
        start(NEVER, NEVER);
        await(() -> committedOffsets() == 1);
        cluster.isUnsure = true;
        await(() -> cluster.unsureAnswers() > 1);

        produce(0, 1, 2, 500_000);

        await(() -> committedOffsets() == 2);
        assertThat(cluster.accepted()).isEqualTo(ids(2));
    }

    /** This name is a malformed address, so it fails to resolve with no question to any server. */
    @Test
    void aSourceWaitsWhileItsBrokersNameDoesNotResolve() throws Exception {
        produce(0, 0, 1, 0);
        kafka.put("bootstrap.servers", "[1::2::3]:9092");
        assertThatThrownBy(() -> new Rereading(settings(NEVER, NEVER), new TopicPartition(topic, 0)).close())
                .isInstanceOf(RetriableException.class);
        KafkaSource source = start(NEVER, NEVER).source();
        await(() -> source.stats().waitingFor().contains(SourceStats.Dependency.KAFKA));

        kafka.put("bootstrap.servers", broker.bootstrapServers());

        await(() -> committedOffsets() == 1);
    }

    @Test
    void aSourceThatHasLostTheClusterLeavesItsPartitionsUntilItIsBack() throws Exception {
        KafkaSource source = start(NEVER, NEVER).source();
        await(() -> source.stats().partitions() == PARTITIONS);

        cluster.isDown = true;
        produce(0, 0, 5, 0);
        await(() -> source.stats().partitions() == 0);
        cluster.isDown = false;

        await(() -> committedOffsets() == 5);
        assertThat(cluster.accepted()).isEqualTo(ids(5));
    }

    @Test
    void aSourceStopsBeforeItTouchesAnotherCluster() throws Exception {
        produce(0, 0, 2, 5_000);
        Running first = start(Duration.ZERO, NEVER);
        assertThatWindowsCloseUpTo(5, 2);

        cluster.id = "restored";
        cluster.closeBefore(0);
        produce(0, 2, 4, 6_000);

        assertThatItStops(first).hasMessageContainingAll("another cluster", "--reset-offsets");
        assertThatItStops(start(Duration.ZERO, NEVER)).hasMessageContaining("another cluster");
        assertThat(cluster.firstOpenWindow()).isZero();
        assertThat(cluster.accepted()).isEqualTo(ids(2));
    }

    @Test
    void aMissingTopicIsNamed() {
        topic = "mistyped";
        try (WindlassClient client = new WindlassClient(cluster.url())) {
            assertThatThrownBy(new KafkaSource(settings(NEVER, NEVER), client, parser)::run)
                    .hasMessage("Kafka has no topic 'mistyped'");
        }
    }

    private void assertThatWindowsCloseUpTo(long firstOpenWindow, long records) throws Exception {
        await(() -> committedOffsets() == records && cluster.firstOpenWindow() >= firstOpenWindow);
        assertThat(cluster.firstOpenWindow()).isEqualTo(firstOpenWindow);
    }
}
