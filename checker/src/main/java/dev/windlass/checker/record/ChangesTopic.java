package dev.windlass.checker.record;

import dev.windlass.checker.history.Digest;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.ReadKind;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.traffic.Accounts;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads what {@code windlass kafka-sink} has written, as its readers are told to. */
public final class ChangesTopic {
    public static final String NAME = "changes";

    static final int PARTITIONS = 3;

    private static final Duration POLL = Duration.ofMillis(200);

    private final String brokers;
    private final Consumer<Event> history;
    private final AtomicLong lastChangedWindow = new AtomicLong(-1);
    private final Event.Sunk[] unended = new Event.Sunk[PARTITIONS];
    private final long[] lastEnded = new long[PARTITIONS];

    public ChangesTopic(String brokers, Consumer<Event> history) {
        this.brokers = brokers;
        this.history = history;
        Arrays.fill(lastEnded, -1);
    }

    /** Learns from the other reads how far the sink must come. Any thread may call this. */
    public void overhear(Event event) {
        if (event instanceof Event.Read read
                && read.kind() == ReadKind.MERGES
                && read.named() != null
                && read.result() instanceof Result.Export(Digest merges)
                && merges.rows() > 0) {
            lastChangedWindow.accumulateAndGet(read.named(), Math::max);
        }
    }

    public void record(Duration patience) throws InterruptedException {
        Map<String, Object> config = Map.of(
                "bootstrap.servers", brokers, "isolation.level", "read_committed", "max.poll.records", 1_000_000);
        try (var reader = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
            reader.assign(IntStream.range(0, PARTITIONS)
                    .mapToObj(number -> new TopicPartition(NAME, number))
                    .toList());
            reader.seekToBeginning(reader.assignment());
            // What has not come by then is missing, which the verifier finds.
            var _ = Clock.await(patience, () -> {
                reader.poll(POLL).forEach(this::read);
                return Arrays.stream(lastEnded).allMatch(window -> window >= lastChangedWindow.get());
            });
        }
        history.accept(new Event.SinkRead(PARTITIONS));
    }

    private void read(ConsumerRecord<String, String> record) {
        JsonNode value = JsonMapper.shared().readTree(record.value());
        int partition = record.partition();
        long window = Replies.number(value, "window");
        Event.Sunk before = unended[partition];
        if (before != null && before.window() != window) {
            history.accept(before);
        }
        Digest merges = before != null && before.window() == window ? before.merges() : new Digest(0, 0);
        switch (value.required("type").stringValue()) {
            case "end" -> {
                history.accept(new Event.Sunk(partition, window, merges, /* ended= */ true));
                unended[partition] = null;
                lastEnded[partition] = window;
            }
            case "merge" -> unended[partition] = new Event.Sunk(partition, window, merges.plus(digestOf(value)), false);
            default -> unended[partition] = new Event.Sunk(partition, window, merges, false);
        }
    }

    private static Digest digestOf(JsonNode merge) {
        int oldLabel = Accounts.number(merge.required("old_label").stringValue());
        int label = Accounts.number(merge.required("label").stringValue());
        return new Digest(1, Digest.merge(oldLabel, label, Replies.number(merge, "size")));
    }
}
