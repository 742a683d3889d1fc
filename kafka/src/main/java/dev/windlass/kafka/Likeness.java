package dev.windlass.kafka;

import dev.windlass.kafka.Judged.Range;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * What a log has at the offsets of a range that was read. A Kafka that is restored from a backup uses its later epochs again, each
 * from its start. A producer may then write some of the same records again, so only the last record is proof.
 */
enum Likeness {
    SAME,

    /** The first record is the same, and a later leader has cut the epoch short. */
    SAME_START,

    /** The log has none of the records. */
    ABSENT,

    /** The epoch has other records. */
    REPLACED,

    /** Retention or compaction has removed the records that could tell. */
    UNKNOWN;

    /** Transactions leave offsets without records behind the last one. */
    private static final int TAIL_OFFSETS = 100;

    /** @param leaderEnd the log's end, with its leader's epoch */
    static Likeness of(Range range, Rereading log, Position leaderEnd) throws InterruptedException {
        long start = Math.max(range.from(), log.logStart());
        if (start >= range.until()) {
            return SAME;
        }
        if (range.marks().isEmpty()) {
            // Aborted transactions took these offsets. That still holds only if no record has them, and none can get
            // them.
            boolean staysEmpty = range.epoch() <= leaderEnd.epoch()
                    && range.until() <= log.logEnd()
                    && log.head(start, range.until()).isEmpty();
            return staysEmpty ? SAME : ABSENT;
        }
        List<ConsumerRecord<byte[], byte[]>> tail = new ArrayList<>();
        log.read(Math.max(start, range.until() - TAIL_OFFSETS), Math.min(range.until(), log.logEnd()), tail::addAll);
        if (tail.stream().anyMatch(record -> Marks.of(record) == range.marks().last())) {
            return SAME;
        }
        Position tailEnd = tail.isEmpty() ? range.end() : Position.after(tail.getLast());
        boolean isShort = leaderEnd.offset() < range.until();
        boolean endsWithAnother =
                range.marks().last() != Marks.NONE.last() && !tail.isEmpty() && tailEnd.equals(range.end());
        // A leader only appends to its own epoch.
        if ((isShort && leaderEnd.epoch() == range.epoch()) || endsWithAnother) {
            return REPLACED;
        }
        List<ConsumerRecord<byte[], byte[]>> head = log.head(start, range.until());
        if (head.isEmpty()) {
            return ABSENT;
        }
        ConsumerRecord<byte[], byte[]> first = head.getFirst();
        if (Marks.of(first) == range.marks().first()) {
            return isShort || tailEnd.epoch() != range.epoch() ? SAME_START : SAME;
        }
        if (first.offset() == range.from()) {
            return REPLACED;
        }
        return Position.after(first).epoch() == range.epoch() ? UNKNOWN : ABSENT;
    }
}
