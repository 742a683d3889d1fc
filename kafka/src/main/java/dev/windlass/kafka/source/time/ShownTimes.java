package dev.windlass.kafka.source.time;

import dev.windlass.kafka.source.parsing.RecordParser;
import java.time.Duration;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Tells what an undelivered record shows of its partition's time.
 *
 * @param openFromMillis links before this are late already
 * @param nowMillis links after this show nothing
 */
public record ShownTimes(RecordParser parser, long openFromMillis, long nowMillis) {
    /** A timestamp further before its link, such as 0 or one in seconds, does not tell when the record was written. */
    private static final long MAX_CLOCK_LEAD_MILLIS = Duration.ofDays(1).toMillis();

    /** A link from after its record was written comes from a fast clock, and says nothing of the records behind it. */
    public static long timeShownBy(long time, ConsumerRecord<?, ?> origin) {
        long written = origin.timestamp();
        boolean isKnown = written != ConsumerRecord.NO_TIMESTAMP && time - MAX_CLOCK_LEAD_MILLIS <= written;
        return isKnown ? Math.min(time, written) : time;
    }

    OptionalLong of(ConsumerRecord<byte[], byte[]> record) {
        try {
            if (!(parser.parse(record) instanceof RecordParser.Links links)) {
                return OptionalLong.empty();
            }
            long shown = timeShownBy(links.time(), record);
            // A link that is not late must not pass for one by its timestamp.
            long time = links.time() >= openFromMillis ? Math.max(shown, openFromMillis) : shown;
            return time <= nowMillis ? OptionalLong.of(time) : OptionalLong.empty();
        } catch (IllegalArgumentException _) {
            return OptionalLong.empty();
        }
    }
}
