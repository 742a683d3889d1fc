package dev.windlass.engine.read;

import dev.windlass.api.Ends;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.protocol.Followers;
import dev.windlass.engine.read.WalkNotices.Route;
import java.util.concurrent.CompletableFuture;

/** The rows that one read {@linkplain Walks follows} together: how far each has got, and who was asked about it. It is for the thread of the {@link Ticks}. */
final class WalkGroup {
    /** A ticket is a group's number and, in so many bits, the index of a row. */
    private static final int INDEX_BITS = 14;

    static final int MAX_ROWS = 1 << INDEX_BITS;

    /** In place of the time at which a row was asked about: it has ended, or waits for a tick. */
    private static final long NOT_ASKED = Long.MAX_VALUE;

    final long number;
    final Route route;
    final Query query;
    final CompletableFuture<Ends> ends = new CompletableFuture<>();

    /** Whether its one row makes a {@linkplain Shortcuts shortcut}. */
    final boolean isScout;

    final Walks.Patience patience;
    boolean isCalling;
    long leftAt;

    /** Each row stays in the batch that it has last come in. */
    private final Rows[] batches;

    private final int[] rows;
    private final int[] steps;
    private final long[] askedAt;
    private final int[] askedNodes;

    /** How often each has been late at its present step. */
    private final int[] tries;

    private int underWay;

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

    /** Starts a row's wait for an answer. The node is the one to blame if that is late, or {@link Followers#NOBODY}. */
    void noteAsked(int index, int node, long now) {
        askedNodes[index] = node;
        askedAt[index] = now;
    }

    /** Returns the node whose answer a row waits for, or {@link Followers#NOBODY}. */
    int askedNode(int index) {
        return askedAt[index] == NOT_ASKED ? Followers.NOBODY : askedNodes[index];
    }

    /** Returns how long a row has waited for an answer, or a negative number if it waits for none. */
    long waited(int index, long now) {
        return now - askedAt[index];
    }

    /** Ends a row's wait, so that it can be asked about again. */
    void noteLate(int index) {
        tries[index]++;
        askedAt[index] = NOT_ASKED;
    }

    /** Takes a row that has come back, and tells whether that is news. It is not if it has not moved, or a copy of it has got as far before. */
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

    /** Ends it with the rows that have ended so far. */
    void giveUp(RuntimeException failure) {
        ends.complete(new Ends(batches, rows, failure));
    }

    private void completeIfAllEnded() {
        if (underWay == 0) {
            ends.complete(new Ends(batches, rows, null));
        }
    }
}
