package dev.windlass.kafka.source.time;

import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.log.Position;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Works out from one partition's sightings how far in time it has come. It reads no clock and does no I/O.
 *
 * <p>While records are unread, only the firm time counts. The tip counts once all that Kafka had at some moment has been
 * delivered, and no further than that moment. On a live topic, a partition with nothing to read follows the clock.
 * So does one whose records up to such a moment were all rejected, since no window waits for those.
 *
 * <p>When a broker fails, producers keep their records back until they have noticed. So the partition gets no further than the
 * moment before the failure, until they have had time to send them, and all that Kafka had by then is read.
 */
public final class PartitionTime {
    /**
     * How long producers may need to recover from a broker's failure. Kafka's producers wait this long for a silent leader, and
     * others up to 10 s before they connect again.
     */
    static final Duration RECOVERY = Duration.ofSeconds(30);

    /** How long a record may wait to be replicated before that counts as a failure. Healthy followers copy it within milliseconds. */
    private static final Duration REPLICATION_PATIENCE = Duration.ofSeconds(1);

    /** A source counts as keeping up if it has read all that the partition held this long ago. */
    private static final Duration KEEPING_UP = Duration.ofSeconds(10);

    /**
     * Where the partition ended at a moment.
     *
     * @param links how many of its links had been accepted by then
     * @param othersWindow the window that the partitions with new links had reached
     */
    private record Mark(Position end, long atMillis, long links, long othersWindow) {}

    /**
     * What another thread may know of it.
     *
     * @param end where the partition ended just after {@code seenAt}, if that is known
     * @param keptBackUntil the offset before which links that producers kept back may be unread, if only those hold the partition, or else 0
     * @param recoveredAt until when its producers may keep records back, unless those have been read
     */
    public record View(@Nullable Position end, long seenAt, long keptBackUntil, long recoveredAt) {}

    private final SourceSettings settings;
    private @Nullable PartitionSighting last;
    private long seenAt;

    /** Since when the partition has looked the same. */
    private long unchangedSince;

    /** The first mark since the last accepted link. */
    private @Nullable Mark firstQuiet;

    private long excusedWindow = -1;
    private @Nullable Mark ahead;
    private long tipAtLastMark = LinkTimes.UNKNOWN;
    private long provenTip = LinkTimes.UNKNOWN;
    private long quietUntil = LinkTimes.UNKNOWN;

    /** The latest moment such that all records which Kafka had then have been read. */
    private long readUpAt = LinkTimes.UNKNOWN;

    private long healthyAt = LinkTimes.UNKNOWN;
    private long recoveredAt = LinkTimes.UNKNOWN;

    /** Where the partition ended when the wait for its producers was over, until it has been read so far. */
    private @Nullable Position keptBackEnd;

    private boolean interrupted;
    private boolean waitsForProducers = true;

    PartitionTime(SourceSettings settings) {
        this.settings = settings;
    }

    /** Takes a sighting from just after {@code nowMillis}, when links before {@code openFromMillis} are late. */
    void see(PartitionSighting sighting, long nowMillis, long openFromMillis, long othersWindow, boolean live) {
        if (last == null) {
            // An earlier source may have seen a failure.
            recoveredAt = Math.min(sighting.times().recoveredAt(), nowMillis + RECOVERY.toMillis());
        }
        if (last == null && !live) {
            healthyAt = nowMillis;
        }
        if (last == null || !isSamePlace(last, sighting)) {
            unchangedSince = nowMillis;
        }
        seenAt = nowMillis;
        if (showsFailure(sighting)) {
            recoveredAt = nowMillis + RECOVERY.toMillis();
            keptBackEnd = null;
        } else if (isRecovering() && seenAt >= recoveredAt) {
            endRecoveryIfRead(sighting);
        }
        if (!isRecovering() && !sighting.hidesRecords()) {
            healthyAt = nowMillis;
        }
        interrupted = false;
        waitsForProducers |= !isRecovering();
        last = sighting;
        passMarks(sighting, openFromMillis, othersWindow, live);
    }

    /** Notes that no broker answered, so that producers may have been kept out too. */
    void noteOutage() {
        interrupted = true;
    }

    /** Lets only the partition's own links count, until it has recovered. */
    void giveUpOnProducers() {
        waitsForProducers = !isRecovering();
    }

    /** Returns the time that the partition has reached. */
    long time() {
        long cleared = keptBackEnd == null || last == null
                ? LinkTimes.UNKNOWN
                : last.times().cleared();
        return Math.max(
                0,
                Math.min(deliveredTime(), isRecovering() && waitsForProducers ? Math.max(healthyAt, cleared) : seenAt));
    }

    /** Returns the time that it cannot pass without more verdicts. None of those can end the wait for producers. */
    long timeAwaitingVerdicts() {
        return keptBackEnd == null ? deliveredTime() : time();
    }

    View view() {
        long keptBackUntil = keptBackEnd != null && time() < deliveredTime() ? keptBackEnd.offset() : 0;
        return new View(last == null ? null : last.end(), seenAt, keptBackUntil, recoveredAt);
    }

    /** Returns the time that it would have reached if no producer had kept anything back. */
    long deliveredTime() {
        long firm = last == null ? LinkTimes.UNKNOWN : last.times().firm();
        long reached = Math.max(firm, Math.max(provenTip, quietUntil));
        return Math.max(0, Math.min(reached, seenAt));
    }

    boolean isCaughtUp() {
        return last != null && last.isCaughtUp() && !isRecovering();
    }

    /**
     * Tells whether the partition has been read up to where it ended a few seconds ago. A busy partition may never be seen with
     * nothing left to read.
     */
    boolean keepsUp() {
        return readUpAt >= seenAt - KEEPING_UP.toMillis() && !isRecovering();
    }

    boolean isIdle() {
        return isCaughtUp() && hasBeenQuietUntil(seenAt);
    }

    /** Tells whether no link has been accepted since the partition last had none to read. */
    boolean isQuiet() {
        return last != null
                && firstQuiet != null
                && firstQuiet.links() == last.times().links();
    }

    /** Returns the window that the others had reached when this partition was last known to be idle. */
    long excusedWindow() {
        return excusedWindow;
    }

    /** Tells whether a batch has had no verdict since the last sighting. */
    boolean awaitsVerdict(PartitionSighting next) {
        return last != null && last.sending() && next.sending() && last.read().equals(next.read());
    }

    private boolean hasBeenQuietUntil(long millis) {
        return firstQuiet != null
                && millis - firstQuiet.atMillis() >= settings.idleAfter().toMillis();
    }

    /** Takes a mark up to which the partition has had no link to accept. */
    private void noteQuiet(Mark mark, boolean live) {
        if (firstQuiet == null || firstQuiet.links() != mark.links()) {
            firstQuiet = mark;
        }
        if (isRecovering()) {
            return;
        }
        if (live) {
            quietUntil = mark.atMillis() - settings.idleBeyondGrace().toMillis();
        } else if (hasBeenQuietUntil(mark.atMillis())) {
            excusedWindow = mark.othersWindow();
        }
    }

    private boolean isRecovering() {
        return recoveredAt != LinkTimes.UNKNOWN;
    }

    private void endRecoveryIfRead(PartitionSighting sighting) {
        Position end = Objects.requireNonNull(keptBackEnd == null ? sighting.end() : keptBackEnd);
        keptBackEnd = end;
        if (!waitsForProducers
                || (sighting.read().epoch() == end.epoch() && sighting.read().offset() >= end.offset())) {
            recoveredAt = LinkTimes.UNKNOWN;
            keptBackEnd = null;
        }
    }

    private static boolean isSamePlace(PartitionSighting before, PartitionSighting after) {
        return before.read().equals(after.read())
                && before.isCaughtUp() == after.isCaughtUp()
                && before.hidesRecords() == after.hidesRecords();
    }

    private boolean showsFailure(PartitionSighting sighting) {
        Position end = sighting.end();
        // At first, the commit tells which leader the last reader had.
        Position endBefore = last != null ? last.end() : sighting.read().hasEpoch() ? sighting.read() : null;
        return interrupted
                || end == null
                || sighting.refusesWrites()
                || (endBefore != null && endBefore.epoch() != end.epoch())
                || (sighting.hidesRecords() && seenAt - unchangedSince >= REPLICATION_PATIENCE.toMillis());
    }

    /**
     * A tip must stand at two marks in a row, since the first may have fallen just behind a few links from a fast clock. One of
     * late links is passed over: no window gains by waiting for those, and with many partitions one always has such a tip.
     */
    private void passMarks(PartitionSighting sighting, long openFromMillis, long othersWindow, boolean live) {
        Position end = sighting.end();
        if (end == null) {
            return;
        }
        Mark now = new Mark(end, seenAt, sighting.times().links(), othersWindow);
        if (ahead == null
                || ahead.end().epoch() != end.epoch()
                || sighting.read().equals(end)) {
            ahead = now;
        }
        if (sighting.read().epoch() == end.epoch()
                && sighting.read().offset() >= ahead.end().offset()) {
            readUpAt = ahead.atMillis();
            long tip = Math.min(sighting.times().tip(), ahead.atMillis());
            if (tip >= openFromMillis) {
                provenTip = Math.min(tipAtLastMark, tip);
                tipAtLastMark = tip;
            }
            if (ahead.links() == now.links() && !sighting.hidesRecords()) {
                noteQuiet(ahead, live);
            }
            ahead = now;
        }
    }
}
