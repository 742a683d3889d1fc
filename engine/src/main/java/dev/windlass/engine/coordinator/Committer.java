package dev.windlass.engine.coordinator;

import dev.windlass.engine.loop.Catalog;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.WindowCount;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Picks the sealed windows to run next, and turns the members' results into commits. One exists for each epoch. */
final class Committer {
    /** Small windows share one round of syncing and one commit. A large one is not kept waiting for its successors. */
    private static final long BATCH_RECORDS = 100_000;

    private static final int BATCH_GROWTH = 4;

    private final Catalog catalog;
    private final Roster roster;
    private List<WindowCount> running = List.of();
    private @Nullable Batch batch;

    /** Starts at one, so that after a failure the window at fault runs alone, and can be cut. */
    private int batchWindows = 1;

    Committer(Catalog catalog, Roster roster) {
        this.catalog = catalog;
        this.roster = roster;
    }

    /** Returns what the members should be running. */
    @Nullable
    Batch batch() {
        return batch;
    }

    /** Returns the control record with every commit that can be made now. It may also start or end a batch. */
    Control advance(Control control, long clusterTime) {
        Optional<List<Report>> all = roster.allCurrent(control.plan());
        if (all.isEmpty()) {
            return control;
        }
        return batch == null
                ? startBatch(control, all.get(), clusterTime)
                : commitBatch(control, batch, all.get(), clusterTime);
    }

    private Control startBatch(Control control, List<Report> reports, long clusterTime) {
        long knownBelow = reports.stream()
                .mapToLong(report -> report.input().listedBelow())
                .min()
                .orElseThrow();
        List<WindowCount> waiting = WindowCount.merge(reports.stream()
                .flatMap(report -> report.input().waiting().stream())
                .filter(window -> window.window() > control.published() && window.window() < knownBelow)
                .toList());
        if (waiting.isEmpty()) {
            return commitEmptyBelow(control, knownBelow, clusterTime);
        }
        if (reports.stream().allMatch(report -> report.loop().ready())) {
            int count = 0;
            for (long records = 0; count < Math.min(batchWindows, waiting.size()) && records < BATCH_RECORDS; count++) {
                records += waiting.get(count).records();
            }
            running = waiting.subList(0, count);
            batch = new Batch(
                    control.published(),
                    running.stream().mapToLong(WindowCount::window).toArray());
        }
        return commitEmptyBelow(control, waiting.getFirst().window(), clusterTime);
    }

    private Control commitBatch(Control control, Batch done, List<Report> reports, long clusterTime) {
        List<Report.Finished> finished = reports.stream()
                .map(report -> report.loop().finished())
                .filter(result -> result != null && result.after() == done.after())
                .toList();
        // With fewer partitions than members, only as many members run the batch.
        if (finished.size() < Math.min(reports.size(), control.plan().shape().partitions())) {
            return control;
        }
        Control next = control;
        for (int index = 0; index < running.size(); index++) {
            long[] totals = catalog.identities();
            for (Report.Finished member : finished) {
                totals = catalog.fold(totals, member.results().get(index).totals());
            }
            WindowCount window = running.get(index);
            next = commitEmptyBelow(next, window.window(), clusterTime);
            next = commit(
                    next, window, finished.getFirst().results().get(index).supersteps(), named(totals), clusterTime);
        }
        batch = null;
        batchWindows = Math.min(Batch.MAX_WINDOWS, batchWindows * BATCH_GROWTH);
        return next;
    }

    private static Control commitEmptyBelow(Control control, long window, long clusterTime) {
        return window - 1 <= control.published()
                ? control
                : commit(
                        control,
                        new WindowCount(window - 1, 0),
                        0,
                        control.history().totals(),
                        clusterTime);
    }

    private static Control commit(
            Control control, WindowCount last, int supersteps, List<Commit.Total> totals, long clusterTime) {
        Watermark.Closing closing = control.watermark().closingOf(last.window());
        Commit commit = new Commit(
                control.published() + 1,
                last.window(),
                last.records(),
                supersteps,
                totals,
                closing.watermarkAt(),
                closing.closedAt(),
                Math.max(clusterTime, closing.closedAt()));
        return control.withHistory(control.history().with(commit));
    }

    private List<Commit.Total> named(long[] totals) {
        return IntStream.range(0, totals.length)
                .filter(number ->
                        totals[number] != catalog.aggregates().get(number).identity())
                .mapToObj(number ->
                        new Commit.Total(catalog.aggregates().get(number).name(), totals[number]))
                .toList();
    }
}
