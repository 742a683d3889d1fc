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
 * Works out which accounts have to leave their rings when some links are removed, and proves that the rest of each ring stays
 * connected. What it proves is this: <blockquote>Each account that stays, and that loses a link or has one to an account that
 * leaves, is {@linkplain Ends firm}: it still has a link to a lower account in its ring's tree of heights.</blockquote>
 *
 * <p>Every piece of a ring that has come apart contains such an account, and all firm accounts of a ring lead down to one anchor. So
 * only one piece stays. The accounts that leave are joined again by their remaining links, which may put them back into the same
 * ring. In a ring as deep as a grid, {@link Detours} may prove the same for accounts that have no height.
 *
 * <p>It has two stages, and each ends when no partition votes to go on or sends a message that is not trailing.
 *
 * <ol>
 *   <li>{@link #searching} runs while windows go on adding links. It changes no answer, and what it finds is only a hint. The heights
 *       that it stores survive a failure.
 *   <li>{@link #checking} is the proof. The forest must get no links from the start of this stage until the removals take effect. If
 *       it does get any, check again.
 * </ol>
 *
 * <p>Its loops need a {@link ForestPhase}, and that forest's {@link HeightKeeper} must run before and after each superstep.
 */
public final class Proof {
    /**
     * The flags below, which say what the partitions' searches are doing or waiting for. They are ORed over all
     * partitions.
     */
    private static final Aggregate STATE = new Aggregate("proof-state", 0, (left, right) -> left | right);

    /** The highest id of a tree of heights whose flood some partition's {@link Region} is waiting for. */
    private static final Aggregate TREE_OF_REGION = new Aggregate("tree-of-region", Tree.NONE, Math::max);

    private static final long IS_SEARCHING = 1;
    private static final long HAS_PARKED = 2;
    private static final long IS_HELD_BACK = 4;
    private static final long AWAITS_MEMORY = 8;
    private static final long WANTS_FLOOD = 16;
    private static final long HAS_REGION = 32;
    private static final long REGION_IS_BUSY = 64;
    private static final long WANTS_HEARING = 128;

    /**
     * Set together with {@link #WANTS_FLOOD} if an end needs the flood of a large ring to go beyond the first accounts of
     * a new tree, which have priority.
     */
    private static final long WANTS_GROWN_TREE = 512;

    /**
     * The flags of {@link #STATE} that do not mean that a search is running. If no other is set, all searches have
     * stopped.
     */
    private static final long IS_QUIET = HAS_PARKED | AWAITS_MEMORY | WANTS_FLOOD | WANTS_GROWN_TREE | WANTS_HEARING;

    /**
     * A flag for an end whose {@link Detours} have been found sufficient. It is never contributed to the aggregate. It
     * only keeps the end on the list of those to check, since any new fact cancels that finding.
     */
    private static final long IS_ACCEPTED = 256;

    /** All channels and aggregates that a proof uses, for the job to declare. */
    public static final List<Declaration> DECLARATIONS = List.of(
            STATE,
            TREE_OF_REGION,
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
            Region.SHARES,
            Detours.FACTS,
            Detours.REFUSALS,
            Detours.FACT_COUNT,
            Detours.LEAVERS,
            Leavers.ORDERS,
            Leavers.SHARES,
            Leavers.NEIGHBOURS);

    /**
     * Ends whose searches were stopped are tried again after this many supersteps without any search. That gives news of a new tree
     * time to arrive.
     */
    private static final int PAUSE = 2;

    /**
     * While stopped searches wait for a flood, the pause before they are tried again is one superstep for each unsettled end of the
     * busiest partition, within these bounds. Many searches would cost more than the flood, and delay it.
     */
    private static final int LEAST_PAUSE_FOR_FLOOD = 16;

    private static final int MOST_PAUSE_FOR_FLOOD = 64;

    /**
     * An end whose search has stopped this many times is not tried again while the flood lacks memory, since another
     * try would get no further.
     */
    private static final int TRIES_WITHOUT_MEMORY = 8;

    /**
     * If a partition has at least this many unsettled ends during a large removal, those without a height share one search, a
     * {@link Region}.
     */
    private static final int LEAST_ENDS_FOR_REGION = 8;

    /** While a large ring has no tree of heights yet, only this many searches from its ends run at once in each partition. */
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

    /** Whether, in the running superstep, an end was found to be waiting for its ring's first tree of heights. */
    private boolean awaitsFirstTree;

    /**
     * Which removals a proof is about, and which links it may use.
     *
     * @param cut the removals whose effect is to be shown. Their tombstones must have been written.
     * @param searched the removals whose links no path may use: those of {@code cut}, and maybe more
     * @param joinedBefore the start of a window. The forest has joined all stored links from before it.
     * @param isOfStaged whether the {@link Staged} accounts leave by the same removals. The links that the proof reads are then
     *     joined in a later window.
     * @param isUrgent whether the proof is given time in every window, and never pauses
     * @param allowsDetours whether an end may stay by {@link Detours}, and so without a path to any of the {@linkplain #anchors anchors}
     */
    public record Scope(
            Cut cut, Cut searched, long joinedBefore, boolean isOfStaged, boolean isUrgent, boolean allowsDetours) {}

    /**
     * Creates a view of the proof's state, which is kept in {@code context} and must last through both stages.
     *
     * @param links receives the leaving accounts' remaining links, as rows of {@link LinksLeft} with the two accounts in any order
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
        detours = new Detours(context, ends, leavers, links, scope.allowsDetours ? reach.mostHeld() : 0);
        searches = new Searches(context, reach, keeper, rings, ends, detours, scope.isOfStaged);
        terms = new Variables<>(context, "proof-terms");
    }

    /**
     * Starts the first stage. A row of {@code removed} has an account of this partition and the other account of its removed link,
     * or a negative number if the first account is itself retracted.
     */
    public void beginSearching(Superstep step, Rows removed) {
        ends.open(step);
        ends.spread(step, removed);
        step.voteToContinue();
    }

    public void searching(Superstep step) {
        receive(step, /* mayRenew= */ !keeper.isFlooding());
        advance(step);
    }

    /**
     * Starts the second stage. Rings may have merged and gained links since the first, so every end and every leaving account is
     * looked at again.
     */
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

    /**
     * Runs one superstep of the second stage. It stops reading links once it has more than {@code mostLinks}, which
     * {@link #lacksLinks} then reports.
     */
    public void checking(Superstep step, long mostLinks) {
        receive(step, /* mayRenew= */ false);
        leavers.readLinks(step, scope.cut, mostLinks);
        advance(step);
        if (keeper.isMoving()) {
            step.voteToContinue();
        }
    }

    /** Makes an account of this partition leave because its whole ring does. The caller must keep the second stage running afterwards. */
    public void addWithWholeRing(Superstep step, int slot) {
        leavers.add(step, slot, /* withWholeRing= */ true);
    }

    /**
     * Has the proof check that an account of any partition is still connected, though it loses no link. Call it in the superstep
     * that starts a stage.
     */
    public void addEnd(Superstep step, long account) {
        step.outbox(Ends.REMOVED).send(account, account);
    }

    /**
     * Makes a staged account of this partition leave, so that the second stage reads its links. Returns false if the account no
     * longer exists. Call it in the superstep that starts the stage.
     */
    public boolean addStaged(Superstep step, int slot) {
        return leavers.addStaged(step, slot);
    }

    /**
     * Starts finding the root above a node of any partition, and returns a number to pass to {@link #rootOf}. Call it in the
     * superstep that starts a stage.
     */
    public int askAbout(Superstep step, long node) {
        return rings.aboutAny(step, node);
    }

    /** Returns the address of a ring's root, as of the latest answer. {@code ring} is a number from {@link #askAbout}. */
    public long rootOf(int ring) {
        return rings.rootOf(ring);
    }

    /**
     * Returns the addresses of the anchors of the trees that this partition's roots have named in their answers. Over all
     * partitions, every end that was found firm leads down to one of those.
     */
    public Rows anchors() {
        return rings.anchors();
    }

    /**
     * Erases the leaving accounts' heights, and tells each tree's root how many of its accounts have lost a link. Call
     * it when the removals take effect.
     */
    public void takeEffect(LoopPhase phase) {
        Heights.clear(phase, partition, IntStream.range(0, leavers.size()).map(this::slotOfLeaver));
        noteWear(phase);
    }

    /**
     * Reports to each tree's root how many of the tree's remaining accounts have lost a link, so that a tree with many
     * such losses gets replaced.
     */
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

    /** Counts this partition's leaving accounts. They are numbered from 0 in the order in which they were found. */
    public int leavers() {
        return leavers.size();
    }

    public int slotOfLeaver(int number) {
        return ends.slotOf(leavers.endOf(number));
    }

    /** Returns the address of the root of a leaving account's ring, as of the latest answer, or -1 until the first answer. */
    public long rootOfLeaver(int number) {
        int ring = ends.ringOf(leavers.endOf(number));
        return rings.isKnown(ring) ? rings.rootOf(ring) : -1;
    }

    /** Returns the nodes of this partition's roots that the proof has asked about, which are those of the rings with an end. */
    public int[] roots() {
        return rings.ownRoots();
    }

    /**
     * Tells whether an end in any partition is waiting for a flood to give more heights. The second stage does not end while that is
     * so.
     */
    public boolean isWaiting() {
        return terms.is(Term.IS_WAITING);
    }

    /**
     * Tells whether the proof is taking many supersteps because it has much work, rather than because it follows a long chain of
     * accounts.
     */
    public boolean isSlowedByWork(Superstep step) {
        return (isWaiting() && keeper.isWorkingHard()) || (step.aggregated(STATE) & IS_HELD_BACK) != 0;
    }

    /** Returns the most supersteps that one of this partition's searches has needed. That is about the length of the longest chain that it has followed. */
    public long longestSearch() {
        return searches.greatestAge();
    }

    /**
     * Returns the bytes of memory that this partition lacks for heights, or 0 unless an end is waiting for that memory. Searches
     * store the heights of their paths without asking, so too many of those count as well if {@code mayGiveWay}.
     */
    public long lackingMemory(Superstep step, boolean mayGiveWay) {
        return terms.is(Term.AWAITS_MEMORY) || (mayGiveWay && keeper.overdraws(step)) ? keeper.lackingMemory(step) : 0;
    }

    /** Tells whether a search of this partition has hit the limits of the {@link Reach}, so that the proof must be given up. */
    public boolean isStuck() {
        return searches.isStuck();
    }

    /** Tells whether this partition has stopped reading the leaving accounts' links, because there were too many. */
    public boolean lacksLinks() {
        return leavers.lacksLinks();
    }

    /** Estimates what fraction of the running stage this partition has done, from 0 to 1. */
    public double shareDone() {
        return region.shareRead() * (ends.size() - ends.unsettled()) / Math.max(1, ends.size());
    }

    /**
     * Counts the rows that the proof keeps in the heap, apart from the links to join again and the accounts that running searches
     * have seen.
     */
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
            keeper.wantOnlyFirstTurns(step.aggregated(TREE_OF_REGION));
        }
        terms.set(Term.AWAITS_MEMORY, hasParked && (terms.is(Term.AWAITS_MEMORY) || (stateOfAll & AWAITS_MEMORY) != 0));
        boolean isQuiet = (stateOfAll & ~IS_QUIET) == 0;
        terms.set(Term.QUIET_SUPERSTEPS, isQuiet && hasParked ? terms.get(Term.QUIET_SUPERSTEPS) + 1 : 0);
        // All partitions wait equally long before they retry stopped searches. The wait counts supersteps without any
        // search, so one partition's retries would make the others' waits begin again.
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
                // Skip the remaining ends, once one has to wait for its ring's first tree of heights. Most are in the
                // same ring, and checking them all would take longer than the searches that start that tree.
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
        state[0] |= searches.wantedQueues() != 0 ? toWaitFor(searches.wantedQueues()) : 0;
        if (region.wantsFlood(heights)) {
            state[0] |= WANTS_FLOOD;
            step.contribute(TREE_OF_REGION, region.strongestTree());
        }
        step.contribute(STATE, state[0]);
        step.contribute(Ends.UNSETTLED, ends.unsettled());
        if (state[0] != 0 || hasParked || isWaiting()) {
            step.voteToContinue();
        }
    }

    /** Returns the flags for a wait on some of the flood's queues. A wait in a small ring must not make a large one's flood go on. */
    private static long toWaitFor(long queues) {
        return Flood.hasLargeRings(queues) ? WANTS_FLOOD | WANTS_GROWN_TREE : WANTS_FLOOD;
    }

    /**
     * Tells whether an end should join the shared search of the {@link Region} instead of starting its own. If so, it
     * may first have to wait until its ring's trees are known, or until a region that takes no more ends has finished.
     */
    private boolean prefersRegion(Heights heights, int end) {
        if (ends.wasInRegion(end) || ends.isFarReaching(end)) {
            return !ends.wasInRegion(end);
        }
        return scope.isOfStaged
                && !terms.is(Term.IS_CHECKING)
                && (ends.unsettled() >= LEAST_ENDS_FOR_REGION || (region.exists() && !region.isClosing()))
                && heights.heightIn(ends.treesOf(heights, end), ends.slotOf(end)) == Trees.UNRANKED;
    }

    /**
     * Tells whether an end should wait for its large ring's first tree instead of searching. A few searches are enough
     * to start the tree of heights that a region needs, and searches from all ends would crowd at the ring's busiest
     * accounts.
     */
    private boolean awaitsFirstTree(Superstep step, int end) {
        int ring = ends.ringOf(end);
        awaitsFirstTree = searches.running() >= SEARCHES_FOR_FIRST_TREE
                && rings.treesOf(ring).current() == Tree.NONE
                && rings.sizeOf(ring) > reach.mostVisits();
        if (awaitsFirstTree) {
            // Ask the ring's root again, since its message about a new tree is missed if it arrives while the proof is
            // suspended.
            rings.refresh(step, ring);
        }
        return awaitsFirstTree;
    }

    /**
     * Tells whether an end whose search has stopped should now try {@link Detours}, because its ring has turned out to
     * be deep meanwhile.
     */
    private boolean mayTryDetours(Superstep step, Heights heights, int end) {
        return ends.hearingsOf(end) == 0
                && ends.timesParked(end) < TRIES_WITHOUT_MEMORY
                && detours.serve(step, heights, end);
    }

    /**
     * Starts a search if an end needs one. Returns the flags that the end adds to the {@link #STATE}, which are none once it is
     * settled.
     */
    private long judge(Superstep step, Heights heights, int end, boolean retries) {
        Ends.State state = ends.stateOf(end);
        if (state == Ends.State.SEARCHING || state == Ends.State.IN_REGION) {
            return state == Ends.State.SEARCHING ? IS_SEARCHING : 0;
        }
        if (state == Ends.State.LEAVING || ends.isFirm(heights, ends.treesOf(heights, end), ends.slotOf(end))) {
            if (state == Ends.State.AWAITING_HEARING) {
                // The end is firm now, so stop waiting for the check of its detours, which may rely on its being firm.
                // If it stops being firm, it has to search again.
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
                        tree == Tree.NONE ? WANTS_FLOOD : keeper.isFlooding(tree) ? toWaitFor(Flood.bitOf(tree)) : 0;
                return HAS_PARKED | (goal > 0 ? wants : 0);
            }
        }
        if (state == Ends.State.PARKED) {
            // Ask the root again, since its message about a new tree is lost if it comes while the search is suspended
            // between passes.
            rings.refresh(step, ends.ringOf(end));
        }
        ends.setState(end, Ends.State.IDLE);
        if (searches.hasRoom()) {
            searches.start(step, heights, end);
        }
        return IS_SEARCHING;
    }
}
