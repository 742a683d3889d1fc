package dev.windlass.engine.coordinator;

import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.state.CarriedState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The commits of all kept windows, in order and without gaps: older ones in numbered pages, the latest here.
 *
 * @param firstPage the first that is still stored
 * @param nextPage the first that is not written yet
 */
record History(long firstPage, long nextPage, List<Commit> recent) {
    static final History EMPTY = new History(0, 0, List.of());

    Optional<Commit> latest() {
        return recent.isEmpty() ? Optional.empty() : Optional.of(recent.getLast());
    }

    long published() {
        return latest().map(Commit::last).orElse(CarriedState.NO_WINDOW);
    }

    List<Commit.Total> totals() {
        return latest().map(Commit::totals).orElse(List.of());
    }

    History with(Commit commit) {
        List<Commit> all = new ArrayList<>(recent);
        all.add(commit);
        return new History(firstPage, nextPage, all);
    }
}
