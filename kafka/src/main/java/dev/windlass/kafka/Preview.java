package dev.windlass.kafka;

import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** What a partition's undelivered records show of its time, as far as they have been looked at. */
final class Preview {
    private final LinkParser parser;
    private final long openFromMillis;
    private final long nowMillis;
    private final long graceMillis;
    private final RecentTimes recent = new RecentTimes();
    private Times times = Times.NONE;
    private long earliest = Long.MAX_VALUE;

    /** Links before {@code openFromMillis} are late already, and those after {@code nowMillis} show nothing. */
    Preview(LinkParser parser, long openFromMillis, long nowMillis, long graceMillis) {
        this.nowMillis = nowMillis;
        this.parser = parser;
        this.openFromMillis = openFromMillis;
        this.graceMillis = graceMillis;
    }

    void add(List<ConsumerRecord<byte[], byte[]>> records) {
        long[] shown = records.stream()
                .flatMapToLong(this::timeShownBy)
                .filter(time -> time <= nowMillis)
                .toArray();
        earliest = LongStream.of(shown).filter(time -> time >= openFromMillis).reduce(earliest, Math::min);
        times = times.after(shown).withFirm(recent.add(shown).orElse(times.firm()));
    }

    Times times() {
        return times;
    }

    /** Tells whether the links have come so far that a look at more could close no further window. */
    boolean isComplete() {
        return times.firm() != Times.UNKNOWN && times.firm() - graceMillis >= earliest;
    }

    /** Returns as much of a time as keeps the windows of all these links open. */
    long limit(long reached) {
        return earliest == Long.MAX_VALUE || reached == Times.UNKNOWN
                ? Times.UNKNOWN
                : Math.min(reached - graceMillis, earliest) + graceMillis;
    }

    /** Returns the latest time that keeps the windows of all these links open, if there are no others. */
    long latestSafeTime() {
        return Math.min(earliest, nowMillis - graceMillis) + graceMillis;
    }

    private LongStream timeShownBy(ConsumerRecord<byte[], byte[]> record) {
        try {
            var link = parser.parse(record);
            long shown = Delivery.timeShownBy(link, record);
            // A link that is not late must not pass for one by its timestamp.
            return LongStream.of(link.time() >= openFromMillis ? Math.max(shown, openFromMillis) : shown);
        } catch (IllegalArgumentException _) {
            return LongStream.empty();
        }
    }
}
