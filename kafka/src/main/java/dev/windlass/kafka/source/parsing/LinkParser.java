package dev.windlass.kafka.source.parsing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.client.Link;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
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

    /** Returns a record's timestamp. For a dead letter that is tried again, that is the timestamp of the original record. */
    static @Nullable Long timestampOf(ConsumerRecord<?, ?> record) {
        Header original = record.headers().lastHeader(LetterHeaders.TIMESTAMP);
        if (original != null && original.value() != null) {
            String text = new String(original.value(), UTF_8);
            if (!text.matches("[0-9]{1,18}")) {
                throw new IllegalArgumentException(
                        "The header " + LetterHeaders.TIMESTAMP + " is not a number of milliseconds");
            }
            return Long.valueOf(text);
        }
        return record.timestamp() == ConsumerRecord.NO_TIMESTAMP ? null : record.timestamp();
    }
}
