package dev.windlass.kafka.source.letters;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.kafka.Clients;
import dev.windlass.kafka.Futures;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.delivery.Letter;
import dev.windlass.kafka.source.delivery.ParsedRecord;
import dev.windlass.kafka.source.parsing.CountedLinks;
import dev.windlass.kafka.source.parsing.LetterHeaders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Writes rejected records to the dead-letter topic, with their reason and origin in headers. For any thread. */
public final class DeadLetters implements AutoCloseable {
    /** A letter that is too large keeps at most this much of the key, of the value and of the detail, which fits Kafka's default limits. */
    private static final int MAX_PART_BYTES = 256 << 10;

    private static final int UNCUT = Integer.MAX_VALUE;

    private static final int MAX_HEADER_BYTES = 64 << 10;

    /** How long a batch waits for its letters to be written. It is short, since the next batches wait meanwhile, and so do windows. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /**
     * The result of trying to write a batch's dead letters. {@code isOwed} means that they are not written yet. An
     * attempt may then still be running, whose result is the offset after the last letter.
     */
    public record Posting(boolean isOwed, @Nullable Future<Long> attempt) {}

    private final Producer<byte[], byte[]> producer;
    private final String topic;
    private final String group;
    private final String clusterId;
    private final ExecutorService background = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean isStalled;

    /** The letters name the group and the cluster whose verdicts they tell. */
    public DeadLetters(SourceSettings settings, String clusterId) {
        this.clusterId = clusterId;
        group = settings.group();
        producer = Clients.producer(settings.kafka());
        topic = settings.deadLetterTopic();
    }

    /**
     * Writes dead letters, but waits only briefly for Kafka. After one such wait has run out, it leaves all letters
     * for later until a write has succeeded.
     *
     * @throws KafkaException naming a letter that Kafka refuses
     */
    public Posting post(List<Letter> letters) throws InterruptedException {
        if (letters.isEmpty() || isStalled) {
            return new Posting(!letters.isEmpty(), null);
        }
        Future<Long> attempt = inBackground(() -> {
            write(letters);
            return letters.getLast().record().offset() + 1;
        });
        try {
            attempt.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
            return new Posting(false, null);
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof RetriableException)) {
                throw Futures.failureOf(attempt);
            }
        } catch (java.util.concurrent.TimeoutException _) {
            // The attempt goes on in the background.
        }
        isStalled = true;
        return new Posting(true, attempt);
    }

    /** Runs a task in the background. Closing this object interrupts it. */
    <T> Future<T> inBackground(Callable<T> work) {
        return background.submit(work);
    }

    /**
     * Returns once Kafka has every letter. Those that are too large for the topic or the producer are cut until they fit.
     *
     * @throws RetriableException if Kafka gave no answer, or else {@link KafkaException} naming a letter that it refuses
     */
    public void write(List<Letter> letters) throws InterruptedException {
        List<Letter> unwritten = letters;
        for (int limit = UNCUT; !unwritten.isEmpty(); limit = Math.min(MAX_PART_BYTES, limit / 2)) {
            unwritten = writeThoseThatFit(unwritten, limit);
            isStalled = false;
        }
    }

    /** Writes the dead letters, cut to a limit, and returns those that were still too large. */
    private List<Letter> writeThoseThatFit(List<Letter> letters, int limit) throws InterruptedException {
        List<Future<RecordMetadata>> writes = new ArrayList<>();
        for (Letter letter : letters) {
            writes.add(producer.send(encode(letter, limit)));
            // Stop after a time-out, since each further letter would wait just as long for the topic.
            if (hasTimedOut(writes.getLast())) {
                break;
            }
        }
        List<Letter> tooLarge = new ArrayList<>();
        for (int index = 0; index < letters.size(); index++) {
            Letter letter = letters.get(index);
            try {
                writes.get(index).get();
            } catch (ExecutionException e) {
                switch (e.getCause()) {
                    case RetriableException passing ->
                        throw new TimeoutException(
                                "Topic '%s' takes no dead letters: %s".formatted(topic, passing.getMessage()), passing);
                    case RecordTooLargeException _, RecordBatchTooLargeException _
                    when limit > 0 -> tooLarge.add(letter);
                    case null, default ->
                        throw new KafkaException(
                                "Record %s is %s (%s), and topic '%s' refuses its dead letter"
                                        .formatted(letter.origin(), letter.reason(), letter.detail(), topic),
                                e.getCause());
                }
            }
        }
        return tooLarge;
    }

    private static boolean hasTimedOut(Future<?> write) {
        return write.state() == Future.State.FAILED && write.exceptionNow() instanceof RetriableException;
    }

    private ProducerRecord<byte[], byte[]> encode(Letter letter, int limit) {
        byte[] key = letter.record().key();
        byte[] value = letter.record().value();
        byte[] detail = letter.detail().getBytes(UTF_8);
        ProducerRecord<byte[], byte[]> encoded = new ProducerRecord<>(topic, cut(key, limit), cut(value, limit));
        List<Header> headers = Stream.of(letter.record().headers().toArray())
                .filter(header -> !header.key().startsWith("windlass-"))
                .toList();
        boolean headersFit = limit == UNCUT
                || headers.stream().mapToLong(ParsedRecord::bytesOf).sum() <= Math.min(limit, MAX_HEADER_BYTES);
        if (headersFit) {
            headers.forEach(encoded.headers()::add);
        }
        Header earlier = letter.record().headers().lastHeader(LetterHeaders.TIMESTAMP);
        if (earlier != null) {
            encoded.headers().add(LetterHeaders.TIMESTAMP, cut(earlier.value(), Long.SIZE));
        } else if (letter.record().timestamp() != ConsumerRecord.NO_TIMESTAMP) {
            encoded.headers()
                    .add(
                            LetterHeaders.TIMESTAMP,
                            Long.toString(letter.record().timestamp()).getBytes(UTF_8));
        }
        String counted = letter.counted();
        if (counted != null) {
            boolean fits = counted.length() <= Math.min(limit, MAX_HEADER_BYTES);
            encoded.headers().add(CountedLinks.HEADER, (fits ? counted : CountedLinks.UNKNOWN).getBytes(UTF_8));
        }
        encoded.headers()
                .add(LetterHeaders.REASON, letter.reason().getBytes(UTF_8))
                .add("windlass-detail", cut(detail, limit))
                .add(LetterHeaders.ORIGIN, letter.origin().getBytes(UTF_8))
                .add(LetterHeaders.GROUP, group.getBytes(UTF_8))
                .add(LetterHeaders.CLUSTER, clusterId.getBytes(UTF_8))
                .add(LetterHeaders.CHECKSUM, LetterHeaders.checksumOf(value).getBytes(UTF_8));
        if (!headersFit || Stream.of(key, value, detail).anyMatch(part -> part != null && part.length > limit)) {
            encoded.headers().add("windlass-cut", Integer.toString(limit).getBytes(UTF_8));
        }
        return encoded;
    }

    private static byte @Nullable [] cut(byte @Nullable [] part, int limit) {
        return part == null || part.length <= limit ? part : Arrays.copyOf(part, limit);
    }

    @Override
    public void close() {
        // Unwritten letters can be dropped: their offsets are not committed, so they will be written again.
        background.shutdownNow();
        producer.close(Duration.ZERO);
    }
}
