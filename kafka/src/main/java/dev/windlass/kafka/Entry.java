package dev.windlass.kafka;

import dev.windlass.client.Link;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** A record with its link, or else with the reason that it has none. */
record Entry(
        ConsumerRecord<byte[], byte[]> record, @Nullable Link link, String fault) {
    static Entry of(ConsumerRecord<byte[], byte[]> record, LinkParser parser) {
        try {
            return new Entry(record, parser.parse(record), "");
        } catch (IllegalArgumentException e) {
            return new Entry(record, null, String.valueOf(e.getMessage()));
        }
    }

    static List<Entry> of(List<ConsumerRecord<byte[], byte[]>> records, LinkParser parser) {
        return records.stream().map(record -> of(record, parser)).toList();
    }

    static long bytesOf(ConsumerRecord<byte[], byte[]> record) {
        return (long) Math.max(0, record.serializedKeySize()) + Math.max(0, record.serializedValueSize());
    }
}
