package dev.windlass.kafka;

import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Tells what an undelivered record shows of its partition's time.
 *
 * @param openFromMillis links before this are late already
 * @param nowMillis links after this show nothing
 */
record ShownTimes(RecordParser parser, long openFromMillis, long nowMillis) {
    OptionalLong of(ConsumerRecord<byte[], byte[]> record) {
        try {
            if (!(parser.parse(record) instanceof RecordParser.Links links)) {
                return OptionalLong.empty();
            }
            long shown = Delivery.timeShownBy(links.time(), record);
            // A link that is not late must not pass for one by its timestamp.
            long time = links.time() >= openFromMillis ? Math.max(shown, openFromMillis) : shown;
            return time <= nowMillis ? OptionalLong.of(time) : OptionalLong.empty();
        } catch (IllegalArgumentException _) {
            return OptionalLong.empty();
        }
    }
}
