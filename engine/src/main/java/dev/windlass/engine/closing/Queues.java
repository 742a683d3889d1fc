package dev.windlass.engine.closing;

import static dev.windlass.engine.protocol.Retries.DETOUR_MILLIS;

import dev.windlass.engine.protocol.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The queues that the cluster may have caused in its clients. Nobody can tell those from senders that are behind by their own
 * fault, so a queue is waited for only as long as the cluster has delayed anybody: its <em>setback</em>.
 */
final class Queues {
    /** A queue is taken to gain at least a tenth on the clock. A sender that gains less is behind by its own fault. */
    static final int MILLIS_PER_MILLI_REGAINED = 10;

    /** A hold may keep any number of windows open, and the heads are stored with every lease. */
    private static final int MAX_HEADS = 256;

    /**
     * A batch for this window came late. Its sender may go on until then, and was at most that far behind through our fault.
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

    /** The fields of this class. */
    record Saved(List<Head> heads, long catchUpMillis, long neededAt, Arrears.@Nullable Saved arrears) {
        static final Saved NONE = new Saved(List.of(), 0, 0, null);
    }

    private final List<Head> heads;
    private final Arrears arrears;

    /** How long clients may still need to make up the setback. */
    private long catchUpMillis;

    /** When clients were last delayed, or one was so far behind that it needed the setback. */
    private long neededAt;

    /** Like {@link #neededAt}, but without the times at which a node merely sent its clients elsewhere. */
    private long behindAt;

    Queues(Saved saved) {
        this.heads = new ArrayList<>(saved.heads());
        // A coordinator of 0.5.0 stores a batch without an age like any other.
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
     * Adds time in which a node was away or sent its clients elsewhere. A client that takes the nodes in turn may lose all of it,
     * and then shows by being overdue. While none is, hours of it count for one detour.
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

    /** Lets clients catch up. Once none has been overdue for two of the longest gaps between batches, all have. */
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
     * Notes batches that have just come, each of which may be followed by another after a gap.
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
                neededAt = now;
                behindAt = now;
                arrears.noteNeeded(now);
            }
        }
    }

    void noteHead(long window, long until) {
        noteHead(window, until, setbackMillis(), /* isRepeat= */ false);
    }

    private void noteHead(long window, long until, long knownSetbackMillis, boolean isRepeat) {
        // Batches without an age keep only the arrears up.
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

    /** Returns when the last batch of a known queue is sent that would have been on time for a window, had nothing failed. */
    long lastSent(long window, long due) {
        return heads.stream()
                .filter(head -> head.window() <= window)
                .mapToLong(head -> Math.min(head.until(), due + head.setbackMillis()))
                .reduce(Long.MIN_VALUE, Math::max);
    }

    /** Returns the first window for which a queue of new batches could still go on at the moment that is given for it. */
    long firstReachedAfter(LongUnaryOperator momentOfWindow) {
        return heads.stream()
                .filter(head -> head.newUntil() >= momentOfWindow.applyAsLong(head.window()))
                .mapToLong(Head::window)
                .reduce(Report.Delayed.NONE, Math::min);
    }

    /** A queue goes on to the next window when its own has closed. */
    void forgetBefore(long firstOpen, long time) {
        heads.removeIf(head -> head.window() < firstOpen && head.until() < time);
    }
}
