package dev.windlass.engine.read;

import dev.windlass.api.Ends;
import dev.windlass.api.Keys;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.read.WalkNotices.Route;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** The rows that one read {@linkplain Walks follows} together, and how far their origin knows each to have got. Any thread may use it. */
final class WalkGroup {
    /** A ticket is a group's number and, in so many bits, the index of a row. */
    private static final int INDEX_BITS = 14;

    static final int MAX_ROWS = 1 << INDEX_BITS;

    final long number;
    final Route route;
    final Query query;
    final CompletableFuture<Ends> ends = new CompletableFuture<>();
    final AtomicBoolean isCalling = new AtomicBoolean();

    /** How many departures there had been when it began to wait for the next, or -1 if it did not wait. */
    final long departuresBefore;

    volatile long leftAt;

    /** How often the timer has found it late. Other threads may see an older count. */
    int repeats;

    // Once it is under way, only the timer uses these two.
    long triedAt;
    Walks.Patience patience = Walks.Patience.NONE;

    /** Each row stays in the batch that it has last come in. */
    private final Rows[] batches;

    private final int[] rows;

    /** The steps that each row had taken when it last came back, or -1. */
    private final int[] steps;

    private int underWay;

    WalkGroup(long number, Route route, Query query, Rows starts, long now, long departuresBefore) {
        if (starts.isEmpty() || starts.size() > MAX_ROWS) {
            throw new IllegalArgumentException(
                    "From 1 to " + MAX_ROWS + " rows can be followed together, not " + starts.size());
        }
        this.number = number;
        this.route = route;
        this.query = query;
        this.leftAt = now;
        this.triedAt = now;
        this.departuresBefore = departuresBefore;
        this.batches = new Rows[starts.size()];
        this.rows = new int[starts.size()];
        Arrays.fill(batches, starts);
        Arrays.setAll(rows, row -> row);
        this.steps = new int[rows.length];
        this.underWay = rows.length;
        Arrays.fill(steps, -1);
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

    void noteRepeat(long now) {
        repeats++;
        triedAt = now;
    }

    boolean isBrief() {
        return query.handler() instanceof Query.BriefHandler;
    }

    /** A row, and the steps that have led to it. */
    record Place(Rows rows, int row, int steps) {
        int partition() {
            return Keys.addressPartition(rows.get(row, 0));
        }

        boolean isEnd() {
            return Walker.isEnd(rows, row);
        }

        Rows copy() {
            return rows.copyOf(row);
        }
    }

    /** Returns where its rows were last known to be going. */
    IntStream awaitedPartitions() {
        return IntStream.range(0, size())
                .mapToObj(this::placeOf)
                .filter(place -> !place.isEnd())
                .mapToInt(Place::partition);
    }

    synchronized Place placeOf(int index) {
        return new Place(batches[index], rows[index], Math.max(0, steps[index]));
    }

    /** Takes a row that has come back, and tells whether that is news. It is not if a copy of it has got as far before. */
    boolean advance(int index, int taken, Rows batch, int row) {
        boolean isEnd = Walker.isEnd(batch, row);
        synchronized (this) {
            boolean hadEnded = steps[index] >= 0 && Walker.isEnd(batches[index], rows[index]);
            if (hadEnded || (taken <= steps[index] && !isEnd)) {
                return false;
            }
            batches[index] = batch;
            rows[index] = row;
            steps[index] = taken;
            if (!isEnd || --underWay > 0) {
                return true;
            }
        }
        ends.complete(new Ends(batches, rows, null));
        return true;
    }

    /** Ends it with the rows that have ended so far. */
    void giveUp(RuntimeException failure) {
        Ends soFar;
        synchronized (this) {
            soFar = new Ends(batches.clone(), rows.clone(), underWay == 0 ? null : failure);
        }
        ends.complete(soFar);
    }
}
