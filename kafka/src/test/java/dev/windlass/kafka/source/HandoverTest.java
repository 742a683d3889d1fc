package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** What decides a letter or a hold outlasts the source that found it. */
class HandoverTest extends SourceFixture {
    @Test
    void theLastBatchsRejectionsOutlastItsRecords() throws Exception {
        cluster.closeBefore(1);
        produce(0, 0, 1, 1_000);
        produce(0, 1, 2, 0);
        producer.send(new ProducerRecord<>(topic, 0, null, "junk")).get();
        crashAt(3);
        admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(3)))
                .all()
                .get();

        commit(0, "");
        readUpTo(3);

        assertThat(deadLetters((int) letterCount())).endsWith("late " + topic + "/0/1 ", "invalid " + topic + "/0/2 ");
    }

    @Test
    void aCommittedBatchThatCannotBeRepeatedGetsNoLetters() throws Exception {
        produce(0, 0, 100, 0);
        crashAt(100);
        cluster.maxBodyBytes = 500;
        produce(0, 100, 101, 0);
        readUpTo(101);

        commit(0, "");
        readUpTo(101);

        assertThat(letterCount()).isZero();
        assertThat(cluster.accepted()).isEqualTo(ids(101));
    }

    @Test
    void aHoldEndsAlthoughNoSourceLivesThatLong() throws Exception {
        Duration life = Duration.ofSeconds(2);
        try (KafkaProducer<String, String> _ = openTransactionWith(link(9, 500))) {
            for (int id = 0; id < 40 && cluster.firstOpenWindow() == 0; id += 2) {
                long read = id + 2L;
                produce(0, id, id + 2, 5_000);
                Running running = start(Duration.ZERO, life.multipliedBy(3));
                await(() -> committedOffsets() == read);
                Thread.sleep(life);
                running.stop();
            }
        }

        assertThat(cluster.firstOpenWindow()).isEqualTo(5);
    }

    @Test
    void anAddedPartitionHasItsLinksRestampedFromTheGroupsBeginning() throws Exception {
        restamps = true;
        cluster.closeBefore(1);
        produce(0, 0, 1, 1_000);
        readUpTo(1);
        cluster.closeBefore(5);
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(PARTITIONS + 1)))
                .all()
                .get();
        producer.send(new ProducerRecord<>(topic, PARTITIONS, null, link(1, 1_000)))
                .get();
        produce(PARTITIONS, 2, 3, 0);

        readUpTo(3);

        assertThat(cluster.accepted()).isEqualTo(ids(2));
    }

    @Test
    void windowsStopWaitingForADeletedTopicOnceTheNewOneIsRead() throws Exception {
        produce(0, 0, 1, 0);
        readUpTo(1);
        producer.close();
        admin.deleteTopics(List.of(topic)).all().get();
        await(() -> committedOffsets() == 0);
        createTopicAndProducer();
        produce(0, 1, 3, 0);

        readUpTo(2);

        assertThat(cluster.holds()).containsExactly(commits().writerName());
    }

    @Test
    void aPartitionThatWasAddedBeforeTheOffsetsWereLostIsReadFromItsStart() throws Exception {
        produce(0, 0, 1, 0);
        readUpTo(1);
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(PARTITIONS + 1)))
                .all()
                .get();
        producer.send(new ProducerRecord<>(topic, PARTITIONS, null, link(1, 0))).get();
        admin.deleteConsumerGroups(List.of(group)).all().get();
        from = OffsetSpec.latest();

        readUpTo(2);

        assertThat(cluster.accepted()).isEqualTo(ids(2));
    }

    /** Ends a source that has committed an offset, and lets it store nothing more. */
    private void crashAt(long offset) throws Exception {
        Running running = start(NEVER, NEVER);
        await(() -> committedOffsets() == offset);
        cluster.isDown = true;
        running.stop();
        cluster.isDown = false;
    }
}
