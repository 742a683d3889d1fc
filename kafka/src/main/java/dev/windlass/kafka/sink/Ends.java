package dev.windlass.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;

/**
 * Where the sink's records end in the topic.
 *
 * @param window the last window that has records, or {@link #NO_WINDOW}
 * @param offsets for each partition, the offset of the record that ends that window, or else the last offset before
 *     the sink began
 */
record Ends(long window, List<Long> offsets) {
    static final long NO_WINDOW = -1;
    static final Ends UNKNOWN = new Ends(NO_WINDOW, List.of());

    private static final String CLUSTER_HEADER = "windlass-cluster";
    private static final Pattern END = Pattern.compile("\\{\"type\":\"end\",\"window\":([0-9]{1,18})}");

    /** The record that ends a window in a partition. Those of release 0.5.0 have an empty cluster. */
    record End(long window, String clusterId) {
        static Optional<End> in(ConsumerRecord<byte[], byte[]> record) {
            if (record.key() != null || record.value() == null) {
                return Optional.empty();
            }
            Matcher end = END.matcher(new String(record.value(), UTF_8));
            Header cluster = record.headers().lastHeader(CLUSTER_HEADER);
            return end.matches()
                    ? Optional.of(new End(
                            Long.parseLong(end.group(1)), cluster == null ? "" : new String(cluster.value(), UTF_8)))
                    : Optional.empty();
        }

        ProducerRecord<byte[], byte[]> toRecord(String topic, int partition) {
            ProducerRecord<byte[], byte[]> record = new ProducerRecord<>(topic, partition, null, Changes.endOf(window));
            record.headers().add(CLUSTER_HEADER, clusterId.getBytes(UTF_8));
            return record;
        }
    }

    /** Returns the first offset that a later record can have. */
    long after(int partition) {
        return partition < offsets.size() ? offsets.get(partition) + 1 : 0;
    }
}
