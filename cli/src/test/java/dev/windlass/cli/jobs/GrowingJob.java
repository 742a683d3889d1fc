package dev.windlass.cli.jobs;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.keyed.Store;

/** Its first map makes each record some hundred times as large. */
public final class GrowingJob implements Job {
    private static final String TEXT = "x".repeat(4_000);
    private static final Store<Long, Long> COUNTS = Store.carried("counts", Long.class, Long.class);

    public record Visit(long id) {}

    public record Described(long id, String text) {}

    @Override
    public void define(Dataflow flow) {
        var described = flow.source(Visit.class).map(Described.class, visit -> new Described(visit.id(), TEXT));
        COUNTS.sink(described, Described::id, _ -> 1L, Long::sum);
    }
}
