package dev.windlass.engine.coordinator;

import dev.windlass.engine.Kept;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The commits of all kept windows, in order and without gaps: older ones in numbered pages, the latest here.
 *
 * @param firstPage the first that is still stored
 * @param nextPage the first that is not written yet
 * @param committed the last pass that any commit holds, unless an earlier release made all of them
 * @param kept what has not expired, unless an earlier release wrote the record
 * @param emptyBefore all earlier windows were published without input. It stays 0 if an earlier release has published any.
 */
record History(
        long firstPage,
        long nextPage,
        List<Commit> recent,
        @Nullable Version committed,
        @Nullable Kept kept,
        long emptyBefore) {
    static final History EMPTY = new History(0, 0, List.of(), null, Kept.ALL, 0);

    Optional<Commit> latest() {
        return recent.isEmpty() ? Optional.empty() : Optional.of(recent.getLast());
    }

    long published() {
        return latest().map(Commit::last).orElse(CarriedState.NO_WINDOW);
    }

    List<Commit.Total> totals() {
        return latest().map(Commit::totals).orElse(List.of());
    }

    /**
     * Returns the last pass that any commit holds. Any later pass over a published window was dropped, even if a
     * journal still has it.
     */
    Version lastPass() {
        return committed == null ? Version.endOf(published()) : committed;
    }

    /** Adds a commit that holds its window's passes up to {@code lastPass}, or none if that is an earlier window's. */
    History with(Commit commit, Version lastPass) {
        List<Commit> all = new ArrayList<>(recent);
        all.add(commit);
        boolean staysEmpty = commit.first() <= emptyBefore && commit.records() == 0;
        return new History(firstPage, nextPage, all, lastPass, kept, staysEmpty ? commit.last() + 1 : emptyBefore);
    }

    /** Returns the first window that has not expired, as far as the record says. */
    long firstKept() {
        return kept == null ? 0 : kept.firstWindow();
    }

    /** Returns the history with a latest commit that asks for a pass in the next window. */
    History waking() {
        if (recent.isEmpty()) {
            return this;
        }
        List<Commit> all = new ArrayList<>(recent);
        all.add(all.removeLast().waking());
        return new History(firstPage, nextPage, all, committed, kept, emptyBefore);
    }

    History keeping(Kept next) {
        return new History(firstPage, nextPage, recent, committed, next, emptyBefore);
    }
}
