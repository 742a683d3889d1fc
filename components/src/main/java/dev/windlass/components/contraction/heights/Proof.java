package dev.windlass.components.contraction.heights;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Declaration;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.LinksLeft;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.Staged;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Works out which accounts have to leave their rings when some links are removed, and proves that the rest of each ring stays connected:
 *
 * <blockquote>
 * Each account that stays, and that loses a link or has one to an account that leaves, is {@linkplain Ends firm}.
 * </blockquote>
 *
 * <p>Every piece of a ring that has come apart contains such an account, and all firm accounts of a ring lead down to one anchor. So only one
 * piece stays. Those that leave are joined anew by the links that they have left, and may well come back. In a ring as deep as a grid,
 * {@link Detours} may show the same for accounts that have no height.
 *
 * <p>It has two stages, and each ends when no partition votes to go on or sends a message that is not trailing.
 *
 * <ol>
 *   <li>{@link #searching} goes on beside any windows' links. It changes no answer, and all that it finds is only a hint. The ways that it stores
 *       outlast a failure.
 *   <li>{@link #checking} is the proof. The forest must get no links from its entry until the removals take effect. If it does, check again.
 * </ol>
 *
 * <p>Its loops need a {@link ForestPhase}, and that forest's {@link HeightKeeper} must run before and after each superstep.
 */
public final class Proof {
    /** Has the bits below from any partition. */
    private static final Aggregate STATE = new Aggregate("proof-state", 0, (left, right) -> left | right);

    private static final long IS_SEARCHING = 1;
    private static final long HAS_PARKED = 2;
    private static final long IS_HELD_BACK = 4;
    private static final long AWAITS_MEMORY = 8;
    private static final long WANTS_FLOOD = 16;
    private static final long HAS_REGION = 32;
    private static final long REGION_IS_BUSY = 64;
    private static final long WANTS_HEARING = 128;

    /** It comes with {@link #WANTS_FLOOD}, unless that is only for a tree's first turns. */
    private static final long WANTS_GROWN_TREE = 512;

    /** No search runs while the state has only these. */
    private static final long IS_QUIET = HAS_PARKED | AWAITS_MEMORY | WANTS_FLOOD | WANTS_GROWN_TREE | WANTS_HEARING;

    /** It is never contributed. It keeps an end that relies on detours unsettled, since any change calls their hearing off. */
    private static final long IS_ACCEPTED = 256;

    /** All that it sends and contributes. */
    public static final List<Declaration> DECLARATIONS = List.of(
            STATE,
            Ends.UNSETTLED,
            Ends.REMOVED,
            Rings.QUESTIONS,
            Rings.ANSWERS,
            Rings.PREVIOUS_ANCHORS,
            Probes.PROBES,
            Probes.LEADS,
            Probes.REPORTS,
            Region.LINKS,
            Region.WAYS,
            Detours.FACTS,
            Detours.REFUSALS,
            Detours.FACT_COUNT,
            Detours.LEAVERS,
            Leavers.ORDERS,
            Leavers.SHARES,
            Leavers.NEIGHBOURS);

    /** Parked ends are tried again after so many supersteps without any search. That is time for a new tree to be heard of. */
    private static final int PAUSE = 2;

    /**
     * While a flood has too little {@link Coverage} for some of them, they wait one superstep for each of them in a partition, within these
     * bounds. Many searches would cost more than the flood, and delay it.
     */
    private static final int LEAST_PAUSE_FOR_FLOOD = 16;

    private static final int MOST_PAUSE_FOR_FLOOD = 64;

    /** By then an end has searched as far as it will, and a flood that cannot grow is of no further help. */
    private static final int TRIES_WITHOUT_MEMORY = 8;

    /** With so many unsettled ends in a partition, those of a slice that have no height explore a {@link Region} together. */
    private static final int LEAST_ENDS_FOR_REGION = 8;

    /** While a large ring has no tree, only so many of those ends in each partition search by themselves. */
    private static final int SEARCHES_FOR_FIRST_TREE = 16;

    private enum Term {
        IS_CHECKING,
        QUIET_SUPERSTEPS,
        IS_WAITING,
        AWAITS_MEMORY
    }

    private final int partition;
    private final HeightKeeper keeper;
    private final Reach reach;
    private final Scope scope;
    private final Rings rings;
    private final Ends ends;
    private final Searches searches;
    private final Probes probes;
    private final Region region;
    private final Leavers leavers;
    private final Detours detours;
    private final Variables<Term> terms;

    /** In the running superstep. */
    private boolean awaitsFirstTree;

    /**
     * What a proof is about.
     *
     * @param cut the removals that are to show. They must be marked.
     * @param searched those and any others whose links no way may use
     * @param joinedBefore the start of a window, before which the forest has all stored links
     * @param isOfStaged whether the {@link Staged} accounts leave by the same removals. The links that it reads are then joined in a later window.
     * @param isUrgent whether it is given time in every window, and never pauses
     */
    public record Scope(Cut cut, Cut searched, long joinedBefore, boolean isOfStaged, boolean isUrgent) {}

    /**
     * The state of {@code context} lasts through both stages.
     *
     * @param links takes the links that the leaving accounts have left, as rows of {@link LinksLeft} with the two accounts in any order
     */
    public Proof(LoopContext context, HeightKeeper keeper, Reach reach, Scope scope, Rows links) {
        this.partition = context.partition();
        this.keeper = keeper;
        this.reach = reach;
        this.scope = scope;
        rings = new Rings(context, keeper);
        ends = new Ends(context, rings, scope.isOfStaged);
        probes = new Probes(partition, ends);
        region = new Region(context, reach, scope.isUrgent ? Pace.URGENT : Pace.STEADY, keeper, ends);
        leavers = new Leavers(context, ends, scope.isOfStaged ? Long.MAX_VALUE : scope.joinedBefore, links);
        detours = new Detours(context, ends, leavers, links, scope.isOfStaged ? 0 : reach.mostHeld());
        searches = new Searches(context, reach, keeper, rings, ends, detours, scope.isOfStaged);
        terms = new Variables<>(context, "proof-terms");
    }

    /** The entry of the first stage. Each removed link is an own account and the other one, which is negative if the own one is retracted. */
    public void beginSearching(Superstep step, Rows removed) {
        ends.open(step);
        ends.spread(step, removed);
        step.voteToContinue();
    }

    public void searching(Superstep step) {
        receive(step, /* mayRenew= */ !keeper.isFlooding());
        advance(step);
    }

    /** The entry of the second stage. Roots and links may have changed since the first, so it looks at all of them again. */
    public void beginChecking(Superstep step, long mostLinks) {
        ends.open(step);
        terms.set(Term.IS_CHECKING, true);
        rings.refresh(step);
        detours.reopen();
        IntStream.range(0, ends.size()).forEach(ends::unsettle);
        leavers.forgetLinks();
        leavers.readLinks(step, scope.cut, mostLinks);
        step.voteToContinue();
    }

    /** It stops reading once it has more than {@code mostLinks} links, and then {@linkplain #lacksLinks lacks some}. */
    public void checking(Superstep step, long mostLinks) {
        receive(step, /* mayRenew= */ false);
        leavers.readLinks(step, scope.cut, mostLinks);
        advance(step);
        if (keeper.isMoving()) {
            step.voteToContinue();
        }
    }

    /** Adds an own account of a ring that all accounts leave. The second stage must go on after that. */
    public void addWithWholeRing(Superstep step, int slot) {
        leavers.add(step, slot, /* withWholeRing= */ true);
    }

    /** Makes any account an end, though it loses no link. It comes after the entry of a stage, in the same superstep. */
    public void addEnd(Superstep step, long account) {
        step.outbox(Ends.REMOVED).send(account, account);
    }

    /** Makes an own staged account a leaver, so that the second stage reads its links, and tells whether it exists. It comes like {@link #addEnd}. */
    public boolean addStaged(Superstep step, int slot) {
        return leavers.addStaged(step, slot);
    }

    /** Follows the ring of any node from now on, and returns a number for {@link #rootOf}. It comes like {@link #addEnd}. */
    public int askAbout(Superstep step, long node) {
        return rings.aboutAny(step, node);
    }

    /** Returns the address of the root that a ring had when it was last asked for. */
    public long rootOf(int ring) {
        return rings.rootOf(ring);
    }

    /** Returns the address of each anchor to which an end that it has found firm may lead down. Each is in some partition's rows. */
    public Rows anchors() {
        return rings.anchors();
    }

    /** Comes with the removals' taking effect. */
    public void takeEffect(LoopPhase phase) {
        Heights.clear(phase, partition, IntStream.range(0, leavers.size()).map(this::slotOfLeaver));
        noteWear(phase);
    }

    /** Tells the trees how many ends they have had. */
    public void noteWear(LoopPhase phase) {
        Heights heights = new Heights(phase, partition);
        KeyedRows wear = new KeyedRows(2);
        for (int end = 0; end < ends.size(); end++) {
            long tree = ends.stateOf(end) == Ends.State.LEAVING ? Tree.NONE : heights.treeOf(ends.slotOf(end));
            if (tree != Tree.NONE) {
                int row = wear.insert(tree);
                wear.set(row, 1, wear.get(row, 1) + 1);
            }
        }
        IntStream.range(0, wear.size()).forEach(row -> keeper.wear(wear.get(row, 0), wear.get(row, 1)));
    }

    /** Counts this partition's leaving accounts. Later ones get higher numbers. */
    public int leavers() {
        return leavers.size();
    }

    public int slotOfLeaver(int number) {
        return ends.slotOf(leavers.endOf(number));
    }

    /** Returns the address of the root that a leaving account had when it was last asked for, or -1 until the first answer. */
    public long rootOfLeaver(int number) {
        int ring = ends.ringOf(leavers.endOf(number));
        return rings.isKnown(ring) ? rings.rootOf(ring) : -1;
    }

    /** Returns the nodes of the own roots that ends have asked for. */
    public int[] roots() {
        return rings.ownRoots();
    }

    /** Tells whether some end waits for a flood. It is the same in all partitions, and the second stage does not end while it holds. */
    public boolean isWaiting() {
        return terms.is(Term.IS_WAITING);
    }

    /** Tells whether it is slow for the amount of its work, and not because it follows a long thin ring. */
    public boolean isSlowedByWork(Superstep step) {
        return (isWaiting() && keeper.isWorkingHard()) || (step.aggregated(STATE) & IS_HELD_BACK) != 0;
    }

    /** Returns the most supersteps that one of this partition's searches has needed. That is about the length of the longest chain that it has followed. */
    public long longestSearch() {
        return searches.greatestAge();
    }

    /** Returns the bytes that this partition lacks for heights, while an end waits for those. */
    public long lackingMemory(Superstep step) {
        return terms.is(Term.AWAITS_MEMORY) ? keeper.lackingMemory(step) : 0;
    }

    /** Tells whether this partition has found that the proof cannot be had within its {@link Reach}. */
    public boolean isStuck() {
        return searches.isStuck();
    }

    /** Tells whether this partition has stopped reading links, since they were too many. */
    public boolean lacksLinks() {
        return leavers.lacksLinks();
    }

    /** Guesses which part of the running stage this partition has done, from 0 to 1. */
    public double shareDone() {
        return region.shareRead() * (ends.size() - ends.unsettled()) / Math.max(1, ends.size());
    }

    /** Counts the rows that it keeps in the heap, other than links and what its running searches have seen. */
    public long rows() {
        return (long) ends.size() + ends.losses() + rings.size() + region.rows() + detours.size();
    }

    private void receive(Superstep step, boolean mayRenew) {
        ends.open(step);
        Set<Long> changed = rings.exchange(step, mayRenew);
        for (int end = 0; !changed.isEmpty() && end < ends.size(); end++) {
            if (changed.contains(rings.rootOf(ends.ringOf(end)))) {
                ends.unsettle(end);
            }
        }
        ends.receive(step);
        leavers.receive(step);
        Rows lowered = keeper.lowered();
        for (int row = 0; row < lowered.size(); row++) {
            int end = ends.find((int) lowered.get(row, 0));
            if (end != KeyedRows.ABSENT) {
                ends.unsettle(end);
            }
        }
    }

    private void advance(Superstep step) {
        long stateOfAll = step.aggregated(STATE);
        boolean hasParked = (stateOfAll & HAS_PARKED) != 0;
        terms.set(Term.IS_WAITING, (stateOfAll & WANTS_FLOOD) != 0);
        if ((stateOfAll & (WANTS_FLOOD | WANTS_GROWN_TREE)) == WANTS_FLOOD) {
            keeper.wantOnlyYoungTrees();
        }
        terms.set(Term.AWAITS_MEMORY, hasParked && (terms.is(Term.AWAITS_MEMORY) || (stateOfAll & AWAITS_MEMORY) != 0));
        boolean isQuiet = (stateOfAll & ~IS_QUIET) == 0;
        terms.set(Term.QUIET_SUPERSTEPS, isQuiet && hasParked ? terms.get(Term.QUIET_SUPERSTEPS) + 1 : 0);
        // All partitions pause equally long, since one's tries would make the others' pauses begin again.
        boolean retries = keeper.knowsOthers()
                && terms.get(Term.QUIET_SUPERSTEPS)
                        >= (isWaiting() && keeper.isFlooding()
                                ? Math.clamp(
                                        step.aggregated(Ends.UNSETTLED), LEAST_PAUSE_FOR_FLOOD, MOST_PAUSE_FOR_FLOOD)
                                : PAUSE);
        Heights heights = new Heights(step, partition);
        region.beginSuperstep();
        if ((stateOfAll & (HAS_REGION | REGION_IS_BUSY)) == HAS_REGION) {
            region.goOnFromQuiet(step, heights);
        }
        detours.advance(step, heights, isQuiet, (stateOfAll & WANTS_HEARING) != 0);
        long[] state = {0};
        awaitsFirstTree = false;
        ends.settle(end -> {
            if (awaitsFirstTree) {
                // Most of the others are in the same ring, and judging them all would take longer than those searches.
                return false;
            }
            long needs = judge(step, heights, end, retries);
            state[0] |= needs & ~IS_ACCEPTED;
            return needs == 0;
        });
        probes.answer(step, searches.advance(step, heights, isWaiting()), scope.searched, scope.joinedBefore);
        region.advance(step, heights, scope.searched, scope.joinedBefore);
        state[0] |= (region.exists() ? HAS_REGION : 0) | (region.isBusy() ? HAS_REGION | REGION_IS_BUSY : 0);
        state[0] |= searches.isBusy() || rings.isWaiting() || detours.isOutdated() ? IS_SEARCHING : 0;
        state[0] |= searches.isHeldBack() || region.isHeldBack() ? IS_HELD_BACK : 0;
        state[0] |= searches.wantsFlood() ? WANTS_FLOOD | WANTS_GROWN_TREE : 0;
        state[0] |= region.wantsFlood(heights) ? WANTS_FLOOD : 0;
        step.contribute(STATE, state[0]);
        step.contribute(Ends.UNSETTLED, ends.unsettled());
        if (state[0] != 0 || hasParked || isWaiting()) {
            step.voteToContinue();
        }
    }

    /** Such an end waits to hear of its ring's trees, and for a region that is closing to end. */
    private boolean prefersRegion(Heights heights, int end) {
        if (ends.wasInRegion(end) || ends.isFarReaching(end)) {
            return !ends.wasInRegion(end);
        }
        return scope.isOfStaged
                && !terms.is(Term.IS_CHECKING)
                && (ends.unsettled() >= LEAST_ENDS_FOR_REGION || (region.exists() && !region.isClosing()))
                && heights.heightIn(ends.treesOf(heights, end), ends.slotOf(end)) == Trees.UNRANKED;
    }

    /** A region needs a tree, and a few searches are enough to plant one. Those of all ends would crowd at the ring's busiest accounts. */
    private boolean awaitsFirstTree(Superstep step, int end) {
        int ring = ends.ringOf(end);
        awaitsFirstTree = searches.running() >= SEARCHES_FOR_FIRST_TREE
                && rings.treesOf(ring).current() == Tree.NONE
                && rings.sizeOf(ring) > reach.mostVisits();
        if (awaitsFirstTree) {
            // News of a tree is missed if it comes while the search is suspended.
            rings.refresh(step, ring);
        }
        return awaitsFirstTree;
    }

    /** Tells whether an end was parked before its ring turned out to be deep. */
    private boolean mayTryDetours(Superstep step, Heights heights, int end) {
        return ends.hearingsOf(end) == 0
                && ends.timesParked(end) < TRIES_WITHOUT_MEMORY
                && detours.serve(step, heights, end);
    }

    /** Starts a search if an end needs one. Returns what the end adds to the {@link #STATE}, which is nothing once it is settled. */
    private long judge(Superstep step, Heights heights, int end, boolean retries) {
        Ends.State state = ends.stateOf(end);
        if (state == Ends.State.SEARCHING || state == Ends.State.IN_REGION) {
            return state == Ends.State.SEARCHING ? IS_SEARCHING : 0;
        }
        if (state == Ends.State.LEAVING || ends.isFirm(heights, ends.treesOf(heights, end), ends.slotOf(end))) {
            if (state == Ends.State.AWAITING_HEARING) {
                // A hearing may now take it for firm. If it ceases to be, it has to search again.
                ends.setState(end, Ends.State.IDLE);
            }
            return rings.isFresh(ends.ringOf(end)) ? 0 : IS_SEARCHING;
        }
        if (state == Ends.State.AWAITING_HEARING && detours.serve(step, heights, end)) {
            long needs = detours.areAccepted() ? IS_ACCEPTED : WANTS_HEARING;
            return rings.isFresh(ends.ringOf(end)) ? needs : IS_SEARCHING;
        }
        if (prefersRegion(heights, end)
                && (!rings.isKnown(ends.ringOf(end))
                        || region.isClosing()
                        || region.add(step, heights, end, ends.treesOf(heights, end))
                        || awaitsFirstTree(step, end))) {
            return IS_SEARCHING;
        }
        if (state == Ends.State.PARKED && keeper.lacksMemory() && ends.timesParked(end) >= TRIES_WITHOUT_MEMORY) {
            return HAS_PARKED | WANTS_FLOOD | WANTS_GROWN_TREE | AWAITS_MEMORY;
        }
        if (state == Ends.State.PARKED && !retries && !mayTryDetours(step, heights, end)) {
            long goal = ends.floodGoalOf(end);
            long tree = ends.treesOf(heights, end).current();
            if (goal == 0 || !ends.coverageOf(heights, end).hasReached(goal)) {
                long wants =
                        tree == Tree.NONE ? WANTS_FLOOD : keeper.isFlooding(tree) ? WANTS_FLOOD | WANTS_GROWN_TREE : 0;
                return HAS_PARKED | (goal > 0 ? wants : 0);
            }
        }
        if (state == Ends.State.PARKED) {
            // News of a tree is missed if it comes while the search is suspended.
            rings.refresh(step, ends.ringOf(end));
        }
        ends.setState(end, Ends.State.IDLE);
        if (searches.hasRoom()) {
            searches.start(step, heights, end);
        }
        return IS_SEARCHING;
    }
}
