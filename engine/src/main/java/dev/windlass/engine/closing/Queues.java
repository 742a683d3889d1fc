package dev.windlass.engine.closing;

import static dev.windlass.engine.protocol.Retries.DETOUR_MILLIS;

import dev.windlass.engine.protocol.Report;
import java.util.ArrayList;
import java.util.List;

/**
 * The queues that the cluster may have caused in its clients. Nobody can tell those from senders that are behind by their own
 * fault, so a queue is waited for only as long as the cluster has delayed anybody: its <em>setback</em>.
 */
final class Queues {
    /** A queue is taken to gain at least a tenth on the clock. A sender that gains less is behind by its own fault. */
    private static final int MILLIS_PER_MILLI_REGAINED = 10;

    /** A hold may keep any number of windows open, and the heads are stored with every lease. */
    private static final int MAX_HEADS = 256;

    /** A batch for this window came late. Its sender may go on until then, and was at most that far behind through our fault. */
    record Head(long window, long until, long setbackMillis) {
        Head covering(Head other) {
            return new Head(
                    Math.min(window, other.window),
                    Math.max(until, other.until),
                    Math.max(setbackMillis, other.setbackMillis));
        }
    }

    /** The fields of this class. */
    record Saved(List<Head> heads, long catchUpMillis, long neededAt) {
        static final Saved NONE = new Saved(List.of(), 0, 0);
    }

    private final List<Head> heads;

    /** How long clients may still need to make up the setback. */
    private long catchUpMillis;

    /** When clients were last delayed, or one was so far behind that it needed the setback. */
    private long neededAt;

    /** Like {@link #neededAt}, but without the times at which a node merely sent its clients elsewhere. */
    private long behindAt;

    Queues(Saved saved) {
        this.heads = new ArrayList<>(saved.heads());
        this.catchUpMillis = saved.catchUpMillis();
        this.neededAt = saved.neededAt();
        this.behindAt = saved.neededAt();
    }

    Saved save() {
        return new Saved(List.copyOf(heads), catchUpMillis, neededAt);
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
     * Adds time in which a node was away or sent its clients elsewhere. A client that takes the nodes in turn may lose all of it,
     * and then shows by being overdue. While none is, hours of it count for one detour.
     */
    void noteDiverted(long millis, long now, long limitMillis, long gapMillis) {
        boolean isAnyBehind = now - behindAt <= 2 * gapMillis + DETOUR_MILLIS;
        if (!isAnyBehind) {
            catchUpMillis = Math.min(catchUpMillis, DETOUR_MILLIS * MILLIS_PER_MILLI_REGAINED);
        }
        raise(millis, now, isAnyBehind ? limitMillis : DETOUR_MILLIS);
    }

    private void raise(long millis, long now, long limitMillis) {
        catchUpMillis =
                Math.max(catchUpMillis, Math.min(setbackMillis() + millis, limitMillis) * MILLIS_PER_MILLI_REGAINED);
        neededAt = now;
    }

    /** Lets clients catch up. Once none has been overdue for two of the longest gaps between batches, all have. */
    void noteCalm(long millis, long now, long gapMillis) {
        runDown(now - neededAt > 2 * gapMillis ? catchUpMillis : millis);
    }

    void runDown(long millis) {
        catchUpMillis = Math.max(0, catchUpMillis - millis);
    }

    /**
     * Notes batches that have just come, each of which may be followed by another after a gap.
     *
     * @param leastSetbackMillis what their senders may have lost even if the setback does not show it yet
     */
    void noteHeads(List<Report.Queued> batches, long now, long gapMillis, long leastSetbackMillis) {
        for (Report.Queued batch : batches) {
            noteHead(batch.window(), now + gapMillis, Math.max(setbackMillis(), leastSetbackMillis));
            if (batch.overdue()) {
                neededAt = now;
                behindAt = now;
            }
        }
    }

    void noteHead(long window, long until) {
        noteHead(window, until, setbackMillis());
    }

    private void noteHead(long window, long until, long setbackMillis) {
        if (setbackMillis > 0) {
            long latest = heads.stream()
                    .filter(known -> known.window() == window)
                    .mapToLong(Head::until)
                    .reduce(until, Math::max);
            heads.removeIf(known -> known.window() == window);
            heads.add(new Head(window, latest, setbackMillis));
        }
        if (heads.size() > MAX_HEADS) {
            heads.addFirst(heads.removeFirst().covering(heads.removeFirst()));
        }
    }

    /** Returns when the last batch of a known queue is sent that would have been on time for a window, had nothing failed. */
    long lastSent(long window, long due) {
        return heads.stream()
                .filter(head -> head.window() <= window)
                .mapToLong(head -> Math.min(head.until(), due + head.setbackMillis()))
                .reduce(Long.MIN_VALUE, Math::max);
    }

    /** A queue goes on to the next window when its own has closed. */
    void forgetBefore(long firstOpen, long time) {
        heads.removeIf(head -> head.window() < firstOpen && head.until() < time);
    }
}
