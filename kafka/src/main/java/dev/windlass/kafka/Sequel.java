package dev.windlass.kafka;

import dev.windlass.client.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Reads the records behind a {@link Leap}, to see whether time falls back there. If it does, the leap came from a fast clock.
 *
 * <p>The cluster must have room for all links up to those that a window is held for. So a straggler is no proof, and the
 * further away the earlier links are, the more of them it takes.
 */
final class Sequel {
    /** So many offsets are always read. Of later ones there are samples, and the reading goes on if those show earlier links. */
    static final int NEAR_OFFSETS = 100_000;

    /** As many in a row as move the tip. */
    private static final int NEAR_PROOF = 2;

    /** Most partitions do not start with a leap, so it takes more links in a row than a slow producer's batch has. */
    private static final int NEAR_PROOF_OF_UNSEEN_LEAP = 1_000;

    private static final int FAR_OFFSETS_PER_LINK_OF_PROOF = 16;

    /** Each sample is further away than the last by this part of its distance. */
    private static final int SAMPLE_SPACING = 8;

    private static final int OFFSETS_PER_STEP = 10_000;

    private final Leap leap;
    private final RecentTimes recent;
    private final ShownTimes shownTimes;
    private final Status cluster;
    private final long graceMillis;
    private final long from;

    /** Earlier links are late whatever the leap was. */
    private final long lowestTime;

    private final Map<Long, Long> lastOffsets = new HashMap<>();

    /** Earlier links would be late if the leap were taken. */
    private long endangeredBefore = Times.UNKNOWN;

    private long endangeredInARow;
    private boolean isProven;

    /** Begins the check of a partition that is delivered up to the offset {@code from}. */
    Sequel(FirmTime firm, long from, ShownTimes shownTimes, Status cluster, long graceMillis) {
        this.from = from;
        this.shownTimes = shownTimes;
        this.cluster = cluster;
        this.graceMillis = graceMillis;
        leap = firm.beginCheck();
        recent = firm.recent();
        lowestTime = Math.max(shownTimes.openFromMillis(), Math.max(0, leap.from()) - graceMillis);
        noteReached(firm.shown());
        endangeredInARow = recent.lastInARowBefore(endangeredBefore);
    }

    /** Returns nothing after a quiet period. Otherwise it maps the start of each window that has links there to the last one's offset. */
    Map<Long, Long> read(Rereading log) throws InterruptedException {
        long end = log.logEnd();
        long next = readOn(log, Math.max(from, log.logStart()), from + NEAR_OFFSETS, end);
        next = readOn(log, next, earlierSample(log, next, end), end);
        // No more can come to make up the number.
        isProven |= next >= end && endangeredInARow > 0 && end - from <= NEAR_OFFSETS;
        return isProven ? lastOffsets : Map.of();
    }

    /** Reads past {@code until} if endangered links are there, until the median would have followed them. Returns the next offset. */
    private long readOn(Rereading log, long start, long until, long end) throws InterruptedException {
        long next = start;
        while (next < end
                && (next < until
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
                if (time >= lowestTime) {
                    lastOffsets.put(cluster.startOf(cluster.windowOf(time)), record.offset());
                    endangeredInARow = time < endangeredBefore ? endangeredInARow + 1 : 0;
                    isProven |= endangeredInARow >= proofAt(record.offset());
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
        return (leap.isSeen() ? NEAR_PROOF : NEAR_PROOF_OF_UNSEEN_LEAP) + beyondNear / FAR_OFFSETS_PER_LINK_OF_PROOF;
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
