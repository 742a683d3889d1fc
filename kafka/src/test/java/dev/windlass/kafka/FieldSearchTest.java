package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Link;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A source sends no link without a kind until it knows that it looks for kinds in the right field. */
class FieldSearchTest extends SourceFixture {
    private record Kinds(NamedField field) implements LinkParser {
        Kinds() {
            this(new NamedField("--kind", "kind"));
        }

        @Override
        public List<Link> parse(byte[] value, @Nullable Long timestamp) {
            List<Link> links = SourceFixture.parse(value, timestamp);
            if (links.getFirst().kind() != null) {
                field.noteSeen();
            }
            field.requireSeen();
            return links;
        }

        @Override
        public List<NamedField> namedFields() {
            return List.of(field);
        }
    }

    @Test
    void aRunningSourceStopsAtRecordsThatAllLackTheFieldAndLosesNone() throws Exception {
        parser = new Kinds();
        Running running = start(NEVER, NEVER);
        await(() -> running.source().stats().partitions() == PARTITIONS);
        produce(0, 0, 3, 0);

        assertThatItStops(running).hasMessageContainingAll("'kind' of --kind", "--rare-fields");

        assertThat(cluster.accepted()).isEmpty();
        parser = SourceFixture::parse;
        readUpTo(3);
        assertThat(cluster.accepted()).isEqualTo(ids(3));
    }

    @Test
    void recordsThatAParserExcusesAreCountedOverAllPartitions() throws Exception {
        NamedField field = new NamedField("--link", "crad");
        parser = new LinkParser() {
            @Override
            public List<Link> parse(byte[] value, @Nullable Long timestamp) {
                return SourceFixture.parse(value, timestamp);
            }

            @Override
            public List<NamedField> namedFields() {
                return List.of(field);
            }
        };
        for (int partition = 0; partition < PARTITIONS; partition++) {
            produce(partition, 0, 400, 0);
        }

        assertThatItStops(start(NEVER, NEVER)).hasMessageContaining("'crad' of --link");

        assertThat(cluster.accepted()).isEmpty();
    }

    @Test
    void oneRecordInAnyPartitionIsProofForGood() throws Exception {
        produce(0, 0, 2, 0);
        producer.send(new ProducerRecord<>(topic, 2, null, link(2, 0).replace("}", ", \"kind\": \"card\"}")))
                .get();
        parser = new Kinds();
        readUpTo(3);
        admin.deleteRecords(Map.of(new TopicPartition(topic, 2), RecordsToDelete.beforeOffset(1)))
                .all()
                .get();
        produce(0, 3, 4, 0);

        parser = new Kinds();
        readUpTo(4);

        assertThat(cluster.accepted()).containsExactlyInAnyOrderElementsOf(ids(4));
    }
}
