package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.kafka.Broker;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.brokers.LogProbe;
import dev.windlass.kafka.source.brokers.SourceTopic;
import dev.windlass.kafka.source.delivery.Commits;
import dev.windlass.kafka.source.delivery.Rejections;
import dev.windlass.kafka.source.time.PartitionSighting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A second broker follows the topic's partitions, and alone has the dead letters. It is the one that fails. */
@Tag("own-cores")
class FailedBrokerTest extends SourceFixture {
    @AutoClose
    static Broker second;

    @BeforeAll
    static void addBroker() throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", broker.bootstrapServers()))) {
            // This creates the topic of the groups' offsets while it can only go to the broker that stays up.
            admin.listConsumerGroupOffsets("any").all().get();
        }
        second = new Broker(2, broker);
    }

    @Override
    List<NewTopic> newTopics() {
        second.start();
        List<Integer> both = List.of(broker.id(), second.id());
        return List.of(
                new NewTopic(topic, Map.of(0, both, 1, both)),
                new NewTopic(topic + "-rejected", Map.of(0, List.of(second.id()))));
    }

    @Test
    void linksGoOnWithoutTheDeadLetterTopicAndASuccessorWritesTheLetters() throws Exception {
        produce(0, 0, 2, 5_000);
        Running first = start(Duration.ZERO, NEVER);
        await(() -> cluster.firstOpenWindow() == 5);
        second.stop();
        String late = link(100, 4_000);

        producer.send(new ProducerRecord<>(topic, 0, null, "not json")).get();
        produce(0, 2, 4, 6_000);
        await(() -> cluster.firstOpenWindow() == 6);
        producer.send(new ProducerRecord<>(topic, 0, null, late)).get();
        produce(0, 4, 6, 7_000);
        await(() -> cluster.firstOpenWindow() == 7);
        first.stop();
        assertThat(committedOffsets()).isEqualTo(2);

        start(Duration.ZERO, NEVER);
        second.start();

        await(() -> committedOffsets() == 8);
        assertThat(cluster.accepted()).isEqualTo(ids(6));
        assertThat(deadLetters(2)).containsOnly("invalid " + topic + "/0/2 not json", "late " + topic + "/0/5 " + late);
    }

    @Test
    void aSuccessorGivesNoCountedLinkALetterAfterManyRunsOfRejectedOnes() throws Exception {
        int runs = 3 * Rejections.SPANS_PER_PAGE;
        cluster.closeBefore(5);
        Running first = start(NEVER, NEVER);
        await(() -> first.source().stats().partitions() == 2);
        second.stop();
        for (int run = 0; run < runs; run++) {
            produce(0, run, run + 1, 5_000);
            produce(0, -1, 0, 4_000);
        }
        await(() -> first.source().stats().records().getOrDefault("late", 0L) == runs);
        first.stop();

        start(NEVER, NEVER);
        second.start();

        await(() -> committedOffsets() == 2L * runs);
        assertThat(deadLetters(runs))
                .allMatch(letter -> letter.startsWith("late ") && letter.endsWith(link(-1, 4_000)));
    }

    @Test
    void aPartitionWithTooFewReplicasForAWriteHoldsItsWindow() throws Exception {
        requireBothReplicas();
        live = true;
        grace = Duration.ofSeconds(2);
        long started = System.currentTimeMillis();
        start(Duration.ZERO, NEVER);
        await(() -> cluster.firstOpenWindow() > started / ModelCluster.WINDOW_MILLIS);
        second.stop();
        long refusedAt = System.currentTimeMillis() + grace.toMillis();

        Thread.sleep(3 * grace.toMillis());

        assertThat(cluster.firstOpenWindow()).isLessThanOrEqualTo(refusedAt / ModelCluster.WINDOW_MILLIS);
    }

    @Test
    void oneThatLacksAReplicaButTakesWritesShowsNoFailure() throws Exception {
        second.stop();
        try (SourceTopic topics = new SourceTopic(settings(NEVER, NEVER))) {
            produce(0, 0, 1, 0);

            assertThat(topics.sightings(topics.prepare(cluster.id)))
                    .hasSize(2)
                    .noneMatch(PartitionSighting::refusesWrites);
        }
    }

    private void requireBothReplicas() throws Exception {
        admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, topic),
                        List.of(new AlterConfigOp(
                                new ConfigEntry("min.insync.replicas", "2"), AlterConfigOp.OpType.SET))))
                .all()
                .get();
    }

    /** With too few replicas in sync, the high watermark stands still as it does behind a follower that has crashed. */
    @Test
    void recordsPastTheHighWatermarkAreNoticed() throws Exception {
        produce(0, 0, 2, 5_000);
        readUpTo(2);
        second.stop();
        requireBothReplicas();
        SourceSettings settings = settings(NEVER, NEVER);
        try (SourceTopic topics = new SourceTopic(settings);
                KafkaProducer<String, String> hasty = new KafkaProducer<>(
                        Map.of("bootstrap.servers", broker.bootstrapServers(), "acks", "1"),
                        new StringSerializer(),
                        new StringSerializer())) {
            Commits commits = topics.prepare(cluster.id);
            try (LogProbe probe = new LogProbe(settings, topics, commits)) {
                await(() -> probe.withHiddenRecords(topics.sightings(commits)).stream()
                        .anyMatch(sighting -> sighting.partition() == 0 && sighting.isCaughtUp()));

                hasty.send(new ProducerRecord<>(topic, 0, null, link(2, 5_000))).get();

                assertThat(probe.withHiddenRecords(topics.sightings(commits)))
                        .filteredOn(sighting -> sighting.partition() == 0)
                        .singleElement()
                        .matches(sighting -> !sighting.isCaughtUp());
            }
        }
    }
}
