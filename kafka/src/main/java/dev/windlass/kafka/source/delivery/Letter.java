package dev.windlass.kafka.source.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.kafka.source.parsing.CountedLinks;
import dev.windlass.kafka.source.parsing.LetterHeaders;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A dead letter: a record, and why it is not in the cluster. If some of its links are, {@code counted} lists them as
 * {@link CountedLinks}.
 *
 * @param cause its reason, perhaps with a slash and a finer word. The cluster stores only this, so it must be enough to write the letter
 *     again.
 */
public record Letter(
        ConsumerRecord<byte[], byte[]> record,
        String cause,
        String detail,
        @Nullable String counted) {
    public static final String INVALID = "invalid";
    public static final String LATE = "late";

    /** Any of the record's links may count or not. */
    public static final String UNCONFIRMED = "unconfirmed";

    /** A retraction removes all the record's links, which the backed-up cluster may have kept. */
    public static final String REMOVED = UNCONFIRMED + "/removed";

    /** All the record's links count, but may have had another time in the backed-up cluster. */
    public static final String COUNTS = UNCONFIRMED + "/counts";

    /** The record had its verdict before the backup. */
    public static final String BACKED_UP = LATE + "/backed-up";

    /** A letter with one of these causes would count links twice if it were tried again without naming them. */
    private static final Set<String> WITH_COUNTED_LINKS = Set.of(LetterHeaders.PARTIAL, UNCONFIRMED, COUNTS, BACKED_UP);

    public Letter(ConsumerRecord<byte[], byte[]> record, String cause, String detail) {
        this(
                record,
                cause,
                detail,
                WITH_COUNTED_LINKS.contains(cause)
                        ? CountedLinks.UNKNOWN
                        : CountedLinks.in(record).orElse(null));
    }

    public static String reasonOf(String cause) {
        int slash = cause.indexOf('/');
        return slash < 0 ? cause : cause.substring(0, slash);
    }

    /** Returns what the letter's header gives as its reason. */
    public String reason() {
        return reasonOf(cause);
    }

    /**
     * Returns the dead letter for a record that Kafka has already deleted. It has a key and an empty value, so that a compacted
     * topic accepts and keeps it.
     */
    public static Letter removed(TopicPartition partition, long offset, String cause) {
        byte[] key = (partition + "@" + offset).getBytes(UTF_8);
        return new Letter(
                new ConsumerRecord<>(partition.topic(), partition.partition(), offset, key, new byte[0]),
                cause,
                "Kafka removed the record before its dead letter could be written");
    }

    public String origin() {
        return record.topic() + "/" + record.partition() + "/" + record.offset();
    }
}
