package dev.windlass.engine.coordinator;

import dev.windlass.api.LoopContext;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.Batch.Taking;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.WindowCount;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says when to run an incremental job's loop over the next window's input while that window is still open. That frees the
 * input's memory, and leaves little or nothing to do at the close.
 *
 * <p>A pass needs no agreed point in the input. Each partition takes what it has logged so far, up to a bound, and the window
 * is done once it is sealed and the passes have taken as many records as it holds.
 */
final class EarlyPasses {
    /** A smaller cluster waits for as many records before an early pass as a cluster of this many nodes. */
    private static final int MIN_NODES = 5;

    /** By this long after a window's end, punctual clients have sent their last records for it. */
    private static final long SETTLE_MILLIS = 250;

    /** A pass may start at least this long before a window's close, even if the grace is shorter. */
    private static final long MIN_LEAD_MILLIS = 1_500;

    /** Input of up to a hundredth of a window counts as a small remainder, since it takes about as long as none at all. */
    private static final int LEFT_OVER_DIVISOR = 100;

    /**
     * Less than 1/200 of a full pass is not worth an early pass while input keeps coming, since the close needs a loop anyway, and
     * this adds little to it.
     */
    private static final int RELIEF_DIVISOR = 200;

    /** From a tenth of a full pass on, starting early gains more than the further pass costs, whenever it ends. */
    private static final int SURE_RELIEF_DIVISOR = 10;

    /**
     * A long window gets a pass whenever input has gathered for this many times as long as is left until it is due. A one-minute
     * window gets them at about 50 s and 58.3 s.
     */
    private static final int GATHERED_PER_MILLI_LEFT = 5;

    /** The most small passes in a window. Later passes are full ones, since the number of passes limits how large a window can get. */
    private static final int MAX_SMALL_PASSES = LoopContext.MAX_PASSES / 4;

    /**
     * Extra passes for the job's own work stop at this many passes in a window. The remaining ones are kept for its
     * input.
     */
    private static final int MAX_SPARE_PASSES = LoopContext.MAX_PASSES / 4;

    /**
     * About how many supersteps the shortest pass takes. An extra pass that the job asks for may be that short, since it ends when
     * its spare time does.
     */
    private static final int SUPERSTEPS_OF_SHORT_PASS = 8;

    /** A pass has a fixed cost, so while input pours in the next one waits as long as the last one took, up to this. */
    private static final long MAX_REST_MILLIS = 500;

    /**
     * The estimate of a superstep's time is capped at this. A pass whose supersteps took longer was slow because of its input, or of
     * a failure.
     */
    private static final long MAX_SUPERSTEP_MILLIS = 200;

    /**
     * A pass that starts at a window's close, before the owners have heard of it, must be repeated if another record arrives. After
     * that happens, the owners {@linkplain Taking#ONCE_SEALED wait} to hear of the close for this many windows.
     */
    private static final int WINDOWS_AFTER_STRAGGLER = 200;

    private final NodeContext node;
    private final Timeout sinceLastStart;
    private final FixedCosts fixed = new FixedCosts();

    /** How long after they were due windows have been closed, mostly for their writers' marks. */
    private final RecentTimes closeLags = new RecentTimes();

    /** How long the last pass took that did not leave its input. */
    private long lastPassMillis;

    /** When the pass that is starting or running takes its input. */
    private Taking taking = Taking.AT_ONCE;

    private long computedBeforeMillis;
    private long superstepMillis = MAX_SUPERSTEP_MILLIS;
    private int sparePasses;

    /** The last window that got a pass as it was being closed. */
    private long passedAtClose = Long.MIN_VALUE;

    private long firstToRunUnsealed;

    /** The last window that got a large early pass shortly before its close, and how long that pass took. */
    private long relieved = Long.MIN_VALUE;

    private long reliefMillis = Integer.MAX_VALUE;
    private boolean isRelieving;

    EarlyPasses(NodeContext node) {
        this.node = node;
        this.sinceLastStart = new Timeout(node.fibers()::now);
    }

    void noteStart(int pass, List<Report> reports) {
        computedBeforeMillis = computedMillis(reports);
        sparePasses = Math.min(sparePasses, pass);
        sinceLastStart.restart();
    }

    /** Notes that a window whose input is complete still has some that no pass has taken. */
    void noteLeftOver(long window) {
        if (window == passedAtClose) {
            firstToRunUnsealed = window + WINDOWS_AFTER_STRAGGLER;
        }
    }

    void noteEnd(long supersteps, List<Report> reports, int owners) {
        long quietMillis = reports.stream()
                .flatMap(report -> Stream.ofNullable(report.loop().finished()))
                .mapToLong(Report.Finished::quietestMillis)
                .sum();
        fixed.noteQuietSuperstep(Math.min(quietMillis / owners, MAX_SUPERSTEP_MILLIS));
        boolean hasLeftInput = taking == Taking.NEVER;
        taking = Taking.AT_ONCE;
        if (hasLeftInput) {
            return;
        }
        lastPassMillis = sinceLastStart.elapsed();
        long waitedMillis = lastPassMillis - (computedMillis(reports) - computedBeforeMillis) / owners;
        fixed.notePass(Math.clamp(
                waitedMillis * SUPERSTEPS_OF_SHORT_PASS / Math.max(SUPERSTEPS_OF_SHORT_PASS, supersteps),
                0,
                SUPERSTEPS_OF_SHORT_PASS * MAX_SUPERSTEP_MILLIS));
        reliefMillis = isRelieving ? lastPassMillis : reliefMillis;
        isRelieving = false;
        superstepMillis = Math.clamp(lastPassMillis / Math.max(1, supersteps), 1, MAX_SUPERSTEP_MILLIS);
    }

    private static long computedMillis(List<Report> reports) {
        return reports.stream()
                .mapToLong(report -> report.answer().effort().millis())
                .sum();
    }

    /** Returns what a superstep has lately cost, which is at least 1 ms. */
    long superstepMillis() {
        return superstepMillis;
    }

    /** Tells whether a pass could take any input of the window after the published one. */
    static boolean isPossible(NodeContext node, Control control, Collection<Report> reports) {
        return node.catalog().job().isIncremental()
                && control.passes().count() < Batch.MAX_EARLY_PASSES
                && recordsOf(inputsOfNext(control, reports)) > control.passes().records();
    }

    private static List<Report.Input> inputsOfNext(Control control, Collection<Report> reports) {
        return reports.stream()
                .map(Report::input)
                .filter(input -> input.firstOpen().window() == control.published() + 1)
                .toList();
    }

    private static long recordsOf(List<Report.Input> inputs) {
        return inputs.stream()
                .map(Report.Input::firstOpen)
                .mapToLong(WindowCount::records)
                .sum();
    }

    /** Tells whether to start a pass over the window after the published one, given all members' reports. */
    boolean isDue(Control control, List<Report> reports, long clusterTime) {
        if (!isPossible(node, control, reports)) {
            return false;
        }
        long window = control.published() + 1;
        List<Report.Input> inputs = inputsOfNext(control, reports);
        long records = recordsOf(inputs);
        long waiting = records - control.passes().records();
        int passes = control.passes().count();
        if (inputs.stream().anyMatch(Report.Input::fullPass)) {
            return true;
        }
        if (isClosingNow(control, window)) {
            passedAtClose = window;
            closeLags.add(Math.max(0, clusterTime - dueAt(window)));
            taking = window < firstToRunUnsealed ? Taking.ONCE_SEALED : Taking.AT_ONCE;
            return true;
        }
        if (!hasTimeForInput(control, clusterTime)) {
            return false;
        }
        long worthAPass = node.tuning().passRecordsPerNode()
                * Math.max(MIN_NODES, node.lineup().count());
        boolean closesSoon = control.watermark().clock() == ClockMode.WALL
                && closesSoon(window, clusterTime)
                && (hasSettled(window, clusterTime)
                        || relievesClose(control, waiting, worthAPass, dueAt(window) - clusterTime));
        boolean runsAhead = control.watermark().clock() == ClockMode.WALL
                && waiting >= worthAPass / RELIEF_DIVISOR
                && hasGatheredLong(window, clusterTime);
        boolean isDue = passes - sparePasses < MAX_SMALL_PASSES
                && (waiting > records / LEFT_OVER_DIVISOR
                        ? closesSoon || runsAhead || (waiting >= worthAPass && hasRested())
                        : closesSoon && hasTimeForRemainder(dueAt(window) - clusterTime));
        if (isDue && closesSoon && relieved != window && waiting >= worthAPass / SURE_RELIEF_DIVISOR) {
            relieved = window;
            isRelieving = true;
        }
        return isDue;
    }

    /**
     * Tells whether there is time for a pass over a small rest of input. If no more comes, the close then needs no
     * pass. It must end before the window is due, or a later record would wait for two passes. Each such pass first
     * waits for half of the time that is left, so there are only a few.
     */
    private boolean hasTimeForRemainder(long untilDueMillis) {
        long spareMillis = untilDueMillis - lastPassMillis * 3 / 2;
        return spareMillis > 0 && !sinceLastStart.isWithin(spareMillis);
    }

    /**
     * Tells whether the open window has time for a pass that the job has asked for, and if so counts that.
     *
     * <p>A window's first pass is worth starting even near the close, since the job may have work that must come before the window's
     * input, and would otherwise make the last pass longer. It then {@linkplain Taking#NEVER leaves the input}, so that it can end as
     * soon as that work does.
     */
    boolean takeSpare(Control control, long clusterTime) {
        long window = control.published() + 1;
        long leastMillis = control.passes().count() == 0 ? fixed.typicalMillis() / 2 : fixed.highMillis();
        if (!node.catalog().job().isIncremental()
                || window < control.watermark().firstOpen()
                || control.passes().count() >= MAX_SPARE_PASSES
                || wouldDelayClose(control, clusterTime, leastMillis)) {
            return false;
        }
        sparePasses++;
        taking = hasTimeForInput(control, clusterTime) ? Taking.AT_ONCE : Taking.NEVER;
        return true;
    }

    /** Returns when the pass that is starting takes its input. */
    Taking taking() {
        return taking;
    }

    /**
     * Tells whether a pass with input that starts now is likely to have passed its barriers by the close. A window's first pass has
     * about half as many again if the job has work of its own, some of which may come before the input. Those may use the time by
     * which closes are usually late.
     */
    private boolean hasTimeForInput(Control control, long clusterTime) {
        boolean mayWorkFirst =
                control.passes().count() == 0 && control.results().wake() <= control.published() + 1;
        long workMillis = mayWorkFirst ? Math.max(0, fixed.highMillis() / 2 - closeLags.typicalMillis()) : 0;
        return !wouldDelayClose(control, clusterTime, fixed.highMillis() + workMillis);
    }

    /**
     * Tells whether a pass that starts now and takes {@code passMillis} would delay the next window's close. A window that is long
     * overdue does not count: it is waiting for a sender, which may take any time.
     */
    private boolean wouldDelayClose(Control control, long clusterTime, long passMillis) {
        return control.watermark().clock() == ClockMode.WALL
                && Math.abs(dueAt(control.published() + 1) - clusterTime) < passMillis;
    }

    /**
     * Tells whether to start a pass at the moment at which the window is closed. The owners learn of a close only once
     * it is stored, and must then report that they have sealed the window. But punctual senders have nothing more for
     * it, so a pass that starts with the decision mostly takes all input, and saves waiting for those steps. That is no
     * use for a job that needs a pass after its input is complete.
     */
    private boolean isClosingNow(Control control, long window) {
        return control.watermark().clock() == ClockMode.WALL
                && control.watermark().firstOpen() == window + 1
                && !node.catalog().job().awaitsClose()
                && window > passedAtClose;
    }

    /**
     * Tells whether input has gathered for long enough, compared with the time left, for another pass. A cluster that keeps up takes
     * a fraction of a second for each second of input. So these passes end in time whatever its speed, and leave a failure just
     * before the close little to undo.
     */
    private boolean hasGatheredLong(long window, long clusterTime) {
        long untilEnd = node.settings().startOf(window + 1) - clusterTime;
        long longMillis = GATHERED_PER_MILLI_LEFT * (dueAt(window) - clusterTime);
        return untilEnd > MIN_LEAD_MILLIS
                && clusterTime - node.settings().startOf(window) >= longMillis
                && !sinceLastStart.isWithin(longMillis);
    }

    /**
     * Tells whether to start a pass now, so that the window's close has less to do. A large pass starts as late as it can and still
     * end in time, judging by the last window's, with a margin of half its fixed cost. Starting earlier would only leave time for
     * more passes, each with its barriers and syncs. If messages go through a grid of nodes, small passes are skipped: barriers take
     * most of their time, and the close needs as many again.
     */
    private boolean relievesClose(Control control, long waiting, long worthAPass, long untilDueMillis) {
        boolean isGrid = control.plan().grid();
        if (relieved == control.published() + 1) {
            return waiting >= worthAPass / SURE_RELIEF_DIVISOR && untilDueMillis > 2 * lastPassMillis;
        }
        if (waiting < worthAPass / SURE_RELIEF_DIVISOR) {
            return !isGrid && waiting >= worthAPass / RELIEF_DIVISOR && endsJustInTime(untilDueMillis);
        }
        return waiting >= worthAPass
                || (untilDueMillis
                                <= Math.max(reliefMillis + fixed.highMillis() / 2, fixed.highMillis())
                                        + Coordinator.TICK_MILLIS
                        && (!isGrid || untilDueMillis > lastPassMillis));
    }

    /**
     * Tells whether a pass that starts now would end just before the close. An earlier one would leave more to do then, and a later
     * one would delay it.
     */
    private boolean endsJustInTime(long untilDueMillis) {
        return untilDueMillis > lastPassMillis && untilDueMillis <= 2 * lastPassMillis + Coordinator.TICK_MILLIS;
    }

    private boolean hasSettled(long window, long clusterTime) {
        return clusterTime >= node.settings().startOf(window + 1) + SETTLE_MILLIS;
    }

    private boolean hasRested() {
        return !sinceLastStart.isWithin(lastPassMillis + Math.min(lastPassMillis, MAX_REST_MILLIS));
    }

    private long dueAt(long window) {
        return node.settings().startOf(window + 1) + node.settings().grace().toMillis();
    }

    private boolean closesSoon(long window, long clusterTime) {
        EngineSettings settings = node.settings();
        long grace = settings.grace().toMillis();
        long lead = Math.max(
                grace - SETTLE_MILLIS,
                Math.min(MIN_LEAD_MILLIS, settings.window().toMillis() / 2));
        return clusterTime >= dueAt(window) - lead;
    }
}
