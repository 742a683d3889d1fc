package dev.windlass.kafka.source.delivery;

import dev.windlass.client.CompactLinks;
import dev.windlass.client.Link;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.parsing.CountedLinks;
import dev.windlass.kafka.source.parsing.LetterHeaders;
import dev.windlass.kafka.source.parsing.RecordParser;
import dev.windlass.kafka.source.parsing.RecordParser.Links;
import dev.windlass.kafka.source.parsing.RecordParser.TagChange;
import dev.windlass.kafka.source.time.LinkTimes;
import dev.windlass.kafka.source.time.ShownTimes;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * A record with its links or its change of a tag, or else with the reason that it has neither. A partition sends one batch at a
 * time, so all that can be worked out for a record alone is done here, on other threads.
 *
 * @param fault if the record has links, why the parser has left out some others
 * @param time the time of its links, or {@link LinkTimes#UNKNOWN}
 * @param shownTime how far its links show the partition to have come in time
 * @param sentBytes the most bytes that it takes in a batch, and never 0
 * @param heldBytes the record's size in memory. It is copied here, like the epoch and the timestamp, to spare the one thread that
 *     cuts all batches several cache misses.
 * @param isLetter whether it is a dead letter that is being tried again
 */
public record ParsedRecord(
        ConsumerRecord<byte[], byte[]> record,
        @Nullable CompactLinks links,
        @Nullable TagChange change,
        @Nullable String fault,
        long time,
        long shownTime,
        int sentBytes,
        int epoch,
        long heldBytes,
        long timestamp,
        boolean isLetter) {
    private static final int BYTES_OF_ESCAPED_CHAR = 6;
    private static final long HEAP_PER_HEADER = 100;

    public static ParsedRecord of(ConsumerRecord<byte[], byte[]> record, RecordParser parser) {
        int epoch = Position.after(record).epoch();
        long held = bytesOf(record);
        long timestamp = record.timestamp();
        boolean isLetter = LetterHeaders.isLetter(record);
        try {
            return switch (parser.parse(record)) {
                case Links links -> {
                    CompactLinks encoded = CompactLinks.of(CountedLinks.rest(record, links))
                            .orElseThrow(() -> new IllegalArgumentException("A link is not valid Unicode"));
                    long shown = ShownTimes.timeShownBy(links.time(), record);
                    yield new ParsedRecord(
                            record,
                            encoded,
                            null,
                            links.refusal(),
                            links.time(),
                            shown,
                            encoded.bytes(),
                            epoch,
                            held,
                            timestamp,
                            isLetter);
                }
                case RecordParser.ForOthers _ -> without(record, null);
                case TagChange change -> {
                    int bytes = BYTES_OF_ESCAPED_CHAR * (change.account().length() + 1);
                    yield new ParsedRecord(
                            record,
                            null,
                            change,
                            null,
                            LinkTimes.UNKNOWN,
                            LinkTimes.UNKNOWN,
                            bytes,
                            epoch,
                            held,
                            timestamp,
                            isLetter);
                }
            };
        } catch (IllegalArgumentException e) {
            return without(record, String.valueOf(e.getMessage()));
        }
    }

    private static ParsedRecord without(ConsumerRecord<byte[], byte[]> record, @Nullable String fault) {
        return new ParsedRecord(
                record,
                null,
                null,
                fault,
                LinkTimes.UNKNOWN,
                LinkTimes.UNKNOWN,
                1,
                Position.after(record).epoch(),
                bytesOf(record),
                record.timestamp(),
                LetterHeaders.isLetter(record));
    }

    /** Tells whether it is passed over, with no letter. */
    boolean isForOthers() {
        return links == null && change == null && fault == null;
    }

    public static List<ParsedRecord> of(List<ConsumerRecord<byte[], byte[]>> records, RecordParser parser) {
        return records.stream().map(record -> of(record, parser)).toList();
    }

    public static long bytesOf(ConsumerRecord<byte[], byte[]> record) {
        long bytes = (long) Math.max(0, record.serializedKeySize()) + Math.max(0, record.serializedValueSize());
        // Reading both the key and the value of each header also frees the whole fetch buffer, which the header keeps
        // until then.
        for (Header header : record.headers()) {
            bytes += bytesOf(header);
        }
        return bytes;
    }

    public static long bytesOf(Header header) {
        return HEAP_PER_HEADER + header.key().length() + (header.value() == null ? 0 : header.value().length);
    }

    public int linkCount() {
        return links == null ? 0 : links.count();
    }

    /** Reads its links again, since it keeps them only in the form in which they are sent. */
    List<Link> sentLinks(RecordParser parser) {
        return CountedLinks.rest(record, (Links) parser.parse(record));
    }

    /** Returns its links with another time. */
    CompactLinks linksAt(long otherTime, RecordParser parser) {
        return CompactLinks.of(sentLinks(parser).stream()
                        .map(link -> new Link(link.src(), link.dst(), otherTime, link.kind()))
                        .toList())
                .orElseThrow();
    }
}
