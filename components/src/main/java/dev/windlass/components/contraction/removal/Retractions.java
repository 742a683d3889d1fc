package dev.windlass.components.contraction.removal;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.PartitionView;
import dev.windlass.components.contraction.store.LinkStore;

/**
 * How far retractions have come. One is <em>marked</em> once all its tombstones are in the link store, which is in a
 * window after the one that ends at its {@code until}. It is <em>applied</em> from the first window whose rings no
 * longer use its links. At the start of a pass, all partitions agree on which are marked and which are applied.
 */
public final class Retractions {
    private Retractions() {}

    public static void declareIn(Dataflow flow) {
        flow.declare(
                Progress.TABLE,
                Cursor.TABLE,
                Expired.TABLE,
                Expired.AWAITED,
                Finish.WAKE,
                RetractionCover.DECLARATION,
                Marking.QUICK_STATE,
                Marking.SLOW_STATE,
                Marking.LACKING_DISK);
        RetractedIds.declareIn(flow);
        RetractionIntake.declareIn(flow);
        RetractionLog.declareIn(flow);
        RetractionReader.declareIn(flow);
        SeenScan.declareIn(flow);
        for (Lane lane : Lane.values()) {
            Names.declareIn(flow, lane);
            Listings.declareIn(flow, lane);
            CutLinks.declareIn(flow, lane);
            flow.declare(Cutter.channelOf(lane));
        }
    }

    public static Cut marked(LoopPhase phase) {
        return Progress.MARKED.cut(phase.table(Progress.TABLE));
    }

    /** Tells whether any retraction with a range of time names accounts or pairs of this partition that have not been looked up yet. */
    public static boolean haveNamesWaitingWithRanges(LoopPhase phase) {
        return Names.backlogOf(Lane.SLOW).hasAny(phase, Long.MAX_VALUE);
    }

    public static Cut applied(LoopPhase phase) {
        return Progress.APPLIED.cut(phase.table(Progress.TABLE));
    }

    public static Cut applied(PartitionView state) {
        return Progress.APPLIED.cut(state.table(Progress.TABLE));
    }

    /** Tells whether any retraction whose window has ended has yet to take effect. */
    public static boolean areOverdue(LoopPhase phase, LoopContext context) {
        return Marking.isDue(phase, context) || !marked(phase).equals(applied(phase));
    }

    /** Makes retractions whose tombstones are written take effect in this window. Every partition must do so in the same pass. */
    public static void apply(LoopPhase phase, Cut cut) {
        for (Lane lane : Lane.values()) {
            Progress.APPLIED.set(phase, lane.number, cut.until(lane));
            phase.sets(LinkStore.LINKS).enact(lane.number, cut.until(lane));
        }
    }
}
