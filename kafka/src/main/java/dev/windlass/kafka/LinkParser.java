package dev.windlass.kafka;

import dev.windlass.client.Link;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Reads a record's value. It is called on many threads, and must always give the same link for the same record. */
@FunctionalInterface
public interface LinkParser {
    /**
     * Returns the link.
     *
     * @param timestamp the record's, if it has one
     * @throws IllegalArgumentException with the detail for a dead letter, if the value is not a valid link
     */
    Link parse(byte[] value, @Nullable Long timestamp);

    /** Like {@link #parse(byte[], Long)}, for a whole record. */
    default Link parse(ConsumerRecord<byte[], byte[]> record) {
        if (record.value() == null) {
            throw new IllegalArgumentException("The record has no value");
        }
        return parse(record.value(), record.timestamp() == ConsumerRecord.NO_TIMESTAMP ? null : record.timestamp());
    }
}
