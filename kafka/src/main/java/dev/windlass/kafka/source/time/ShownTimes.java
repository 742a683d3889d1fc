package dev.windlass.kafka.source.time;

import dev.windlass.kafka.source.parsing.RecordParser;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Tells how far in time a partition has come, judging by a record that has not been delivered yet.
 *
 * @param stamps gives the time to which a replay will restamp a record's links if they are earlier, or 0
 * @param openFromMillis links before this time are late already
 * @param nowMillis links after this time are ignored
 */
public record ShownTimes(
        RecordParser parser, ToLongFunction<ConsumerRecord<?, ?>> stamps, long openFromMillis, long nowMillis) {
    /**
     * The most that a producer's clock is assumed to be ahead. A record's timestamp that is further before its
     * link's time, such as 0 or a count of seconds, is not taken for the time of writing.
     */
    private static final long MAX_CLOCK_LEAD_MILLIS = Duration.ofDays(1).toMillis();

    /**
     * Returns a link's time, but no later than when its record was written. A later time comes from a fast clock, and says nothing
     * of the records that follow.
     */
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
            long stamp = stamps.applyAsLong(record);
            long shown = stamp > links.time() ? stamp : timeShownBy(links.time(), record);
            // If the link itself is not late, its record's earlier timestamp must not make it look late.
            long time = links.time() >= openFromMillis ? Math.max(shown, openFromMillis) : shown;
            return time <= nowMillis ? OptionalLong.of(time) : OptionalLong.empty();
        } catch (IllegalArgumentException _) {
            return OptionalLong.empty();
        }
    }
}
