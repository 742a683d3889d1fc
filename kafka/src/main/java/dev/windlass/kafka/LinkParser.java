package dev.windlass.kafka;

import dev.windlass.client.Link;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Reads the links in a record's value. */
@FunctionalInterface
public interface LinkParser extends RecordParser {
    /** Returns one link or more, all of the same time. The timestamp is the record's, if it has one. */
    List<Link> parse(byte[] value, @Nullable Long timestamp);

    @Override
    default Content parse(ConsumerRecord<byte[], byte[]> record) {
        return new Links(parse(valueOf(record), timestampOf(record)));
    }

    static byte[] valueOf(ConsumerRecord<byte[], byte[]> record) {
        if (record.value() == null) {
            throw new IllegalArgumentException("The record has no value");
        }
        return record.value();
    }

    static @Nullable Long timestampOf(ConsumerRecord<?, ?> record) {
        return record.timestamp() == ConsumerRecord.NO_TIMESTAMP ? null : record.timestamp();
    }
}
