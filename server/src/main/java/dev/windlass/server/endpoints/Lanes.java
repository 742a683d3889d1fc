package dev.windlass.server.endpoints;

import dev.windlass.engine.memory.Use;
import dev.windlass.server.http.Lane;

/**
 * The {@link Lane} of each kind of call, which is its share of the node. Each has a name for refusals, and a limit
 * on calls at once.
 */
public record Lanes(
        Lane writes,
        Lane smallWrites,
        Lane reads,
        Lane lookups,
        Lane controls,
        Lane pages,
        Lane probes,
        Lane lifeSigns,
        Lane descriptions,
        Lane waits,
        Lane exports,
        Lane counts,
        Lane lists,
        Lane retractions,
        Lane tags,
        Lane watchers,
        Lane backups) {
    static Lanes of(Backend backend) {
        return new Lanes(
                new Lane("batches of links", 512, Use.BATCHES, backend::notePushBack, backend::beginCallOf),
                new Lane("small batches of links", 4_096, Use.BATCHES, backend::notePushBack, backend::beginCallOf),
                new Lane("reads", 512, Use.READS),
                new Lane("small lookups", 4_096, Use.READS),
                new Lane("status and clock calls", 256, Use.CONTROL),
                new Lane("files of the console", 64, Use.CONTROL),
                new Lane("health checks", 64, Use.CONTROL),
                Lane.ofLifeSigns(),
                new Lane("descriptions of windows", 1_024, Use.WINDOWS),
                new Lane("calls that wait for windows", 1_024, Use.WAITS),
                new Lane("exports", 64, Use.EXPORTS),
                new Lane("counts of busiest accounts", 16, Use.EXPORTS),
                new Lane("calls on lists of accounts", 32, Use.LISTS),
                new Lane("retractions", 32, Use.LISTS),
                new Lane("changes of tags", 32, Use.LISTS),
                new Lane("streams of watchlists", 256, Use.WAITS),
                new Lane("calls of backups and restores", 16, Use.EXPORTS));
    }
}
