package dev.windlass.engine.backup;

import dev.windlass.api.JobPlan;
import dev.windlass.api.SetsSpec;
import dev.windlass.engine.state.AllSets;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.WindowChanges;
import java.util.List;

/** Reads the {@link Page}s of a partition's sets, which follow all others. A position is the number of some sets, and an entry's rank. */
record SetsPager(List<String> names, long pageBytes, int entriesAtOnce) {
    private static final long FIRST = 1L << 52;
    private static final int RANK_BITS = 42;

    SetsPager(JobPlan job, long pageBytes, int entriesAtOnce) {
        this(job.declared(SetsSpec.class).stream().map(SetsSpec::name).sorted().toList(), pageBytes, entriesAtOnce);
    }

    /** Returns the position of the first page, or {@link Page#END} for a job without sets. */
    long first() {
        return startOf(0);
    }

    boolean has(long position) {
        return position >= FIRST && numberAt(position) < names.size();
    }

    Page read(CarriedState state, long window, long position) {
        int number = (int) numberAt(position);
        long rank = position - startOf(number);
        AllSets.Copy copy = state.sets().copy(names.get(number), window, rank, pageBytes, entriesAtOnce);
        long next = copy.isLast() ? startOf(number + 1) : position + copy.entries();
        return new Page(window, state.partition(), position, next, WindowChanges.of(window, copy.changes()));
    }

    private long startOf(int number) {
        return number == names.size() ? Page.END : FIRST + ((long) number << RANK_BITS);
    }

    private static long numberAt(long position) {
        return (position - FIRST) >>> RANK_BITS;
    }
}
