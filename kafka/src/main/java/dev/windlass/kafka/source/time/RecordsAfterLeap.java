package dev.windlass.kafka.source.time;

import dev.windlass.client.Status;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.log.RecordChecksum;
import dev.windlass.kafka.source.log.Rereading;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Reads the records behind a {@link Leap}, to see whether time falls back there. If it does, the leap came from a fast clock.
 *
 * <p>The cluster must have room for all links up to those that a window is held for, so a straggler is no proof. Two links in a row
 * are, if they are near or fall into the span that was leapt, which a quiet period leaves empty. Of others it takes more, the further
 * away they are.
 *
 * <p>A restored cluster gets the links that the first one has accepted, where the clock or a lagging partition may have kept a window
 * open past the grace. So there each straggler holds its window, unless it is further behind than a window can have waited.
 */
public final class RecordsAfterLeap {
    /** So many offsets are always read. Of later ones there are samples, and the reading goes on if those show earlier links. */
    public static final int NEAR_OFFSETS = 100_000;

    /** As many in a row as move the tip. */
    private static final int NEAR_PROOF = 2;

    private static final int FAR_OFFSETS_PER_LINK_OF_PROOF = 16;

    /** Each sample is further away than the last by this part of its distance. */
    private static final int SAMPLE_SPACING = 8;

    private static final int OFFSETS_PER_STEP = 10_000;

    /**
     * The longest leap that is assumed before a partition's first time, where nothing else bounds it. Without this limit, no window
     * of a history would close until all of it is read.
     */
    private static final Duration MAX_UNSEEN_LEAP = Duration.ofHours(1);

    /**
     * The grace that is assumed for a cluster that is gone, since a source cannot know it. This is far more than any cluster has
     * that publishes in time.
     */
    private static final Duration CLUSTER_GRACE = Duration.ofMinutes(5);

    /**
     * What the records after the leap have shown.
     *
     * @param lastOffsets for the start of each window that must wait, the offset of the last link that it waits for
     * @param foreseenUntil windows up to this time cannot be held by a late link among the records that were not read
     */
    public record Findings(Map<Long, Long> lastOffsets, long foreseenUntil) {}

    private final RecentTimes recent;
    private final ShownTimes shownTimes;
    private final Status cluster;
    private final long graceMillis;
    private final long from;

    /** How far a link may be behind the grace and still hold its window by itself. */
    private final long straggleMillis;

    /** Links before this time are late whatever the leap was. */
    private final long lowestTime;

    /** Links before this time fall into the span that the leap skipped. */
    private final long leaptUntil;

    /** The reading goes on at least until the links have come so far. */
    private final long wantedTime;

    private final Map<Long, Long> lastOffsets = new HashMap<>();
    private final Map<Long, Long> stragglers = new HashMap<>();

    /** Links before this time would be late if the leap were accepted. */
    private long endangeredBefore = LinkTimes.UNKNOWN;

    private long endangeredInARow;
    private long leaptInARow;
    private boolean isProven;

    /** Begins the check of a partition that is delivered up to the offset {@code from}. */
    public RecordsAfterLeap(FirmTime firm, long from, ShownTimes shownTimes, Status cluster, SourceSettings settings) {
        this.from = from;
        this.shownTimes = shownTimes;
        this.cluster = cluster;
        graceMillis = settings.grace().toMillis();
        straggleMillis =
                cluster.restored() ? settings.maxHold().plus(CLUSTER_GRACE).toMillis() + cluster.windowMs() : 0;
        Leap leap = firm.beginCheck();
        recent = firm.recent();
        lowestTime = Math.max(shownTimes.openFromMillis(), Math.max(0, leap.from()) - graceMillis);
        noteReached(firm.shown());
        endangeredInARow = recent.lastInARowBefore(endangeredBefore);
        leaptUntil = endangeredBefore;
        // Once a fast clock has gone on by as much as it leapt, the right ones have left that span too.
        long leapMillis = leap.isSeen()
                ? firm.shown() - leap.from()
                : Math.min(firm.shown() - lowestTime, MAX_UNSEEN_LEAP.toMillis());
        long outlastedAt = lowestTime < leaptUntil ? firm.shown() + leapMillis : LinkTimes.UNKNOWN;
        wantedTime = cluster.restored() ? Math.max(outlastedAt, firm.shown() + 2 * straggleMillis) : outlastedAt;
    }

    public Findings read(Rereading log) throws InterruptedException {
        long end = log.logEnd();
        long next = readOn(log, Math.max(from, log.logStart()), from + NEAR_OFFSETS, end);
        next = readOn(log, next, earlierSample(log, next, end), end);
        if (next < end && endsInLeaptSpan(log, next, end)) {
            next = readOn(log, next, end, end);
        }
        // No more can come to make up the number.
        isProven |= next >= end && (end - from <= NEAR_OFFSETS ? endangeredInARow : leaptInARow) > 0;
        if (isProven) {
            lastOffsets.forEach((window, offset) -> stragglers.merge(window, offset, Math::max));
        }
        return new Findings(stragglers, next >= end ? Long.MAX_VALUE : endangeredBefore - straggleMillis);
    }

    /** Reads past {@code until} while links of the leapt span may come, or the median has yet to follow endangered ones. Returns the next offset. */
    private long readOn(Rereading log, long start, long until, long end) throws InterruptedException {
        long next = start;
        while (next < end
                && (next < until
                        || endangeredBefore < wantedTime
                        || (endangeredInARow > 0 && endangeredInARow < proofAt(next) + 2 * RecentTimes.WITNESSES))) {
            long stepEnd = Math.min(end, next + OFFSETS_PER_STEP);
            log.read(next, stepEnd, this::add);
            next = stepEnd;
        }
        return next;
    }

    private void add(List<ConsumerRecord<byte[], byte[]>> records) {
        LongStream.Builder times = LongStream.builder();
        for (ConsumerRecord<byte[], byte[]> record : records) {
            shownTimes.of(record).ifPresent(time -> {
                times.add(time);
                long window = cluster.startOf(cluster.windowOf(time));
                if (cluster.restored()
                        && time >= Math.max(shownTimes.openFromMillis(), endangeredBefore - straggleMillis)) {
                    stragglers.put(window, record.offset());
                }
                if (time >= lowestTime) {
                    lastOffsets.put(window, record.offset());
                    endangeredInARow = time < endangeredBefore ? endangeredInARow + 1 : 0;
                    leaptInARow = time < leaptUntil ? leaptInARow + 1 : 0;
                    isProven |= leaptInARow >= NEAR_PROOF || endangeredInARow >= proofAt(record.offset());
                }
            });
        }
        recent.add(times.build().toArray()).ifPresent(median -> noteReached(median.time()));
    }

    private void noteReached(long time) {
        endangeredBefore = Math.max(endangeredBefore, Math.max(0, time) - graceMillis);
    }

    private long proofAt(long offset) {
        long beyondNear = Math.max(0, offset - from - NEAR_OFFSETS);
        return NEAR_PROOF + beyondNear / FAR_OFFSETS_PER_LINK_OF_PROOF;
    }

    /** Tells whether the tip will stand there once the partition is read up. */
    private boolean endsInLeaptSpan(Rereading log, long start, long end) throws InterruptedException {
        LongStream.Builder times = LongStream.builder();
        log.read(
                Math.max(start, end - RecordChecksum.SEARCHED_OFFSETS),
                end,
                records -> records.forEach(record -> shownTimes.of(record).ifPresent(times)));
        long tip = LinkTimes.NONE.after(times.build().toArray()).tip();
        return tip >= lowestTime && tip < leaptUntil;
    }

    /** Returns the offset of the second of two samples in a row that are mostly of endangered links, or else {@code start}. */
    private long earlierSample(Rereading log, long start, long end) throws InterruptedException {
        boolean wasEndangered = false;
        for (long offset = start; offset < end; offset += 1 + (offset - from) / SAMPLE_SPACING) {
            List<ConsumerRecord<byte[], byte[]>> sample = log.head(offset, end);
            long endangered = sample.stream()
                    .flatMapToLong(record -> shownTimes.of(record).stream())
                    .filter(time -> time >= lowestTime && time < endangeredBefore)
                    .count();
            boolean isEndangered = 2 * endangered > sample.size();
            if (isEndangered && wasEndangered) {
                return offset;
            }
            wasEndangered = isEndangered;
        }
        return start;
    }
}
