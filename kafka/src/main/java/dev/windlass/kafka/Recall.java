package dev.windlass.kafka;

import dev.windlass.client.Turn;
import dev.windlass.kafka.Bookmark.Intent;
import dev.windlass.kafka.Judged.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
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
        BiFunction<Integer, Bookmark, Delivery> deliveries) {
    private static final Logger LOG = LoggerFactory.getLogger(Recall.class);

    /** Returns nothing unless the cluster has had a batch with a later turn. */
    Optional<Judged> after(long knownTurn, TopicPartition partition) throws InterruptedException {
        List<Turn> turns = memos.apply(partition.partition()).turns();
        Turn latest = Collections.max(turns, Comparator.comparingLong(Turn::number));
        if (latest.number() <= knownTurn) {
            return Optional.empty();
        }
        Bookmark last = commits.readMemo(latest.memo());
        Delivery delivery = deliveries.apply(partition.partition(), last);
        Judged judged = last.judged();
        long from = last.offset();
        try (Rereading log = new Rereading(settings, partition)) {
            for (Intent intent : last.intents()) {
                // A batch that never arrived stays unsent, since the operator may want to skip it.
                if (!intent.hasTurn() || turns.get(Intent.slotOf(intent.turn())).number() == intent.turn()) {
                    judged = afterRepeating(judged, intent, from, log, delivery);
                }
                from = intent.end().offset();
            }
            LOG.warn(
                    "The group's offset of {} was reset or lost. This cluster has had its records up to offset {}, and they do not count again",
                    partition,
                    from - 1);
            return Optional.of(judged.within(stillIn(log, judged.read(), partition)));
        }
    }

    /** Repeats a batch to hear its verdict. If Kafka no longer has it whole, all its links may have been accepted. */
    private static Judged afterRepeating(Judged judged, Intent intent, long from, Rereading log, Delivery delivery)
            throws InterruptedException {
        if (log.logStart() > from || log.logEnd() < intent.end().offset()) {
            return judged.passing(from, intent.end());
        }
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        log.read(from, intent.end().offset(), records::addAll);
        records.removeIf(
                record -> Position.after(record).epoch() != intent.end().epoch());
        Delivery.Judgement judgement = delivery.judge(intent, records);
        int mark = judgement.isConfirmed() ? Range.markOf(records) : Range.NO_MARK;
        return judged.after(from, intent.end(), mark, judgement.rejected());
    }

    /**
     * Keeps the ranges that start with the same record as ever, or with one that retention has deleted. A Kafka that is restored from a
     * backup gives the epochs and offsets of the others to new records, which must not be passed over.
     */
    private static List<Range> stillIn(Rereading log, List<Range> ranges, TopicPartition partition)
            throws InterruptedException {
        long logStart = log.logStart();
        List<Range> kept = new ArrayList<>();
        for (Range range : ranges) {
            if (range.from() < logStart
                    || (range.mark() != Range.NO_MARK
                            && range.mark() == Range.markOf(log.head(range.from(), range.until())))) {
                kept.add(range);
            } else {
                LOG.warn(
                        "Offsets {} to {} of {} are not known to hold the records that this cluster has had, so any there count as new",
                        range.from(),
                        range.until() - 1,
                        partition);
            }
        }
        return kept;
    }
}
