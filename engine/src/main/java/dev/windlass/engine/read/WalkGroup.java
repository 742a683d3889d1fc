package dev.windlass.engine.read;

import dev.windlass.api.Ends;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.protocol.Followers;
import dev.windlass.engine.read.WalkNotices.Route;
import java.util.concurrent.CompletableFuture;

/**
 * The rows that one read {@linkplain Walks follows} together: how far each has got, and which node was asked about it. Only the
 * thread of the {@link Ticks} may use it.
 */
final class WalkGroup {
    /**
     * A <em>ticket</em> identifies a row in messages. It is the group's number, followed by the row's index in so many
     * bits.
     */
    private static final int INDEX_BITS = 14;

    static final int MAX_ROWS = 1 << INDEX_BITS;

    /**
     * Stands in place of the time at which a row was asked about, if no answer is outstanding: the row has ended, or is queued for
     * the next tick.
     */
    private static final long NOT_ASKED = Long.MAX_VALUE;

    final long number;
    final Route route;
    final Query query;
    final CompletableFuture<Ends> ends = new CompletableFuture<>();

    /**
     * Whether this is a <em>scout</em>: a group of one row, whose result is stored as a {@linkplain Shortcuts shortcut} for other
     * lookups.
     */
    final boolean isScout;

    final Walks.Patience patience;
    boolean isCalling;
    long leftAt;

    /** For each row, the batch in which its latest form has arrived. It is not copied out. */
    private final Rows[] batches;

    private final int[] rows;
    private final int[] steps;
    private final long[] askedAt;
    private final int[] askedNodes;

    /** For each row, how often the answer for its present step has been overdue. */
    private final int[] tries;

    private int underWay;

    /** A lower bound on when the rows that wait for answers were asked about. */
    private long firstAskedAt = NOT_ASKED;

    WalkGroup(long number, Route route, Query query, Rows starts, Walks.Patience patience, boolean isScout) {
        if (starts.isEmpty() || starts.size() > MAX_ROWS) {
            throw new IllegalArgumentException(
                    "From 1 to " + MAX_ROWS + " rows can be followed together, not " + starts.size());
        }
        this.number = number;
        this.route = route;
        this.query = query;
        this.patience = isBrief() ? patience : Walks.Patience.FULL;
        this.isScout = isScout;
        this.batches = new Rows[starts.size()];
        this.rows = new int[batches.length];
        this.steps = new int[batches.length];
        this.askedAt = new long[batches.length];
        this.askedNodes = new int[batches.length];
        this.tries = new int[batches.length];
        for (int index = 0; index < batches.length; index++) {
            batches[index] = starts;
            rows[index] = index;
            askedAt[index] = NOT_ASKED;
            underWay += hasEnded(index) ? 0 : 1;
        }
        completeIfAllEnded();
    }

    static long numberIn(long ticket) {
        return ticket >>> INDEX_BITS;
    }

    static int indexIn(long ticket) {
        return (int) ticket & (MAX_ROWS - 1);
    }

    long ticket(int index) {
        return number << INDEX_BITS | index;
    }

    int size() {
        return rows.length;
    }

    boolean isBrief() {
        return query.handler() instanceof Query.BriefHandler;
    }

    Rows batch(int index) {
        return batches[index];
    }

    int row(int index) {
        return rows[index];
    }

    int steps(int index) {
        return steps[index];
    }

    int tries(int index) {
        return tries[index];
    }

    boolean hasEnded(int index) {
        return Party.isEnd(batches[index], rows[index]);
    }

    int partition(int index) {
        return Party.partitionOf(batches[index], rows[index]);
    }

    void addTo(Party party, int index, int asker) {
        party.add(ticket(index), steps[index], asker, batches[index], rows[index]);
    }

    /**
     * Notes that a row now waits for an answer. {@code node} is counted as late if the answer is overdue, and may be
     * {@link Followers#NOBODY}.
     */
    void noteAsked(int index, int node, long now) {
        askedNodes[index] = node;
        askedAt[index] = now;
        firstAskedAt = Math.min(firstAskedAt, now);
    }

    /**
     * Tells whether any row has waited at least {@code millis} for an answer. Thanks to {@link #firstAskedAt}, it seldom has to look
     * at the rows.
     */
    boolean hasWaited(long millis, long now) {
        if (now - firstAskedAt >= millis) {
            firstAskedAt = NOT_ASKED;
            for (long at : askedAt) {
                firstAskedAt = Math.min(firstAskedAt, at);
            }
        }
        return now - firstAskedAt >= millis;
    }

    /** Returns the node whose answer a row waits for, or {@link Followers#NOBODY}. */
    int askedNode(int index) {
        return askedAt[index] == NOT_ASKED ? Followers.NOBODY : askedNodes[index];
    }

    /** Returns how long a row has waited for an answer, or a negative number if it waits for none. */
    long waited(int index, long now) {
        return now - askedAt[index];
    }

    /** Notes that a row's answer is overdue, and stops waiting for it, so that the row can be asked about again. */
    void noteLate(int index) {
        tries[index]++;
        askedAt[index] = NOT_ASKED;
    }

    /**
     * Records a row that has come back after {@code taken} steps, and tells whether that is progress. It is not if the row has not
     * moved, or if another holder's answer has already got as far.
     */
    boolean advance(int index, int taken, Rows batch, int row) {
        boolean isEnd = Party.isEnd(batch, row);
        if (ends.isDone() || hasEnded(index) || (taken <= steps[index] && !isEnd)) {
            return false;
        }
        batches[index] = batch;
        rows[index] = row;
        steps[index] = taken;
        askedAt[index] = NOT_ASKED;
        tries[index] = 0;
        underWay -= isEnd ? 1 : 0;
        completeIfAllEnded();
        return true;
    }

    /** Completes the read with the rows that have ended so far, and with a failure for the others. */
    void giveUp(RuntimeException failure) {
        ends.complete(new Ends(batches, rows, failure));
    }

    private void completeIfAllEnded() {
        if (underWay == 0) {
            ends.complete(new Ends(batches, rows, null));
        }
    }
}
