package dev.windlass.kafka.source.time;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Works out a partition's {@linkplain LinkTimes#firm firm time}. It follows the median of the latest links, but takes a {@link Leap}
 * only once the records behind it have been checked, and then only as far as those allow. It does no I/O.
 */
public final class FirmTime {
    private final long graceMillis;
    private final RecentTimes recent = new RecentTimes();

    /** For the start of each window for which checks have found undelivered links, the offset of the last such link. */
    private final NavigableMap<Long, Long> awaited = new TreeMap<>();

    private long shown;

    /** The part of the shown time that does not depend on an unchecked leap. */
    private long trusted;

    /** What will be trusted after the check that is under way. */
    private long trustedNext;

    /** Any later time needs a check, even without a leap. */
    private long foreseenUntil = Long.MAX_VALUE;

    private @Nullable Leap unchecked;
    private @Nullable Leap inCheck;
    private int failedChecks;

    /**
     * Whether one batch may go although a check has failed. Each failure allows one, since the group's consumer may work where a new
     * one cannot connect.
     */
    private boolean letsBatchPass;

    public FirmTime(LinkTimes committed, long graceMillis) {
        this.graceMillis = graceMillis;
        trusted = committed.firm();
        // An earlier reader may have seen a leap, and stopped before it had any firm time.
        shown = committed.links() > 0 ? Math.max(0, trusted) : trusted;
    }

    /** From now on, accepts no later time without checking the records behind it, until such a check has reached the log's end. */
    public void replayFrom(long time) {
        foreseenUntil = time;
    }

    /** Takes the times of delivered links. A median that has yet to come says nothing of unread links. */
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

    /** Records a time that undelivered links show, and any leap on the way to it. */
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

    /** Returns the firm time once the records before an offset are delivered. */
    public long at(long offset) {
        while (!awaited.isEmpty() && awaited.firstEntry().getValue() < offset) {
            awaited.pollFirstEntry();
        }
        return awaited.isEmpty() ? trusted : Math.min(trusted, awaited.firstKey() + graceMillis);
    }

    /** Tells whether a window waits for links that a check has read, so that only their delivery is left. */
    public boolean awaitsLinks() {
        return !awaited.isEmpty();
    }

    /** Returns the time that the links show, checked or not. */
    public long shown() {
        return shown;
    }

    /** Returns a copy, for a look at undelivered links to go on from. */
    RecentTimes recent() {
        return recent.copy();
    }

    public boolean needsCheck() {
        return unchecked != null && inCheck == null;
    }

    /** Tells whether the next batch should wait for the check of a leap. */
    public boolean expectsCheck() {
        return (unchecked != null || inCheck != null) && !letsBatchPass;
    }

    /** Returns how many have failed since the last that did not. */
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
