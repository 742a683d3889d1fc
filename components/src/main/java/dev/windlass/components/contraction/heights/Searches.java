package dev.windlass.components.contraction.heights;

import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.HeapCosts;
import java.util.stream.IntStream;

/**
 * Searches from one partition's {@link Ends} that are not known to be still connected. A search sends {@link Probes} outwards over
 * the remaining links, and ends in one of these ways:
 *
 * <ul>
 *   <li>It reaches an account that is lower than its start, with room for the way between. That way is stored, which makes the start firm.
 *   <li>It runs out of links. All that it has reached is cut off, and is told to leave.
 *   <li>It has seen too much. Its start is then probably on the ring's larger side, which gets the anchor of a new tree.
 *   <li>It gets long, and a {@link Region} carries it on.
 *   <li>Its ring is deep, and it has found {@link Detours} that may suffice.
 *   <li>It is parked, since another search or a flood is doing its work.
 * </ul>
 *
 * <p>No result depends on a search being right about what is cut off. It only has to be right about the links of a path that it
 * stores.
 *
 * <p>Searches run in batches, called <em>cohorts</em>, whose memory is freed when the last of them ends.
 */
final class Searches {
    // The fields of a row of "searches": the end that it started from, whether it runs, the two trees that it takes to
    // be valid, and how many of its probes are unanswered.
    private static final int END = 0;
    private static final int IS_RUNNING = 1;
    private static final int CURRENT = 2;
    private static final int PREVIOUS = 3;
    private static final int UNANSWERED = 4;

    /**
     * 1 if the search has met a <em>senior</em>: another unproved end that is lower than its own, or as low with a smaller hash. It
     * may then stop, and leave the work to the senior's search.
     */
    private static final int HAS_MET_SENIOR = 5;

    /** In how many supersteps the search has been allowed to send probes. */
    private static final int AGE = 6;

    /** The furthest account that the search has reached: its distance in links, its address and its tree. */
    private static final int DEPTH = 7;

    private static final int FURTHEST = 8;
    private static final int TREE_OF_FURTHEST = 9;

    /** How many accounts of all partitions were leaving when the search began. */
    private static final int KNOWN_LEAVERS = 10;

    /** 1 once the search has found a new way to a neighbour whose link to the search's start was lost. */
    private static final int HAS_DETOUR = 11;

    /** The least number of probes that a search may have under way. A larger search may have a quarter as many as it has seen accounts. */
    private static final int LEAST_WIDTH = 32;

    private static final int VISITS_PER_PROBE = 4;

    /**
     * A blind search, whose start has no height, reads only a sixth of the accounts that it will probably see at a
     * time, and so wastes few reads when it finds the tree.
     */
    private static final int VISITS_PER_BLIND_PROBE = 6;

    private static final int LEAST_BLIND_WIDTH = 4;

    /**
     * All searches of a partition together may have this many probes under way for each superstep that the pass has to spare. Older
     * searches get theirs first.
     */
    private static final int PROBES_PER_SPARE_SUPERSTEP = 128;

    /** The limit on probes assumes at least this many spare supersteps, however far behind the windows are. */
    private static final int LEAST_SPARE = 4;

    /** A large removal may have this many more probes under way for each running search, up to {@link #SLICE_PROBES_PER_THREAD}. */
    private static final int PROBES_PER_SEARCH_OF_SLICE = 8;

    private static final int SLICE_PROBES_PER_THREAD = 16_384;

    /**
     * Of the probes that a search sends in one superstep, this many also follow the tree towards its anchor, for up to
     * {@link #LONGEST_DESCENT} links.
     */
    private static final int DESCENTS = 8;

    private static final int LONGEST_DESCENT = 256;

    /**
     * The probes that a search sends in one superstep may be forwarded to about as many accounts as it has seen so far, within these
     * bounds.
     */
    private static final int LEAST_AHEAD = 4;

    private static final int MOST_AHEAD = 64;

    /**
     * A search that has seen more than this many accounts stops if it has met a lower end that is searching too. The limit is four
     * times as high after each such stop.
     */
    private static final int VISITS_BEFORE_YIELDING = 4;

    /**
     * Replaces {@link #VISITS_BEFORE_YIELDING} if the search's start has a height, or the flood has covered enough of
     * the ring. Such a search gives way to another much later, because it usually succeeds soon, and stopping it would
     * delay the whole proof.
     */
    private static final int VISITS_BEFORE_YIELDING_IF_RANKED = 256;

    /**
     * A search whose start has no height stops after this many accounts and waits for a flood, which is far cheaper than blind
     * searches from all ends. The limit is four times as high after each stop.
     */
    private static final int VISITS_BEFORE_WAITING = 32;

    /** Replaces {@link #VISITS_BEFORE_WAITING} at an end's first search. It is enough to find the smallest pieces that are cut off. */
    private static final int VISITS_BEFORE_FIRST_WAIT = 4;

    /**
     * A search that finds no detour among so many accounts stops and waits until all ends' {@link Detours} have been
     * checked together, since the lost neighbour may be cut off. The limit grows with each such check.
     */
    private static final int VISITS_BEFORE_HEARING = 128;

    /**
     * A search that has seen 1/32 of a ring is unlikely to be in a piece that is cut off, so it may choose the anchor
     * of the ring's first tree.
     */
    private static final int SHARE_BEFORE_ANCHOR = 32;

    /** A search is handed over to a {@link Region} once it has seen {@link Reach#mostVisits} divided by this many accounts. */
    private static final int SHARE_BEFORE_REGION = 8;

    /**
     * A search's start counts as near the anchor, which makes it {@linkplain #goesDeepFirst go deep first}, if its
     * distance from the anchor is at most the bits of the ring's size, divided by this.
     */
    private static final int BITS_PER_LOW_LINK = 3;

    /**
     * For each bit of the ring's size, a search that starts near the anchor keeps only a few probes under way for this
     * many supersteps. A random ring is under one link deep for each bit, and a search needs two supersteps for each
     * link outwards, and one for each link down.
     */
    private static final int NARROW_SUPERSTEPS_PER_BIT = 2;

    /** The first batch of searches is sized on the assumption that each will see this many accounts. */
    private static final int USUAL_VISITS = 16;

    /** When the searches' memory runs short, only one in this many goes on. The others start again later. */
    private static final int THINNING = 8;

    private enum Count {
        /**
         * How many searches the earlier batches had. Search numbers continue from there, so late reports for those are
         * recognised and ignored.
         */
        EARLIER,
        RUNNING,
        /** How often the number of searches that may run at once has been halved for lack of memory. */
        HALVINGS,
        IS_THINNED,
        /**
         * The number, plus one, of the search that goes on besides the oldest while a ring has no tree (see
         * {@link Searches#isPioneer}), or 0 if there is none.
         */
        PIONEER,
        IS_HELD_BACK,
        WANTED_QUEUES,
        GREATEST_AGE,
        IS_STUCK
    }

    private final int partition;
    private final Reach reach;
    private final boolean isOfSlice;
    private final HeightKeeper keeper;
    private final Rings rings;
    private final Ends ends;
    private final Detours detours;
    private final Visits visits;
    private final Rows searches;
    private final Variables<Count> counts;

    /** How many more entries of the link store the probes of the running superstep may ask for, with all that they are sent on to. */
    private long entriesLeft;

    Searches(
            LoopContext context,
            Reach reach,
            HeightKeeper keeper,
            Rings rings,
            Ends ends,
            Detours detours,
            boolean isOfSlice) {
        this.isOfSlice = isOfSlice;
        this.partition = context.partition();
        this.reach = reach;
        this.keeper = keeper;
        this.rings = rings;
        this.ends = ends;
        this.detours = detours;
        visits = new Visits(context);
        searches = context.rows("searches", HAS_DETOUR + 1);
        counts = new Variables<>(context, "search-counts");
    }

    boolean hasRoom() {
        long most = Math.min(Visits.MOST_SEARCHES, reach.mostHeld() / USUAL_VISITS) >> counts.get(Count.HALVINGS);
        return searches.isEmpty() || (searches.size() < most && visits.size() < reach.mostHeld());
    }

    void start(Superstep step, Heights heights, int end) {
        Trees trees = treesFor(heights, end);
        int search = searches.add(end, 1, trees.current(), trees.previous());
        searches.set(search, KNOWN_LEAVERS, step.aggregated(Detours.LEAVERS));
        visits.addSearch();
        counts.add(Count.RUNNING, 1);
        ends.setState(end, Ends.State.SEARCHING);
        ends.setFloodGoal(end, 0);
        var _ = visits.cover(search, startOf(search));
        pushVisit(search, startOf(search), Probes.FROM_NOWHERE, 0);
    }

    /** Handles the probes' reports and sends the next probes. Those for this partition's own accounts are returned instead of sent. */
    Rows advance(Superstep step, Heights heights, boolean awaitsFlood) {
        Rows own = new Rows(Probes.PROBES.width());
        for (int search = 0; search < searches.size(); search++) {
            if (isRunning(search)) {
                review(heights, search);
            }
        }
        step.inbox(Probes.REPORTS).forEach(reports -> {
            for (int row = 0; row < reports.size(); row++) {
                takeReport(step, heights, reports, row);
            }
        });
        step.inbox(Probes.LEADS).forEach(leads -> {
            for (int row = 0; row < leads.size(); row++) {
                takeLead(leads, row);
            }
        });
        thinOut();
        probeAll(step, heights, awaitsFlood ? 0 : furtherProbes(step), own);
        if (!isBusy() && !searches.isEmpty()) {
            endCohort();
        }
        return own;
    }

    long running() {
        return counts.get(Count.RUNNING);
    }

    boolean isBusy() {
        return running() > 0;
    }

    /** Tells whether some search was not allowed to send probes in this superstep, so as not to delay a window. */
    boolean isHeldBack() {
        return counts.is(Count.IS_HELD_BACK);
    }

    /**
     * Returns the {@linkplain Flood#bitOf queues} of the trees that long searches are looking for, while the flood is still growing
     * them.
     */
    long wantedQueues() {
        return counts.get(Count.WANTED_QUEUES);
    }

    long greatestAge() {
        return counts.get(Count.GREATEST_AGE);
    }

    /** Tells whether a ring seems to have come apart in two parts that are both too large to search. */
    boolean isStuck() {
        return counts.is(Count.IS_STUCK);
    }

    /** Stops a search whose end is settled, or that has assumed other trees than those which the ring's root has now named as valid. */
    private void review(Heights heights, int search) {
        int end = endOf(search);
        Trees now = treesFor(heights, end);
        boolean hasGuessedWrong = !now.equals(treesOf(search)) && searches.get(search, CURRENT) != Probes.ANY_TREE;
        if (hasGuessedWrong || ends.stateOf(end) == Ends.State.LEAVING || ends.isFirm(heights, now, ends.slotOf(end))) {
            stop(search, Ends.State.IDLE);
        }
        searches.set(search, CURRENT, now.current());
        searches.set(search, PREVIOUS, now.previous());
    }

    private void takeReport(Superstep step, Heights heights, Rows reports, int row) {
        int search = runningSearchIn(reports, row);
        if (search == Visits.NONE) {
            return;
        }
        searches.set(search, UNANSWERED, searches.get(search, UNANSWERED) - 1 + reports.get(row, Probes.SENT_ON));
        long account = reports.get(row, Probes.ACCOUNT);
        long outcome = reports.get(row, Probes.OUTCOME);
        if ((outcome & Probes.IS_REACHED) == 0) {
            visits.uncoverUnlessReached(search, account);
            return;
        }
        long from = reports.get(row, Probes.FROM);
        long distance = reports.get(row, Probes.REPORTED_DISTANCE);
        long tree = reports.get(row, Probes.TREE);
        long level = reports.get(row, Probes.LEVEL);
        visits.reach(search, account, from, distance);
        if (distance >= searches.get(search, DEPTH)) {
            searches.set(search, DEPTH, distance);
            searches.set(search, FURTHEST, account);
            searches.set(search, TREE_OF_FURTHEST, tree);
        }
        if (account != startOf(search)
                && Probes.isLowEnough(treesOf(search), ceilingOf(heights, search), tree, level, distance)) {
            storeWay(heights, search, account, tree, level);
        } else if ((visits.cover(search, account) && (outcome & Probes.IS_READ) == 0)
                || (outcome & Probes.IS_LOW) != 0) {
            pushVisit(search, account, from, distance);
        }
        if ((outcome & Probes.IS_OPEN_END) != 0 && isSenior(heights, search, account, tree, level)) {
            searches.set(search, HAS_MET_SENIOR, 1);
        }
        if ((outcome & Probes.IS_OPEN_END) != 0 && account != startOf(search)) {
            noteDetour(step, heights, search, account);
        }
    }

    /**
     * Records that a search has reached another end, if detours may be needed. They may be until the ring's root has answered, since
     * the ring may turn out to be deep.
     */
    private void noteDetour(Superstep step, Heights heights, int search, long reached) {
        int end = endOf(search);
        boolean mayServe =
                (!isOfSlice && searches.get(search, CURRENT) == Probes.ANY_TREE) || detours.serve(step, heights, end);
        if (mayServe && detours.add(end, reached, searches.get(search, KNOWN_LEAVERS)) && ends.hasLost(end, reached)) {
            searches.set(search, HAS_DETOUR, 1);
        }
    }

    private boolean isSenior(Heights heights, int search, long end, long tree, long level) {
        int order = Long.compare(treesOf(search).heightOf(tree, level), ceilingOf(heights, search));
        return order < 0 || (order == 0 && Keys.mix(end) < Keys.mix(startOf(search)));
    }

    private void takeLead(Rows leads, int row) {
        int search = runningSearchIn(leads, row);
        if (search == Visits.NONE) {
            return;
        }
        long account = leads.get(row, Probes.ACCOUNT);
        boolean isNew = leads.get(row, Probes.FROM) == Probes.FOR_PAGE
                ? visits.coverPage(search, account, leads.get(row, Probes.LEAD_WIDTH), leads.get(row, Probes.CURSOR))
                : visits.cover(search, account);
        if (isNew) {
            int lead = visits.pushLead(search);
            visits.leads().set(lead, 0, leads.get(row, Probes.LEAD_WIDTH));
            for (int field = Probes.ACCOUNT; field < Probes.LEAD_WIDTH; field++) {
                visits.leads().set(lead, field, leads.get(row, field));
            }
        }
    }

    /** Queues a probe for an account that the search has reached, but whose links have not been read yet. */
    private void pushVisit(int search, long account, long from, long distance) {
        int lead = visits.pushLead(search);
        long[] fields = {account, account, from, /* time= */ -1, Pages.FIRST, Probes.FIRST_LIMIT, distance};
        for (int field = 0; field < fields.length; field++) {
            visits.leads().set(lead, field, fields[field]);
        }
    }

    /**
     * Offers heights to the accounts on the path from {@code target} back to the search's start, and ends the search. If the start
     * is in the same tree, the path gets the levels just below the start's, which stays as it is.
     */
    private void storeWay(Heights heights, int search, long target, long tree, long level) {
        long[] way = visits.wayBack(search, target);
        int links = way.length - 1;
        int start = ends.slotOf(endOf(search));
        long gap = Math.min(Heights.GAP, (Heights.LEVELS - 1 - level) / links);
        for (int index = 1; index <= links; index++) {
            long offered =
                    heights.treeOf(start) == tree ? heights.levelOf(start) - (links - index) : level + gap * index;
            if (offered <= level) {
                throw new IllegalStateException("A way of " + links + " links has no room above the level " + level);
            }
            keeper.offer(way[index], tree, offered, way[index - 1]);
        }
        ends.confirm(endOf(search), way[links - 1]);
        stop(search, Ends.State.IDLE);
    }

    private boolean goesOn(Superstep step, Heights heights, int search, boolean isOldest) {
        int end = endOf(search);
        int seen = visits.count(search);
        boolean isRanked = ceilingOf(heights, search) != Trees.UNRANKED;
        long growth = growthAfter(ends.timesParked(end));
        Coverage coverage = ends.coverageOf(heights, end);
        long yieldsFrom =
                growth * (isRanked || coverage.isEnough() ? VISITS_BEFORE_YIELDING_IF_RANKED : VISITS_BEFORE_YIELDING);
        long waitsFrom = Math.max(
                Math.min(reach.mostVisits(), coverage.blindVisits()),
                Math.min(
                        keeper.lacksMemory() ? reach.mostVisits() : reach.firstVisits(),
                        ends.timesParked(end) == 0 ? VISITS_BEFORE_FIRST_WAIT : growth * VISITS_BEFORE_WAITING));
        int ring = ends.ringOf(end);
        long anchorsFrom = Math.min(
                reach.firstVisits(), Math.max(2 * VISITS_BEFORE_WAITING, rings.sizeOf(ring) / SHARE_BEFORE_ANCHOR));
        boolean isMostOfRing = rings.sizeOf(ring) >= reach.smallRing() && seen > rings.sizeOf(ring) / 2;
        boolean hasNoTree = rings.isKnown(ring) && treesOf(search).current() == Tree.NONE;
        boolean isPreviousAnchor = heights.isAnchorOf(treesOf(search).previous(), ends.slotOf(end));
        long current = treesOf(search).current();
        boolean awaitsFlood = rings.isKnown(ring)
                && !hasNoTree
                && heights.treeOf(ends.slotOf(end)) != current
                && keeper.isFlooding(current);
        // Where there is no tree yet, the oldest search of each partition goes on until it can choose an anchor.
        boolean choosesAnchor = (hasNoTree || current == Probes.ANY_TREE) && (isOldest || isPioneer(search));
        if (searches.get(search, UNANSWERED) == 0 && !visits.hasLeads(search) && !isMostOfRing) {
            visits.forEachReached(search, step.outbox(Leavers.ORDERS)::send);
            stop(search, Ends.State.IDLE);
        } else if (detours.serve(step, heights, end)
                && !isMostOfRing
                && !isLong(search)
                && seen <= reach.mostVisits()) {
            if (searches.get(search, HAS_DETOUR) != 0
                    || seen > growthAfter(ends.hearingsOf(end)) * VISITS_BEFORE_HEARING) {
                stop(search, Ends.State.AWAITING_HEARING);
            } else if (awaitsFlood && seen > reach.firstVisits()) {
                wantFlood(current);
            }
        } else if (searches.get(search, HAS_MET_SENIOR) != 0 && seen > yieldsFrom && !choosesAnchor) {
            stop(search, Ends.State.PARKED);
        } else if (isLong(search) && !hasNoTree && !isMostOfRing && (isRanked || !awaitsFlood)) {
            ends.handOverToRegion(end);
            stop(search, Ends.State.IDLE);
        } else if (isPreviousAnchor && seen > reach.mostVisits()) {
            counts.set(Count.IS_STUCK, true);
            stop(search, Ends.State.PARKED);
        } else if (awaitsFlood
                && ((isMostOfRing && !keeper.lacksMemory()) || seen > (isRanked ? reach.mostVisits() : waitsFrom))) {
            // In a pass's first superstep every tree seems to be flooded. With short passes, each try might stop there.
            if (keeper.knowsOthers()) {
                awaitFlood(search, coverage);
            }
        } else if (hasNoTree
                && !choosesAnchor
                && !isMostOfRing
                && seen > waitsFrom
                && rings.sizeOf(ring) > reach.firstVisits()) {
            awaitFlood(search, coverage);
        } else if ((isMostOfRing && !awaitsFlood) || seen > (hasNoTree ? anchorsFrom : reach.mostVisits())) {
            plant(heights, search);
            awaitFlood(search, coverage);
        } else if (awaitsFlood && isRanked && seen > reach.firstVisits()) {
            wantFlood(current);
        }
        return isRunning(search);
    }

    private void wantFlood(long tree) {
        counts.set(Count.WANTED_QUEUES, wantedQueues() | Flood.bitOf(tree));
    }

    private static long growthAfter(int tries) {
        return 1L << Math.min(Integer.SIZE, 2 * tries);
    }

    /**
     * Tells whether this search is the one that is chosen, besides the oldest, to go on until it can start a tree for a
     * ring that has none. In a large removal the oldest search is mostly in a piece that is cut off, and without a
     * second all others would stand still until it ends.
     */
    private boolean isPioneer(int search) {
        int pioneer = (int) counts.get(Count.PIONEER) - 1;
        if (isOfSlice && visits.count(search) > VISITS_BEFORE_YIELDING && (pioneer < 0 || !isRunning(pioneer))) {
            pioneer = search;
            counts.set(Count.PIONEER, search + 1L);
        }
        return pioneer == search;
    }

    /**
     * Tells whether a {@link Region} should take a search over. A region uses the heap of all partitions, and so can find far larger
     * pieces.
     */
    private boolean isLong(int search) {
        int end = endOf(search);
        return visits.count(search) > reach.mostVisits() / SHARE_BEFORE_REGION
                && reach.mostOfPiece() > 0
                && rings.isKnown(ends.ringOf(end))
                && !ends.isFarReaching(end);
    }

    /**
     * Tells whether a search should keep few probes under way, so as to get far quickly. If it starts close to the anchor, all
     * accounts around it lead down through the start itself. Only those about as far away as the ring is deep lead down elsewhere.
     * So the search stays narrow until it has had the time to get there and follow the tree down.
     */
    private boolean goesDeepFirst(Heights heights, int search) {
        int bits = Tree.sizeClass(searches.get(search, CURRENT));
        return depthOfStart(heights, search) <= bits / BITS_PER_LOW_LINK
                && searches.get(search, AGE) < (long) NARROW_SUPERSTEPS_PER_BIT * bits;
    }

    /**
     * Returns about how many links a search's start is from the anchor of the current tree, or {@link Long#MAX_VALUE} if it is not
     * in that tree.
     */
    private long depthOfStart(Heights heights, int search) {
        long ceiling = ceilingOf(heights, search);
        return ceiling < Heights.LEVELS ? Flood.depthOf(ceiling) : Long.MAX_VALUE;
    }

    private void awaitFlood(int search, Coverage coverage) {
        ends.setFloodGoal(endOf(search), coverage.nextGoal());
        stop(search, Ends.State.PARKED);
    }

    /**
     * Asks the ring's root for a new tree. A ring's first anchor is the furthest account that the search has reached, and not its
     * start. The start is probably beside a hub, and would leave with that hub, after which the whole ring would need another flood.
     */
    private void plant(Heights heights, int search) {
        int end = endOf(search);
        long current = treesOf(search).current();
        boolean goesFar = current == Tree.NONE && searches.get(search, DEPTH) > 0;
        if (rings.isKnown(ends.ringOf(end))) {
            keeper.plant(
                    rings.rootOf(ends.ringOf(end)),
                    current,
                    goesFar ? searches.get(search, FURTHEST) : startOf(search),
                    goesFar ? searches.get(search, TREE_OF_FURTHEST) : heights.treeOf(ends.slotOf(end)));
        }
    }

    /**
     * Returns how many extra probes a large removal may have under way. It runs thousands of searches, and with few probes at a time
     * each probe would unpack a block of the link store for itself alone. The number starts low, since the first searches may show
     * that the others should wait for a tree.
     */
    private long furtherProbes(Superstep step) {
        int most = Pace.STEADY.shareOf(step.headroom(), SLICE_PROBES_PER_THREAD);
        long bySearches = PROBES_PER_SEARCH_OF_SLICE * counts.get(Count.RUNNING);
        long byAge = (long) PROBES_PER_SPARE_SUPERSTEP << Math.min(Short.SIZE, step.number() / 2);
        return isOfSlice ? Math.min(most, Math.min(bySearches, byAge)) : 0;
    }

    /**
     * Divides the probes that the pass has the time and the heap for, plus {@code further} more, among the searches, oldest first. The oldest always
     * gets some.
     */
    private void probeAll(Superstep step, Heights heights, long further, Rows own) {
        int spare = isOfSlice ? LEAST_SPARE : Math.max(step.headroom().spareSupersteps(), LEAST_SPARE);
        long allowed = (long) PROBES_PER_SPARE_SUPERSTEP * spare
                + further
                - IntStream.range(0, searches.size())
                        .filter(this::isRunning)
                        .mapToLong(search -> searches.get(search, UNANSWERED))
                        .sum();
        entriesLeft = HeapCosts.entriesPerSuperstep(step);
        counts.set(Count.IS_HELD_BACK, false);
        counts.set(Count.WANTED_QUEUES, 0);
        boolean isOldest = true;
        for (int search = 0; search < searches.size(); search++) {
            if (!isRunning(search) || !goesOn(step, heights, search, isOldest)) {
                continue;
            }
            if (!isOldest && awaitsRoot(search)) {
                continue;
            }
            if ((allowed <= 0 || entriesLeft <= 0)
                    && !isOldest
                    && counts.get(Count.PIONEER) != search + 1
                    && visits.hasLeads(search)) {
                counts.set(Count.IS_HELD_BACK, true);
                continue;
            }
            searches.set(search, AGE, searches.get(search, AGE) + 1);
            counts.set(Count.GREATEST_AGE, Math.max(counts.get(Count.GREATEST_AGE), searches.get(search, AGE)));
            allowed -= probe(step, heights, search, Math.max(allowed, LEAST_WIDTH), own);
            isOldest = false;
        }
    }

    /**
     * Tells whether a search is in a thin part of the ring: the accounts that it has seen have not even doubled with every second
     * link of depth. Probes that only peek at heights would then cost many supersteps and save few reads.
     */
    private boolean isThin(int search) {
        return searches.get(search, DEPTH) > 2L * Tree.sizeClassOfRing(visits.count(search));
    }

    /**
     * Tells whether a search should wait for the answer of its ring's root. The ring may well have no tree yet, and all further
     * probes would then be wasted.
     */
    private boolean awaitsRoot(int search) {
        return searches.get(search, CURRENT) == Probes.ANY_TREE && visits.count(search) > VISITS_BEFORE_FIRST_WAIT;
    }

    /** Sends up to {@code allowed} probes for a search. Returns how many probes they may turn into by being sent on. */
    private int probe(Superstep step, Heights heights, int search, long allowed, Rows own) {
        int seen = visits.count(search);
        long ceiling = ceilingOf(heights, search);
        boolean isBlind = ceiling == Trees.UNRANKED
                && searches.get(search, CURRENT) != Tree.NONE
                && !isThin(search)
                && !detours.serve(step, heights, endOf(search));
        long usual = isBlind ? ends.coverageOf(heights, endOf(search)).usualVisits() : 0;
        long least = usual == 0 ? LEAST_WIDTH : Math.max(LEAST_BLIND_WIDTH, usual / VISITS_PER_BLIND_PROBE);
        long width = Math.max(least, goesDeepFirst(heights, search) ? 0 : seen / VISITS_PER_PROBE)
                - searches.get(search, UNANSWERED);
        long room = Math.min(allowed, width);
        if (room <= 0 || !visits.hasLeads(search)) {
            return 0;
        }
        Rows wave = new Rows(Probes.PROBES.width());
        do {
            int probe = wave.addCopy(visits.leads(), visits.popLead(search));
            wave.set(
                    probe,
                    Probes.LIMIT,
                    Math.min(wave.get(probe, Probes.LIMIT), Math.max(entriesLeft, Probes.FIRST_LIMIT)));
            entriesLeft -= wave.get(probe, Probes.LIMIT);
        } while (wave.size() < room && entriesLeft > 0 && visits.hasLeads(search));
        int mostAhead = usual == 0 ? MOST_AHEAD : Math.clamp(width - wave.size(), 0, MOST_AHEAD);
        int ahead = Math.min(Math.max(seen, LEAST_AHEAD), mostAhead) / wave.size();
        for (int probe = 0; probe < wave.size(); probe++) {
            wave.set(probe, Probes.SEARCH, Keys.address(partition, (int) counts.get(Count.EARLIER) + search));
            wave.set(probe, Probes.CURRENT, searches.get(search, CURRENT));
            wave.set(probe, Probes.PREVIOUS, searches.get(search, PREVIOUS));
            wave.set(probe, Probes.CEILING, ceiling);
            wave.set(probe, Probes.AHEAD, ahead);
            wave.set(probe, Probes.IS_BLIND, isBlind ? 1 : 0);
            wave.set(probe, Probes.DESCENT, probe < DESCENTS && ceiling != Trees.UNRANKED ? LONGEST_DESCENT : 0);
            if (Keys.addressPartition(wave.get(probe, 0)) == partition) {
                own.addCopy(wave, probe);
            } else {
                step.outbox(Probes.PROBES).sendCopy(wave, probe);
            }
        }
        searches.set(search, UNANSWERED, searches.get(search, UNANSWERED) + wave.size());
        entriesLeft -= (long) wave.size() * ahead * Probes.FIRST_LIMIT;
        return wave.size() * (1 + ahead);
    }

    /** Stops the newer searches, to be started again later, when memory is short. The oldest always goes on, so that progress is made. */
    private void thinOut() {
        boolean isFirstTime = !counts.is(Count.IS_THINNED);
        if (visits.size() <= (isFirstTime ? 1 : 2L) * reach.mostHeld() || counts.get(Count.RUNNING) <= 1) {
            return;
        }
        counts.set(Count.IS_THINNED, true);
        long kept = isFirstTime ? Math.ceilDiv(counts.get(Count.RUNNING), THINNING) : 1;
        for (int search = searches.size() - 1; counts.get(Count.RUNNING) > kept; search--) {
            if (isRunning(search)) {
                stop(search, Ends.State.IDLE);
            }
        }
    }

    private void endCohort() {
        int largest = Math.min(Visits.MOST_SEARCHES, reach.mostHeld() / USUAL_VISITS);
        long halvings = counts.is(Count.IS_THINNED)
                ? Long.SIZE - Long.numberOfLeadingZeros(largest / searches.size())
                : counts.get(Count.HALVINGS) - (visits.size() < reach.mostHeld() / 2 ? 1 : 0);
        counts.set(Count.HALVINGS, Math.max(0, halvings));
        counts.set(Count.IS_THINNED, false);
        counts.add(Count.EARLIER, searches.size());
        counts.set(Count.PIONEER, 0);
        searches.clear();
        visits.clear();
    }

    private void stop(int search, Ends.State state) {
        searches.set(search, IS_RUNNING, 0);
        counts.add(Count.RUNNING, -1);
        ends.setState(endOf(search), state);
        ends.unsettle(endOf(search));
    }

    private int runningSearchIn(Rows messages, int row) {
        int search = Keys.addressIndex(messages.get(row, 0)) - (int) counts.get(Count.EARLIER);
        return search >= 0 && isRunning(search) ? search : Visits.NONE;
    }

    private Trees treesFor(Heights heights, int end) {
        Trees trees = ends.treesOf(heights, end);
        return trees.current() == Tree.NONE && !rings.isKnown(ends.ringOf(end))
                ? new Trees(Probes.ANY_TREE, Tree.NONE)
                : trees;
    }

    private Trees treesOf(int search) {
        return new Trees(searches.get(search, CURRENT), searches.get(search, PREVIOUS));
    }

    private long ceilingOf(Heights heights, int search) {
        return heights.heightIn(treesOf(search), ends.slotOf(endOf(search)));
    }

    private long startOf(int search) {
        return Keys.address(partition, ends.slotOf(endOf(search)));
    }

    private int endOf(int search) {
        return (int) searches.get(search, END);
    }

    private boolean isRunning(int search) {
        return searches.get(search, IS_RUNNING) != 0;
    }
}
