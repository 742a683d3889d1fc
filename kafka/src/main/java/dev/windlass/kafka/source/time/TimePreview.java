package dev.windlass.kafka.source.time;

import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** What a partition's undelivered records show of its time, as far as they have been looked at. */
public final class TimePreview {
    private final ShownTimes shownTimes;
    private final long graceMillis;
    private final RecentTimes recent;

    private LinkTimes times = LinkTimes.NONE;
    private long median;
    private @Nullable Leap leap;
    private long earliest = Long.MAX_VALUE;

    public TimePreview(ShownTimes shownTimes, FirmTime delivered, long graceMillis) {
        this.shownTimes = shownTimes;
        this.graceMillis = graceMillis;
        recent = delivered.recent();
        median = delivered.shown();
    }

    public void add(List<ConsumerRecord<byte[], byte[]>> records) {
        long[] shown = records.stream()
                .flatMapToLong(record -> shownTimes.of(record).stream())
                .toArray();
        earliest = LongStream.of(shown)
                .filter(time -> time >= shownTimes.openFromMillis())
                .reduce(earliest, Math::min);
        times = times.after(shown);
        recent.add(shown).ifPresent(next -> {
            next.leapFrom(median, graceMillis).ifPresent(found -> leap = found.and(leap));
            median = next.time();
            times = times.withFirm(median);
        });
    }

    public @Nullable Leap leap() {
        return leap;
    }

    public LinkTimes times() {
        return times;
    }

    /** Tells whether the links have come so far that a look at more could close no further window. */
    public boolean isComplete() {
        return times.firm() != LinkTimes.UNKNOWN && times.firm() - graceMillis >= earliest;
    }

    /** Returns as much of a time as keeps the windows of all these links open. */
    public long limit(long reached) {
        return earliest == Long.MAX_VALUE || reached == LinkTimes.UNKNOWN
                ? LinkTimes.UNKNOWN
                : Math.min(reached - graceMillis, earliest) + graceMillis;
    }

    /** Returns the latest time that keeps the windows of all these links open, if there are no others. */
    public long latestSafeTime() {
        return Math.min(earliest, shownTimes.nowMillis() - graceMillis) + graceMillis;
    }
}
