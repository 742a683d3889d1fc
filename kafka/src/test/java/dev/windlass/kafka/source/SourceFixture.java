package dev.windlass.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.client.ClientOptions;
import dev.windlass.client.Link;
import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.Broker;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.brokers.SourceTopic;
import dev.windlass.kafka.source.delivery.Commits;
import dev.windlass.kafka.source.parsing.LinkParser;
import dev.windlass.kafka.source.parsing.RecordParser;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.assertj.core.api.AbstractThrowableAssert;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs sources between a real broker and a model of the cluster. Each test has its own topic and group. */
@Timeout(120)
public abstract class SourceFixture {
    static final int PARTITIONS = 3;
    static final Duration NEVER = Duration.ofHours(1);

    @AutoClose
    static Broker broker;

    @AutoClose
    ModelCluster cluster;

    @AutoClose
    Admin admin;

    @AutoClose
    KafkaProducer<String, String> producer;

    final List<Running> sources = new ArrayList<>();
    final Map<String, Object> kafka = new ConcurrentHashMap<>();
    String topic;
    String group;
    int partitionCount = PARTITIONS;
    long heapBytes = Long.MAX_VALUE;
    boolean live;
    boolean restamps;
    boolean restampsAll;
    boolean believesOffsets;

    /** Whether the test changes the log or the options between a batch and its repeat by a source. */
    boolean changesABatch;

    Duration grace = Duration.ZERO;
    OffsetSpec from = OffsetSpec.earliest();
    LinkParser parser = SourceFixture::parse;

    @Nullable
    RecordParser tagParser;

    record Running(KafkaSource source, FutureTask<Void> task) {
        void stop() throws Exception {
            source.stop();
            task.get();
        }
    }

    @BeforeAll
    static void startBroker() throws Exception {
        broker = new Broker();
    }

    @BeforeEach
    void createTopic(TestInfo test) throws Exception {
        topic = test.getTestMethod().orElseThrow().getName();
        group = topic;
        kafka.put("bootstrap.servers", broker.bootstrapServers());
        kafka.put("heartbeat.interval.ms", 100);
        broker.hasLostRecords = false;
        cluster = new ModelCluster();
        admin = Admin.create(kafka);
        createTopicAndProducer();
    }

    List<NewTopic> newTopics() {
        return List.of(new NewTopic(topic, partitionCount, (short) 1));
    }

    void createTopicAndProducer() throws Exception {
        admin.createTopics(newTopics()).all().get();
        createProducer();
        // A leader that refuses a producer's first batch and then takes its second never takes the first.
        var ends = producer.partitionsFor(topic).stream()
                .collect(toMap(info -> new TopicPartition(topic, info.partition()), _ -> OffsetSpec.latest()));
        await(() -> {
            try {
                return !admin.listOffsets(ends).all().get().isEmpty();
            } catch (ExecutionException e) {
                // Another broker may not have heard of the topic yet.
                if (e.getCause() instanceof UnknownTopicOrPartitionException) {
                    return false;
                }
                throw e;
            }
        });
    }

    void createProducer() {
        producer = new KafkaProducer<>(kafka, new StringSerializer(), new StringSerializer());
        producer.partitionsFor(topic);
    }

    @AfterEach
    void stopSources() throws Exception {
        for (Running running : sources) {
            running.stop();
        }
        assertThat(cluster.reuses)
                .as("the turns that came with a second body")
                .allMatch(reuse -> changesABatch || broker.hasLostRecords || reuse.isEitherEmpty());
    }

    SourceSettings settings(Duration idleAfter, Duration maxHold) {
        return new SourceSettings(
                kafka,
                topic,
                group,
                topic + "-rejected",
                from,
                grace,
                idleAfter,
                maxHold,
                live,
                restampsAll
                        ? SourceSettings.Late.RESTAMP_ALL
                        : restamps ? SourceSettings.Late.RESTAMP : SourceSettings.Late.REJECT,
                believesOffsets);
    }

    Running start(Duration idleAfter, Duration maxHold) {
        WindlassClient client = new WindlassClient(
                List.of(cluster.url()), ClientOptions.defaults().withPatience(Duration.ZERO));
        KafkaSource source = new KafkaSource(
                settings(idleAfter, maxHold), client, tagParser == null ? parser : tagParser, heapBytes);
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

    void readUpTo(long offset) throws Exception {
        Running running = start(NEVER, NEVER);
        await(() -> committedOffsets() == offset);
        running.stop();
    }

    /** Stops a source whose last batch the cluster has accepted, before it has heard so. */
    void leaveUnfinished(int accepted) throws Exception {
        cluster.losesReply = () -> true;
        Running running = start(NEVER, NEVER);
        await(() -> cluster.accepted().size() == accepted);
        running.stop();
        cluster.losesReply = () -> false;
    }

    /** Until the transaction ends, partition 1 has a record that no consumer can read. */
    KafkaProducer<String, String> openTransactionWith(String value) throws Exception {
        return openTransaction(1, List.of(value));
    }

    KafkaProducer<String, String> openTransaction(int partition, List<String> values) throws Exception {
        KafkaProducer<String, String> transactional = new KafkaProducer<>(
                Map.of("bootstrap.servers", broker.bootstrapServers(), "transactional.id", topic),
                new StringSerializer(),
                new StringSerializer());
        transactional.initTransactions();
        transactional.beginTransaction();
        for (String value : values) {
            transactional
                    .send(new ProducerRecord<>(topic, partition, null, value))
                    .get();
        }
        return transactional;
    }

    void produce(int partition, int fromId, int toId, long time) {
        for (int id = fromId; id < toId; id++) {
            var _ = producer.send(new ProducerRecord<>(topic, partition, null, link(id, time)));
        }
        producer.flush();
    }

    public static String link(int id, long time) {
        return "{\"src\": " + id + ", \"dst\": \"hub\", \"time\": " + time + "}";
    }

    /** Reads just the links of these tests, one for each src between ampersands. The command passes the server's parser. */
    public static List<Link> parse(byte[] value, @Nullable Long timestamp) {
        try {
            JsonNode link = JsonMapper.shared().readTree(value);
            return Stream.of(link.required("src").asString().split("&", -1))
                    .map(src -> new Link(
                            src,
                            link.required("dst").asString(),
                            link.path("time").asLong(Objects.requireNonNull(timestamp)),
                            link.has("kind") ? link.get("kind").asString() : null))
                    .toList();
        } catch (JacksonException e) {
            throw new IllegalArgumentException(e.getOriginalMessage(), e);
        }
    }

    static List<String> ids(int count) {
        return IntStream.range(0, count).mapToObj(Integer::toString).toList();
    }

    long committedOffsets() throws Exception {
        return admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get().values().stream()
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }

    /** Returns the reason, origin and value of the first dead letters. */
    List<String> deadLetters(int count) throws Exception {
        return letters(count).stream()
                .map(letter -> String.join(" ", header(letter, "reason"), header(letter, "origin"), letter.value()))
                .toList();
    }

    List<ConsumerRecord<String, String>> letters(int count) throws Exception {
        List<ConsumerRecord<String, String>> letters = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer =
                new KafkaConsumer<>(kafka, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(new TopicPartition(topic + "-rejected", 0)));
            consumer.seekToBeginning(consumer.assignment());
            await(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(letters::add);
                return letters.size() >= count;
            });
        }
        return letters;
    }

    /** Writes a letter to the source's topic with all its headers, as the manual says. */
    void tryAgain(ConsumerRecord<String, String> letter, int partition) throws Exception {
        producer.send(new ProducerRecord<>(topic, partition, letter.key(), letter.value(), letter.headers()))
                .get();
    }

    static String header(ConsumerRecord<?, ?> letter, String name) {
        return new String(letter.headers().lastHeader("windlass-" + name).value(), UTF_8);
    }

    long letterCount() throws Exception {
        return endOf(topic + "-rejected");
    }

    long endOf(String name) throws Exception {
        TopicPartition partition = new TopicPartition(name, 0);
        return admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                .partitionResult(partition)
                .get()
                .offset();
    }

    OffsetAndMetadata firstCommit() throws Exception {
        return admin.listConsumerGroupOffsets(group)
                .partitionsToOffsetAndMetadata()
                .get()
                .get(new TopicPartition(topic, 0));
    }

    Commits commits() throws Exception {
        try (SourceTopic topics = new SourceTopic(settings(NEVER, NEVER))) {
            return topics.prepare(cluster.id);
        }
    }

    /** Each source must stop and count nothing, until an operator has named the first record that is new. */
    void assertThatSourcesAskUntilResetTo(long offset, String... words) throws Exception {
        List<String> counted = cluster.accepted();
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatItStops(start(NEVER, NEVER))
                    .hasMessageContaining("--reset-offsets")
                    .hasMessageContainingAll(words);
        }
        assertThat(cluster.accepted()).isEqualTo(counted);
        commit(offset, "");
    }

    /** Sets the first partition's commit, as an operator's tool or an earlier release would. */
    void commit(long offset, String metadata) throws Exception {
        admin.alterConsumerGroupOffsets(
                        topic, Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset, metadata)))
                .all()
                .get();
    }

    /** Waits for a source to stop by itself. */
    AbstractThrowableAssert<?, ?> assertThatItStops(Running running) {
        sources.remove(running);
        try {
            return assertThatThrownBy(running.task()::get)
                    .isInstanceOf(ExecutionException.class)
                    .cause()
                    .isInstanceOf(KafkaException.class);
        } finally {
            running.source().stop();
        }
    }

    /**
     * Waits for a condition. If a source stops meanwhile, this throws its failure, unless the condition then holds. So a test may
     * wait for a source to stop.
     */
    void await(Callable<Boolean> condition) throws Exception {
        while (true) {
            List<Running> stopped =
                    sources.stream().filter(running -> running.task().isDone()).toList();
            if (condition.call()) {
                return;
            }
            for (Running running : stopped) {
                running.task().get();
            }
            Thread.sleep(20);
        }
    }
}
