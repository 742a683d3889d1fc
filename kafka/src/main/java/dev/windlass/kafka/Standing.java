package dev.windlass.kafka;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Works out from one partition's sightings how far in time it has come. It reads no clock and does no I/O.
 *
 * <p>While records are unread, only the firm time counts. The tip counts once all that Kafka had at some moment has been
 * delivered, and no further than that moment. On a live topic, a partition with nothing to read follows the clock.
 *
 * <p>When a broker fails, producers keep their records back until they have noticed. So the partition gets no further than the
 * moment before the failure, until they have had time to send them.
 */
final class Standing {
    /** Kafka's producers wait this long for a leader that has gone silent, and others up to 10 s before they connect again. */
    static final Duration RECOVERY = Duration.ofSeconds(30);

    /** Healthy followers copy a record within milliseconds. */
    private static final Duration REPLICATION_PATIENCE = Duration.ofSeconds(1);

    /** Where the partition ended at a moment. */
    private record Mark(Position end, long atMillis) {}

    private final SourceSettings settings;
    private @Nullable Sighting last;
    private long seenAt;

    /** Since when the partition has looked the same. */
    private long unchangedSince;

    private @Nullable Mark ahead;
    private long tipAtLastMark = Times.UNKNOWN;
    private long provenTip = Times.UNKNOWN;
    private long quietUntil = Times.UNKNOWN;
    private long healthyAt = Times.UNKNOWN;
    private long recoveredAt = Times.UNKNOWN;
    private boolean interrupted;
    private boolean waitsForProducers = true;

    Standing(SourceSettings settings) {
        this.settings = settings;
    }

    /** Takes a sighting from just after {@code nowMillis}, when links before {@code openFromMillis} are late. */
    void see(Sighting sighting, long nowMillis, long openFromMillis, boolean live) {
        if (last == null && !live) {
            healthyAt = nowMillis;
        }
        if (last == null || !isSamePlace(last, sighting)) {
            unchangedSince = nowMillis;
        }
        seenAt = nowMillis;
        if (showsFailure(sighting)) {
            recoveredAt = nowMillis + RECOVERY.toMillis();
        } else if (!isRecovering() && !sighting.hidesRecords()) {
            healthyAt = nowMillis;
        }
        interrupted = false;
        waitsForProducers |= !isRecovering();
        last = sighting;
        passMarks(sighting, openFromMillis);
        if (live && isCaughtUp()) {
            // A window waits for the longer of the grace and the time after which a partition is idle.
            long beyondGrace =
                    Math.max(0, settings.idleAfter().minus(settings.grace()).toMillis());
            quietUntil = nowMillis - beyondGrace;
        }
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
        return Math.max(0, Math.min(deliveredTime(), isRecovering() && waitsForProducers ? healthyAt : seenAt));
    }

    /** Returns the time that it would have reached if no producer had kept anything back. Only this one waits for verdicts. */
    long deliveredTime() {
        long firm = last == null ? Times.UNKNOWN : last.times().firm();
        long reached = Math.max(firm, Math.max(provenTip, quietUntil));
        return Math.max(0, Math.min(reached, seenAt));
    }

    boolean isCaughtUp() {
        return last != null && last.isCaughtUp() && !isRecovering();
    }

    boolean isIdle() {
        return isCaughtUp() && seenAt - unchangedSince >= settings.idleAfter().toMillis();
    }

    /** Tells whether a batch has had no verdict since the last sighting. */
    boolean awaitsVerdict(Sighting next) {
        return last != null && last.sending() && next.sending() && last.read().equals(next.read());
    }

    private boolean isRecovering() {
        return seenAt < recoveredAt;
    }

    private static boolean isSamePlace(Sighting before, Sighting after) {
        return before.read().equals(after.read())
                && before.isCaughtUp() == after.isCaughtUp()
                && before.hidesRecords() == after.hidesRecords();
    }

    private boolean showsFailure(Sighting sighting) {
        Position end = sighting.end();
        Position endBefore = last == null ? null : last.end();
        return interrupted
                || end == null
                || (endBefore != null && endBefore.epoch() != end.epoch())
                || (sighting.hidesRecords() && seenAt - unchangedSince >= REPLICATION_PATIENCE.toMillis());
    }

    /**
     * A tip must stand at two marks in a row, since the first may have fallen just behind a few links from a fast clock. One of
     * late links is passed over: no window gains by waiting for those, and with many partitions one always has such a tip.
     */
    private void passMarks(Sighting sighting, long openFromMillis) {
        Position end = sighting.end();
        if (end == null) {
            return;
        }
        Mark now = new Mark(end, seenAt);
        if (ahead == null
                || ahead.end().epoch() != end.epoch()
                || sighting.read().equals(end)) {
            ahead = now;
        }
        if (sighting.read().epoch() == end.epoch()
                && sighting.read().offset() >= ahead.end().offset()) {
            long tip = Math.min(sighting.times().tip(), ahead.atMillis());
            if (tip >= openFromMillis) {
                provenTip = Math.min(tipAtLastMark, tip);
                tipAtLastMark = tip;
            }
            ahead = now;
        }
    }
}
