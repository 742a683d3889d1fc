package dev.windlass.engine.closing;

import static dev.windlass.engine.protocol.Retries.DETOUR_MILLIS;

import dev.windlass.engine.protocol.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the backlogs, or <em>queues</em>, of batches that the cluster may have caused in its clients. Nobody can tell
 * those from senders that are behind by their own fault. So windows wait for a queue only as long as the cluster has
 * lately delayed any client. That time is the <em>setback</em>.
 */
final class Queues {
    /**
     * A client with a backlog is assumed to make up at least 1 ms in every 10. A sender that gains less is behind by
     * its own fault.
     */
    static final int MILLIS_PER_MILLI_REGAINED = 10;

    /**
     * The most {@link Head}s that are kept. Any number of windows may be open, and the heads are stored with every
     * renewal of the lease.
     */
    private static final int MAX_HEADS = 256;

    /**
     * The front of a client's backlog, seen as a delayed batch for {@code window}. Its sender may send more up to the
     * time {@code until}, and the cluster has put it at most {@code setbackMillis} behind.
     *
     * @param newUntil like {@code until}, for the batches that are known to be no repeats
     */
    record Head(long window, long until, long setbackMillis, long newUntil) {
        Head covering(Head other) {
            return new Head(
                    Math.min(window, other.window),
                    Math.max(until, other.until),
                    Math.max(setbackMillis, other.setbackMillis),
                    Math.max(newUntil, other.newUntil));
        }
    }

    /** The stored form of the queues. */
    record Saved(List<Head> heads, long catchUpMillis, long neededAt, Arrears.@Nullable Saved arrears) {
        static final Saved NONE = new Saved(List.of(), 0, 0, null);
    }

    private final List<Head> heads;
    private final Arrears arrears;

    /** How long clients may still need to make up the time by which the cluster has delayed them. */
    private long catchUpMillis;

    /** When clients were last delayed, or one was last seen to be still catching up. */
    private long neededAt;

    /** Like {@link #neededAt}, but without the times at which a node merely sent its clients elsewhere. */
    private long behindAt;

    Queues(Saved saved) {
        this.heads = new ArrayList<>(saved.heads());
        // Drop the entries without a window, which release 0.5.0 stored for batches of unknown age.
        heads.removeIf(head -> head.window() == Report.Delayed.NONE);
        this.arrears = new Arrears(Objects.requireNonNullElse(saved.arrears(), Arrears.Saved.NONE));
        this.catchUpMillis = saved.catchUpMillis();
        this.neededAt = saved.neededAt();
        this.behindAt = saved.neededAt();
    }

    Saved save() {
        return new Saved(List.copyOf(heads), catchUpMillis, neededAt, arrears.save());
    }

    Arrears arrears() {
        return arrears;
    }

    long setbackMillis() {
        return catchUpMillis / MILLIS_PER_MILLI_REGAINED;
    }

    /** Adds time in which a client may have got no batch through. */
    void noteStopped(long millis, long now, long limitMillis) {
        raise(millis, now, limitMillis);
        behindAt = now;
    }

    /**
     * Adds time in which a node was away or sent its clients elsewhere. A client that uses the nodes in rotation may
     * lose all of that time, and its batches then arrive overdue. While none does, even hours count only as one
     * time-out and retry.
     */
    void noteDiverted(long millis, long now, long limitMillis, long gapMillis) {
        boolean isAnyBehind = now - behindAt <= 2 * gapMillis + DETOUR_MILLIS;
        if (!isAnyBehind) {
            limitSetbackTo(DETOUR_MILLIS);
        }
        raise(millis, now, isAnyBehind ? limitMillis : DETOUR_MILLIS);
    }

    private void raise(long millis, long now, long limitMillis) {
        catchUpMillis =
                Math.max(catchUpMillis, Math.min(setbackMillis() + millis, limitMillis) * MILLIS_PER_MILLI_REGAINED);
        neededAt = now;
    }

    /**
     * Counts a time without delays, in which clients catch up. All are taken to have done so once no batch has been
     * overdue for twice {@code gapMillis}, the longest pause between a client's batches.
     */
    void noteCalm(long millis, long now, long gapMillis) {
        runDown(now - neededAt > 2 * gapMillis ? catchUpMillis : millis);
    }

    void limitSetbackTo(long millis) {
        catchUpMillis = Math.min(catchUpMillis, millis * MILLIS_PER_MILLI_REGAINED);
    }

    void runDown(long millis) {
        catchUpMillis = Math.max(0, catchUpMillis - millis);
    }

    /**
     * Notes delayed batches that have just come. The sender of each may send another within {@code gapMillis}.
     *
     * @param leastSetbackMillis what their senders may have lost even if the setback does not show it yet
     */
    void noteHeads(List<Report.Queued> batches, long now, long gapMillis, long leastSetbackMillis) {
        for (Report.Queued batch : batches) {
            if (batch.isAgeless()) {
                arrears.noteAgeless(now, now + gapMillis);
            } else {
                noteHead(
                        batch.window(), now + gapMillis, Math.max(setbackMillis(), leastSetbackMillis), batch.repeat());
            }
            if (batch.overdue()) {
                arrears.noteNeeded(now);
            }
            if (batch.overdue() && !batch.isAgeless()) {
                neededAt = now;
                behindAt = now;
            }
        }
    }

    void noteHead(long window, long until) {
        noteHead(window, until, setbackMillis(), /* isRepeat= */ false);
    }

    private void noteHead(long window, long until, long knownSetbackMillis, boolean isRepeat) {
        // Use the arrears if they are larger, since batches of unknown age keep only those from running down.
        long setbackMillis = Math.max(knownSetbackMillis, arrears.millis());
        if (setbackMillis > 0) {
            Head all = heads.stream()
                    .filter(known -> known.window() == window)
                    .reduce(new Head(window, until, 0, isRepeat ? Long.MIN_VALUE : until), Head::covering);
            heads.removeIf(known -> known.window() == window);
            heads.add(new Head(window, all.until(), setbackMillis, all.newUntil()));
        }
        if (heads.size() > MAX_HEADS) {
            heads.addFirst(heads.removeFirst().covering(heads.removeFirst()));
        }
    }

    /**
     * Returns by when the known backlogs have sent their last batch that would have been on time for a window, had
     * nothing failed.
     */
    long lastSent(long window, long due) {
        return heads.stream()
                .filter(head -> head.window() <= window)
                .mapToLong(head -> Math.min(head.until(), due + head.setbackMillis()))
                .reduce(Long.MIN_VALUE, Math::max);
    }

    /**
     * Returns the first window for which a client's backlog may still bring new batches at the time that
     * {@code momentOfWindow} gives for that window.
     */
    long firstReachedAfter(LongUnaryOperator momentOfWindow) {
        return heads.stream()
                .filter(head -> head.newUntil() >= momentOfWindow.applyAsLong(head.window()))
                .mapToLong(Head::window)
                .reduce(Report.Delayed.NONE, Math::min);
    }

    /**
     * Forgets the backlogs of closed windows that ended before {@code time}. More recent ones stay, since they go on
     * into the next window.
     */
    void forgetBefore(long firstOpen, long time) {
        heads.removeIf(head -> head.window() < firstOpen && head.until() < time);
    }
}
