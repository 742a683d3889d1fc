package dev.windlass.components.contraction.removal;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Finish;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.stages.Background;
import dev.windlass.components.contraction.store.LinkStore;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * The part of a pass that writes retractions' tombstones into the link store. Each lane starts on the retractions whose
 * windows have ended, and lifts their fences when all partitions are done. A partition that has reached its limit of
 * work for one pass stops the lane until the next.
 */
public final class Marking implements Loop {
    // For each lane, the highest of all partitions' states: DONE if it has written all tombstones, BUSY if it goes on,
    // or STOPPED if it can do no more in this pass.
    static final Aggregate QUICK_STATE = Aggregate.max("quick-marking");
    static final Aggregate SLOW_STATE = Aggregate.max("slow-marking");

    /** A total that is 1 while tombstones wait for room on the disks. */
    public static final Aggregate LACKING_DISK = Aggregate.sum("marking-lacks-disk");

    private static final long DONE = 1;
    private static final long BUSY = 2;
    private static final long STOPPED = 3;

    /**
     * The most entries of the link store that one pass handles. That takes some 30 ms, by which it may delay a window.
     */
    private static final int ENTRIES_PER_PASS = 250_000;

    private static final int DISK_BYTES_PER_ENTRY = 24;
    private static final int MAX_SUPERSTEPS = 32;

    /** How many times a pass's changes are in the heap as it ends: once themselves, and twice on their way to the journal. */
    static final int COPIES_OF_CHANGES = 3;

    private final LoopContext context;
    private final RemovalListener listener;
    /** One row, with how many entries of the link store each lane has read or written in this pass. */
    private final Rows work;

    /** One row, with how many bytes of tombstones each lane has written in this pass. */
    private final Rows written;

    public Marking(LoopContext context, RemovalListener listener) {
        this.context = context;
        this.listener = listener;
        work = context.rows("marking-work", Sets.LANES);
        written = context.rows("marking-bytes", Sets.LANES);
    }

    /**
     * Tells whether any retraction is ready to have its tombstones written. In a pass's first superstep, all partitions get the same
     * answer.
     */
    public static boolean isDue(LoopPhase phase, LoopContext context) {
        return dueFence(phase, context, Lane.QUICK).isPresent()
                || dueFence(phase, context, Lane.SLOW).isPresent();
    }

    /** Tells whether this pass may still write more tombstones. All partitions get the same answer. */
    public boolean isBusy(Superstep step) {
        return isDue(step, context)
                && (step.number() == 0
                        || Stream.of(QUICK_STATE, SLOW_STATE)
                                .map(step::aggregated)
                                .anyMatch(state -> state == BUSY || state == DONE));
    }

    @Override
    public void entry(Superstep step) {
        work.add();
        written.add();
        if (context.partition() == LoopContext.ORDERED_PARTITION) {
            Progress.LACKS_DISK.set(step, 0, entriesFor(step) == 0 ? 1 : 0);
        }
        RetractedIds.reportArrived(step, context, listener);
        advance(step, Lane.QUICK, BUSY);
        advance(step, Lane.SLOW, BUSY);
    }

    @Override
    public void step(Superstep step) {
        liftWhatIsDone(step);
        advance(step, Lane.QUICK, step.aggregated(QUICK_STATE));
        advance(step, Lane.SLOW, step.aggregated(SLOW_STATE));
    }

    @Override
    public void finish(Finish finish) {
        liftWhatIsDone(finish);
    }

    private static OptionalLong dueFence(LoopPhase phase, LoopContext context, Lane lane) {
        return phase.sets(LinkStore.LINKS).firstFence(lane.number).stream()
                .filter(until -> until <= latestDue(phase, context, lane))
                .findFirst();
    }

    /**
     * Returns the latest {@code until} of any retraction that a lane may work on now. The slow lane waits for the quick
     * one's earlier fences, since what a range of time matches depends on all earlier retractions.
     */
    private static long latestDue(LoopPhase phase, LoopContext context, Lane lane) {
        long latest = context.window() * context.windowMillis();
        return lane == Lane.QUICK
                ? latest
                : Math.min(
                        latest,
                        phase.sets(LinkStore.LINKS)
                                        .firstFence(Lane.QUICK.number)
                                        .orElse(Long.MAX_VALUE)
                                - 1);
    }

    private static int entriesFor(Superstep step) {
        return Math.clamp(step.headroom().diskBytes() / DISK_BYTES_PER_ENTRY, 0, ENTRIES_PER_PASS);
    }

    private static Aggregate stateOf(Lane lane) {
        return lane == Lane.QUICK ? QUICK_STATE : SLOW_STATE;
    }

    private void advance(Superstep step, Lane lane, long stateOfAll) {
        OptionalLong until = dueFence(step, context, lane);
        if (until.isEmpty()) {
            return;
        }
        takeUp(step, lane, until.getAsLong());
        Cutter cutter = new Cutter(step, context, lane, until.getAsLong(), listener);
        boolean goesOn = stateOfAll != STOPPED
                && work.get(0, lane.number) < entriesFor(step)
                && written.get(0, lane.number) <= step.headroom().heapBytes() / COPIES_OF_CHANGES
                && step.number() < MAX_SUPERSTEPS
                && Background.hasTime(step);
        boolean hasNoneLeft = cut(cutter, goesOn);
        work.set(0, lane.number, work.get(0, lane.number) + cutter.work());
        written.set(0, lane.number, written.get(0, lane.number) + cutter.writtenBytes());
        long state = !hasNoneLeft && !goesOn ? STOPPED : hasNoneLeft && !cutter.hasSent() ? DONE : BUSY;
        step.contribute(stateOf(lane), state);
        if (goesOn && (state == BUSY || mayHoldUpOthers(cutter))) {
            step.voteToContinue();
        }
    }

    /**
     * Fixes which of a lane's retractions have their tombstones written together. Those that become due later wait for
     * the next round, or else the work might never end.
     */
    private void takeUp(Superstep step, Lane lane, long first) {
        if (Progress.TAKEN_UP.get(step, lane.number) < first) {
            long latest = latestDue(step, context, lane);
            long last = lane == Lane.SLOW
                    ? SeenScan.lastFence(step, first, latest)
                    : step.sets(LinkStore.LINKS)
                            .fences(lane.number)
                            .filter(fence -> fence <= latest)
                            .max()
                            .orElseThrow();
            Progress.TAKEN_UP.set(step, lane.number, last);
        }
    }

    /**
     * Handles all messages that have arrived, and a further slice of work if {@code goesOn}. Tells whether this partition has
     * nothing left to do.
     */
    private static boolean cut(Cutter cutter, boolean goesOn) {
        Listings listings = new Listings(cutter);
        Names names = new Names(cutter, listings);
        Optional<SeenScan> scan =
                cutter.lane == Lane.SLOW && !cutter.precedesScan ? Optional.of(new SeenScan(cutter)) : Optional.empty();
        if (cutter.precedesScan && goesOn) {
            cutter.step.voteToContinue();
        }
        cutter.receive();
        listings.receive();
        names.receive();
        scan.ifPresent(SeenScan::receive);
        if (goesOn) {
            names.advance();
            listings.advance();
            scan.ifPresent(SeenScan::advance);
        }
        listings.flush();
        return names.isDone() && listings.isDone() && scan.map(SeenScan::isDone).orElse(true);
    }

    private boolean mayHoldUpOthers(Cutter cutter) {
        return cutter.until < context.window() * context.windowMillis()
                || (cutter.lane == Lane.QUICK
                        && cutter.step
                                .sets(LinkStore.LINKS)
                                .fences(Lane.SLOW.number)
                                .anyMatch(fence -> cutter.firstFence <= fence && fence <= cutter.until));
    }

    private static void liftWhatIsDone(LoopPhase phase) {
        Sets links = phase.sets(LinkStore.LINKS);
        for (Lane lane : Lane.values()) {
            if (phase.aggregated(stateOf(lane)) == DONE) {
                long first = links.firstFence(lane.number).orElse(Long.MAX_VALUE);
                long until = Progress.TAKEN_UP.get(phase, lane.number);
                if (lane == Lane.SLOW && SeenScan.waitsForNames(phase, first, until)) {
                    Progress.NAMES_CUT.set(phase, 0, until);
                    continue;
                }
                while (links.firstFence(lane.number).orElse(Long.MAX_VALUE) <= until) {
                    links.lift(lane.number);
                }
                Progress.MARKED.set(
                        phase,
                        Lane.QUICK.number,
                        Math.max(until, Retractions.marked(phase).quick()));
                if (lane == Lane.SLOW) {
                    Progress.MARKED.set(phase, lane.number, until);
                    SeenScan.reset(phase, first, until);
                }
            }
        }
    }
}
