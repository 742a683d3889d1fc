package dev.windlass.kafka.source.time;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Works out a Kafka partition's {@linkplain LinkTimes#firm firm time}, before which its unread links need not be
 * waited for. That follows the median time of the latest links. After a sudden jump ahead (a {@link Leap}), it
 * moves on only once the following records have been checked, and only as far as those allow. It does no I/O.
 */
public final class FirmTime {
    private final long graceMillis;
    private final RecentTimes recent = new RecentTimes();

    /**
     * The windows that must wait for undelivered links which a check has found. It maps each window's start to the
     * offset of the last such link.
     */
    private final NavigableMap<Long, Long> awaited = new TreeMap<>();

    private long shown;

    /** The time that the links show ({@code shown}), but not past a jump ahead that has yet to be checked. */
    private long trusted;

    /** The value that {@code trusted} gets when the running check of a jump in time ends. */
    private long trustedNext;

    /**
     * In a replay, the time up to which the unread records have been checked for earlier links. Moving past it
     * needs another check, even without a jump in time.
     */
    private long foreseenUntil = Long.MAX_VALUE;

    private @Nullable Leap unchecked;
    private @Nullable Leap inCheck;
    private int failedChecks;

    /**
     * Whether one batch may be sent although the check of a jump in time has failed. Each failure allows one, since
     * the group's consumer may work where the check's new consumer cannot connect.
     */
    private boolean letsBatchPass;

    public FirmTime(LinkTimes committed, long graceMillis) {
        this.graceMillis = graceMillis;
        trusted = committed.firm();
        // If links have been read, start from a known time, so that the next jump counts as a real one. An earlier
        // source may have seen a jump, and stopped before it had any firm time.
        shown = committed.links() > 0 ? Math.max(0, trusted) : trusted;
    }

    /**
     * From now on, moves past {@code time} only after checking the unread records for earlier links, until such a
     * check has reached the log's end.
     */
    public void replayFrom(long time) {
        foreseenUntil = time;
    }

    /**
     * Adds the times of delivered links. A median that lies in the future is ignored: it says nothing of unread
     * links.
     */
    public void add(long[] times, long nowMillis) {
        letsBatchPass = false;
        // Add the times in steps: a step longer than the sample that the median is taken from would look like a leap.
        for (int from = 0; from < times.length; from += RecentTimes.WITNESSES) {
            recent.add(Arrays.copyOfRange(times, from, Math.min(times.length, from + RecentTimes.WITNESSES)))
                    .filter(median -> median.time() <= nowMillis)
                    .ifPresent(median -> show(
                            median.time(), median.leapFrom(shown, graceMillis).orElse(null)));
        }
    }

    /** Records a later time that undelivered links show, and any jump ahead on the way to it. */
    public void raise(long time, @Nullable Leap leap) {
        if (time > shown) {
            show(time, leap);
        }
    }

    private void show(long time, @Nullable Leap leap) {
        shown = time;
        unchecked = leap == null ? unchecked : leap.and(unchecked);
        if (unchecked == null && time > foreseenUntil) {
            unchecked = new Leap(time, /* isSeen= */ false);
        }
        trusted = unchecked == null && inCheck == null ? time : Math.min(trusted, time);
        trustedNext = Math.min(trustedNext, time);
    }

    /**
     * Returns the firm time, given that the records before an offset are delivered. It stays low enough to keep
     * open each window that waits for a link at a later offset.
     */
    public long at(long offset) {
        while (!awaited.isEmpty() && awaited.firstEntry().getValue() < offset) {
            awaited.pollFirstEntry();
        }
        return awaited.isEmpty() ? trusted : Math.min(trusted, awaited.firstKey() + graceMillis);
    }

    /** Tells whether a window waits for links that were found by reading ahead, and have yet to be delivered. */
    public boolean awaitsLinks() {
        return !awaited.isEmpty();
    }

    /** Returns the time that the partition's links show, even if that is past a jump that has not been checked. */
    public long shown() {
        return shown;
    }

    /** Returns a copy of the latest links' times, to which a reader of undelivered links can add its own. */
    RecentTimes recent() {
        return recent.copy();
    }

    public boolean needsCheck() {
        return unchecked != null && inCheck == null;
    }

    /** Tells whether the next batch should wait until a jump ahead in the links' times has been checked. */
    public boolean expectsCheck() {
        return (unchecked != null || inCheck != null) && !letsBatchPass;
    }

    /** Returns how many checks of a jump in time have failed in a row. */
    public int failedChecks() {
        return failedChecks;
    }

    Leap beginCheck() {
        Leap leap = Objects.requireNonNull(unchecked);
        inCheck = leap;
        unchecked = null;
        trustedNext = shown;
        return leap;
    }

    public void endCheck(RecordsAfterLeap.Findings found) {
        foreseenUntil = Math.max(foreseenUntil, found.foreseenUntil());
        found.lastOffsets().forEach((windowStart, offset) -> awaited.merge(windowStart, offset, Math::max));
        inCheck = null;
        failedChecks = 0;
        trusted = unchecked == null ? shown : trustedNext;
    }

    public void abandonCheck() {
        unchecked = Objects.requireNonNull(inCheck).and(unchecked);
        inCheck = null;
        failedChecks++;
        letsBatchPass = true;
    }
}
