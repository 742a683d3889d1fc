package dev.windlass.kafka.source.time;

import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.log.Position;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Works out from snapshots of one Kafka partition how far in time it has come. It reads no clock and does no I/O.
 *
 * <p>While records are unread, only the firm time counts, which is about the median of the latest links. The tip,
 * the time of the very last links, counts once all that Kafka had at some moment has been delivered, and no further
 * than that moment. On a live topic, a partition with nothing to read follows the clock. So does one whose records
 * up to such a moment were all rejected, since no window waits for those.
 *
 * <p>When a broker fails, producers buffer their records until they have noticed. So the partition gets no further
 * than the moment before the failure, until they have had time to send them, and all that Kafka had by then is
 * read.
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
     * A checkpoint: the partition's end position at a moment. Once reading passes it, all that Kafka had then is
     * read.
     *
     * @param links how many of its links had been accepted by then
     * @param othersWindow the window that the partitions with new links had reached
     */
    private record Mark(Position end, long atMillis, long links, long othersWindow) {}

    /**
     * A copy of this state, for other threads.
     *
     * @param end where the partition ended just after {@code seenAt}, if that is known
     * @param keptBackUntil if the partition's time waits only for links that producers buffered during a failure,
     *     the offset before which those lie, or else 0
     * @param recoveredAt until when its producers may still be buffering records, unless those have been read
     */
    public record View(@Nullable Position end, long seenAt, long keptBackUntil, long recoveredAt) {}

    private final SourceSettings settings;
    private @Nullable PartitionSighting last;
    private long seenAt;

    /** The time since which the partition's read position, and whether it has more to read, have not changed. */
    private long unchangedSince;

    /** The first checkpoint since the last accepted link. It tells since when the partition has been quiet. */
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

    /**
     * After a broker's failure, where the partition ended when its producers had had time to send their buffered
     * records. It is null again once the partition has been read that far.
     */
    private @Nullable Position keptBackEnd;

    private boolean interrupted;
    private boolean waitsForProducers = true;

    PartitionTime(SourceSettings settings) {
        this.settings = settings;
    }

    /**
     * Updates the state from a snapshot of the partition that was taken just after {@code nowMillis}. Links before
     * {@code openFromMillis} are late.
     */
    void see(PartitionSighting sighting, long nowMillis, long openFromMillis, long othersWindow, boolean live) {
        if (last == null) {
            // An earlier source may have seen a broker fail, so go on with its wait for the producers.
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

    /** Notes that no broker answered. Producers may have been unable to write too, so they get time to catch up. */
    void noteOutage() {
        interrupted = true;
    }

    /**
     * Stops waiting for records that producers may have buffered during a broker's failure. Until the partition has
     * recovered, only the times of its delivered links count.
     */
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

    /**
     * Returns the time that the partition cannot pass until more of its batches have their verdicts. It ignores the
     * timed wait for producers after a broker's failure, which no verdict can end.
     */
    long timeAwaitingVerdicts() {
        return keptBackEnd == null ? deliveredTime() : time();
    }

    View view() {
        long keptBackUntil = keptBackEnd != null && time() < deliveredTime() ? keptBackEnd.offset() : 0;
        return new View(last == null ? null : last.end(), seenAt, keptBackUntil, recoveredAt);
    }

    /**
     * Returns the time that the partition has reached by what is delivered, without the wait for producers after a
     * broker's failure.
     */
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

    /**
     * Returns the window that the other partitions had reached when this one was last known to be idle. This one
     * keeps no earlier window open.
     */
    long excusedWindow() {
        return excusedWindow;
    }

    /**
     * Tells whether the partition was sending at both the last snapshot and the next, and got no verdict in
     * between.
     */
    boolean awaitsVerdict(PartitionSighting next) {
        return last != null && last.sending() && next.sending() && last.read().equals(next.read());
    }

    private boolean hasBeenQuietUntil(long millis) {
        return firstQuiet != null
                && millis - firstQuiet.atMillis() >= settings.idleAfter().toMillis();
    }

    /**
     * Notes that the partition had no link to accept up to a checkpoint. On a live topic its time then follows the
     * clock. Otherwise, once it is idle, it stops holding the windows that the other partitions have passed.
     */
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

    boolean isRecovering() {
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
        // In the first snapshot, the group's commit tells which leader the previous source was reading from.
        Position endBefore = last != null ? last.end() : sighting.read().hasEpoch() ? sighting.read() : null;
        return interrupted
                || end == null
                || sighting.refusesWrites()
                || (endBefore != null && endBefore.epoch() != end.epoch())
                || (sighting.hidesRecords() && seenAt - unchangedSince >= REPLICATION_PATIENCE.toMillis());
    }

    /**
     * Once reading has passed the pending checkpoint, updates the partition's time from its tip, the time of its
     * very last links, and sets the next checkpoint.
     *
     * <p>The lower of two checkpoints' tips counts, since one may have fallen just after a few links from a fast
     * clock. A tip of late links is ignored: no window gains by waiting for those, and with many partitions one
     * always has such a tip.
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
