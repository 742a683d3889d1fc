package dev.windlass.engine.coordinator;

import dev.windlass.api.LoopContext;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Limit;
import dev.windlass.engine.budget.Resource;
import dev.windlass.engine.loop.Catalog;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.SpareTime;
import dev.windlass.engine.protocol.WindowCount;
import dev.windlass.engine.state.CarriedState;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks the next <em>batch</em> of windows to run, from those whose input is complete (<em>sealed</em>), and turns the
 * members' results into commits. One exists for each epoch.
 */
final class Committer {
    private final Catalog catalog;
    private final Roster roster;
    private final Budget budget;
    private final int maxBatchWindows;
    private final int maxBatchCommits;
    private final BatchSize size;
    private final NodeContext node;
    private final EarlyPasses early;
    private final Grants grants;
    private final EmptyWindows empty;
    private final CatchingUp catchingUp = new CatchingUp();
    private final PassScale scale;
    private long batches;

    private @Nullable Batch batch;

    /** What a superstep without work has lately taken: the least wait of all owners, since the others may have waited for its work. */
    private int barrierMillis;

    private boolean awaitsHandover;

    /** Whether the job had asked for a pass over a window of the last batch that was started. */
    private boolean hasOwnWork;

    Committer(NodeContext node, Roster roster, Budget budget) {
        this(node, roster, budget, new PassScale(node.fibers()::now));
    }

    private Committer(NodeContext node, Roster roster, Budget budget, PassScale scale) {
        this.scale = scale;
        this.budget = budget;
        this.maxBatchCommits = CommitSizes.batchCommits(node.catalog().aggregates());
        this.maxBatchWindows = Math.min(node.tuning().limit(Limit.BATCH_WINDOWS), maxBatchCommits);
        this.catalog = node.catalog();
        this.size = new BatchSize(node, maxBatchWindows);
        this.node = node;
        this.early = new EarlyPasses(node);
        this.grants = new Grants(node.settings(), early::superstepMillis);
        this.empty = new EmptyWindows(node);
        this.roster = roster;
    }

    /**
     * Returns the committer of the next epoch. If the job lets windows share a loop, it keeps the batch size, to clear
     * the backlog that a lost node leaves. It starts from one window again if the attempt has failed or not got past
     * its first batch, since a window may be at fault.
     */
    Committer successor(Report.@Nullable Failure failure) {
        if (failure != null) {
            scale.noteFailure(failure, hasOwnWork);
        }
        Committer next = new Committer(node, roster, budget, scale);
        next.barrierMillis = barrierMillis;
        if (catalog.job().sharesLoops() && failure == null && (batch == null || batches > 1)) {
            next.size.goOnFrom(size);
        }
        return next;
    }

    /** Notes whether partitions are ready to move, and wait only for a gap between two passes and in the job's own work. */
    void noteAwaitsHandover(boolean awaits) {
        awaitsHandover = awaits;
    }

    /** Returns what the members should be running. */
    @Nullable
    Batch batch() {
        return batch;
    }

    /**
     * Takes over an earlier coordinator's batches in this epoch, and tells whether that is possible. It is not if the owners
     * have gone on from a pass whose results were never stored.
     *
     * @param reports made in this term, so that no owner will still take a batch from the earlier coordinator
     */
    boolean resume(Control control, List<Report> reports) {
        Batch last = reports.stream()
                .flatMap(report -> Stream.ofNullable(report.loop().directed()))
                .max(Comparator.comparingLong(Batch::number))
                .orElse(null);
        if (last == null) {
            return true;
        }
        boolean recorded = last.isRecordedIn(control.progress());
        if (!recorded && last.pass() != control.passes().count()) {
            return false;
        }
        batches = last.number();
        batch = recorded ? null : last;
        return true;
    }

    /**
     * Returns the control record with every pass and commit that can be recorded now. It may also start or end a batch.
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
                ? goOn(control, all.get(), true, clusterTime)
                : endBatch(control, batch, all.get(), clusterTime);
    }

    /** Commits the windows that need no more work, or starts the next batch. */
    private Control goOn(Control control, List<Report> reports, boolean mayStart, long clusterTime) {
        // A member without partitions has no input, so windows do not wait for it to hear of their close.
        long knownBelow = control.plan().ownerMembers().stream()
                .map(owner -> roster.current(owner, control.plan()).orElseThrow())
                .mapToLong(report -> report.input().listedBelow())
                .min()
                .orElseThrow();
        List<WindowCount> waiting = WindowCount.merge(
                Stream.concat(
                                reports.stream().flatMap(report -> report.input().waiting().stream()),
                                Stream.of(new WindowCount(empty.firstToRun(control, knownBelow), 0)))
                        .filter(window -> window.window() > control.published() && window.window() < knownBelow)
                        .toList(),
                maxBatchWindows);
        boolean ready =
                mayStart && reports.stream().allMatch(report -> report.loop().ready());
        Passes passes = control.passes();
        if (waiting.isEmpty()) {
            empty.noteNoneWaiting();
            if (ready
                    && (control.results().wantsPassBeforeInput(control.published() + 1)
                            || early.isDue(control, reports, clusterTime)
                            || (control.results().wake() <= control.published() + 1
                                    && early.takeSpare(control, clusterTime)))) {
                long window = control.published() + 1;
                start(
                        control,
                        reports,
                        new long[] {window},
                        true,
                        window < control.watermark().firstOpen()
                                ? grants.onceClosed(control, window, /* othersWait= */ false, clusterTime)
                                : grants.whileOpen(control, clusterTime),
                        clusterTime);
            }
            return commitEmptyBelow(control, knownBelow, clusterTime);
        }
        if (passes.count() > 0
                && passes.records() == waiting.getFirst().records()
                && !ReplayPace.wantsAnotherPass(control)
                && (!control.results().needsAnotherPass() || passes.count() == LoopContext.MAX_PASSES)) {
            size.notePublished();
            return commitPasses(control, clusterTime);
        }
        if (ready) {
            early.noteLeftOver(waiting.getFirst().window());
            boolean isEmpty = waiting.getFirst().records() == 0;
            if (isEmpty && !ReplayPace.wantsAnotherPass(control)) {
                empty.noteRun(waiting.getFirst().window());
            }
            int windows = size.maxWindows(
                    control.results().wake() <= waiting.getLast().window());
            long window = waiting.getFirst().window();
            boolean isReplayed = ReplayPace.appliesTo(window, control);
            long due = isReplayed
                    ? empty.firstWithWork(control)
                    : catchingUp.firstToRunAlone(
                            window,
                            empty.firstDueOnWallClock(control),
                            control.watermark().firstOpen());
            int beforeDue = Math.clamp(
                    waiting.stream().filter(each -> each.window() < due).count(), 1, windows);
            boolean runsAlone = hasBegun(control, window) || control.results().wantsPassBeforeInput(window);
            long[] first = firstBatchOf(waiting, runsAlone ? 1 : beforeDue, control, reports);
            SpareTime spare = isEmpty
                    ? grants.withoutInput(control, window)
                    : grants.onceClosed(
                            control, window, first.length < waiting.size() && !empty.keepsPace(control), clusterTime);
            boolean isLateAndDue = window >= due
                    && passes.count() == 0
                    && window + 1 < control.watermark().firstOpen();
            spare = isLateAndDue ? grants.asIfOpen() : spare;
            start(control, reports, first, false, isReplayed ? grants.withoutHurry() : spare, clusterTime);
        }
        return commitEmptyBelow(control, waiting.getFirst().window(), clusterTime);
    }

    /**
     * Tells whether a window's passes have begun. A pass that is resumed from a saved loop counts too, since it takes
     * only the input that it had, and may leave some for the next.
     */
    private static boolean hasBegun(Control control, long window) {
        var cut = control.plan().resume();
        return control.passes().count() > 0 || (cut != null && cut.window() == window);
    }

    /**
     * Chooses the windows of the next batch. A window that may need several passes ends its batch. So does one in which
     * the job may ask to run in the empty window after it.
     */
    private long[] firstBatchOf(List<WindowCount> waiting, int maxWindows, Control control, List<Report> reports) {
        long firstThatMayAsk = empty.firstThatMayAsk(control);
        // The windows in the middle of a batch get no spare time.
        boolean runsAlone = empty.keepsPace(control);
        long firstLarge = reports.stream()
                .mapToLong(report -> report.input().firstLarge())
                .min()
                .orElseThrow();
        LongStream.Builder windows = LongStream.builder();
        int commits = 0;
        long next = CarriedState.NO_WINDOW;
        int taken = 0;
        long records = 0;
        for (WindowCount window : waiting.subList(0, Math.min(maxWindows, waiting.size()))) {
            if (commits > 0 && next > firstThatMayAsk && (runsAlone || window.window() > next)) {
                break;
            }
            commits += window.window() == next ? 1 : 2;
            next = window.window() + 1;
            windows.add(window.window());
            records += window.records();
            if (size.isFull(++taken, records, reports.size(), scale.halvings())
                    || window.window() >= firstLarge
                    || commits + 2 > maxBatchCommits) {
                break;
            }
        }
        return windows.build().toArray();
    }

    private void start(
            Control control,
            List<Report> reports,
            long[] windows,
            boolean isEarly,
            SpareTime spareTime,
            long clusterTime) {
        early.noteStart(control.passes().count(), reports);
        hasOwnWork = control.results().wake() <= windows[windows.length - 1];
        batch = new Batch(
                ++batches,
                windows,
                control.passes().count(),
                isEarly,
                budget.spareForEachPartition(Resource.MEMORY, control.plan()),
                budget.reservedForEachPartition(Resource.MEMORY, control.plan()),
                budget.spareForEachPartition(Resource.DISK, control.plan()),
                control.watermark().clock() == ClockMode.WALL && !ReplayPace.appliesTo(windows[0], control)
                        ? control.watermark().firstOpen() - 1
                        : 0,
                grants.withOvertime(spareTime, control, windows, clusterTime),
                scale.halvings(),
                scale.spareHalvings(),
                scale.retry(),
                control.results().wantsPassBeforeInput(windows[0]),
                early.taking(),
                awaitsHandover,
                barrierMillis);
    }

    private Control endBatch(Control control, Batch done, List<Report> reports, long clusterTime) {
        List<Report> owners = reports.stream()
                .filter(report -> report.loop().finishedBatch() == done.number())
                .toList();
        if (owners.size() < control.plan().ownerNodes().length) {
            return control;
        }
        List<Report.Finished> finished = owners.stream()
                .map(report -> Objects.requireNonNull(report.loop().finished()))
                .toList();
        Control next = control;
        for (int index = 0; index < done.windows().length; index++) {
            // Only the last window can have input left over.
            next = commitEmptyBelow(
                    index == 0 ? next : commitPasses(next, clusterTime), done.windows()[index], clusterTime);
            Report.Result result = sum(done, finished, index);
            List<Commit.Total> totals = named(result.totals());
            CommitSizes.requireRoomFor(done.windows()[index], totals);
            next = next.withPasses(next.passes()
                    .plus(result, totals, owners.getFirst().program().build()));
        }
        batch = null;
        int leastWait =
                finished.stream().mapToInt(Report.Finished::barrierMillis).min().orElseThrow();
        barrierMillis = leastWait < 0 ? barrierMillis : leastWait;
        size.noteEnd(done.windows().length, finished.getFirst().loops());
        early.noteEnd(finished.getFirst().barriers(), reports, owners.size());
        // A batch is announced before this record is stored. So start one only if it neither builds on unstored
        // commits, nor could replace the saved loop (cut) that the stored record names.
        boolean mayStart = next.published() == control.published() && control.cut() == null;
        boolean leavesGap = awaitsHandover && !HandoverTiming.isWorkUnderWay(next);
        return goOn(next, reports, mayStart && !leavesGap, clusterTime);
    }

    /** Returns all members' result for one window of a batch. */
    private Report.Result sum(Batch done, List<Report.Finished> finished, int index) {
        Report.Result sum = new Report.Result(0, 0, catalog.identities(), false);
        for (Report.Finished member : finished) {
            Report.Result part = member.results().get(index);
            sum = new Report.Result(
                    part.supersteps(),
                    sum.records() + part.records(),
                    catalog.fold(done.windows()[index], sum.totals(), part.totals()),
                    sum.usedCache() || part.usedCache());
        }
        return sum;
    }

    private Control commitPasses(Control control, long clusterTime) {
        scale.notePublished();
        Passes passes = control.passes();
        return commit(
                control,
                new WindowCount(control.published() + 1, passes.records()),
                passes.supersteps(),
                passes.totals(),
                clusterTime);
    }

    private Control commitEmptyBelow(Control control, long window, long clusterTime) {
        return window - 1 <= control.published()
                ? control
                : commit(
                        control,
                        new WindowCount(window - 1, 0),
                        0,
                        control.history().totals(),
                        clusterTime);
    }

    private Control commit(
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
                Math.max(clusterTime, closing.closedAt()),
                closing.retryWaitMillis(),
                node.settings().grace().toMillis());
        // The base is the last pass that is kept. A window without passes leaves it as it is.
        return control.withHistory(control.history().with(commit, control.base()));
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
