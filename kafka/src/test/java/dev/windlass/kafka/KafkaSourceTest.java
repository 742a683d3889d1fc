package dev.windlass.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.client.Batch;
import dev.windlass.client.ClientOptions;
import dev.windlass.client.Link;
import dev.windlass.client.WindlassClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;

/** Runs sources between a real broker and a model of the cluster. */
@Timeout(120)
class KafkaSourceTest {
    private static final int PARTITIONS = 3;
    private static final Duration NEVER = Duration.ofHours(1);

    @AutoClose
    private static Broker broker;

    private static Map<String, Object> kafka;

    @AutoClose
    private ModelCluster cluster;

    @AutoClose
    private Admin admin;

    @AutoClose
    private KafkaProducer<String, String> producer;

    private final List<Running> sources = new ArrayList<>();
    private String topic;

    private record Running(KafkaSource source, FutureTask<Void> task) {
        void stop() throws Exception {
            source.stop();
            task.get();
        }
    }

    @BeforeAll
    static void startBroker() throws Exception {
        broker = new Broker();
        kafka = Map.of("bootstrap.servers", broker.bootstrapServers(), "heartbeat.interval.ms", 100);
    }

    @BeforeEach
    void createTopic(TestInfo test) throws Exception {
        topic = test.getTestMethod().orElseThrow().getName();
        cluster = new ModelCluster();
        admin = Admin.create(kafka);
        admin.createTopics(List.of(new NewTopic(topic, PARTITIONS, (short) 1)))
                .all()
                .get();
        producer = new KafkaProducer<>(kafka, new StringSerializer(), new StringSerializer());
        producer.partitionsFor(topic);
    }

    @AfterEach
    void stopSources() throws Exception {
        for (Running running : sources) {
            running.stop();
        }
    }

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
    void manyBatchesOfOnePartitionAreUnderWayAndEachCountsOnceAfterATakeover() throws Exception {
        int links = 5 * Batch.SAFE_LINKS;
        cluster.losesReply = () -> true;
        produce(0, 0, links, 0);
        Running first = start(NEVER, NEVER);
        await(() -> cluster.accepted().size() > 3 * Batch.SAFE_LINKS);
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
    void aBatchThatTheFirstReleaseLeftUnfinishedCountsOnce() throws Exception {
        produce(0, 0, 3, 0);
        try (WindlassClient client = new WindlassClient(cluster.url())) {
            client.send(Batch.of("kafka-1", List.of(new Link("0", "hub", 0), new Link("1", "hub", 0)))
                    .acceptedUntil(1));
        }
        admin.alterConsumerGroupOffsets(
                        topic,
                        Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(0, "windlass 1 0 0 kafka-1 2")))
                .all()
                .get();

        start(NEVER, NEVER);

        await(() -> committedOffsets() == 3);
        assertThat(cluster.accepted()).isEqualTo(ids(3));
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
            start(NEVER, NEVER);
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
    void aMissingTopicIsNamed() {
        topic = "mistyped";
        try (WindlassClient client = new WindlassClient(cluster.url())) {
            assertThatThrownBy(new KafkaSource(settings(NEVER, NEVER), client)::run)
                    .hasMessage("Kafka has no topic 'mistyped'");
        }
    }

    private void assertThatWindowsCloseUpTo(long firstOpenWindow, long records) throws Exception {
        await(() -> committedOffsets() == records && cluster.firstOpenWindow() >= firstOpenWindow);
        assertThat(cluster.firstOpenWindow()).isEqualTo(firstOpenWindow);
    }

    private SourceSettings settings(Duration idleAfter, Duration maxHold) {
        return new SourceSettings(kafka, topic, topic, topic + "-rejected", Duration.ZERO, idleAfter, maxHold, false);
    }

    private Running start(Duration idleAfter, Duration maxHold) {
        WindlassClient client = new WindlassClient(
                List.of(cluster.url()), ClientOptions.defaults().withPatience(Duration.ZERO));
        KafkaSource source = new KafkaSource(settings(idleAfter, maxHold), client);
        FutureTask<Void> task = new FutureTask<>(() -> {
            try (client) {
                source.run();
                return null;
            }
        });
        Thread.ofPlatform().start(task);
        sources.add(new Running(source, task));
        return sources.getLast();
    }

    /** Until the transaction ends, partition 1 has a record that no consumer can read. */
    private KafkaProducer<String, String> openTransactionWith(String value) throws Exception {
        KafkaProducer<String, String> transactional = new KafkaProducer<>(
                Map.of("bootstrap.servers", broker.bootstrapServers(), "transactional.id", topic),
                new StringSerializer(),
                new StringSerializer());
        transactional.initTransactions();
        transactional.beginTransaction();
        transactional.send(new ProducerRecord<>(topic, 1, null, value)).get();
        return transactional;
    }

    private void produce(int partition, int fromId, int toId, long time) {
        for (int id = fromId; id < toId; id++) {
            var _ = producer.send(new ProducerRecord<>(topic, partition, null, link(id, time)));
        }
        producer.flush();
    }

    private static String link(int id, long time) {
        return "{\"src\": " + id + ", \"dst\": \"hub\", \"time\": " + time + "}";
    }

    private static List<String> ids(int count) {
        return IntStream.range(0, count).mapToObj(Integer::toString).toList();
    }

    private long committedOffsets() throws Exception {
        return admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata().get().values().stream()
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }

    private List<String> deadLetters(int count) {
        List<String> letters = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer =
                new KafkaConsumer<>(kafka, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(new TopicPartition(topic + "-rejected", 0)));
            consumer.seekToBeginning(consumer.assignment());
            while (letters.size() < count) {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(letter -> letters.add(String.join(
                                " ",
                                new String(
                                        letter.headers()
                                                .lastHeader("windlass-reason")
                                                .value(),
                                        UTF_8),
                                new String(
                                        letter.headers()
                                                .lastHeader("windlass-origin")
                                                .value(),
                                        UTF_8),
                                letter.value())));
            }
        }
        return letters;
    }

    private void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            for (Running running : sources) {
                if (running.task().isDone()) {
                    running.task().get();
                }
            }
            Thread.sleep(20);
        }
    }
}
