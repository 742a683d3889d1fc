package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.IntFunction;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

class CompressedBacklogTest extends SourceFixture {
    @Test
    void aPartitionTakesNoMoreThanItsShareOfTheHeap() throws Exception {
        assertThatFewAreHeld(id -> new ProducerRecord<>(topic, 0, null, link(id, 0) + " ".repeat(1_000)));
    }

    @Test
    void headersCountTowardsThatShare() throws Exception {
        assertThatFewAreHeld(id -> {
            ProducerRecord<String, String> record = new ProducerRecord<>(topic, 0, null, link(id, 0));
            record.headers().add("trace", new byte[1_000]);
            return record;
        });
    }

    /** The share has room for about 500 of these records. The first batch shows how many the source holds. */
    private void assertThatFewAreHeld(IntFunction<ProducerRecord<String, String>> records) throws Exception {
        heapBytes = 12 << 20;
        Map<String, Object> config = Map.of(
                "bootstrap.servers",
                broker.bootstrapServers(),
                "compression.type",
                "gzip",
                "batch.size",
                200_000,
                "linger.ms",
                10_000);
        try (var compressing = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
            for (int id = 0; id < 6_000; id++) {
                var _ = compressing.send(records.apply(id));
            }
        }
        cluster.losesReply = () -> true;

        start(NEVER, NEVER);

        await(() -> !cluster.accepted().isEmpty());
        assertThat(cluster.accepted().size()).as("the records held at once").isLessThan(1_000);
        cluster.losesReply = () -> false;
        await(() -> committedOffsets() == 6_000);
        assertThat(cluster.accepted()).isEqualTo(ids(6_000));
    }
}
