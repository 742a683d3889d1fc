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
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Learns from a partition's {@link Memos} which records the cluster has judged, when the group's offsets no longer tell.
 *
 * @param deliveries gives the delivery of a partition's batches under a bookmark
 * @param awaitedEnds for each partition that waits for transactions to end, the offset before which they began
 */
record Recall(
        SourceSettings settings,
        Commits commits,
        IntFunction<Memos> memos,
        Repayment repayment,
        BiFunction<Integer, Bookmark, Delivery> deliveries,
        Map<TopicPartition, Long> awaitedEnds) {
    private static final Logger LOG = LoggerFactory.getLogger(Recall.class);

    private static final Duration PAYMENT_POLL = Duration.ofMillis(20);

    /** @param letters writes those that records may still lack. It must succeed before any commit passes them. */
    record Recalled(Judged judged, Future<?> letters) {}

    /**
     * Returns nothing unless the cluster knows more than the commit.
     *
     * @param commit where the group goes on, if not at the start. Earlier records get no letters, since a reset is the way past one that Kafka refuses.
     */
    Optional<Recalled> after(Optional<Bookmark> commit, TopicPartition partition) throws InterruptedException {
        Bookmark bookmark = commit.orElse(Bookmark.at(0));
        Judged committed = bookmark.judged();
        long readFrom = bookmark.offset();
        List<Turn> turns = memos.apply(partition.partition()).turns();
        Turn latest = Collections.max(turns, Comparator.comparingLong(Turn::number));
        if (latest.number() == 0 && committed.turn() == 0) {
            return beforeAnyBatch(bookmark, memos.apply(partition.partition()));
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
            requireEndedTransactions(log, last, partition);
            for (Intent intent : last.intents()) {
                // A batch that never arrived stays unsent, since the operator may want to skip it.
                if (!intent.hasTurn()) {
                    judged = afterRepeating(judged, intent, from, Marks.NONE, log, delivery, letters);
                } else if (turns.get(Intent.slotOf(intent.turn())).number() == intent.turn()) {
                    String memo = turns.get(Intent.slotOf(intent.turn())).memo();
                    judged = afterRepeating(
                            judged, asSent(intent, memo), from, Commits.marksOf(memo), log, delivery, letters);
                }
                from = intent.end().offset();
            }
            LOG.warn(
                    "The group's offset of {} was reset or lost. This cluster has had its records up to offset {}, and they do not count again",
                    partition,
                    from - 1);
            // A tool leaves no epoch, so an old commit that has one means that Kafka itself has gone back.
            int committedEpoch = bookmark.progress().leaderEpoch();
            // It may also have gone back to before the first commit. That matters only if some runs of rejected records
            // are not listed.
            boolean mayLackLetters = committedEpoch != Position.NO_EPOCH
                    || (commit.isEmpty() && judged.rejected().size() >= Judged.MAX_RANGES);
            Judged known = stillIn(log, judged, committedEpoch, partition);
            // The others are judged again, and get their letters then.
            letters.removeIf(letter ->
                    letter.record().offset() < readFrom || !known.keepsVerdict(Position.after(letter.record())));
            Debt debt = isStillIn(log, last.debt(), known) ? last.debt() : Debt.NONE;
            return Optional.of(new Recalled(known, repayment.deadLetters().inBackground(() -> {
                pay(debt, readFrom, partition);
                repayment.deadLetters().write(letters);
                if (mayLackLetters) {
                    rewriteUnreadable(known, readFrom, partition);
                }
                return null;
            })));
        }
    }

    /**
     * A restore can open a transaction again, and the judged records behind it would seem to be gone. Those that begin later are not
     * waited for, since one may always be open.
     */
    private void requireEndedTransactions(Rereading log, Bookmark last, TopicPartition partition)
            throws InterruptedException {
        long judgedUntil =
                last.judged().read().stream().mapToLong(Range::until).reduce(last.intendedUntil(), Math::max);
        long end = repayment.topics().endOf(partition, Topics.ANSWER_PATIENCE).offset();
        long awaited = awaitedEnds.merge(partition, Math.min(judgedUntil, end), Math::min);
        if (log.logEnd() < awaited) {
            throw new TimeoutException("An open transaction hides them");
        }
        awaitedEnds.remove(partition);
    }

    /** The marks in a batch's own memo are those of all its records, although Kafka may have cut it short since. */
    private Intent asSent(Intent intent, String memo) {
        return commits.readMemo(memo).intents().stream()
                .filter(sent -> sent.key().equals(intent.key()))
                .findFirst()
                .orElse(intent);
    }

    /** Any unfinished batches are an earlier release's. They bring no memo, so the cluster is told where they end. */
    private static Optional<Recalled> beforeAnyBatch(Bookmark bookmark, Memos kept) {
        Judged committed = bookmark.judged();
        long sentUntil = bookmark.intents().isEmpty() ? committed.earlier().unknownUntil() : bookmark.intendedUntil();
        if (sentUntil > 0) {
            kept.noteEarlierRelease(sentUntil);
            return Optional.empty();
        }
        // No tool has replaced a commit that still tells what became of those batches.
        boolean isIntact = !committed.read().isEmpty() || !bookmark.lost().isEmpty();
        long offset = isIntact ? 0 : kept.earlierRelease();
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

    /** A restore takes back the letters too. Those of invalid records can be made again, but nothing tells which options judged them. */
    private void rewriteUnreadable(Judged known, long readFrom, TopicPartition partition) throws InterruptedException {
        long judgedUntil = known.read().stream().mapToLong(Range::until).max().orElse(0);
        try (Rereading log = new Rereading(settings, partition)) {
            log.read(Math.max(readFrom, log.logStart()), Math.min(judgedUntil, log.logEnd()), records -> {
                List<Letter> letters = new ArrayList<>();
                for (ConsumerRecord<byte[], byte[]> record : records) {
                    try {
                        var _ = repayment.parser().parse(record);
                    } catch (IllegalArgumentException e) {
                        if (known.keepsVerdict(Position.after(record))) {
                            letters.add(Letter.doubtful(record, e));
                        }
                    }
                }
                repayment.deadLetters().write(letters);
            });
        }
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

    /**
     * Repeats a batch to hear its verdict, and adds its letters. If Kafka no longer has it whole, all its links may have been accepted.
     *
     * @param sent the marks of the records that the cluster got, if it has kept them
     */
    private static Judged afterRepeating(
            Judged judged, Intent intent, long from, Marks sent, Rereading log, Delivery delivery, List<Letter> letters)
            throws InterruptedException {
        if (log.logStart() > from || log.logEnd() < intent.end().offset()) {
            return judged.after(from, intent.end(), sent, List.of());
        }
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        log.read(from, intent.end().offset(), records::addAll);
        records.removeIf(
                record -> Position.after(record).epoch() != intent.end().epoch());
        Delivery.Judgement judgement = delivery.judge(intent, records);
        if (judgement.isConfirmed()) {
            letters.addAll(judgement.letters());
        }
        Marks marks = sent.isEmpty() && judgement.isConfirmed() ? Marks.of(records) : sent;
        return judged.after(from, intent.end(), marks, judgement.rejected());
    }

    /**
     * Keeps the ranges whose records the log still has. A Kafka that is restored from a backup gives the epochs and offsets of the
     * others to new records, which must not be passed over.
     *
     * @param restoredEpoch the leader's in a commit that Kafka has gone back to, if any. Only later ones can have been used again.
     */
    private Judged stillIn(Rereading log, Judged judged, int restoredEpoch, TopicPartition partition)
            throws InterruptedException {
        Position end = repayment.topics().endOf(partition, Topics.ANSWER_PATIENCE);
        Earlier earlier = judged.earlier();
        if (!earlier.last().marks().isEmpty() && Likeness.of(earlier.last(), log, end) != Likeness.SAME) {
            earlier = earlier.doubted();
        }
        List<Range> kept = new ArrayList<>();
        for (Range range : judged.read()) {
            Likeness likeness = Likeness.of(range, log, end);
            boolean isInDoubt = likeness == Likeness.SAME_START || likeness == Likeness.UNKNOWN;
            if (likeness == Likeness.SAME
                    || (isInDoubt && range.epoch() <= restoredEpoch)
                    || (likeness == Likeness.SAME_START && restoredEpoch == Position.NO_EPOCH)) {
                kept.add(range);
            } else if (isInDoubt) {
                earlier = earlier.unknownAtLeastUntil(log.endOf(range));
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
