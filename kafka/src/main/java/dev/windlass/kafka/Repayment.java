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
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Writes the letters of a {@link Debt}. It reads their records again, so that an outage of any length takes no memory. */
record Repayment(SourceSettings settings, LinkParser parser, DeadLetters deadLetters, Topics topics, Logger logger) {
    private static final int LETTERS_PER_WRITE = 8_000;

    /** The debt's offsets are those of the log of the leader with the given epoch. It has no pages. */
    Future<?> start(TopicPartition partition, int leaderEpoch, Debt debt) {
        return deadLetters.inBackground(() -> {
            try (Rereading log = new Rereading(settings, partition)) {
                long logStart = log.logStart();
                Payment payment = new Payment(this, partition, debt, topics.isCompacted() ? Long.MAX_VALUE : logStart);
                log.read(Math.max(logStart, debt.from()), debt.until(), records -> {
                    if (records.stream()
                            .anyMatch(record -> Position.after(record).epoch() > leaderEpoch)) {
                        throw new LeaderNotAvailableException("The log of " + partition + " is changing");
                    }
                    payment.add(records);
                });
                payment.finish();
            }
            return null;
        });
    }

    /** Goes through a debt's offsets in order. */
    private static final class Payment {
        private final Repayment means;
        private final TopicPartition partition;
        private final Debt debt;
        private final long removableUntil;
        private final Deque<Span> rejected;
        private final List<Letter> letters = new ArrayList<>();

        private long next;
        private long removed;

        /** From {@code removableUntil} on, Kafka is not known to remove records. */
        Payment(Repayment means, TopicPartition partition, Debt debt, long removableUntil) {
            this.means = means;
            this.partition = partition;
            this.debt = debt;
            this.removableUntil = removableUntil;
            rejected = new ArrayDeque<>(debt.rejected());
            next = debt.from();
        }

        void add(List<ConsumerRecord<byte[], byte[]>> records) throws InterruptedException {
            for (ConsumerRecord<byte[], byte[]> record : records) {
                passGapUntil(record.offset());
                letterFor(record).ifPresent(letters::add);
                next = record.offset() + 1;
            }
            write();
        }

        void finish() throws InterruptedException {
            passGapUntil(debt.until());
            write();
            if (removed > 0) {
                means.logger()
                        .warn(
                                "Kafka removed {} rejected records among offsets {} to {} of {} before they had their dead letters. Those have no value",
                                removed,
                                debt.from(),
                                debt.until() - 1,
                                partition);
            }
        }

        private void passGapUntil(long offset) throws InterruptedException {
            for (; next < offset; next++) {
                // A blurred span covers the gaps that transactions leave too.
                Optional<Span> owed = spanAt(next)
                        .filter(span -> next < removableUntil || !span.reason().equals(Delivery.UNCONFIRMED));
                if (owed.isPresent()) {
                    letters.add(Letter.removed(partition, next, owed.get().reason()));
                    removed++;
                }
                if (letters.size() >= LETTERS_PER_WRITE) {
                    write();
                }
            }
        }

        private Optional<Letter> letterFor(ConsumerRecord<byte[], byte[]> record) {
            try {
                var _ = means.parser().parse(record);
            } catch (IllegalArgumentException e) {
                boolean wasRejected = spanAt(record.offset())
                        .filter(span -> !span.reason().equals(Delivery.UNCONFIRMED))
                        .isPresent();
                return Optional.of(wasRejected ? Letter.unreadable(record, e) : Letter.doubtful(record, e));
            }
            return spanAt(record.offset())
                    .map(span -> Letter.rejected(record, new Verdict.Rejection(0, span.reason(), detailOf(span))));
        }

        private Optional<Span> spanAt(long offset) {
            while (!rejected.isEmpty() && rejected.getFirst().until() <= offset) {
                rejected.removeFirst();
            }
            return Optional.ofNullable(rejected.peekFirst()).filter(span -> span.from() <= offset);
        }

        private void write() throws InterruptedException {
            means.deadLetters().write(List.copyOf(letters));
            letters.clear();
        }
    }

    private static @Nullable String detailOf(Span span) {
        return switch (span.reason()) {
            case Delivery.UNCONFIRMED ->
                "Its verdict was lost while no dead letter could be written, so the cluster may or may not have this link";
            case Letter.INVALID -> "It was not a link by the options of the source that read it";
            default -> null;
        };
    }
}
