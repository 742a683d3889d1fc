package dev.windlass.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out a mark for a program that tells its client nothing but its batches. Safe for use by many threads.
 *
 * <p>A link is on time if the program hands it over within the <i>slack</i>, which is the cluster's grace. But while a batch waits for its
 * verdict, the program may be waiting too, with a queue that the client cannot see. So each batch has a clock, which shows the time that the
 * program would have reached had it never waited for us. The mark is the earliest of those clocks, less the slack.
 *
 * <ol>
 *   <li><b>Gathering.</b> Its links are not all known. Its clock stands where the earliest other one does.
 *   <li><b>Under way.</b> Its clock stands at the moment of the hand-over. After a delay it may be part of a queue. Its clock then stands at its
 *       median link, unless that is older than the wait of earlier batches explains.
 *   <li><b>Answered.</b> The clock stands until the program has come back with its next batch, for a second at most. Then it runs, and
 *       once the slack has passed the batch is forgotten.
 * </ol>
 *
 * <p>The program's {@link OtherCalls} have clocks too.
 *
 * <p>For example, with 5 s of grace a batch is handed over at 0:58 and answered at 1:20. The mark stays at 0:53. The next batch has links of
 * 0:59, and takes it to 0:54, and so on until the program sends fresh links again. A program that was 30 s behind anyway moves no clock, and its links are late.
 *
 * <p>The Python package has the same rules, and both are tested with the file {@code writer-timelines.txt}.
 */
final class Progress {
    /**
     * The least time that a program has to hand a link over. With less, a link could become late between getting
     * its time and reaching the client.
     */
    static final long LEAST_SLACK_MILLIS = 50;

    private static final long LONGEST_STANDSTILL_MILLIS = 1_000;
    private static final long NOT_YET = Long.MAX_VALUE;

    /** What the cluster has told of its windows. Its time is the client's own monotonic time plus {@code offset}. */
    record Timing(long offset, long windowMs, long graceMs) {
        long slack() {
            return Math.max(graceMs, LEAST_SLACK_MILLIS);
        }

        long startOfWindowAt(long time) {
            return time - Math.floorMod(time, windowMs);
        }

        /** Returns the longest wait for a verdict after which no links are assumed to have queued up in the program. */
        long ordinaryWait() {
            return Math.min(slack(), LONGEST_STANDSTILL_MILLIS);
        }
    }

    /** One batch. Its moments are in the client's monotonic time. */
    static final class Entry {
        private final long handedAt;

        /** The earliest of all batches' clocks at the moment when the program handed this batch over. */
        private final long othersAt;

        private final boolean followsUnanswered;

        private boolean isUnanswered;
        private long clockAt;
        private long runsFrom = NOT_YET;
        private @Nullable Thread sender;
        private volatile @Nullable Supplier<LongStream> times;
        private volatile long @Nullable [] sortedTimes;

        private Entry(long handedAt, long othersAt, boolean followsUnanswered) {
            this.followsUnanswered = followsUnanswered;
            this.handedAt = handedAt;
            this.othersAt = othersAt;
            this.clockAt = handedAt;
        }

        /**
         * Returns the times of the batch's links, sorted. They are parsed only on demand, since that costs as much
         * as sending the batch.
         */
        private long[] sortedTimes() {
            long[] known = sortedTimes;
            if (known == null) {
                Supplier<LongStream> source = times;
                if (source == null) {
                    return new long[0];
                }
                known = source.get().sorted().toArray();
                sortedTimes = known;
            }
            return known;
        }

        /**
         * Returns the earliest time of a link that windows must wait for. Older links were already late when they
         * were handed over. If they counted, a steady trickle of them would keep a window open for good.
         */
        private long firstOwedTime(Timing timing) {
            return timing.startOfWindowAt(othersAt + timing.offset() - timing.slack());
        }

        private OptionalLong oldestOwedLink(Timing timing) {
            long from = firstOwedTime(timing);
            return Arrays.stream(sortedTimes()).filter(time -> time >= from).findFirst();
        }
    }

    private final LongSupplier millis;
    private final long patienceMillis;

    /** The batches whose clocks stand still, since the program may still be waiting for them. */
    private final List<Entry> entries = new ArrayList<>();

    /** The delays of the answered batches whose clocks run again. Nothing else is kept of those batches. */
    private final Setbacks setbacks = new Setbacks();

    private final OtherCalls otherCalls = new OtherCalls();

    private volatile @Nullable Timing timing;

    /** When the program was last delayed, or its backlog of links last came nearer to the present. */
    private long followedFrom = Long.MIN_VALUE;

    /** How far the program's backlog was behind the present when it last shrank. */
    private long behindMillis;

    /** When the thread that sends the marks last ran, and when it is to run next. */
    private long lookedAt;

    private long nextLookAt = NOT_YET;

    /**
     * Creates a tracker of a program's progress.
     *
     * @param millis a monotonic clock
     * @param patience how long windows wait for a backlog that does not shrink. Its program is then too slow by its
     *     own fault.
     */
    Progress(LongSupplier millis, Duration patience) {
        this.millis = millis;
        this.patienceMillis = patience.toMillis();
    }

    @Nullable
    Timing timing() {
        return timing;
    }

    void learn(Timing latest) {
        timing = latest;
    }

    /** Notes that the program has handed over the first link of a batch. */
    synchronized Entry begin() {
        long now = now();
        for (Entry other : entries) {
            // Restart the clocks only of this thread's answered batches, since each thread may have a backlog of its
            // own. A thread that has ended was working for another, so its batches count too.
            Thread sender = other.sender;
            if (other.runsFrom != NOT_YET
                    && (sender == null || sender.equals(Thread.currentThread()) || !sender.isAlive())) {
                other.runsFrom = Math.min(other.runsFrom, now);
            }
        }
        boolean followsUnanswered = entries.stream().anyMatch(other -> other.isUnanswered);
        Entry entry =
                new Entry(now, Math.min(earliestOfBatches(now), otherCalls.earliestClock(now)), followsUnanswered);
        entries.add(entry);
        return entry;
    }

    /** Notes that the program may be waiting for a call without links, until the result is run. */
    synchronized Runnable beginOtherCall() {
        long now = now();
        OtherCalls.Wait wait = otherCalls.begin(now, earliestOfBatches(now));
        return () -> endOtherCall(wait);
    }

    private synchronized void endOtherCall(OtherCalls.Wait wait) {
        long now = millis.getAsLong();
        otherCalls.end(wait);
        if (noteAnyDelay(wait.begunAt, now)) {
            long runsFrom = now + Math.min(now - wait.begunAt, LONGEST_STANDSTILL_MILLIS);
            otherCalls.keep(wait, runsFrom, runsFrom + slack());
        }
    }

    /** Notes that a batch is complete, on the thread that is about to wait for its verdict. */
    void send(Entry entry, Supplier<LongStream> times) {
        Timing known = timing;
        long[] sorted = known != null && mayBeQueued(entry, known)
                ? times.get().sorted().toArray()
                : null;
        synchronized (this) {
            entry.times = times;
            entry.sortedTimes = sorted;
            entry.sender = Thread.currentThread();
            if (known != null && sorted != null && sorted.length > 0) {
                long median = sorted[sorted.length / 2];
                if (median >= entry.firstOwedTime(known)) {
                    entry.clockAt = Math.clamp(median - known.offset(), entry.othersAt, entry.handedAt);
                }
            }
        }
    }

    /**
     * Notes that the client has given a batch up. Call it before {@link #end}. The program may send the batch
     * again, so its wait goes on.
     */
    synchronized void noteUnanswered(Entry entry) {
        entry.isUnanswered = true;
        noteDelay(millis.getAsLong());
    }

    /** Notes that a batch has its verdict, or has been given up. */
    synchronized void end(Entry entry) {
        long now = millis.getAsLong();
        noteAnyDelay(entry, now);
        entry.runsFrom =
                now + Math.min(entry.isUnanswered ? Long.MAX_VALUE : now - entry.clockAt, LONGEST_STANDSTILL_MILLIS);
    }

    /** Notes when the thread that sends the marks runs next. If it is overdue, the whole program has stood still. */
    synchronized void expectLook(long at) {
        lookedAt = now();
        nextLookAt = at;
    }

    /** Like {@link #expectLook}, for a thread that is about to wait for a call. */
    void expectNoLook() {
        expectLook(NOT_YET);
    }

    /** Returns the time. Whichever thread comes first after a pause of the process, as for a collection of garbage, notes that as a delay. */
    private long now() {
        long now = millis.getAsLong();
        if (nextLookAt < now - LEAST_SLACK_MILLIS / 2) {
            nextLookAt = NOT_YET;
            noteStall(lookedAt);
        }
        return now;
    }

    /** Notes that the whole program has stood still since a moment. */
    synchronized void noteStall(long since) {
        Entry stall = new Entry(since, since, /* followsUnanswered= */ false);
        stall.times = LongStream::empty;
        entries.add(stall);
        end(stall);
    }

    synchronized boolean isIdle() {
        return entries.stream().allMatch(entry -> entry.runsFrom != NOT_YET);
    }

    /** Returns the start of the first window that the program may still have links for, or 0 while the cluster's time is unknown. */
    long mark() {
        Timing known = timing;
        if (known == null) {
            return 0;
        }
        List<Entry> standing = new ArrayList<>();
        long mark = known.startOfWindowAt(earliestClock(standing) + known.offset() - known.slack());
        for (Entry entry : standing) {
            if (entry.firstOwedTime(known) < mark) {
                mark = Math.min(mark, entry.oldestOwedLink(known).orElse(mark));
            }
        }
        return known.startOfWindowAt(mark);
    }

    /**
     * Returns the earliest time that any batch's clock shows. It also lists the batches whose clocks stand still,
     * so that their links can be read without the lock.
     */
    private synchronized long earliestClock(List<Entry> standing) {
        long now = now();
        long earliest = Math.min(earliestRunningClock(now), otherCalls.earliestClock(now));
        for (Entry entry : entries) {
            earliest = Math.min(earliest, entry.times == null ? entry.othersAt : entry.clockAt);
        }
        standing.addAll(entries);
        return earliest;
    }

    private long earliestOfBatches(long now) {
        long earliest = earliestRunningClock(now);
        for (Entry entry : entries) {
            earliest = Math.min(earliest, entry.clockAt);
        }
        return earliest;
    }

    private synchronized boolean mayBeQueued(Entry entry, Timing known) {
        long now = millis.getAsLong();
        entries.forEach(other -> noteAnyDelay(other, now));
        long behind = entry.handedAt - entry.othersAt;
        boolean isFollowed = followedFrom > now - patienceMillis;
        if (isFollowed && behind < behindMillis - LONGEST_STANDSTILL_MILLIS) {
            followedFrom = now;
            behindMillis = behind;
        }
        return isFollowed && (entry.followsUnanswered || behind > known.ordinaryWait());
    }

    private void noteAnyDelay(Entry entry, long now) {
        if (entry.runsFrom == NOT_YET) {
            var _ = noteAnyDelay(entry.handedAt, now);
        }
    }

    /** Notes a wait, and tells whether it was long enough for links to have queued up in the program. */
    private boolean noteAnyDelay(long waitingSince, long now) {
        Timing known = timing;
        boolean isDelay = now - waitingSince > (known == null ? LEAST_SLACK_MILLIS : known.ordinaryWait());
        if (isDelay) {
            noteDelay(now);
        }
        return isDelay;
    }

    private void noteDelay(long now) {
        followedFrom = now;
        behindMillis = Long.MAX_VALUE;
    }

    private long slack() {
        Timing known = timing;
        return known == null ? LEAST_SLACK_MILLIS : known.slack();
    }

    /** Starts the clocks that are due to run again, and returns the earliest time that a running one shows. */
    private long earliestRunningClock(long now) {
        List<Entry> started = entries.stream()
                .filter(entry -> entry.runsFrom <= now)
                .sorted(Comparator.comparingLong(entry -> entry.runsFrom))
                .toList();
        entries.removeIf(entry -> entry.runsFrom <= now);
        for (Entry entry : started) {
            setbacks.add(entry.runsFrom - entry.clockAt, entry.runsFrom + slack());
        }
        return setbacks.earliestClock(now);
    }
}
