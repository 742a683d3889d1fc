package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.ClientOptions;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.Broker;
import dev.windlass.kafka.SourceStats.Dependency;
import dev.windlass.kafka.source.brokers.SourceTopic;
import dev.windlass.kafka.source.delivery.Commits;
import dev.windlass.kafka.source.delivery.LastingKeys;
import dev.windlass.kafka.source.time.PartitionSighting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** Failures of Kafka that the topic's own partitions do not show. */
class BrokerOutagesTest extends SourceFixture {
    @Test
    void theGroupsWriterIsRenewedWhileNoBrokerAnswers() throws Exception {
        produce(0, 0, 1, 0);
        start(Duration.ZERO, NEVER);
        await(() -> committedOffsets() == 1);

        broker.stop();
        try {
            long before = cluster.marks.get();
            await(() -> cluster.marks.get() >= before + 3);
        } finally {
            broker.start();
        }
    }

    @Test
    void soIsItByASourceThatStartsMeanwhile() throws Exception {
        produce(0, 0, 1, 0);
        Running first = start(Duration.ZERO, NEVER);
        await(() -> committedOffsets() == 1);
        first.stop();

        broker.stop();
        try {
            long before = cluster.marks.get();
            KafkaSource second = start(Duration.ZERO, NEVER).source();
            await(() -> second.stats().waitingFor().contains(Dependency.KAFKA));
            assertThat(cluster.marks.get()).as("the marks since the restart").isGreaterThan(before);
            await(() -> cluster.marks.get() >= before + 3);
        } finally {
            broker.start();
        }
    }

    @Test
    void aSourceThatStartsInAnOutageWaitsForTheProducersAfterIt() throws Exception {
        live = true;
        broker.stop();
        try {
            KafkaSource source = start(Duration.ZERO, NEVER).source();
            await(() -> source.stats().waitingFor().contains(Dependency.KAFKA));
        } finally {
            cluster.isUnsure = true;
            broker.start();
        }
        assertThatProducersAreWaitedFor(() -> cluster.isUnsure = false);
    }

    @Test
    void soDoesOneThatStartsAfterAStoredOutage() throws Exception {
        live = true;
        String key = outageKey();
        try (WindlassClient client = new WindlassClient(List.of(cluster.url()), ClientOptions.defaults())) {
            new LastingKeys(client, commits(), /* tag= */ null).offer(key, new Turn(1, "down"));

            assertThatProducersAreWaitedFor(() -> start(Duration.ZERO, NEVER));

            await(() -> client.turnOf(key).memo().equals("over"));
        }
    }

    @Test
    void aRunningSourceStoresAnOutageForTheNextOne() throws Exception {
        produce(0, 0, 1, 0);
        start(Duration.ZERO, NEVER);
        await(() -> committedOffsets() == 1);
        String key = outageKey();

        broker.stop();
        try (WindlassClient client = new WindlassClient(List.of(cluster.url()), ClientOptions.defaults())) {
            await(() -> client.turnOf(key).memo().equals("down"));
        } finally {
            broker.start();
        }
    }

    private String outageKey() throws Exception {
        return LastingKeys.prefixOf(commits().topicId(), group) + "outage";
    }

    /** The topic is empty, so no leader epoch shows the outage. A slow machine can only make the wait longer. */
    private void assertThatProducersAreWaitedFor(Runnable goOn) throws Exception {
        try (SourceTopic topics = new SourceTopic(settings(NEVER, NEVER))) {
            Commits commits = topics.prepare(cluster.id);
            await(() -> topics.sightings(commits).stream().allMatch(sighting -> sighting.end() != null));
        }
        long back = System.currentTimeMillis();
        goOn.run();
        await(() -> cluster.firstOpenWindow() > back / ModelCluster.WINDOW_MILLIS);
        assertThat(System.currentTimeMillis() - back).isGreaterThan(29_000);
    }

    @Test
    void anotherBrokersFailureHoldsUpATopicOnceItHasHadATransaction() throws Exception {
        // Kafka's own topics are created while they can only go to the broker that stays up.
        admin.listConsumerGroupOffsets(group).all().get();
        try (var transactional = transactionalProducer();
                SourceTopic topics = new SourceTopic(settings(NEVER, NEVER))) {
            transactional.initTransactions();
            Commits commits = topics.prepare(cluster.id);
            try (Broker other = new Broker(2, broker)) {
                assertThat(showsFailureOf(other, topics, commits)).isFalse();

                commitALink(transactional);

                // The source learns of the transaction a moment later.
                await(() -> showsFailureOf(other, topics, commits));
                await(() -> !showsFailure(topics, commits));
            }
        }
    }

    @Test
    void soDoesThatOfOneWhichHasNeverAnsweredThisSource() throws Exception {
        admin.listConsumerGroupOffsets(group).all().get();
        try (var transactional = transactionalProducer();
                SourceTopic topics = new SourceTopic(settings(NEVER, NEVER))) {
            transactional.initTransactions();
            commitALink(transactional);
            Commits commits = topics.prepare(cluster.id);
            try (var _ = new Broker(3, broker, /* isReachable= */ false)) {
                await(() -> showsFailure(topics, commits));
            }
        }
    }

    private KafkaProducer<String, String> transactionalProducer() {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", broker.bootstrapServers(), "transactional.id", topic),
                new StringSerializer(),
                new StringSerializer());
    }

    private void commitALink(KafkaProducer<String, String> transactional) throws Exception {
        transactional.beginTransaction();
        transactional.send(new ProducerRecord<>(topic, 0, null, link(0, 0))).get();
        transactional.commitTransaction();
    }

    private boolean showsFailureOf(Broker other, SourceTopic topics, Commits commits) throws Exception {
        other.start();
        await(() -> admin.describeCluster().nodes().get().size() == 2);
        await(() -> !showsFailure(topics, commits));
        other.stop();
        return showsFailure(topics, commits);
    }

    private static boolean showsFailure(SourceTopic topics, Commits commits) throws InterruptedException {
        return topics.sightings(commits).stream().anyMatch(PartitionSighting::refusesWrites);
    }
}
