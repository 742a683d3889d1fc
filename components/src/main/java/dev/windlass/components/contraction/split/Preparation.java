package dev.windlass.components.contraction.split;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.Lane;
import dev.windlass.components.contraction.removal.LinksLeft;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.store.Staged;
import java.util.List;
import java.util.stream.Stream;

/**
 * The stored state of a removal that is too large for one {@link Repair} of the live forest. Many small repairs prepare it. Each
 * handles one {@link Slice} and changes no answer, so the heap holds only one slice, and a failure loses only one. The phases are:
 *
 * <ol>
 *   <li>{@code SEARCHING}: slices search from the removed links, and the accounts that they find cut off are {@link Staged}. If the
 *       removal is of a range of time, later retractions of accounts and pairs may <em>overtake</em> it, and take effect first.
 *   <li>{@code READING}: slices read and store the staged accounts' remaining links, and read again those that get new links.
 *   <li>{@code READY}: a last repair proves that what stays is connected, and starts the move at the start of a window.
 *   <li>{@code MOVING}: the {@link Move} makes the change, while that window's links wait.
 * </ol>
 *
 * <p>The last repair need not look at the removed links again. A slice has left each of their accounts either staged, or with a path
 * down to the anchor of some tree of heights, and has stored those anchors. So each piece that stays has such an anchor, or a
 * neighbour of a staged account. The last repair checks the anchors, and the reading slices have checked the neighbours.
 */
public final class Preparation {
    /**
     * The addresses of the anchors of all trees of heights that the slices have relied on. The last repair checks that they are
     * still connected.
     */
    static final ArchiveSpec ANCHORS = new ArchiveSpec("staged-anchors", 1);

    /** For each staged account whose links have been read: its slot, and the address of its root at that time. */
    static final ArchiveSpec LEAVERS = new ArchiveSpec("staged-leavers", 2);

    /** The {@link #LEAVERS} of each slice, added up by root as {@link Losses#sum} does. */
    static final ArchiveSpec SUMS = new ArchiveSpec("staged-sums", Losses.SUM_WIDTH);

    /**
     * The staged accounts' remaining links, as rows of {@link LinksLeft} with the accounts in any order. A link may be there several
     * times.
     */
    static final ArchiveSpec LINKS = new ArchiveSpec("staged-links", LinksLeft.WIDTH);

    /**
     * How often the last repair may find further accounts that must leave, and send the preparation back to reading
     * their links, before a rebuild takes over. Each try leaves the next less to do.
     */
    private static final int MOST_LAST_REPAIRS = 16;

    /**
     * A preparation gets this many supersteps in each window even if the cluster is behind. Each may take three times as long as an
     * ordinary one, so with many more the cluster would not catch up.
     */
    private static final int SUPERSTEPS_PER_WINDOW = 4;

    /**
     * If a preparation uses more supersteps than a window guarantees it, the excess is deducted from up to this many
     * later windows. In those, a cluster that it has delayed can catch up.
     */
    private static final int MOST_WINDOWS_AHEAD = 2;

    private static final long NEVER = Long.MAX_VALUE;

    /** The phases of a preparation. Their ordinals are stored, so the order must not change. */
    public enum Phase {
        IDLE,
        SEARCHING,
        READING,
        READY,
        MOVING;

        /** The legal moves. A preparation may be given up in any phase. */
        boolean leadsTo(Phase next) {
            return next == IDLE
                    || switch (this) {
                        case IDLE -> next == SEARCHING;
                        case SEARCHING -> next == SEARCHING || next == READING;
                        case READING -> next == READY;
                        case READY -> next == READING || next == MOVING;
                        case MOVING -> false;
                    };
        }
    }

    private static final List<Phase> PHASES = List.of(Phase.values());

    private Preparation() {}

    public static void declareIn(Dataflow flow) {
        flow.declare(ANCHORS, LEAVERS, SUMS, LINKS, Finish.BEFORE_INPUT);
        Staged.declareIn(flow);
        Move.declareIn(flow);
    }

    public static Phase phase(LoopPhase phase) {
        return PHASES.get((int) Register.PREPARATION_PHASE.get(phase));
    }

    public static boolean isUnderWay(LoopPhase phase) {
        return phase(phase) != Phase.IDLE;
    }

    /** Returns the retractions that will be in effect once the prepared removal is applied. */
    public static Cut cut(LoopPhase phase) {
        Cut applied = Retractions.applied(phase);
        return new Cut(
                Math.max(applied.quick(), Register.PREPARED_QUICK.get(phase)),
                Math.max(applied.slow(), Register.PREPARED_SLOW.get(phase)));
    }

    /** Returns what the live forest's next repair has to do. */
    public static Repair.Task nextTask(LoopPhase phase, long window) {
        if (Work.OVERTAKING.mayRun(phase) && isToBeOvertaken(phase, window)) {
            return Repair.Task.WHOLE;
        }
        return switch (phase(phase)) {
            case IDLE -> Repair.Task.WHOLE;
            case SEARCHING -> Repair.Task.SEARCHING;
            case READING -> Repair.Task.READING;
            case READY -> Repair.Task.LAST;
            case MOVING -> throw new IllegalStateException("No repair may begin while accounts are being moved");
        };
    }

    /**
     * Tells whether a preparation is under way that all later retractions must wait for, since none may take effect
     * ahead of it.
     */
    public static boolean holdsUpOthers(LoopPhase phase) {
        return isUnderWay(phase) && Register.OVERTAKING_FROM.get(phase) == NEVER;
    }

    /**
     * Tells whether a preparation that {@linkplain #holdsUpOthers holds up others} is under way, or whether this
     * partition has so many links removed by retractions of accounts and pairs that one has to begin.
     */
    public static boolean isUrgent(LoopPhase phase, LoopContext context, Effort effort) {
        return isUnderWay(phase)
                ? holdsUpOthers(phase)
                : Rebuild.phase(phase) == Rebuild.Phase.IDLE
                        && Removed.countByName(phase) > effort.notesAtOnce(context);
    }

    /**
     * Tells whether the preparation has had its guaranteed supersteps for this window, and so may pause if the pass has no time to
     * spare. Without that guarantee it would hardly advance in a cluster that is mostly behind.
     */
    public static boolean hasHadItsShare(LoopPhase phase, long window) {
        return Register.PREPARATION_SERVED.get(phase) >= (window + 1) * SUPERSTEPS_PER_WINDOW;
    }

    /**
     * Counts one superstep towards the preparation's guaranteed {@link #SUPERSTEPS_PER_WINDOW}. What earlier windows
     * did not use is not carried over.
     */
    public static void countSuperstep(LoopPhase phase, long window) {
        Register.PREPARATION_SERVED.set(
                phase,
                Math.clamp(
                        Register.PREPARATION_SERVED.get(phase) + 1,
                        window * SUPERSTEPS_PER_WINDOW + 1,
                        (window + 1 + MOST_WINDOWS_AHEAD) * SUPERSTEPS_PER_WINDOW));
    }

    /** Ends the preparation, if there is one, and deletes all that it has stored. */
    public static void end(LoopPhase phase) {
        if (!isUnderWay(phase)) {
            return;
        }
        new Staged(phase).clear();
        Stream.of(ANCHORS, LEAVERS, SUMS, LINKS)
                .forEach(spec -> phase.archive(spec).clear());
        Stream.of(
                        Register.PREPARED_QUICK,
                        Register.PREPARED_SLOW,
                        Register.NOTES_SEARCHED_QUICK,
                        Register.NOTES_SEARCHED_SLOW,
                        Register.PREPARED_MILLIONTHS,
                        Register.LAST_REPAIRS)
                .forEach(register -> register.set(phase, 0));
        enter(phase, Phase.IDLE);
    }

    /**
     * Starts preparing the retractions in {@code cut}, which were too many for one repair. If a preparation is already under way,
     * the two are merged and take effect together.
     */
    static void takeOn(LoopPhase phase, Cut cut, long window) {
        boolean mayBeOvertaken = cut.slow() > Retractions.applied(phase).slow();
        Register.PREPARED_QUICK.set(phase, cut.quick());
        Register.PREPARED_SLOW.set(phase, Math.max(cut.slow(), Register.PREPARED_SLOW.get(phase)));
        Register.NOTES_SEARCHED_QUICK.set(phase, 0);
        Register.OVERTAKING_FROM.set(phase, mayBeOvertaken ? window + 1 : NEVER);
        Register.SLICES_SINCE_OVERTAKEN.set(phase, 0);
        enter(phase, Phase.SEARCHING);
    }

    /**
     * Notes that later retractions have taken effect ahead of the preparation. No more may do so in this window, so that the
     * preparation advances too.
     */
    static void noteOvertaken(LoopPhase phase, long window) {
        Register.NOTES_SEARCHED_QUICK.set(phase, 0);
        Register.OVERTAKING_FROM.set(phase, window + 1);
        Register.SLICES_SINCE_OVERTAKEN.set(phase, 0);
    }

    /**
     * Goes back to reading links, because the last repair has found more accounts that must leave. Returns false if that has
     * happened too often.
     */
    static boolean readMore(LoopPhase phase) {
        Register.LAST_REPAIRS.add(phase, 1);
        enter(phase, Phase.READING);
        return Register.LAST_REPAIRS.get(phase) < MOST_LAST_REPAIRS;
    }

    /** Returns the register that counts how many of a lane's removed links this partition's slices have searched from. */
    static Register notesSearched(Lane lane) {
        return lane == Lane.QUICK ? Register.NOTES_SEARCHED_QUICK : Register.NOTES_SEARCHED_SLOW;
    }

    static void enter(LoopPhase phase, Phase next) {
        if (!phase(phase).leadsTo(next)) {
            throw new IllegalStateException("A preparation cannot go from " + phase(phase) + " to " + next);
        }
        Register.PREPARATION_PHASE.set(phase, PHASES.indexOf(next));
        Register.SLICE_SIZE.set(phase, 0);
    }

    private static boolean isToBeOvertaken(LoopPhase phase, long window) {
        return window >= Register.OVERTAKING_FROM.get(phase)
                && Register.SLICES_SINCE_OVERTAKEN.get(phase) > 0
                && Retractions.marked(phase).quick()
                        > Retractions.applied(phase).quick();
    }
}
