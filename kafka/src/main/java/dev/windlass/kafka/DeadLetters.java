package dev.windlass.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Writes rejected records to the dead-letter topic, with their reason and origin in headers. For any thread. */
final class DeadLetters implements AutoCloseable {
    /** A record near Kafka's limit would not fit with the headers added, and would block its partition for good. */
    private static final int MAX_PART_BYTES = 256 << 10;

    private final Producer<byte[], byte[]> producer;
    private final String topic;

    DeadLetters(SourceSettings settings) {
        producer = new KafkaProducer<>(settings.kafka(), new ByteArraySerializer(), new ByteArraySerializer());
        topic = settings.deadLetterTopic();
    }

    /** Starts a write. The record's offset must not be committed before it has succeeded. */
    Future<?> write(ConsumerRecord<byte[], byte[]> record, String reason, String detail) {
        ProducerRecord<byte[], byte[]> letter =
                new ProducerRecord<>(topic, clipped(record.key()), clipped(record.value()));
        String origin = record.topic() + "/" + record.partition() + "/" + record.offset();
        letter.headers()
                .add("windlass-reason", reason.getBytes(UTF_8))
                .add("windlass-detail", detail.getBytes(UTF_8))
                .add("windlass-origin", origin.getBytes(UTF_8));
        return producer.send(letter);
    }

    private static byte @Nullable [] clipped(byte @Nullable [] part) {
        return part == null || part.length <= MAX_PART_BYTES ? part : Arrays.copyOf(part, MAX_PART_BYTES);
    }

    @Override
    public void close() {
        // Whatever is still unwritten belongs to offsets that are not committed.
        producer.close(Duration.ZERO);
    }
}
