package dev.windlass.checker.record;

import dev.windlass.checker.history.Call;
import dev.windlass.checker.history.Digest;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.traffic.Accounts;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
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

    public interface Load {
        void run() throws IOException, InterruptedException;
    }

    private final String brokers;
    private final Consumer<Event> history;
    private final AtomicLong lastChangedWindow = new AtomicLong(-1);
    private final Event.Sunk[] unended = new Event.Sunk[PARTITIONS];
    private final long[] lastEnded = new long[PARTITIONS];
    private volatile long reachedWindow = -1;

    public ChangesTopic(String brokers, Consumer<Event> history) {
        this.brokers = brokers;
        this.history = history;
        Arrays.fill(lastEnded, -1);
    }

    /** Learns from the other reads how far the sink must come. Any thread may call this. */
    public void overhear(Event event) {
        if (event instanceof Event.Read read
                && read.named() != null
                && Digest.ofChanges(read).filter(changes -> changes.rows() > 0).isPresent()) {
            lastChangedWindow.accumulateAndGet(read.named(), Math::max);
        }
    }

    /** Notes when each window arrives while a run goes on. Then it reads the whole topic as that has been left. */
    public void recordDuring(Load load, Duration patience) throws IOException, InterruptedException {
        var stopping = new AtomicBoolean();
        var following = new FutureTask<Void>(() -> follow(stopping), null);
        Thread.ofPlatform().daemon().start(following);
        try {
            load.run();
            // What has not come by then is missing, which the verifier finds.
            var _ = Clock.await(patience, () -> following.isDone() || reachedWindow >= lastChangedWindow.get());
        } finally {
            stopping.set(true);
        }
        try {
            following.get();
        } catch (ExecutionException e) {
            throw new IOException("the sink's topic could not be followed", e.getCause());
        }
        try (var reader = newReader()) {
            var _ = Clock.await(patience, () -> {
                reader.poll(POLL).forEach(this::read);
                return Arrays.stream(lastEnded).allMatch(window -> window >= reachedWindow);
            });
        }
        history.accept(new Event.SinkRead(PARTITIONS));
    }

    private void follow(AtomicBoolean stopping) {
        long[] ended = lastEnded.clone();
        try (var reader = newReader()) {
            while (!stopping.get()) {
                for (ConsumerRecord<String, String> record : reader.poll(POLL)) {
                    JsonNode value = JsonMapper.shared().readTree(record.value());
                    if (isEnd(value)) {
                        ended[record.partition()] = Replies.number(value, "window");
                        long reached = Arrays.stream(ended).min().orElseThrow();
                        if (reached > reachedWindow) {
                            history.accept(new Event.SinkReached(reached, Clock.nowUs()));
                            reachedWindow = reached;
                        }
                    }
                }
            }
        }
    }

    private KafkaConsumer<String, String> newReader() {
        Map<String, Object> config = Map.of(
                "bootstrap.servers",
                brokers,
                "isolation.level",
                "read_committed",
                "max.poll.records",
                1_000_000,
                "allow.auto.create.topics",
                false);
        var reader = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
        reader.assign(IntStream.range(0, PARTITIONS)
                .mapToObj(number -> new TopicPartition(NAME, number))
                .toList());
        reader.seekToBeginning(reader.assignment());
        return reader;
    }

    private static boolean isEnd(JsonNode value) {
        return value.required("type").stringValue().equals("end");
    }

    private void read(ConsumerRecord<String, String> record) {
        JsonNode value = JsonMapper.shared().readTree(record.value());
        int partition = record.partition();
        long window = Replies.number(value, "window");
        Event.Sunk before = unended[partition];
        if (before != null && before.window() != window) {
            history.accept(before);
        }
        Digest changes = before != null && before.window() == window ? before.changes() : new Digest(0, 0);
        if (isEnd(value)) {
            history.accept(new Event.Sunk(partition, window, changes, /* ended= */ true));
            unended[partition] = null;
            lastEnded[partition] = window;
        } else {
            checkKey(record.key(), value);
            unended[partition] = new Event.Sunk(partition, window, changes.plus(new Digest(1, hashOf(value))), false);
        }
    }

    private void checkKey(String key, JsonNode change) {
        if (!change.required(change.has("account") ? "account" : "old_label")
                .stringValue()
                .equals(key)) {
            long nowUs = Clock.nowUs();
            history.accept(new Event.Malformed(new Call(-1, nowUs, nowUs), NAME, change + " has the key " + key));
        }
    }

    private static long hashOf(JsonNode change) {
        int label = change.required("label").isNull() ? Accounts.NONE : accountIn(change, "label");
        return change.required("type").stringValue().equals("split")
                ? Digest.split(accountIn(change, "account"), label)
                : Digest.merge(accountIn(change, "old_label"), label, Replies.number(change, "size"));
    }

    private static int accountIn(JsonNode change, String field) {
        return Accounts.number(change.required(field).stringValue());
    }
}
