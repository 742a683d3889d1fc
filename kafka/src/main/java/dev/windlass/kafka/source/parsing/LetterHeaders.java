package dev.windlass.kafka.source.parsing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** The headers of a dead letter that matter when it is read again as a record. {@link CountedLinks} describes one more. */
public final class LetterHeaders {
    /**
     * The header with the original record's timestamp. If the letter had that as its own timestamp, the topic's retention could
     * delete it at once.
     */
    public static final String TIMESTAMP = "windlass-timestamp";

    public static final String REASON = "windlass-reason";

    /** The reason in the dead letter of a record some of whose links were accepted. */
    public static final String PARTIAL = "partial";

    /** The header with the original record's topic, partition and offset. */
    public static final String ORIGIN = "windlass-origin";

    /** The header with the group that rejected the record. Other groups that read the topic have had their own verdicts. */
    public static final String GROUP = "windlass-group";

    /** The header with the id of the cluster whose verdict the letter tells. */
    public static final String CLUSTER = "windlass-cluster";

    /** The header with a checksum of the original record's value, which shows whether somebody has corrected the letter. */
    public static final String CHECKSUM = "windlass-checksum";

    private LetterHeaders() {}

    /** Tells whether a record is a dead letter that is being tried again. */
    public static boolean isLetter(ConsumerRecord<?, ?> record) {
        return record.headers().lastHeader(REASON) != null;
    }

    public static String checksumOf(byte @Nullable [] value) {
        CRC32C checksum = new CRC32C();
        if (value != null) {
            checksum.update(value);
        }
        return Long.toHexString(checksum.getValue());
    }

    public static Optional<String> textOf(ConsumerRecord<?, ?> record, String name) {
        return Optional.ofNullable(record.headers().lastHeader(name))
                .map(Header::value)
                .map(value -> new String(value, UTF_8));
    }
}
