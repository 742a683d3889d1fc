package dev.windlass.kafka;

import dev.windlass.client.Turn;
import dev.windlass.kafka.Bookmark.Intent;
import dev.windlass.kafka.DeadLetters.Letter;
import dev.windlass.kafka.Judged.Range;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Learns from a partition's {@link Memos} which records the cluster has judged, when the group's offsets no longer tell.
 *
 * @param deliveries gives the delivery of a partition's batches under a bookmark
 */
record Recall(
        SourceSettings settings,
        Commits commits,
        IntFunction<Memos> memos,
        Repayment repayment,
        BiFunction<Integer, Bookmark, Delivery> deliveries) {
    private static final Logger LOG = LoggerFactory.getLogger(Recall.class);

    private static final Duration PAYMENT_POLL = Duration.ofMillis(20);

    /** @param letters writes those that records may still lack. It must succeed before any commit passes them. */
    record Recalled(Judged judged, Future<?> letters) {}

    /**
     * Returns nothing unless the cluster knows more than the commit.
     *
     * @param readFrom where the group goes on. Earlier records get no letters, since a reset is the way past one that Kafka refuses.
     */
    Optional<Recalled> after(Judged committed, long readFrom, TopicPartition partition) throws InterruptedException {
        List<Turn> turns = memos.apply(partition.partition()).turns();
        Turn latest = Collections.max(turns, Comparator.comparingLong(Turn::number));
        if (latest.number() == 0 && committed.turn() == 0) {
            return beforeAnyBatch(committed, memos.apply(partition.partition()));
        }
        if (latest.number() <= committed.turn()) {
            return Optional.empty();
        }
        Bookmark last = commits.readMemo(latest.memo());
        Delivery delivery = deliveries.apply(partition.partition(), last);
        Judged judged = last.judged();
        long from = last.offset();
        List<Letter> letters = new ArrayList<>();
        try (Rereading log = new Rereading(settings, partition)) {
            for (Intent intent : last.intents()) {
                // A batch that never arrived stays unsent, since the operator may want to skip it.
                if (!intent.hasTurn() || turns.get(Intent.slotOf(intent.turn())).number() == intent.turn()) {
                    judged = afterRepeating(judged, intent, from, log, delivery, letters);
                }
                from = intent.end().offset();
            }
            LOG.warn(
                    "The group's offset of {} was reset or lost. This cluster has had its records up to offset {}, and they do not count again",
                    partition,
                    from - 1);
            Judged known = stillIn(log, judged, partition);
            // The others are judged again, and get their letters then.
            letters.removeIf(letter ->
                    letter.record().offset() < readFrom || !known.keepsVerdict(Position.after(letter.record())));
            Debt debt = isStillIn(log, last.debt(), known) ? last.debt() : Debt.NONE;
            return Optional.of(new Recalled(known, repayment.deadLetters().inBackground(() -> {
                pay(debt, readFrom, partition);
                repayment.deadLetters().write(letters);
                return null;
            })));
        }
    }

    private static Optional<Recalled> beforeAnyBatch(Judged committed, Memos kept) {
        if (committed.earlier().unknownUntil() > 0) {
            kept.noteEarlierRelease(committed.earlier().unknownUntil());
            return Optional.empty();
        }
        long offset = kept.earlierRelease();
        return offset == 0
                ? Optional.empty()
                : Optional.of(new Recalled(
                        committed.with(Earlier.unknownUntil(offset)), CompletableFuture.completedFuture(null)));
    }

    /** A log that has the debt's last record has the others too. If that offset has none, compaction has taken it. */
    private static boolean isStillIn(Rereading log, Debt debt, Judged known) throws InterruptedException {
        return !debt.isEmpty()
                && debt.until() > log.logStart()
                && debt.until() <= log.logEnd()
                && log.head(debt.until() - 1, debt.until()).stream()
                        .allMatch(record -> known.hasRead(Position.after(record)));
    }

    private void pay(Debt debt, long readFrom, TopicPartition partition) throws InterruptedException {
        OwedLetters owed = new OwedLetters(debt, memos.apply(partition.partition()));
        while (!owed.debt().isEmpty()) {
            owed.pay(part -> part.until() <= readFrom
                    ? CompletableFuture.completedFuture(null)
                    : repayment.start(
                            partition,
                            Integer.MAX_VALUE,
                            new Debt(Math.max(part.from(), readFrom), part.until(), part.rejected())));
            Thread.sleep(PAYMENT_POLL);
        }
    }

    /** Repeats a batch to hear its verdict, and adds its letters. If Kafka no longer has it whole, all its links may have been accepted. */
    private static Judged afterRepeating(
            Judged judged, Intent intent, long from, Rereading log, Delivery delivery, List<Letter> letters)
            throws InterruptedException {
        if (log.logStart() > from || log.logEnd() < intent.end().offset()) {
            return judged.passing(from, intent.end());
        }
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        log.read(from, intent.end().offset(), records::addAll);
        records.removeIf(
                record -> Position.after(record).epoch() != intent.end().epoch());
        Delivery.Judgement judgement = delivery.judge(intent, records);
        if (judgement.isConfirmed()) {
            letters.addAll(judgement.letters());
        }
        int mark = judgement.isConfirmed() ? Range.markOf(records) : Range.NO_MARK;
        return judged.after(from, intent.end(), mark, judgement.rejected());
    }

    /**
     * Keeps the ranges that start with the same record as ever, or with one that retention has deleted. A Kafka that is restored from a
     * backup gives the epochs and offsets of the others to new records, which must not be passed over.
     */
    private static Judged stillIn(Rereading log, Judged judged, TopicPartition partition) throws InterruptedException {
        long logStart = log.logStart();
        Earlier earlier = judged.earlier();
        Range last = earlier.last();
        if (last.from() >= logStart
                && last.mark() != Range.NO_MARK
                && last.mark() != Range.markOf(log.head(last.from(), last.until()))) {
            earlier = earlier.doubted();
        }
        List<Range> kept = new ArrayList<>();
        for (Range range : judged.read()) {
            boolean isMarked = range.mark() != Range.NO_MARK;
            List<ConsumerRecord<byte[], byte[]>> head =
                    isMarked && range.from() >= logStart ? log.head(range.from(), range.until()) : List.of();
            if (range.from() < logStart || (isMarked && range.mark() == Range.markOf(head))) {
                kept.add(range);
            } else if (!head.isEmpty()
                    && head.getFirst().offset() > range.from()
                    && Position.after(head.getFirst()).epoch() == range.epoch()) {
                // Compaction may have removed the first record.
                earlier = earlier.unknownAtLeastUntil(range.until());
            } else {
                LOG.warn(
                        "Offsets {} to {} of {} are not known to hold the records that this cluster has had, so any there count as new",
                        range.from(),
                        range.until() - 1,
                        partition);
            }
        }
        return judged.with(earlier).within(kept);
    }
}
