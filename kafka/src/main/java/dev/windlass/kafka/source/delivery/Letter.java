package dev.windlass.kafka.source.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.kafka.source.parsing.CountedLinks;
import dev.windlass.kafka.source.parsing.LetterHeaders;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A dead letter: a record, and why it is not in the cluster. If some of its links are, {@code counted} lists them as
 * {@link CountedLinks}.
 */
public record Letter(
        ConsumerRecord<byte[], byte[]> record,
        String reason,
        String detail,
        @Nullable String counted) {
    public static final String INVALID = "invalid";
    public static final String UNCONFIRMED = "unconfirmed";

    public Letter(ConsumerRecord<byte[], byte[]> record, String reason, String detail) {
        this(
                record,
                reason,
                detail,
                reason.equals(LetterHeaders.PARTIAL)
                        ? CountedLinks.UNKNOWN
                        : CountedLinks.in(record).orElse(null));
    }

    /**
     * Returns the dead letter for a record that Kafka has already deleted. It has a key and an empty value, so that a compacted
     * topic accepts and keeps it.
     */
    public static Letter removed(TopicPartition partition, long offset, String reason) {
        byte[] key = (partition + "@" + offset).getBytes(UTF_8);
        return new Letter(
                new ConsumerRecord<>(partition.topic(), partition.partition(), offset, key, new byte[0]),
                reason,
                "Kafka removed the record before its dead letter could be written");
    }

    public String origin() {
        return record.topic() + "/" + record.partition() + "/" + record.offset();
    }
}
