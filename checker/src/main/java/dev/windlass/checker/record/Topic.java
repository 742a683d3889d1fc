package dev.windlass.checker.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.checker.history.Call;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.traffic.Batch;
import dev.windlass.checker.traffic.Traffic;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Sends batches through Kafka. A batch has its verdict once the sources' group has committed an offset past it: the links
 * that have a dead letter by then are rejected, and the others accepted.
 */
public final class Topic implements AutoCloseable {
    public static final String NAME = "links";

    private static final String GROUP = "windlass-" + NAME;
    private static final TopicPartition LETTERS = new TopicPartition(NAME + "-rejected", 0);
    private static final String ABORTED_KEY = "aborted";
    private static final int PARTITIONS = 4;
    private static final int NO_NODE = -1;
    private static final long POLL_MS = 200;
    private static final long BETWEEN_LAGS_MS = 25_000;

    /** Longer than a source takes to call a partition idle. */
    private static final long LAG_PAST_DUE_MS = 7000;

    private record Sent(Batch batch, long writtenUs, RecordMetadata last) {}

    private interface KafkaTask {
        void run() throws InterruptedException, ExecutionException;
    }

    private final Traffic traffic;
    private final Consumer<Event> history;
    private final Admin admin;
    private final KafkaProducer<String, String> links;
    private final KafkaProducer<String, String> laggard;
    private final KafkaConsumer<String, String> letters;
    private final Queue<Sent> uncommitted = new ConcurrentLinkedQueue<>();
    private final Map<Integer, Sent> committed = new HashMap<>();
    private final Map<Integer, Map<String, SortedSet<Integer>>> rejectedByBatch = new HashMap<>();
    private final CountDownLatch firstVerdict = new CountDownLatch(1);
    private int lags;

    /** Creates the topic and that of its dead letters, waiting for the broker to start. */
    public Topic(String brokers, Traffic traffic, Consumer<Event> history) throws IOException, InterruptedException {
        this.traffic = traffic;
        this.history = history;
        Map<String, Object> config = Map.of("bootstrap.servers", brokers);
        admin = Admin.create(Map.of("bootstrap.servers", brokers, "default.api.timeout.ms", 180_000));
        try {
            admin.createTopics(List.of(
                            new NewTopic(NAME, PARTITIONS, (short) 1),
                            new NewTopic(ChangesTopic.NAME, ChangesTopic.PARTITIONS, (short) 1),
                            new NewTopic(LETTERS.topic(), 1, (short) 1)))
                    .all()
                    .get();
        } catch (ExecutionException e) {
            admin.close();
            throw new IOException("the Kafka broker did not start", e);
        }
        links = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
        laggard = new KafkaProducer<>(
                Map.of("bootstrap.servers", brokers, "transactional.id", "laggard", "transaction.timeout.ms", 900_000),
                new StringSerializer(),
                new StringSerializer());
        letters = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
        letters.assign(List.of(LETTERS));
        letters.seek(LETTERS, 0);
    }

    /** Moves the group's offsets back, as an operator would. It returns false while Kafka still counts a source as a member. */
    public boolean rewind(long records) throws IOException, InterruptedException {
        try {
            Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(admin.listConsumerGroupOffsets(GROUP)
                    .partitionsToOffsetAndMetadata()
                    .get());
            offsets.replaceAll((_, commit) -> new OffsetAndMetadata(Math.max(0, commit.offset() - records)));
            admin.alterConsumerGroupOffsets(GROUP, offsets).all().get();
            return true;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof UnknownMemberIdException) {
                return false;
            }
            throw new IOException("the group's offsets could not be reset", e);
        }
    }

    void start(Tasks tasks, Producer producer) {
        repeat(tasks, 0, () -> send(producer.take()));
        repeat(tasks, POLL_MS, () -> collectVerdicts(producer));
        repeat(tasks, BETWEEN_LAGS_MS, () -> lagOnePartition(producer));
    }

    /**
     * An open transaction keeps the sources from all that follows it in one partition, while the others flow on. It is
     * then aborted, so its own link must be in no window.
     */
    private void lagOnePartition(Producer producer) throws InterruptedException, ExecutionException {
        firstVerdict.await();
        if (producer.isProducing()) {
            if (lags == 0) {
                laggard.initTransactions();
            }
            int partition = lags++ % PARTITIONS;
            laggard.beginTransaction();
            laggard.send(new ProducerRecord<>(NAME, partition, ABORTED_KEY, "{\"src\": 1, \"dst\": 2}"))
                    .get();
            history.accept(new Event.Fault(Clock.nowUs(), "lag-partition", List.of(partition)));
            Thread.sleep(traffic.windowMs() + traffic.graceMs() + LAG_PAST_DUE_MS);
            laggard.abortTransaction();
        }
    }

    /** A dead letter keeps its record's key, which names the batch and the link. */
    private void send(Batch batch) throws InterruptedException, ExecutionException {
        List<String> values = new String(batch.encoding().encode(traffic.links(batch)), UTF_8)
                .lines()
                .toList();
        List<Future<RecordMetadata>> written = new ArrayList<>();
        for (int index = 0; index < values.size(); index++) {
            written.add(links.send(new ProducerRecord<>(
                    NAME, batch.number() % PARTITIONS, batch.number() + "/" + index, values.get(index))));
        }
        links.flush();
        for (Future<RecordMetadata> record : written) {
            record.get();
        }
        uncommitted.add(new Sent(batch, Clock.nowUs(), written.getLast().get()));
    }

    /** Reads the offsets before the letters, since a letter is owed before its offset is committed. */
    private void collectVerdicts(Producer producer) throws InterruptedException, ExecutionException {
        Map<TopicPartition, OffsetAndMetadata> offsets = admin.listConsumerGroupOffsets(GROUP)
                .partitionsToOffsetAndMetadata()
                .get();
        long end = letters.endOffsets(List.of(LETTERS)).getOrDefault(LETTERS, 0L);
        while (letters.position(LETTERS) < end) {
            letters.poll(Duration.ofMillis(POLL_MS)).forEach(this::readLetter);
        }
        for (var all = uncommitted.iterator(); all.hasNext(); ) {
            Sent sent = all.next();
            OffsetAndMetadata offset =
                    offsets.get(new TopicPartition(NAME, sent.last().partition()));
            if (offset != null && offset.offset() > sent.last().offset()) {
                all.remove();
                committed.put(sent.batch().number(), sent);
                recordVerdict(sent);
                producer.noteVerdict(sent.batch());
                firstVerdict.countDown();
            }
        }
    }

    /** A letter may come twice. One that comes after the commit is a repeated verdict, which must not differ. */
    private void readLetter(ConsumerRecord<String, String> letter) {
        if (letter.key().equals(ABORTED_KEY)) {
            var call = new Call(NO_NODE, Clock.nowUs(), Clock.nowUs());
            history.accept(new Event.Malformed(call, LETTERS.topic(), "a record of an aborted transaction was read"));
            return;
        }
        String[] origin = letter.key().split("/", 2);
        int batch = Integer.parseInt(origin[0]);
        String reason =
                new String(letter.headers().lastHeader("windlass-reason").value(), UTF_8);
        rejectedByBatch
                .computeIfAbsent(batch, _ -> new HashMap<>())
                .computeIfAbsent(reason, _ -> new TreeSet<>())
                .add(Integer.valueOf(origin[1]));
        Sent sent = committed.get(batch);
        if (sent != null) {
            recordVerdict(sent);
        }
    }

    private void recordVerdict(Sent sent) {
        var rejected = new TreeMap<String, List<Integer>>();
        rejectedByBatch
                .getOrDefault(sent.batch().number(), Map.of())
                .forEach((reason, indexes) -> rejected.put(reason, List.copyOf(indexes)));
        int accepted = sent.batch().size()
                - rejected.values().stream().mapToInt(List::size).sum();
        history.accept(new Event.Answered(
                sent.batch().number(),
                new Call(NO_NODE, sent.writtenUs(), Clock.nowUs()),
                new Event.Verdict(accepted, rejected)));
    }

    private static void repeat(Tasks tasks, long pauseMs, KafkaTask task) {
        tasks.repeat(pauseMs, () -> {
            try {
                task.run();
            } catch (InterruptException _) {
                throw new InterruptedException();
            } catch (ExecutionException e) {
                throw new IllegalStateException("the Kafka broker failed", e);
            }
        });
    }

    @Override
    public void close() {
        letters.close();
        links.close(Duration.ZERO);
        laggard.close(Duration.ZERO);
        admin.close(Duration.ZERO);
    }
}
