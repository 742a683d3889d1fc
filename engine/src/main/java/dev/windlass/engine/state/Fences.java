package dev.windlass.engine.state;

import dev.windlass.api.Sets;
import dev.windlass.api.Table;
import dev.windlass.api.TableView;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The {@linkplain Sets#fence fences} of some {@link Sets}, and how far their removals have been
 * {@linkplain Sets#enact enacted}. It is kept in a table, and so is logged, rolled back and read as of a window like
 * any other. A row has a time for each lane: the first row the enacted ones, the second those of the latest fences, and
 * any further one those of fences that stand, or 0.
 */
record Fences(TableView rows) {
    private static final int ENACTED = 0;
    private static final int LATEST = 1;
    private static final int FIRST_STANDING = 2;

    long[] enacted() {
        return timesIn(ENACTED);
    }

    /**
     * Returns, for each lane, the time up to which a merge may drop removed values. That stops at the first fence that
     * has not been lifted, since the removal at that fence needs the values' whole {@linkplain Sets#past past}.
     */
    long[] purgeable() {
        long firstStanding =
                Arrays.stream(standingThrough(Long.MAX_VALUE)).findFirst().orElse(Long.MAX_VALUE);
        return Arrays.stream(enacted())
                .map(time -> Math.min(time, firstStanding))
                .toArray();
    }

    /** Returns the time of each lane's latest fence, whether or not it has been lifted. */
    long[] latest() {
        return timesIn(LATEST);
    }

    /** Returns, in order, the times of both lanes' fences that have not been lifted, up to {@code time}. */
    long[] standingThrough(long time) {
        return IntStream.range(0, Sets.LANES)
                .mapToObj(this::standing)
                .flatMapToLong(times -> times)
                .filter(fence -> fence <= time)
                .sorted()
                .toArray();
    }

    static void set(Table rows, int lane, long until) {
        if (new Fences(rows).latest()[lane] < until) {
            put(rows, LATEST, lane, until);
            put(rows, slotOf(rows, lane, 0), lane, until);
        }
    }

    static void lift(Table rows, int lane, long until) {
        put(rows, slotOf(rows, lane, until), lane, 0);
    }

    static void enact(Table rows, int lane, long until) {
        put(rows, ENACTED, lane, until);
    }

    /** Returns the first slot whose fence in a lane is at {@code until}, or else the next new slot. */
    private static int slotOf(Table rows, int lane, long until) {
        int slot = FIRST_STANDING;
        while (slot < rows.size() && rows.get(slot, 1 + lane) != until) {
            slot++;
        }
        return slot;
    }

    private static void put(Table rows, int slot, int lane, long time) {
        while (rows.size() <= slot) {
            var _ = rows.insert(rows.size());
        }
        rows.set(slot, 1 + lane, time);
    }

    LongStream standing(int lane) {
        return IntStream.range(FIRST_STANDING, rows.size())
                .mapToLong(slot -> rows.get(slot, 1 + lane))
                .filter(time -> time != 0);
    }

    private long[] timesIn(int slot) {
        long[] times = new long[Sets.LANES];
        Arrays.setAll(times, lane -> slot < rows.size() ? rows.get(slot, 1 + lane) : 0);
        return times;
    }
}
