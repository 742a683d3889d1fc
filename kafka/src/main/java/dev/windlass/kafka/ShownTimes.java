package dev.windlass.kafka;

import dev.windlass.client.Link;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Tells what an undelivered record shows of its partition's time.
 *
 * @param openFromMillis links before this are late already
 * @param nowMillis links after this show nothing
 */
record ShownTimes(LinkParser parser, long openFromMillis, long nowMillis) {
    OptionalLong of(ConsumerRecord<byte[], byte[]> record) {
        try {
            Link link = parser.parse(record);
            long shown = Delivery.timeShownBy(link, record);
            // A link that is not late must not pass for one by its timestamp.
            long time = link.time() >= openFromMillis ? Math.max(shown, openFromMillis) : shown;
            return time <= nowMillis ? OptionalLong.of(time) : OptionalLong.empty();
        } catch (IllegalArgumentException _) {
            return OptionalLong.empty();
        }
    }
}
