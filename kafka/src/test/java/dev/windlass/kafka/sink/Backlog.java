package dev.windlass.kafka.sink;

import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * An interceptor that watches how many records wait inside producers. Consumers get the same settings, so it must be valid for them
 * too.
 */
public final class Backlog implements ProducerInterceptor<byte[], byte[]>, ConsumerInterceptor<byte[], byte[]> {
    /** The most by which the waiting records have outnumbered those that Kafka had taken. */
    static final AtomicLong LARGEST_EXCESS = new AtomicLong();

    private final AtomicLong sent = new AtomicLong();
    private final AtomicLong taken = new AtomicLong();

    @Override
    public ProducerRecord<byte[], byte[]> onSend(ProducerRecord<byte[], byte[]> record) {
        long waiting = sent.incrementAndGet() - taken.get();
        LARGEST_EXCESS.accumulateAndGet(waiting - taken.get(), Math::max);
        return record;
    }

    @Override
    public void onAcknowledgement(RecordMetadata stored, Exception failure) {
        taken.incrementAndGet();
    }

    @Override
    public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> records) {
        return records;
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
}
