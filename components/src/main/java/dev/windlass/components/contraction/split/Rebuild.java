package dev.windlass.components.contraction.split;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Declaration;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.heights.Heights;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.Expired;
import dev.windlass.components.contraction.removal.FiledHooks;
import dev.windlass.components.contraction.removal.Lane;
import dev.windlass.components.contraction.removal.LinksLeft;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.stages.LocalStage;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.ForestWriter;
import dev.windlass.components.contraction.store.Generation;
import dev.windlass.components.contraction.store.HeapCosts;
import dev.windlass.components.contraction.store.HeightParts;
import dev.windlass.components.contraction.store.Kinds;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.contraction.store.MainParts;
import dev.windlass.components.contraction.store.NodeTable;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.Pieces;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.store.SizeIndex;
import dev.windlass.components.contraction.store.SortedRows;
import dev.windlass.components.contraction.tags.TagBook;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds the second {@link Generation} of the forest from the remaining links, a slice at a time, and then switches readers to it.
 * Components do not depend on the order of links, so each slice simply adds the new links too, the {@link Arrears}. All its state is
 * stored, so a failure loses only one slice.
 */
public final class Rebuild {
    /** The bytes of memory and of disk that all partitions together lack for the rebuild to go on. */
    public static final Aggregate LACKING_MEMORY = Aggregate.sum("rebuild-lacks-memory");

    public static final Aggregate LACKING_DISK = Aggregate.sum("rebuild-lacks-disk");

    /**
     * A bit that a stage reports to all partitions: this partition has more to do in the present phase, or in the
     * switch.
     */
    public static final long HAS_MORE = Repair.NEXT_SIGNAL;

    /**
     * A bit that a stage reports to all partitions: this partition has links, new or from its slice, that must be
     * joined before the next task.
     */
    public static final long HAS_ARREARS = HAS_MORE << 1;

    public static final List<Declaration> DECLARATIONS = List.of(Suspects.QUESTIONS, Suspects.ANSWERS);

    /** Changes of tags are applied only once this many are waiting, since they make a pass longer while they travel up to their roots. */
    private static final int LEAST_CLIMBS = 4_096;

    /**
     * A slice joins up to this many of the waiting new links for each entry that it may read from the link store, or
     * half of all that wait if that is more.
     */
    private static final int ARREARS_PER_ENTRY = 2;

    private static final int RETRACTED_PER_READ = 4_096;

    private static final int ACCOUNTS_PER_EXTRA_NODE = 4;
    /**
     * A rebuild starts once there is an extra node, which a moved account takes, for every so many accounts. This
     * replaces {@link #ACCOUNTS_PER_EXTRA_NODE} if memory is tight, since further extra nodes would take the memory for
     * the rebuild that alone can free them.
     */
    private static final int ACCOUNTS_PER_EXTRA_NODE_IF_TIGHT = 16;

    private static final int TOLERATED_EXTRA_NODES = 1 << 15;
    private static final int TOLERATED_EXTRA_NODES_IF_TIGHT = 1 << 11;

    /** The bytes of memory for an extra node's row. */
    static final int MEMORY_PER_EXTRA_NODE = 40;

    /**
     * The bytes of memory that the second forest takes for each account: a row without a key, and a share of larger roots and of
     * recent old values.
     */
    public static final int MEMORY_PER_ACCOUNT = 13;

    /** The bytes of disk that a rebuild writes for each account: a hook, a share of a group, and the old values of two writes. */
    public static final int DISK_PER_ACCOUNT = 80;

    /** A slot without an account takes only the old values of two writes. */
    private static final int DISK_PER_VACANT_SLOT = 48;

    /** Resetting or counting this many rows of the second forest takes about the time of joining one link. */
    private static final int ROWS_PER_ENTRY = 8;

    private static final int RINGS_PER_ENTRY = 2;

    /** The phases of a rebuild. Their ordinals are stored, so the order must not change. */
    public enum Phase {
        IDLE,
        CLEARING,
        JOINING,
        COUNTING,
        /** The second forest is complete, except for the latest retractions and links. */
        COUNTED,
        /**
         * Decides whether the switch to the second forest would be too much work for one window. If so, the next three
         * phases do most of it beforehand. From here on neither forest is repaired.
         */
        WEIGHING,
        FILING_PIECES,
        FILING_HEIRS,
        DRAINING,
        /** From here on each pass ends by giving its own links to the second forest too. */
        CATCHING_UP,
        READY;

        boolean isFollowing() {
            return compareTo(JOINING) >= 0;
        }

        boolean isSwitching() {
            return compareTo(WEIGHING) >= 0;
        }

        /** The legal moves. A rebuild may begin again in any phase. */
        boolean leadsTo(Phase next) {
            return next == this
                    || next == CLEARING
                    || switch (this) {
                        case IDLE -> false;
                        case CLEARING -> next == JOINING || next == IDLE;
                        case JOINING -> next == COUNTING;
                        case COUNTING -> next == COUNTED;
                        case COUNTED -> next == WEIGHING;
                        case WEIGHING -> next == FILING_PIECES || next == DRAINING || next == CATCHING_UP;
                        case FILING_PIECES -> next == FILING_HEIRS;
                        case FILING_HEIRS, DRAINING -> next == CATCHING_UP;
                        case CATCHING_UP -> next == READY;
                        case READY -> next == IDLE || next == CATCHING_UP;
                    };
        }
    }

    private enum Slice {
        ENTRIES,
        ARREARS,
        JOINED,
        IS_URGENT,
        HAS_READ,
        COMPARED,
        HAS_MORE,
        HAS_ARREARS
    }

    private static final List<Phase> PHASES = List.of(Phase.values());

    private final LoopContext context;
    private final Effort effort;
    private final LinksLeft stored;
    private final Suspects suspects;
    private final Inheritance inheritance;
    private final Filing filing;
    private final Rows links;

    /** The links that this slice has read from the link store, and that have not fitted into {@link #links} yet. */
    private final Rows unjoined;

    private final Rows climbs;
    private final Rows lastEntry;
    private final Variables<Slice> slice;

    public Rebuild(LoopContext context, Effort effort) {
        this.context = context;
        this.effort = effort;
        stored = new LinksLeft(context.partition());
        suspects = new Suspects(context);
        inheritance = new Inheritance(context);
        filing = new Filing(context);
        links = context.rows("links-for-rebuild", LinksLeft.WIDTH);
        unjoined = context.rows("stored-for-rebuild", LinksLeft.WIDTH);
        climbs = context.rows("climbs-for-rebuild", Arrears.CLIMBS.width());
        lastEntry = context.rows("last-entry", SetsView.WIDTH);
        slice = new Variables<>(context, "slice");
    }

    public static void declareIn(Dataflow flow) {
        flow.declare(
                Suspects.ARCHIVE,
                Filing.CLAIMS,
                Arrears.LINKS,
                Arrears.CLIMBS,
                Unlinked.TABLE,
                LACKING_MEMORY,
                LACKING_DISK);
        flow.declare(Inquiry.QUESTIONS, Inquiry.ANSWERS, Inheritance.PIECES, Inheritance.CLAIMS);
        DECLARATIONS.forEach(flow::declare);
    }

    public static Phase phase(LoopPhase phase) {
        return PHASES.get((int) Register.BUILD_PHASE.get(phase));
    }

    /** Tells whether a rebuild has got so far that the second forest must be given all new links and tags too. */
    public static boolean isFollowing(LoopPhase phase) {
        return phase(phase).isFollowing();
    }

    /** Tells whether both forests have had all their repairs, and only the work for the switch is left. */
    public static boolean isSwitching(LoopPhase phase) {
        return phase(phase).isSwitching();
    }

    public static boolean isAboutToSwitch(LoopPhase phase) {
        return phase(phase).compareTo(Phase.CATCHING_UP) >= 0;
    }

    public static Cut cut(LoopPhase phase) {
        return new Cut(Register.BUILD_QUICK.get(phase), Register.BUILD_SLOW.get(phase));
    }

    static void setCut(LoopPhase phase, Cut cut) {
        Register.BUILD_QUICK.set(phase, cut.quick());
        Register.BUILD_SLOW.set(phase, cut.slow());
        Expired.noteTakenUp(phase, cut);
    }

    /** Starts a rebuild unless one is under way, and logs the reason. {@code pass} must be the context of the running window. */
    public static void startIfIdle(Superstep step, LoopContext pass, String reason) {
        if (phase(step) != Phase.IDLE) {
            return;
        }
        if (pass.partition() == 0) {
            step.log("A rebuild begins in window " + pass.window() + ", since " + reason + ".");
        }
        start(step);
    }

    /**
     * Begins a rebuild, or begins it again. It will apply all retractions that have been marked by the time that the second forest
     * is cleared.
     */
    public static void start(LoopPhase phase) {
        Arrears.clear(phase);
        phase.archive(Suspects.ARCHIVE).clear();
        ForestPhase.building(phase).beginToClear();
        Register.BUILD_ROUND.set(phase, 0);
        Register.COMPARED.set(phase, 0);
        Register.BUILD_HAS_SEARCHED.set(phase, 0);
        enter(phase, Phase.CLEARING);
    }

    /** Tells whether this partition has the memory and the disk for a rebuild. */
    public static boolean wouldFit(Superstep step) {
        return memoryToBuild(step) <= step.headroom().memoryBytes()
                && diskToBuild(step) <= step.headroom().diskBytes();
    }

    /** Returns the disk that a whole rebuild writes in this partition. */
    static long diskToBuild(LoopPhase phase) {
        TableView ids = phase.table(Forest.ACCOUNTS);
        return (long) (ids.size() - ids.vacancies()) * DISK_PER_ACCOUNT + (long) ids.vacancies() * DISK_PER_VACANT_SLOT;
    }

    /** Returns the memory that a rebuild still has to take in this partition. */
    public static long memoryToBuild(LoopPhase phase) {
        return (long) ForestPhase.nodes(ForestPhase.building(phase)).missingRows() * MEMORY_PER_ACCOUNT;
    }

    /**
     * Tells whether a rebuild is waiting for the room to begin in this partition, and may be holding up retractions that a repair
     * could apply.
     */
    public static boolean isInTheWay(LoopPhase phase) {
        return phase(phase) == Phase.CLEARING
                && Register.BUILD_IS_NEEDED.get(phase) == 0
                && Register.LACKS_MEMORY.get(phase) + Register.LACKS_DISK.get(phase) > 0;
    }

    /** Cancels a rebuild that is still clearing the second forest, and lets the live forest be repaired again. */
    public static void callOff(LoopPhase phase) {
        Stream.of(Register.LACKS_MEMORY, Register.LACKS_DISK).forEach(register -> register.set(phase, 0));
        end(phase);
    }

    private static void end(LoopPhase phase) {
        Stream.of(Register.LIVE_IS_STUCK, Register.BUILD_IS_NEEDED).forEach(register -> register.set(phase, 0));
        enter(phase, Phase.IDLE);
    }

    /** Publishes how much memory and disk the rebuild lacks, and asks for its next pass. */
    public static void publish(Finish finish, long window) {
        finish.publish(LACKING_MEMORY, Register.LACKS_MEMORY.get(finish));
        finish.publish(LACKING_DISK, Register.LACKS_DISK.get(finish));
        if (phase(finish) != Phase.IDLE) {
            finish.wakeAt(Register.HAS_ADVANCED.get(finish) != 0 && phase(finish) != Phase.READY ? window : window + 1);
        }
    }

    /** Returns the links that {@link #takeLinks} has chosen, as rows of {@link LinksLeft} with the accounts in any order. */
    public Rows links() {
        return links;
    }

    public Rows climbs() {
        return climbs;
    }

    public long signals() {
        return (suspects.hasKeys() || filing.leavesAny() || slice.is(Slice.HAS_MORE) ? HAS_MORE : 0)
                | (slice.is(Slice.HAS_ARREARS) ? HAS_ARREARS : 0);
    }

    /** Tells whether the pass must go on until the chosen links are joined, since new links come faster than the rebuild joins them. */
    public boolean isUrgent() {
        return slice.is(Slice.IS_URGENT);
    }

    /**
     * Tells whether this partition wants a rebuild to free the memory of the extra nodes of accounts that removals have
     * moved, or to let the ranks of trees start again, and has the room for one.
     */
    public static boolean wouldTidy(Superstep step, ForestPhase live, Effort effort) {
        return (isUntidy(step, live, effort) || Register.HAS_WORN_RANKS.get(step) != 0) && wouldFit(step);
    }

    private static boolean isUntidy(Superstep step, ForestPhase live, Effort effort) {
        NodeTable nodes = ForestPhase.nodes(live);
        int usual = Math.max(
                Math.min(TOLERATED_EXTRA_NODES, effort.mostForRepair()), nodes.size() / ACCOUNTS_PER_EXTRA_NODE);
        int ifTight = Math.max(
                Math.min(TOLERATED_EXTRA_NODES_IF_TIGHT, effort.mostForRepair()),
                nodes.size() / ACCOUNTS_PER_EXTRA_NODE_IF_TIGHT);
        boolean isTight = step.headroom().memoryBytes() < 2 * memoryToBuild(step)
                || step.headroom().unreservedBytes() < (long) usual * MEMORY_PER_EXTRA_NODE;
        return nodes.extraRows() > (isTight ? ifTight : usual);
    }

    public void beginSlice(Superstep step) {
        slice.set(Slice.ENTRIES, effort.forSlice(step, context, context.window() - Register.SLICE_WINDOW.get(step)));
        Register.SLICE_WINDOW.set(step, context.window());
    }

    /** Resets the next range of rows in each of the second forest's tables. */
    public void clear(Superstep building) {
        NodeTable nodes = ForestPhase.nodes(building);
        int from = Register.RESETS_RANKS.get(building) == 0 ? 0 : (int) Register.BUILD_CURSOR.get(building);
        Register.RESETS_RANKS.set(building, 1);
        int end = Stream.of(
                        Forest.ACCOUNTS,
                        SizeIndex.SIZES,
                        MainParts.TAKEOVERS,
                        Forest.TAG_COUNTS,
                        HeightParts.ROWS,
                        HeightParts.SPARSE_ROWS,
                        HeightParts.PLANTINGS)
                .mapToInt(spec -> building.table(spec).size())
                .max()
                .orElseThrow();
        boolean hasRoom = hasRoom(building, (long) nodes.missingRows() * MEMORY_PER_ACCOUNT, (long)
                (diskToBuild(building) * (Math.max(0, nodes.size() - from) / Math.max(1.0, nodes.size()))));
        int to = hasRoom ? Math.min(end, from + rows(building)) : from;
        nodes.reset(Math.min(from, nodes.size()), Math.min(to, nodes.size()));
        fill(building.table(SizeIndex.SIZES), from, to, SizeIndex.ROOTS, 0);
        fill(building.table(Forest.TAG_COUNTS), from, to, TagBook.COUNT, 0);
        fill(building.table(MainParts.TAKEOVERS), from, to, MainParts.TAKEN_OVER, Forest.NONE);
        fill(building.table(MainParts.TAKEOVERS), from, to, MainParts.OWN_FORMER_RING, Forest.NONE);
        Heights.reset(building, from, to);
        Register.BUILD_CURSOR.set(building, to);
        // A Sweep, which frees gone accounts' slots, cannot run in later phases. So stay in this phase until it is
        // done, or back-to-back rebuilds would starve it.
        boolean sweeps = Sweep.hasWork(building, context.window(), effort);
        note(building, to > from || sweeps, to < end || sweeps);
    }

    /**
     * Chooses the links to join next, as far as they fit the heap: those read from the link store, and some or {@code all} of the
     * {@link Arrears}. Call it before the pass adds to the arrears, since the live forest must get each link first.
     *
     * @param isSettled whether the live forest already has all binding links of the running window. If not, that window's links are
     *     left for later, since a cap may still stop them from binding.
     */
    public void takeLinks(Superstep step, boolean all, boolean isSettled) {
        int waiting = Arrears.waitingBefore(step, isSettled ? Long.MAX_VALUE : finalBefore(step));
        int due = all ? waiting : Math.min(waiting, Math.max(ARREARS_PER_ENTRY * entries(), waiting / 2));
        Rows next = Arrears.nextLinks(step, Math.min(due, Effort.fitting(step)));
        boolean fitAtOnce = next.size() == waiting
                && HeapCosts.ofJoining(next, waiting) <= step.headroom().heapBytes();
        Rows rest = new Rows(unjoined.width());
        rest.addRange(unjoined, HeapCosts.addFitting(step, unjoined, links), unjoined.size());
        unjoined.takeOver(rest);
        int count = HeapCosts.addFitting(step, next, links);
        slice.set(Slice.ARREARS, count);
        slice.set(Slice.IS_URGENT, !fitAtOnce);
        slice.set(Slice.HAS_ARREARS, count < due || !unjoined.isEmpty());
    }

    /**
     * Takes the waiting changes of tags, if those are many or {@code all} are wanted. That removes them from the disk, so this pass
     * must apply them.
     */
    public void takeClimbs(LoopPhase phase, boolean all) {
        if (phase.archive(Arrears.CLIMBS).size() >= (all ? 1 : Math.min(LEAST_CLIMBS, entries()))) {
            Rows taken = Arrears.takeClimbs(phase);
            climbs.addRange(taken, 0, taken.size());
        }
    }

    /**
     * Reads the next slice of links from the link store, if any are left. With caps it skips the running window's
     * links, which the {@link Arrears} will bring. It then starts reading only in a window all of whose links go to the
     * arrears.
     */
    public void readStored(Superstep step) {
        if (phase(step) == Phase.JOINING) {
            boolean reads = hasRoom(step, 0, stored.isDone(step) ? 0 : DISK_PER_ACCOUNT)
                    && !stored.isDone(step)
                    && finalBefore(step) > Register.FOLLOWS_FROM.get(step) * context.windowMillis();
            if (reads) {
                unjoined.takeOver(stored.next(step, cut(step), entries(), finalBefore(step), lastEntry));
            }
            slice.set(Slice.HAS_READ, reads);
            note(step, reads, reads ? !lastEntry.isEmpty() : !stored.isDone(step));
        }
    }

    /**
     * Records that the chosen links have been joined in the second forest. Until this is called, a failure would have them joined
     * again.
     */
    public void noteJoined(Superstep phase, LoopContext pass) {
        // Save the live forest's links that joined rings, which the switch would lose. Each hook comes from a link, so
        // saving this many keeps ahead of the rebuild's joining.
        FiledHooks.fileSome(phase, pass, entries() + 2L * links.size());
        ForestPhase.building(phase).endEra();
        Arrears.noteJoined(phase, (int) slice.get(Slice.ARREARS));
        slice.add(Slice.JOINED, slice.get(Slice.ARREARS));
        if (slice.is(Slice.HAS_READ) && unjoined.isEmpty()) {
            stored.pass(phase, lastEntry);
        }
        links.clear();
        climbs.clear();
    }

    /**
     * Enters the next roots of the second forest in its size index, and picks some rings to compare with the live
     * forest. It handles further roots in proportion to the links just joined, so that it catches up with new accounts.
     */
    public void count(Superstep phase) {
        int joined = (int) slice.get(Slice.JOINED);
        int rings = Math.min(RINGS_PER_ENTRY * (entries() + joined), Effort.fitting(phase));
        int rows = rows(phase) + 2 * joined;
        dropUnlinked(phase, rows);
        boolean hasUncounted = count(phase, rows, rings);
        ForestPhase building = ForestPhase.building(phase);
        slice.set(Slice.COMPARED, suspects.takeChanged(building, Math.min(rings + rings / 2, Effort.fitting(phase))));
        note(
                phase,
                /* hasAdvanced= */ true,
                hasUncounted
                        || slice.get(Slice.COMPARED)
                                < building.archive(SizeIndex.ENTRIES).size());
    }

    /**
     * Enters the roots among the next {@code rows} slots in the size index, up to {@code mostRoots}, and tells whether more slots
     * are left. An account that is gone in the live forest stays gone.
     */
    private boolean count(LoopPhase step, int rows, int mostRoots) {
        ForestPhase building = ForestPhase.building(step);
        NodeTable nodes = ForestPhase.nodes(building);
        NodeTable live = ForestPhase.nodes(live(step));
        int from = (int) Register.BUILD_CURSOR.get(step);
        int to = from + Math.min(nodes.size() - from, rows);
        nodes.addRowsUpTo(to);
        ForestWriter forest = new ForestWriter(building, context, Long.MIN_VALUE);
        int slot = from;
        for (int roots = 0; slot < to && roots < mostRoots; slot++) {
            if (!Forest.isRoot(nodes, slot)) {
                continue;
            }
            if (Nodes.of(live, slot) == KeyedRows.ABSENT
                    && !Nodes.isEmpty(nodes, slot)
                    && Forest.state(nodes, slot) == Forest.ALONE) {
                nodes.leaveOut(slot);
            } else {
                forest.count(slot);
                roots++;
            }
        }
        forest.flush();
        Register.BUILD_CURSOR.set(step, slot);
        return slot < nodes.size();
    }

    /**
     * Returns the stage that names one member of each of some rings of the second forest: all that were picked, or
     * during the switch the next few.
     */
    public Loop listing(boolean switching) {
        return suspects.listing(
                step -> switching ? Math.ceilDiv(effort.forRepair(step, context, Lane.QUICK), 2) : Integer.MAX_VALUE);
    }

    /** Returns the stage that looks the listed accounts up in the live forest, to find which rings have split. */
    public Loop comparing(LoopContext own) {
        return suspects.searching(own);
    }

    /** Ends a slice, and moves on to the next phase if no partition has more to do in this one. */
    public void endSlice(LoopPhase phase, long signals, long runningWindow) {
        if (phase(phase) == Phase.COUNTING) {
            suspects.keep(phase);
            Register.COMPARED.set(phase, slice.get(Slice.COMPARED));
        }
        if ((signals & HAS_MORE) != 0) {
            return;
        }
        switch (phase(phase)) {
            case CLEARING -> {
                setCut(phase, Retractions.marked(phase));
                stored.restart(phase);
                if (Binding.of(phase).isRestricted()) {
                    Register.FOLLOWS_FROM.set(phase, runningWindow);
                    new Unlinked(phase).addRetracted(phase, cut(phase));
                }
                enter(phase, Phase.JOINING);
            }
            case JOINING -> enter(phase, Phase.COUNTING);
            case COUNTING -> setPhase(phase, Phase.COUNTED);
            case FILING_PIECES -> {
                Filing.endPieces(phase);
                setPhase(phase, Phase.FILING_HEIRS);
            }
            case FILING_HEIRS, DRAINING -> setPhase(phase, Phase.CATCHING_UP);
            case IDLE, COUNTED, WEIGHING, CATCHING_UP, READY -> {}
        }
    }

    /**
     * Notes that the second forest has now had all the removals that the live one has, so that the switch can be
     * prepared.
     */
    public static void noteRepaired(LoopPhase phase) {
        if (phase(phase) == Phase.COUNTED) {
            setPhase(phase, Phase.WEIGHING);
        }
    }

    /**
     * Reports whether the switch would have too many split rings to look at, or the pass before it too many links to
     * join, for one window.
     */
    public void weigh(Superstep step) {
        int most = effort.forSlice(step, context, 1);
        slice.set(Slice.HAS_MORE, step.archive(Suspects.ARCHIVE).size() > most);
        slice.set(Slice.HAS_ARREARS, Arrears.waitingLinks(step) > most);
    }

    public void noteWeighed(LoopPhase phase, long signals) {
        if ((signals & HAS_MORE) != 0) {
            Filing.begin(live(phase));
            setPhase(phase, Phase.FILING_PIECES);
        } else {
            setPhase(phase, (signals & HAS_ARREARS) != 0 ? Phase.DRAINING : Phase.CATCHING_UP);
        }
    }

    /** Enters the accounts that have arrived since the last slice in the second forest's size index. */
    public void countNew(LoopPhase phase) {
        count(phase, Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    /**
     * Returns the stage that chooses what this slice stores ahead of the switch: the next rings that may have split, or
     * with {@code heirs} the largest pieces of the next old rings.
     */
    public Loop choosing(boolean heirs) {
        NextKeys next = heirs ? filing.claims : filing.suspects;
        return LocalStage.before(
                step -> next.begin(Math.min(entries(), Math.ceilDiv(Effort.fitting(step), heirs ? 1 : 2))), next);
    }

    public void takeChosen() {
        suspects.take(filing.foundSuspects());
    }

    /**
     * Returns the stage that stores, ahead of the switch, those of the rings just compared that are pieces of a split
     * ring.
     */
    public Loop filing() {
        return inheritance.stage(Pieces.EARLY_PIECES, step -> suspects.announce(step, /* all= */ false));
    }

    public void notePiecesFiled(LoopPhase phase) {
        inheritance.keepClaims(phase, Filing.CLAIMS);
        filing.suspects.pass(phase);
    }

    public void fileHeirs(LoopPhase phase) {
        filing.storeHeirs(live(phase), ForestPhase.building(phase));
    }

    /** Notes that the second forest now has all links that the live one has, and is ready for the switch. */
    public void noteCaughtUp(LoopPhase phase) {
        countNew(phase);
        setPhase(phase, Phase.READY);
    }

    public void beginSwitch(LoopPhase phase) {
        ForestPhase building = ForestPhase.building(phase);
        Inheritance.begin(phase);
        suspects.takeAll(building);
        suspects.takeLiveNodes(Filing.attachedRoots(live(phase), building, context.partition()));
    }

    /** Returns the stage that stores those of the rings just compared that are pieces of a split ring. */
    public Loop inheriting() {
        return inheritance.stage(building -> {
            SortedRows early = Filing.heirs(building);
            suspects.forEachLiveNode((node, root) -> inheritance.passOn(building, early, node, root));
            suspects.announce(building, Filing.hasBegun(building));
        });
    }

    /** Makes the second forest the live one, so that the rebuild's retractions take effect in this window. */
    public void endSwitch(Superstep phase) {
        ForestPhase old = live(phase);
        inheritance.weighEarly(Filing.heirs(ForestPhase.building(phase)));
        Filing.end(phase);
        inheritance.end(old, _ -> false);
        old.beginToClear();
        suspects.end(phase);
        stored.restart(phase);
        Retractions.apply(phase, cut(phase));
        Preparation.end(phase);
        Removed.forgetUsed(phase);
        Register.LIVE.set(phase, 1 - Register.LIVE.get(phase));
        Register.HAS_WORN_RANKS.set(phase, 0);
        Register.REBUILT_IN.set(phase, context.window());
        Register.REBUILT_SLOTS.set(phase, phase.table(Forest.ACCOUNTS).size());
        end(phase);
    }

    /**
     * Leaves retracted or expired accounts that have no link left out of the new forest, among the next {@code rows} slots. Call it
     * before those slots are counted. A link to the account itself, or one that does not bind, keeps the account. It works in slices
     * because a first expiry may forget most accounts.
     */
    private void dropUnlinked(LoopPhase phase, int rows) {
        ForestPhase building = ForestPhase.building(phase);
        NodeTable nodes = ForestPhase.nodes(building);
        NodeTable live = ForestPhase.nodes(live(phase));
        Unlinked unlinked = new Unlinked(phase);
        boolean allBind = !Binding.of(phase).isRestricted();
        int first = (int) Register.BUILD_CURSOR.get(phase);
        int end = first + Math.min(nodes.size() - first, rows);
        nodes.addRowsUpTo(end);
        int[] alone = IntStream.range(first, end)
                .filter(slot -> !Nodes.isEmpty(nodes, slot) && Forest.state(nodes, slot) == Forest.ALONE)
                .filter(allBind ? Removed.needingLink(phase, cut(phase)) : unlinked::has)
                .filter(slot -> Nodes.of(live, slot) != KeyedRows.ABSENT)
                .toArray();
        for (int from = 0; from < alone.length; from += RETRACTED_PER_READ) {
            dropUnlessLooped(
                    building, Arrays.copyOfRange(alone, from, Math.min(alone.length, from + RETRACTED_PER_READ)));
        }
    }

    private void dropUnlessLooped(ForestPhase building, int[] alone) {
        NodeTable nodes = ForestPhase.nodes(building);
        Rows ranges = new Rows(SetsView.LIMIT + 1);
        for (int slot : alone) {
            long itself = LinkStore.valueOf(Keys.address(context.partition(), slot));
            ranges.add(slot, itself, itself, 1);
        }
        SetsView store = LinksLeft.view(building, cut(building));
        Rows firsts = store.readEach(ranges);
        KeyedRows linked = new KeyedRows(1);
        for (int row = 0; row < firsts.size(); row++) {
            if (firsts.get(row, SetsView.FIRST_TIME) != SetsView.REMOVED
                    || Kinds.isAnyLeft(store, SetsView.Position.after(firsts, row))) {
                linked.insert(firsts.get(row, SetsView.KEY));
            }
        }
        Arrays.stream(alone)
                .filter(slot -> linked.find(slot) == KeyedRows.ABSENT)
                .forEach(nodes::leaveOut);
        Suspects.addGone(building, ranges);
    }

    private void note(LoopPhase phase, boolean hasAdvanced, boolean hasMore) {
        Register.HAS_ADVANCED.set(phase, hasAdvanced ? 1 : 0);
        slice.set(Slice.HAS_MORE, hasMore);
    }

    private long finalBefore(LoopPhase phase) {
        return Binding.of(phase).finalBefore(context.window() * context.windowMillis());
    }

    private int entries() {
        return (int) slice.get(Slice.ENTRIES);
    }

    private int rows(Superstep step) {
        return ROWS_PER_ENTRY * Math.min(entries(), Effort.fitting(step));
    }

    private static boolean hasRoom(Superstep step, long memoryBytes, long diskBytes) {
        Register.LACKS_MEMORY.set(
                step, Math.max(0, memoryBytes - step.headroom().memoryBytes()));
        Register.LACKS_DISK.set(step, Math.max(0, diskBytes - step.headroom().diskBytes()));
        return Register.LACKS_MEMORY.get(step) + Register.LACKS_DISK.get(step) == 0;
    }

    private ForestPhase live(LoopPhase phase) {
        return ForestPhase.live(phase, context.window());
    }

    static void setPhase(LoopPhase phase, Phase next) {
        if (!phase(phase).leadsTo(next)) {
            throw new IllegalStateException("A rebuild cannot go from " + phase(phase) + " to " + next);
        }
        Register.BUILD_PHASE.set(phase, PHASES.indexOf(next));
    }

    private static void enter(LoopPhase phase, Phase next) {
        setPhase(phase, next);
        Register.BUILD_CURSOR.set(phase, 0);
        Register.HAS_ADVANCED.set(phase, 1);
    }

    private static void fill(Table table, int from, int to, int field, long value) {
        for (int row = from; row < Math.min(to, table.size()); row++) {
            if (table.get(row, field) != value) {
                table.set(row, field, value);
            }
        }
    }
}
