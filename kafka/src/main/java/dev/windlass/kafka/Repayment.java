package dev.windlass.kafka;

import dev.windlass.client.Verdict;
import dev.windlass.kafka.DeadLetters.Letter;
import dev.windlass.kafka.Debt.Span;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the letters of a {@link Debt}. It reads their records again, so that an outage of any length takes no memory. */
record Repayment(SourceSettings settings, LinkParser parser, DeadLetters deadLetters) {
    private static final Logger LOG = LoggerFactory.getLogger(Repayment.class);
    private static final Duration POLL = Duration.ofMillis(200);

    /** The debt's offsets are those of the log of the leader with the given epoch. */
    Future<?> start(TopicPartition partition, int leaderEpoch, Debt debt) {
        return deadLetters.inBackground(() -> {
            try (Consumer<byte[], byte[]> consumer = LogProbe.loneConsumer(
                    settings, "-letters-" + partition.partition(), IsolationLevel.READ_COMMITTED)) {
                pay(consumer, partition, leaderEpoch, debt);
            } catch (InvalidOffsetException e) {
                throw new LeaderNotAvailableException("The log of " + partition + " is changing", e);
            }
            return null;
        });
    }

    private void pay(Consumer<byte[], byte[]> consumer, TopicPartition partition, int leaderEpoch, Debt debt)
            throws InterruptedException {
        consumer.assign(List.of(partition));
        consumer.seek(partition, firstKept(consumer, partition, debt));
        Deque<Span> rejected = new ArrayDeque<>(debt.rejected());
        long fetchedAtNanos = System.nanoTime();
        while (consumer.position(partition) < debt.until()) {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
            List<Letter> letters = new ArrayList<>();
            for (ConsumerRecord<byte[], byte[]> record : records) {
                if (record.offset() >= debt.until()) {
                    break;
                }
                if (Position.after(record).epoch() > leaderEpoch) {
                    throw new LeaderNotAvailableException("The log of " + partition + " is changing");
                }
                letterFor(record, rejected).ifPresent(letters::add);
            }
            deadLetters.write(letters);
            if (!records.nextOffsets().isEmpty()) {
                fetchedAtNanos = System.nanoTime();
            } else if (System.nanoTime() - fetchedAtNanos > Topics.ANSWER_PATIENCE.toNanos()) {
                throw new TimeoutException("Cannot read the records of " + partition + " that need dead letters");
            }
        }
    }

    private static long firstKept(Consumer<?, ?> consumer, TopicPartition partition, Debt debt) {
        long start = Objects.requireNonNull(
                consumer.beginningOffsets(List.of(partition)).get(partition));
        if (start > debt.from()) {
            LOG.warn(
                    "Kafka deleted offsets {} to {} of {} before the rejected ones among them had their dead letters",
                    debt.from(),
                    Math.min(start, debt.until()) - 1,
                    partition);
        }
        return Math.max(start, debt.from());
    }

    private Optional<Letter> letterFor(ConsumerRecord<byte[], byte[]> record, Deque<Span> rejected) {
        try {
            var _ = parser.parse(record);
        } catch (IllegalArgumentException e) {
            return Optional.of(Letter.unreadable(record, e));
        }
        while (!rejected.isEmpty() && rejected.getFirst().until() <= record.offset()) {
            rejected.removeFirst();
        }
        return Optional.ofNullable(rejected.peekFirst())
                .filter(span -> span.from() <= record.offset())
                .map(span -> Letter.rejected(record, new Verdict.Rejection(0, span.reason(), detailOf(span))));
    }

    private static @Nullable String detailOf(Span span) {
        return span.reason().equals(Delivery.UNCONFIRMED)
                ? "Its verdict was lost while no dead letter could be written, so the cluster may or may not have this link"
                : null;
    }
}
