package dev.windlass.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.client.ClientOptions;
import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.Broker;
import dev.windlass.kafka.Clients;
import dev.windlass.kafka.SourceStats.Dependency;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.assertj.core.api.AbstractThrowableAssert;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs sinks between a model of the cluster and a real broker. */
@Timeout(120)
class KafkaSinkTest {
    private static final int PARTITIONS = 3;

    @AutoClose
    static Broker broker;

    @AutoClose
    private ModelWindows cluster;

    @AutoClose
    private Admin admin;

    private final List<Running> sinks = new ArrayList<>();
    private final Map<String, Object> kafka = new HashMap<>();
    private String topic;

    private record Running(KafkaSink sink, FutureTask<Void> task) {
        void stop() throws Exception {
            sink.stop();
            task.get();
        }
    }

    @BeforeAll
    static void startBroker() throws Exception {
        broker = new Broker(Hiccups.SETTINGS);
    }

    @BeforeEach
    void createTopic(TestInfo test) throws Exception {
        topic = test.getTestMethod().orElseThrow().getName();
        kafka.put("bootstrap.servers", broker.bootstrapServers());
        cluster = new ModelWindows();
        admin = Admin.create(kafka);
        admin.createTopics(List.of(new NewTopic(topic, PARTITIONS, (short) 1)))
                .all()
                .get();
    }

    @AfterEach
    void stopSinks() throws Exception {
        Hiccups.DUE.clear();
        for (Running running : sinks) {
            running.stop();
        }
    }

    @Test
    void eachWindowWithChangesIsWrittenAndEndedHoweverManyEmptyOnesLieBetween() throws Exception {
        List<String> odd = List.of("a \"quoted\", \\ é\n", "7");
        cluster.publish(0, ids(0, 50));
        cluster.publish(1, odd);
        cluster.publish(1_000_000_000, ids(50, 51));
        cluster.publish(1_000_000_002, ids(51, 52));
        cluster.publish(2_000_000_000, List.of());

        start(0L);

        assertThatTopicHas(Map.of(0L, ids(0, 50), 1L, odd, 1_000_000_000L, ids(50, 51), 1_000_000_002L, ids(51, 52)));
    }

    @Test
    void splitsFollowMergesAndAreFoundWhereTheTotalsStayTheSame() throws Exception {
        topic += "-of-one-partition";
        cluster.publish(0, List.of("1"));
        cluster.publish(500, List.of(), "1,1\n");
        cluster.publish(900, List.of("2"), "\"a \"\"b\"\"\",\n");
        cluster.publish(1_000, List.of());

        start(0L);

        List<String> records = new ArrayList<>();
        try (var consumer = readerOf(1)) {
            while (!records.contains("null {'type':'end','window':900}")) {
                poll(consumer).forEach(record -> records.add((record.key() + " " + record.value()).replace('"', '\'')));
            }
        }
        assertThat(records)
                .containsExactly(
                        "1 {'type':'merge','window':0,'old_label':'1','label':'hub','size':7}",
                        "null {'type':'end','window':0}",
                        "1 {'type':'split','window':500,'account':'1','label':'1'}",
                        "null {'type':'end','window':500}",
                        "2 {'type':'merge','window':900,'old_label':'2','label':'hub','size':7}",
                        "a 'b' {'type':'split','window':900,'account':'a \\'b\\'','label':null}",
                        "null {'type':'end','window':900}");
    }

    @Test
    void aNewSinkStartsAtTheNextWindowAndItsSuccessorGoesOnWhateverItIsGiven() throws Exception {
        cluster.publish(4, ids(0, 5));
        Running first = start(null);
        while (!admin.listTopics().names().get().contains(topic + "-progress") || progressEnd() < 3) {
            Thread.sleep(20);
        }
        first.stop();
        cluster.publish(5, ids(5, 10));
        Running second = start(0L);
        assertThatTopicHas(Map.of(5L, ids(5, 10)));
        second.stop();
        cluster.publish(6, ids(10, 15));

        start(0L);

        assertThatTopicHas(Map.of(5L, ids(5, 10), 6L, ids(10, 15)));
    }

    @Test
    void anExportThatIsCutAndABrokerThatRestartsHaveNothingWrittenTwice() throws Exception {
        cluster.publish(0, ids(0, 5));
        Running running = start(0L);
        assertThatTopicHas(Map.of(0L, ids(0, 5)));

        cluster.cutExports.set(2);
        cluster.publish(1, ids(5, 20_000));
        while (cluster.cutExports.get() > 0) {
            Thread.sleep(5);
        }
        broker.stop();
        cluster.publish(2, ids(20_000, 20_005));
        broker.start();

        assertThatTopicHas(Map.of(0L, ids(0, 5), 1L, ids(5, 20_000), 2L, ids(20_000, 20_005)));
        running.stop();
    }

    @Test
    void aSecondSinkShutsOutTheFirst() throws Exception {
        cluster.publish(0, ids(0, 5));
        Running first = start(0L);
        assertThatTopicHas(Map.of(0L, ids(0, 5)));
        Running second = start(0L);
        Map<Long, List<String>> expected = new HashMap<>(Map.of(0L, ids(0, 5)));

        for (int window = 1; !first.task().isDone() || second.sink().stats().changes() == 0; window++) {
            expected.put((long) window, ids(4 + window, 5 + window));
            cluster.publish(window, ids(4 + window, 5 + window));
            Thread.sleep(20);
        }

        assertThatItStops(first).hasMessageContaining("Another sink");
        assertThatTopicHas(expected);
    }

    @Test
    void aSinkThatRecoversFromAFailureLeavesItsSuccessorAlone() throws Exception {
        try (ModelWindows farNode = new ModelWindows()) {
            farNode.publish(0, ids(0, 5));
            cluster.publish(0, ids(0, 5));
            Running first = start(0L, farNode);
            assertThatTopicHas(Map.of(0L, ids(0, 5)));
            farNode.isDown = true;
            while (!first.sink().stats().waitingFor().contains(Dependency.CLUSTER)) {
                Thread.sleep(20);
            }
            cluster.publish(1, ids(5, 6));
            start(0L);
            assertThatTopicHas(Map.of(0L, ids(0, 5), 1L, ids(5, 6)));

            farNode.isDown = false;

            assertThatItStops(first).hasMessageContaining("Another sink");
        }
        cluster.publish(2, ids(6, 7));
        assertThatTopicHas(Map.of(0L, ids(0, 5), 1L, ids(5, 6), 2L, ids(6, 7)));
    }

    @Test
    void anUnknownErrorOfABrokerIsOutlastedAtEachStep() throws Exception {
        cluster.publish(0, ids(0, 5));
        start(0L);
        assertThatTopicHas(Map.of(0L, ids(0, 5)));

        Hiccups.DUE.addAll(List.of(ApiKeys.END_TXN, ApiKeys.PRODUCE, ApiKeys.INIT_PRODUCER_ID, ApiKeys.END_TXN));
        cluster.publish(1, ids(5, 10));

        assertThatTopicHas(Map.of(0L, ids(0, 5), 1L, ids(5, 10)));
        assertThat(Hiccups.DUE).isEmpty();
    }

    /** Under a quota, records that were all handed over at once would expire in the producer, at every attempt. */
    @Test
    void aWindowIsHandedToTheProducerOnlyAsFastAsKafkaTakesIt() throws Exception {
        kafka.putAll(Map.of("interceptor.classes", Backlog.class.getName(), "linger.ms", 1_000, "batch.size", 900_000));
        cluster.publish(0, ids(0, 20_000));

        start(0L);

        assertThatTopicHas(Map.of(0L, ids(0, 20_000)));
        assertThat(Backlog.LARGEST_EXCESS).hasValueBetween(1, 2_500);
    }

    @Test
    void aSettingThatKafkaRefusesStopsIt() {
        kafka.put("transaction.timeout.ms", Integer.MAX_VALUE);

        assertThatItStops(start(0L)).hasStackTraceContaining("transaction.max.timeout.ms");
    }

    @Test
    void expiredWindowsStopASinkOnlyIfTheyHadChanges() throws Exception {
        cluster.publish(0, ids(0, 5));
        Running first = start(0L);
        assertThatTopicHas(Map.of(0L, ids(0, 5)));
        first.stop();
        cluster.publish(100, ids(5, 6));
        cluster.firstKept = 50;
        Running second = start(null);
        assertThatTopicHas(Map.of(0L, ids(0, 5), 100L, ids(5, 6)));
        second.stop();

        cluster.publish(120, ids(6, 7));
        cluster.publish(200, ids(7, 8));
        cluster.firstKept = 150;

        assertThatItStops(start(null)).hasMessageContainingAll("windows 101 to 149", topic + "-progress", "--from");
        assertThatTopicHas(Map.of(0L, ids(0, 5), 100L, ids(5, 6)));
    }

    @Test
    void anotherClusterStopsItUntilItsProgressIsDeleted() throws Exception {
        cluster.publish(0, ids(0, 5));
        Running first = start(0L);
        assertThatTopicHas(Map.of(0L, ids(0, 5)));

        cluster.id = "restored";
        assertThatItStops(first).hasMessageContainingAll("another cluster", topic + "-progress");
        cluster.publish(1, ids(5, 6));
        assertThatItStops(start(1L)).hasMessageContaining("another cluster");

        admin.deleteTopics(List.of(topic + "-progress")).all().get();
        start(1L);
        assertThatTopicHas(Map.of(0L, ids(0, 5), 1L, ids(5, 6)));
    }

    @Test
    void aTopicThatIsMadeAgainStopsItAndItsSuccessorUntilAWindowIsNamed() throws Exception {
        Running first = startWithFirstWindow();
        delete(topic);
        admin.createTopics(List.of(new NewTopic(topic, PARTITIONS, (short) 1)))
                .all()
                .get();
        cluster.publish(1, ids(5, 6));

        assertThatItStops(first).hasMessageContaining("was deleted");
        assertThatItStops(start(null)).hasMessageContainingAll("has been written before", "--from");
        start(1L);
        assertThatTopicHas(Map.of(1L, ids(5, 6)));
    }

    @Test
    void withoutItsProgressItNeitherSkipsNorRepeatsAWindow() throws Exception {
        startWithFirstWindow().stop();
        delete(topic + "-progress");
        cluster.publish(1, ids(5, 6));

        assertThatItStops(start(null)).hasMessageContainingAll("has been written before", "last window is 0");
        assertThatItStops(start(0L)).hasMessageContaining("twice");
        start(1L);
        assertThatTopicHas(Map.of(0L, ids(0, 5), 1L, ids(5, 6)));
    }

    @Test
    void progressThatIsBehindOrAheadOfTheTopicStopsIt() throws Exception {
        startWithFirstWindow().stop();

        storeProgress("windlass 2 %s 0 0 0 0 -1 -1 -1 -1");
        assertThatItStops(start(null)).hasMessageContainingAll("lost the sink's latest progress", "--from 1");
        storeProgress("windlass 2 %s 8 0 0 0 7 100 100 100");
        assertThatItStops(start(null)).hasMessageContaining("lost window 7");
        storeProgress("windlass 2 %s 8 0 0 0 7 0 0 0");
        assertThatItStops(start(null)).hasMessageContaining("lost window 7");
    }

    @Test
    void itGoesOnFromProgressInTheFirstFormat() throws Exception {
        startWithFirstWindow().stop();
        storeProgress("windlass 1 %s 1 -1 -1 -1");
        cluster.publish(1, ids(5, 6));

        start(null);

        assertThatTopicHas(Map.of(0L, ids(0, 5), 1L, ids(5, 6)));
    }

    @Test
    void aCompactedTopicStopsItWithTheCause() throws Exception {
        topic += "-compacted";
        admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1).configs(Map.of("cleanup.policy", "compact"))))
                .all()
                .get();
        cluster.publish(0, ids(0, 5));

        assertThatItStops(start(0L)).hasMessageContaining("cleanup.policy=delete");
    }

    @Test
    void aProgressTopicWithRetentionStopsIt() throws Exception {
        admin.createTopics(List.of(
                        new NewTopic(topic + "-progress", 1, (short) 1).configs(Map.of("retention.ms", "604800000"))))
                .all()
                .get();

        assertThatItStops(start(null)).hasMessageContaining("cleanup.policy=compact");
    }

    @Test
    void aNewSinkWritesTheWindowsThatArePublishedWhileItWaitsForKafka() throws Exception {
        kafka.putAll(Map.of("default.api.timeout.ms", 3_000, "request.timeout.ms", 3_000));
        cluster.publish(0, ids(0, 5));
        broker.stop();
        Running running = start(null);
        while (!running.sink().stats().waitingFor().contains(Dependency.KAFKA)) {
            Thread.sleep(20);
        }
        cluster.publish(1, ids(5, 6));
        broker.start();

        assertThatTopicHas(Map.of(1L, ids(5, 6)));
    }

    @Test
    void anAddedPartitionGetsTheNextEnd() throws Exception {
        Running running = startWithFirstWindow();
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(PARTITIONS + 1)))
                .all()
                .get();
        while (described().partitions().size() == PARTITIONS) {
            Thread.sleep(20);
        }
        cluster.publish(1, ids(5, 6));
        while (running.sink().stats().changes() < 6) {
            Thread.sleep(20);
        }

        TopicPartition added = new TopicPartition(topic, PARTITIONS);
        assertThat(admin.listOffsets(Map.of(added, OffsetSpec.latest()))
                        .partitionResult(added)
                        .get()
                        .offset())
                .isPositive();
    }

    @Test
    void aTimeInPlaceOfAWindowIsRefusedAndNotStored() throws Exception {
        assertThatItStops(start(System.currentTimeMillis() * 1_000)).hasMessageContaining("not a time");

        startWithFirstWindow();
    }

    @Test
    void aSinkAtAnotherClusterLeavesTheRightOneRunning() throws Exception {
        startWithFirstWindow();
        try (ModelWindows other = new ModelWindows()) {
            other.id = "other";
            assertThatItStops(start(null, other)).hasMessageContaining("another cluster");
        }

        cluster.publish(1, ids(5, 6));
        assertThatTopicHas(Map.of(0L, ids(0, 5), 1L, ids(5, 6)));
    }

    @Test
    void withoutTheRightToReadItsTopicItStopsAtItsFirstStart() {
        topic += Hiccups.UNREADABLE;

        assertThatItStops(start(null)).hasMessageContaining("right to read");
    }

    @Test
    void itRepeatsNoWindowWhoseEndNamesNoCluster() throws Exception {
        try (var producer = new KafkaProducer<>(kafka, new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>(topic, "{\"type\":\"end\",\"window\":0}"))
                    .get();
        }

        assertThatItStops(start(0L)).hasMessageContaining("twice");
    }

    @Test
    void itsChangesTellWhetherSuchAWindowIsThisClusters() throws Exception {
        try (var producer = new KafkaProducer<>(kafka, new StringSerializer(), new StringSerializer())) {
            String merge = "{'type':'merge','window':0,'old_label':'1','label':'hub','size':7}".replace('\'', '"');
            producer.send(new ProducerRecord<>(topic, 0, "1", merge)).get();
            producer.send(new ProducerRecord<>(topic, 0, null, "{\"type\":\"end\",\"window\":0}"))
                    .get();
        }
        try (ModelWindows original = new ModelWindows()) {
            original.publish(0, ids(0, 5));
            assertThatItStops(start(0L, original)).hasMessageContaining("twice");
        }

        cluster.publish(0, ids(5, 6));
        Running running = start(0L);
        while (!running.task().isDone() && running.sink().stats().changes() == 0) {
            Thread.sleep(20);
        }

        assertThat(running.sink().stats().changes()).isOne();
    }

    @Test
    void aSinkThatWasStillWaitingWhenAnotherStartedGivesWay() throws Exception {
        try (ModelWindows farNode = new ModelWindows()) {
            farNode.publish(0, ids(0, 5));
            farNode.publish(1, ids(5, 6));
            farNode.isDown = true;
            Running first = start(0L, farNode);
            long startedBy = System.currentTimeMillis();
            while (System.currentTimeMillis() == startedBy) {
                Thread.onSpinWait();
            }
            Running second = startWithFirstWindow();
            farNode.isDown = false;
            assertThatTopicHas(Map.of(0L, ids(0, 5), 1L, ids(5, 6)));

            cluster.publish(1, ids(5, 6));
            cluster.publish(2, ids(6, 7));
            assertThatTopicHas(Map.of(0L, ids(0, 5), 1L, ids(5, 6), 2L, ids(6, 7)));
            farNode.publish(2, ids(6, 7));

            assertThatItStops(first).hasMessageContaining("Another sink");
            assertThat(second.task()).isNotDone();
        }
    }

    @Test
    void aProgressTopicWhoseRetentionHasNoLimitWillDo() throws Exception {
        admin.createTopics(
                        List.of(new NewTopic(topic + "-progress", 1, (short) 1).configs(Map.of("retention.ms", "-1"))))
                .all()
                .get();

        startWithFirstWindow();
    }

    @Test
    void aWindowWhoseCommitMarkerIsLostStopsIt() throws Exception {
        startWithFirstWindow().stop();
        loseLastMarkerOf(topic);
        // The abort of this attempt would take the first window along.
        cluster.cutExports.set(1);
        cluster.publish(1, ids(5, 20_000));

        Running running = start(null);

        while (!running.task().isDone() && running.sink().stats().changes() == 0) {
            Thread.sleep(20);
        }
        assertThat(running.sink().stats().changes())
                .as("changes behind the lost window")
                .isZero();
        assertThatItStops(running).hasMessageContainingAll("lost window 0", "partition 0");
    }

    @Test
    void soDoesProgressWhoseMarkerIsLost() throws Exception {
        startWithFirstWindow().stop();
        loseLastMarkerOf(topic + "-progress");

        assertThatItStops(start(null)).hasMessageContainingAll("lost the sink's latest progress", "--from 1");

        loseLastMarkerOf(topic);
        assertThatItStops(start(null)).hasMessageContainingAll("lost window 0", "partition 0");
    }

    private void loseLastMarkerOf(String name) throws Exception {
        // This returns only when the coordinator is done with the last transaction, and so will not write its markers
        // again.
        try (var next = Clients.producer(
                Map.of("bootstrap.servers", broker.bootstrapServers(), "transactional.id", "windlass-sink-" + topic))) {
            next.initTransactions();
        }
        try (LogReader reader = new LogReader(kafka, IsolationLevel.READ_UNCOMMITTED)) {
            broker.truncate(name, reader.end(new TopicPartition(name, 0)) - 1);
        }
    }

    private Running startWithFirstWindow() {
        cluster.publish(0, ids(0, 5));
        Running running = start(0L);
        assertThatTopicHas(Map.of(0L, ids(0, 5)));
        return running;
    }

    private void delete(String name) throws Exception {
        admin.deleteTopics(List.of(name)).all().get();
        while (admin.listTopics().names().get().contains(name)) {
            Thread.sleep(20);
        }
    }

    private TopicDescription described() throws Exception {
        return admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic);
    }

    private void storeProgress(String pattern) throws Exception {
        try (var producer = new KafkaProducer<>(kafka, new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>(
                            topic + "-progress", described().topicId().toString(), pattern.formatted(cluster.id)))
                    .get();
        }
    }

    private Running start(@Nullable Long from) {
        return start(from, cluster);
    }

    private Running start(@Nullable Long from, ModelWindows node) {
        WindlassClient client =
                new WindlassClient(List.of(node.url()), ClientOptions.defaults().withPatience(Duration.ZERO));
        KafkaSink sink = new KafkaSink(new SinkSettings(kafka, topic, from), client);
        FutureTask<Void> task = new FutureTask<>(() -> {
            try (client) {
                sink.run();
                return null;
            }
        });
        Thread.ofPlatform().start(task);
        sinks.add(new Running(sink, task));
        return sinks.getLast();
    }

    private AbstractThrowableAssert<?, ?> assertThatItStops(Running running) {
        sinks.remove(running);
        return assertThatThrownBy(running.task()::get).cause();
    }

    private long progressEnd() throws Exception {
        TopicPartition progress = new TopicPartition(topic + "-progress", 0);
        return admin.listOffsets(Map.of(progress, OffsetSpec.latest()))
                .partitionResult(progress)
                .get()
                .offset();
    }

    /** Reads as a user would. In each partition, a window's changes must be followed by its one end, and that by later windows. */
    private void assertThatTopicHas(Map<Long, List<String>> expected) {
        Map<Long, List<String>> changes = new TreeMap<>();
        List<List<Long>> ends = IntStream.range(0, PARTITIONS)
                .<List<Long>>mapToObj(_ -> new ArrayList<>())
                .toList();
        List<Long> windows = expected.keySet().stream().sorted().toList();
        try (var consumer = readerOf(PARTITIONS)) {
            while (!ends.stream().allMatch(ended -> ended.contains(windows.getLast()))) {
                poll(consumer).forEach(record -> {
                    JsonNode value = JsonMapper.shared().readTree(record.value());
                    long window = value.get("window").asLong();
                    List<Long> ended = ends.get(record.partition());
                    assertThat(window).isEqualTo(windows.get(ended.size()));
                    if (value.get("type").asString().equals("end")) {
                        ended.add(window);
                    } else {
                        assertThat(record.value())
                                .startsWith("{\"type\":\"merge\"")
                                .endsWith("\"label\":\"hub\",\"size\":7}");
                        assertThat(record.key())
                                .isEqualTo(value.get("old_label").asString());
                        changes.computeIfAbsent(window, _ -> new ArrayList<>()).add(record.key());
                    }
                });
            }
        }
        assertThat(changes.keySet()).containsExactlyElementsOf(windows);
        changes.forEach((window, accounts) -> assertThat(
                        accounts.stream().sorted().toList())
                .isEqualTo(expected.getOrDefault(window, List.of()).stream()
                        .sorted()
                        .toList()));
    }

    private KafkaConsumer<String, String> readerOf(int partitions) {
        Map<String, Object> config =
                Map.of("bootstrap.servers", broker.bootstrapServers(), "isolation.level", "read_committed");
        var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
        consumer.assign(IntStream.range(0, partitions)
                .mapToObj(number -> new TopicPartition(topic, number))
                .toList());
        consumer.seekToBeginning(consumer.assignment());
        return consumer;
    }

    /** Throws why a sink has stopped, if one has. */
    private ConsumerRecords<String, String> poll(KafkaConsumer<String, String> consumer) {
        sinks.stream()
                .map(Running::task)
                .filter(task -> task.state() == Future.State.FAILED)
                .forEach(task -> {
                    throw new AssertionError("A sink has stopped", task.exceptionNow());
                });
        return consumer.poll(Duration.ofMillis(50));
    }

    private static List<String> ids(int from, int until) {
        return IntStream.range(from, until).mapToObj(Integer::toString).toList();
    }
}
