package dev.windlass.engine.coordinator;

import dev.windlass.api.LoopContext;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Report;

/**
 * Runs an incremental job's loop over the next window's input while that window is still open, so that the close leaves
 * little or nothing to do. One exists for each window and epoch.
 *
 * <p>A pass needs no agreed point in the input. Each partition takes what it has logged so far, and the window is done
 * once it is sealed and the passes have taken as many records as it holds.
 */
final class EarlyPasses {
    /** A smaller cluster waits for as many records as one of this size. */
    private static final int MIN_NODES = 5;

    /** By this long after a window's end, punctual clients have sent their last records for it. */
    private static final long SETTLE_MILLIS = 250;

    /** How long before the close a pass may start when the grace is shorter. */
    private static final long MIN_LEAD_MILLIS = 1_500;

    /** A hundredth of a window takes about as long as nothing at all, so it is left to the last pass. */
    private static final int LEFT_OVER_DIVISOR = 100;

    private final EngineSettings settings;
    private final long passRecords;
    private final long window;
    private int passes;
    private Report.Result done = new Report.Result(0, 0, new long[0]);

    EarlyPasses(NodeContext node, long window) {
        this.settings = node.settings();
        this.passRecords = node.tuning().passRecordsPerNode()
                * Math.max(MIN_NODES, node.lineup().count());
        this.window = window;
    }

    long window() {
        return window;
    }

    int passes() {
        return passes;
    }

    /** Returns what the passes so far come to. */
    Report.Result done() {
        return done;
    }

    void add(Report.Result pass) {
        passes++;
        done = new Report.Result(
                Math.max(done.supersteps(), pass.supersteps()), done.records() + pass.records(), pass.totals());
    }

    /** Tells whether to start a pass, given how many records the open window has by now. */
    boolean isDue(long records, ClockMode clock, long clusterTime) {
        long waiting = records - done.records();
        if (waiting <= records / LEFT_OVER_DIVISOR || passes + 1 >= LoopContext.MAX_PASSES) {
            return false;
        }
        long grace = settings.grace().toMillis();
        long lead = Math.max(
                grace - SETTLE_MILLIS,
                Math.min(MIN_LEAD_MILLIS, settings.window().toMillis() / 2));
        boolean closesSoon = clock == ClockMode.WALL && clusterTime >= settings.startOf(window + 1) + grace - lead;
        return closesSoon || waiting >= passRecords;
    }
}
