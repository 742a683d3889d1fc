package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.kafka.Broker;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Brokers A and B hold the partition, and lead it in turn without having caught up with each other. A third has the
 * controller and the group. Every record that is in the log at the end, or that the source fetched before, counts once.
 */
class UncleanElectionTest extends SourceFixture {
    @AutoClose
    static Broker brokerA;

    @AutoClose
    static Broker brokerB;

    @BeforeAll
    static void addBrokers() throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", broker.bootstrapServers()))) {
            // This creates the topic of the groups' offsets while it can only go to the broker that stays up.
            admin.listConsumerGroupOffsets("any").all().get();
        }
        brokerA = new Broker(2, broker);
        brokerB = new Broker(3, broker);
    }

    @Override
    List<NewTopic> newTopics() {
        changesABatch = true;
        brokerA.start();
        brokerB.start();
        return List.of(
                new NewTopic(topic, Map.of(0, List.of(brokerA.id(), brokerB.id()))),
                new NewTopic(topic + "-rejected", Map.of(0, List.of(broker.id()))));
    }

    /** The source is full after 20 of these records, when Kafka's client has already fetched the next four from A. */
    @Test
    void recordsThatTheClientKeptFromTheOldLeaderDoNotHideTheNewOnes() throws Exception {
        produceLarge(0, 22);
        brokerB.stop();
        produceLarge(22, 24);
        cluster.losesReply = () -> true;
        start(NEVER, NEVER);
        await(() -> !cluster.accepted().isEmpty());
        Thread.sleep(1_000);

        replace(brokerA, brokerB);
        produce(0, 24, 30, 0);
        // The client learns of the new leader within its metadata's age, and finds nothing wrong with its position.
        Thread.sleep(2_500);
        cluster.losesReply = () -> false;

        await(() -> cluster.accepted().contains("29") && committedOffsets() == 28);
        assertThat(cluster.accepted())
                .doesNotHaveDuplicates()
                .containsAll(ids(22))
                .containsAll(ids(30).subList(24, 30));
    }

    @Test
    void aLogThatReturnsToAnEarlierEpochIsReadFromItsFirstUnreadRecord() throws Exception {
        produce(0, 0, 100, 0);
        brokerB.stop();
        produce(0, 100, 150, 0);
        readUpTo(150);
        produce(0, 150, 400, 0);
        replace(brokerA, brokerB);
        produce(0, 400, 600, 0);
        start(NEVER, NEVER);
        await(() -> committedOffsets() == 300);

        replace(brokerB, brokerA);

        await(() -> committedOffsets() == 400);
        assertThat(cluster.accepted()).containsExactlyInAnyOrderElementsOf(ids(600));
    }

    /** No record arrives that could show the change, and the offsets say that the source has caught up. */
    @Test
    void aLogOfTheSameLengthIsRead() throws Exception {
        brokerB.stop();
        produce(0, 0, 100, 0);
        replace(brokerA, brokerB);
        produce(0, 100, 200, 0);
        start(NEVER, NEVER);
        await(() -> committedOffsets() == 100);

        replace(brokerB, brokerA);

        await(() -> cluster.accepted().size() == 200);
        assertThat(cluster.accepted()).containsExactlyInAnyOrderElementsOf(ids(200));
    }

    @Test
    void anUnfinishedBatchIsNotConfusedWithAnEarlierEpochAndCountsOnceWhenItComesBack() throws Exception {
        produce(0, 0, 100, 0);
        readUpTo(100);
        brokerB.stop();
        produce(0, 100, 250, 0);
        replace(brokerA, brokerB);
        produce(0, 250, 350, 0);
        leaveUnfinished(200);

        replace(brokerB, brokerA);
        readUpTo(250);

        assertThat(cluster.accepted()).containsExactlyInAnyOrderElementsOf(ids(350));

        replace(brokerA, brokerB);
        readUpTo(200);

        assertThat(cluster.accepted()).containsExactlyInAnyOrderElementsOf(ids(350));
    }

    @Test
    void recordsThatWereReadAndLostAndComeBackCountOnce() throws Exception {
        produce(0, 0, 100, 0);
        brokerB.stop();
        produce(0, 100, 400, 0);
        start(NEVER, NEVER);
        await(() -> committedOffsets() == 400);
        replace(brokerA, brokerB);
        produce(0, 400, 450, 0);
        await(() -> committedOffsets() == 150);

        replace(brokerB, brokerA);
        produce(0, 450, 460, 0);

        await(() -> committedOffsets() == 410);
        assertThat(cluster.accepted()).containsExactlyInAnyOrderElementsOf(ids(460));
        assertThat(sources.getFirst().source().stats().losses()).isEqualTo(2);
    }

    private void produceLarge(int fromId, int toId) throws Exception {
        String padding = " ".repeat(900_000);
        for (int id = fromId; id < toId; id++) {
            producer.send(new ProducerRecord<>(topic, 0, null, link(id, 0) + padding))
                    .get();
        }
    }

    /** Makes a stopped broker the leader, with the log that it had when it stopped. */
    private void replace(Broker leader, Broker successor) throws Exception {
        leader.stop();
        successor.start();
        await(() -> {
            try {
                admin.electLeaders(ElectionType.UNCLEAN, Set.of(new TopicPartition(topic, 0)))
                        .partitions()
                        .get();
                Node elected = partition().leader();
                return elected != null && elected.id() == successor.id();
            } catch (ExecutionException e) {
                assertThat(e).cause().isInstanceOf(RetriableException.class);
                return false;
            }
        });
        // The new leader has never heard of the old producer's latest sequence numbers.
        producer.close();
        createProducer();
    }

    private TopicPartitionInfo partition() throws Exception {
        return admin.describeTopics(List.of(topic))
                .allTopicNames()
                .get()
                .values()
                .iterator()
                .next()
                .partitions()
                .getFirst();
    }
}
