package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.loop.Catalog;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.WindowCount;
import dev.windlass.engine.state.CarriedState;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Picks the sealed windows to run next, and turns the members' results into commits. One exists for each epoch. */
final class Committer {
    /** Small windows share one round of syncing and one commit. A large one is not kept waiting for its successors. */
    private static final long BATCH_RECORDS = 100_000;

    /** Windows that loop side by side also share their barriers, which cost more the more nodes there are. */
    private static final long SIDE_BY_SIDE_RECORDS_PER_NODE = 100_000;

    private static final int BATCH_GROWTH = 4;

    private final Catalog catalog;
    private final Roster roster;
    private final NodeContext node;
    private EarlyPasses early;
    private long batches;
    private @Nullable Batch batch;

    /** Starts at one, so that after a failure the window at fault runs alone, and can be cut. */
    private int batchWindows = 1;

    Committer(NodeContext node, Roster roster) {
        this.catalog = node.catalog();
        this.node = node;
        this.early = new EarlyPasses(node, CarriedState.NO_WINDOW);
        this.roster = roster;
    }

    /** Returns what the members should be running. */
    @Nullable
    Batch batch() {
        return batch;
    }

    /**
     * Returns the control record with every commit that can be made now. It may also start or end a batch.
     *
     * @throws EngineException if the job fails on the members' totals. The batch then stays, since its windows have run
     *     and only a new epoch undoes that.
     */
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
        boolean ready = reports.stream().allMatch(report -> report.loop().ready());
        if (early.window() != control.published() + 1) {
            early = new EarlyPasses(node, control.published() + 1);
        }
        if (waiting.isEmpty()) {
            if (ready
                    && catalog.job().isIncremental()
                    && early.isDue(recordsSoFar(reports), control.watermark().clock(), clusterTime)) {
                start(control, new long[] {early.window()}, true);
            }
            return commitEmptyBelow(control, knownBelow, clusterTime);
        }
        if (early.passes() > 0 && early.done().records() == waiting.getFirst().records()) {
            return commit(control, early.window(), early.done(), clusterTime);
        }
        if (ready) {
            int limit = early.passes() > 0 ? 1 : Math.min(batchWindows, waiting.size());
            int count = 0;
            for (long records = 0; count < limit && records < batchRecords(reports.size()); count++) {
                records += waiting.get(count).records();
            }
            start(
                    control,
                    waiting.stream().limit(count).mapToLong(WindowCount::window).toArray(),
                    false);
        }
        return commitEmptyBelow(control, waiting.getFirst().window(), clusterTime);
    }

    private long batchRecords(int members) {
        return catalog.job().overlapsWindows() ? SIDE_BY_SIDE_RECORDS_PER_NODE * members : BATCH_RECORDS;
    }

    /** Returns how many records the window after the published one has, or 0 if it is not open. */
    private long recordsSoFar(List<Report> reports) {
        return reports.stream()
                .map(report -> report.input().firstOpen())
                .filter(count -> count.window() == early.window())
                .mapToLong(WindowCount::records)
                .sum();
    }

    private void start(Control control, long[] windows, boolean isEarly) {
        batch = new Batch(++batches, control.published(), windows, early.passes(), isEarly);
    }

    private Control commitBatch(Control control, Batch done, List<Report> reports, long clusterTime) {
        List<Report.Finished> finished = reports.stream()
                .map(report -> report.loop().finished())
                .filter(result -> result != null && result.batch() == done.number())
                .toList();
        if (finished.size() < control.plan().ownerNodes().length) {
            return control;
        }
        List<Report.Result> results = IntStream.range(0, done.windows().length)
                .mapToObj(index -> sum(done, finished, index))
                .toList();
        batch = null;
        if (done.early() || done.pass() > 0) {
            early.add(results.getFirst());
            return startBatch(control, reports, clusterTime);
        }
        Control next = control;
        for (int index = 0; index < done.windows().length; index++) {
            next = commit(
                    commitEmptyBelow(next, done.windows()[index], clusterTime),
                    done.windows()[index],
                    results.get(index),
                    clusterTime);
        }
        batchWindows = Math.min(Batch.MAX_WINDOWS, batchWindows * BATCH_GROWTH);
        return next;
    }

    /** Returns all members' result for one window of a batch. */
    private Report.Result sum(Batch done, List<Report.Finished> finished, int index) {
        Report.Result sum = new Report.Result(0, 0, catalog.identities());
        for (Report.Finished member : finished) {
            Report.Result part = member.results().get(index);
            sum = new Report.Result(
                    part.supersteps(),
                    sum.records() + part.records(),
                    catalog.fold(done.windows()[index], sum.totals(), part.totals()));
        }
        return sum;
    }

    private Control commit(Control control, long window, Report.Result result, long clusterTime) {
        return commit(
                control,
                new WindowCount(window, result.records()),
                result.supersteps(),
                named(result.totals()),
                clusterTime);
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
