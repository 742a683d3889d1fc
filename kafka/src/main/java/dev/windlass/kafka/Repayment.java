package dev.windlass.kafka;

import dev.windlass.client.Verdict;
import dev.windlass.kafka.DeadLetters.Letter;
import dev.windlass.kafka.Debt.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Writes the letters of a {@link Debt}. It reads their records again, so that an outage of any length takes no memory. */
record Repayment(SourceSettings settings, LinkParser parser, DeadLetters deadLetters, Topics topics, Logger logger) {
    /** The debt's offsets are those of the log of the leader with the given epoch. It has no pages. */
    Future<?> start(TopicPartition partition, int leaderEpoch, Debt debt) {
        return deadLetters.inBackground(() -> {
            Deque<Span> rejected = new ArrayDeque<>(debt.rejected());
            try (Rereading log = new Rereading(settings, partition)) {
                long from = firstKept(log, partition, debt);
                AtomicLong missing = new AtomicLong(debt.until() - from);
                log.read(from, debt.until(), records -> {
                    missing.addAndGet(-records.size());
                    if (records.stream()
                            .anyMatch(record -> Position.after(record).epoch() > leaderEpoch)) {
                        throw new LeaderNotAvailableException("The log of " + partition + " is changing");
                    }
                    List<Letter> letters = new ArrayList<>();
                    records.forEach(record -> letterFor(record, rejected).ifPresent(letters::add));
                    deadLetters.write(letters);
                });
                // Transactions leave gaps too.
                if (missing.get() > 0 && topics.isCompacted()) {
                    logger.warn(
                            "Compaction may have removed {} of offsets {} to {} of {} before the rejected ones among them had their dead letters",
                            missing.get(),
                            from,
                            debt.until() - 1,
                            partition);
                }
            }
            return null;
        });
    }

    private long firstKept(Rereading log, TopicPartition partition, Debt debt) {
        long start = log.logStart();
        if (start > debt.from()) {
            logger.warn(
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
