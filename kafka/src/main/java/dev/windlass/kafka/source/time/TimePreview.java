package dev.windlass.kafka.source.time;

import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Collects the link times of a partition's records that are read ahead of their delivery, to tell how far in time
 * the partition will come.
 */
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

    /**
     * Tells whether reading further ahead could close no more windows, because the median time is a grace past the
     * earliest undelivered link.
     */
    public boolean isComplete() {
        return times.firm() != LinkTimes.UNKNOWN && times.firm() - graceMillis >= earliest;
    }

    /**
     * Lowers a time that the partition has reached, so that the windows of all the undelivered links seen here stay
     * open.
     */
    public long limit(long reached) {
        return earliest == Long.MAX_VALUE || reached == LinkTimes.UNKNOWN
                ? LinkTimes.UNKNOWN
                : Math.min(reached - graceMillis, earliest) + graceMillis;
    }

    /**
     * Returns the latest time that the partition can be given without closing the window of any undelivered link
     * seen here. It assumes that there are no other undelivered links.
     */
    public long latestSafeTime() {
        return Math.min(earliest, shownTimes.nowMillis() - graceMillis) + graceMillis;
    }
}
