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
 * Reads ahead after a {@link Leap}, a jump in a partition's times, to see whether the times fall back again. If
 * they do, the jump came from a producer's fast clock, and windows must wait for the earlier links that follow.
 *
 * <p>The cluster must have room for all links up to those that a window waits for, so one early link alone (a
 * straggler) is no proof. Two in a row are, if they are near the jump or fall into the span that it skipped, which
 * a quiet period would leave empty. Otherwise it takes more of them, the further away they are.
 *
 * <p>A restored cluster must accept the links that the backed-up one had accepted, where the clock or a lagging
 * partition may have kept a window open past the grace. So there each straggler keeps its window open, unless it is
 * further behind than a window can have waited.
 */
public final class RecordsAfterLeap {
    /**
     * This many offsets after a jump in time are always read. Later ones are only sampled, and read in full if the
     * samples show earlier links.
     */
    public static final int NEAR_OFFSETS = 100_000;

    /**
     * This many early links in a row, near the jump in time, prove that it came from a fast clock. It is the same
     * number as moves {@link LinkTimes#tip}.
     */
    private static final int NEAR_PROOF = 2;

    private static final int FAR_OFFSETS_PER_LINK_OF_PROOF = 16;

    /**
     * The gap to the next sample is this fraction (one eighth) of the offsets between the check's start and the
     * last sample.
     */
    private static final int SAMPLE_SPACING = 8;

    private static final int OFFSETS_PER_STEP = 10_000;

    /**
     * The longest jump in time that is assumed before a partition's first links, where nothing else bounds it.
     * Without this limit, no window of a history would close until all of it is read.
     */
    private static final Duration MAX_UNSEEN_LEAP = Duration.ofHours(1);

    /** The backed-up cluster's windows are taken to have stayed open for its grace, and at least for this long. */
    private static final Duration LEAST_CLUSTER_GRACE = Duration.ofMinutes(5);

    /**
     * What the records after a jump in time have shown.
     *
     * @param lastOffsets for the start of each window that must wait, the offset of the last link that it waits for
     * @param foreseenUntil no window up to this time needs to wait for a link among the records that were not read
     */
    public record Findings(Map<Long, Long> lastOffsets, long foreseenUntil) {}

    private final RecentTimes recent;
    private final ShownTimes shownTimes;
    private final Status cluster;
    private final long graceMillis;
    private final long from;

    /**
     * In a restored cluster, how much later than the grace allows a single link may be, and still keep its window
     * open. It is 0 in other clusters.
     */
    private final long straggleMillis;

    /** Links before this time are late, whether or not the jump in time is accepted, so they are ignored. */
    private final long lowestTime;

    /** Links before this time fall into the span of time that the jump skipped. */
    private final long leaptUntil;

    /** The check reads on at least until the links' times have reached this. */
    private final long wantedTime;

    private final Map<Long, Long> lastOffsets = new HashMap<>();
    private final Map<Long, Long> stragglers = new HashMap<>();

    /** Links before this time are <em>endangered</em>: they would be late if the jump in time were accepted. */
    private long endangeredBefore = LinkTimes.UNKNOWN;

    private long endangeredInARow;
    private long leaptInARow;
    private boolean isProven;

    /** Begins to check the jump in time of a partition whose records are delivered up to the offset {@code from}. */
    public RecordsAfterLeap(
            FirmTime firm,
            long from,
            ShownTimes shownTimes,
            Status cluster,
            Duration clusterGrace,
            SourceSettings settings) {
        this.from = from;
        this.shownTimes = shownTimes;
        this.cluster = cluster;
        graceMillis = settings.grace().toMillis();
        straggleMillis = cluster.restored()
                ? settings.maxHold().toMillis()
                        + Math.max(clusterGrace.toMillis(), LEAST_CLUSTER_GRACE.toMillis())
                        + cluster.windowMs()
                : 0;
        Leap leap = firm.beginCheck();
        recent = firm.recent();
        lowestTime = Math.max(shownTimes.openFromMillis(), Math.max(0, leap.from()) - graceMillis);
        noteReached(firm.shown());
        endangeredInARow = recent.lastInARowBefore(endangeredBefore);
        leaptUntil = endangeredBefore;
        // Read on until the times have advanced by the length of the jump once more. If it came from a fast clock, the
        // correct clocks have by then passed the skipped span too.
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
        // At the log's end, even a single early link is proof, since no more can follow to make up the required run.
        isProven |= next >= end && (end - from <= NEAR_OFFSETS ? endangeredInARow : leaptInARow) > 0;
        if (isProven) {
            lastOffsets.forEach((window, offset) -> stragglers.merge(window, offset, Math::max));
        }
        return new Findings(stragglers, next >= end ? Long.MAX_VALUE : endangeredBefore - straggleMillis);
    }

    /**
     * Reads up to {@code until}, and returns the next offset. It reads further while links of the skipped span may
     * still come, or while a run of early links is too short for the median to have followed it.
     */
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

    /** Tells whether the times of the log's very last links lie in the span that the jump skipped. */
    private boolean endsInLeaptSpan(Rereading log, long start, long end) throws InterruptedException {
        LongStream.Builder times = LongStream.builder();
        log.read(
                Math.max(start, end - RecordChecksum.SEARCHED_OFFSETS),
                end,
                records -> records.forEach(record -> shownTimes.of(record).ifPresent(times)));
        long tip = LinkTimes.NONE.after(times.build().toArray()).tip();
        return tip >= lowestTime && tip < leaptUntil;
    }

    /**
     * Samples the log for links that would be late if the jump in time were accepted. Returns the offset of the
     * second of two samples in a row that are mostly of such links, or else {@code start}.
     */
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
