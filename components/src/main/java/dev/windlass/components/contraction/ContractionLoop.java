package dev.windlass.components.contraction;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.LaterWindow;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.common.LabelQueries;
import dev.windlass.components.contraction.backlog.Deferred;
import dev.windlass.components.contraction.caps.BindingRules;
import dev.windlass.components.contraction.removal.Expiry;
import dev.windlass.components.contraction.removal.RetractionIntake;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.SizeIndex;
import dev.windlass.components.contraction.tags.LaterTags;
import dev.windlass.components.contraction.tags.TagBook;
import dev.windlass.components.contraction.tags.TagPass;
import dev.windlass.components.contraction.tags.TagPrefixes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pass of contraction. Its parts overlap, because on a large cluster a superstep costs more than its work.
 *
 * <ol>
 *   <li>The {@link Intake} turns links into edges between accounts at or near the roots that earlier passes left.
 *       The {@link LinkKeeper} stores each on the way. The {@link Screen} drops those that do not bind, and those with a cap wait at the {@link Gate}.
 *   <li>The {@link Course} mostly finds them few enough for a {@link WholePass}, which later windows may share. The pass then ends here.
 *   <li>Otherwise, while many edges are open, the {@link EdgeRouter} sends each to its lower end. That {@linkplain Hooks hooks}
 *       itself by the earliest. Any other edge goes on from above that end, until its ends meet.
 *   <li>Once few are left, they are the {@link Remainder}, and one partition is their {@link Solver}.
 *   <li>All the while, {@link PointerJumping} keeps each hook pointing at the top of its tree.
 *   <li>{@link Attachment} stores the result.
 * </ol>
 *
 * <p>So there are two forests over the same accounts. Parents lead to the label, and are written once. Hooks hold the links that
 * joined, and a later pass of their window may replace them.
 */
final class ContractionLoop implements Loop {
    /**
     * Counts the links and edges that have not yet been dropped, used for a hook or handed to the solver. It never
     * rises within a pass.
     */
    static final Aggregate OPEN_EDGES = Aggregate.sum("open-edges");

    /**
     * Counts the partitions whose messages may still change a hook, or cause a further question of
     * {@link PointerJumping}.
     */
    static final Aggregate UNSETTLED = Aggregate.sum("unsettled");

    static final int ANSWERING = 1;
    static final int FIRST_WITH_EDGES = 2;

    private static final int COPIED_TIME = 2;

    private final LoopContext context;
    private final Strategy strategy;
    private final boolean keepsLinks;
    private final BindingRules rules;
    private final @Nullable Gate gate;
    private final Course course;
    private final Newcomers newcomers;
    private final WaitingLinks waiting;
    private final Intake intake;
    private final Climbs climbs;
    private final Horizon horizon;
    private final WholePass whole;
    private final @Nullable Rows copies;
    private final Deferred copied;
    private final LaterEnds ends;
    private final TagPass tags;
    private final LaterTags laterTags;
    private final RetractionIntake retractions;
    private @Nullable Joining joining;

    // This partition's numbers of accounts, of rings and of ids with tags, at the end of the window that has finished
    // last.
    private long accounts;
    private long rings;
    private long marked;

    /** If {@code copies} is not null, each link is also added to it by its addresses, for the forest of a rebuild. */
    ContractionLoop(
            LoopContext context,
            Strategy strategy,
            boolean keepsLinks,
            TagPrefixes prefixes,
            Expiry expiry,
            BindingRules rules,
            @Nullable Rows copies) {
        if (context.partitions() > Handle.MAX_PARTITIONS) {
            throw new IllegalArgumentException("Contraction runs on at most " + Handle.MAX_PARTITIONS + " partitions");
        }
        this.context = context;
        this.copies = copies;
        this.keepsLinks = keepsLinks;
        this.strategy = strategy;
        course = new Course(context, strategy);
        this.rules = rules;
        gate = rules.hasCaps() ? new Gate(context, rules, course) : null;
        newcomers = new Newcomers(context);
        waiting = new WaitingLinks(context, course, newcomers);
        intake = new Intake(context, strategy, waiting);
        climbs = new Climbs(context, "held");
        horizon = new Horizon(context);
        copied = new Deferred(context.rows("copied-links", COPIED_TIME + 1), COPIED_TIME, course::windowOf);
        ends = new LaterEnds(context, course);
        tags = new TagPass(context, prefixes);
        laterTags = new LaterTags(context);
        whole = new WholePass(context, course, newcomers, laterTags, horizon);
        retractions = new RetractionIntake(context, expiry);
    }

    /** Declares the channels and aggregates that only a pass's own links need, and not the links that are joined again after a removal. */
    static void declareIn(Dataflow flow) {
        flow.declare(
                LaterWindow.SHARING,
                Course.LATER_ROWS,
                Course.MOST_READ,
                Course.SOLVER_ROOM,
                Course.SOLVER_EDGES,
                Course.BULK_AHEAD,
                Climbs.QUESTIONS,
                Climbs.ANSWERS,
                Climbs.PAIRS);
        flow.declare(WholePass.RINGS, WholePass.TAGS_ON_THE_WAY, Settled.HOOKS, Settled.GROUPS);
        LaterTags.declareIn(flow);
    }

    @Override
    public void entry(Superstep step) {
        rules.store(step, context.windowMillis());
        if (keepsLinks) {
            LinkKeeper.enter(step);
            retractions.enter(step);
        }
        tags.enter(step);
        List<Rows> links = PassInput.links(step.input());
        long count = PassInput.size(links);
        long room = course.linksToAsk(step, 1 + step.laterWindows().size()) - count;
        intake.enter(step, links, room >= 0);
        step.contribute(OPEN_EDGES, count);
        List<LaterWindow> sharing = sharingWindows(step, gate == null ? Integer.MAX_VALUE : gate.enter(step), room);
        for (LaterWindow later : sharing) {
            if (!later.input().isEmpty()) {
                enterLater(step, later);
            }
        }
        if (isOrdered() && !sharing.isEmpty()) {
            LaterTags.enter(step, tags, sharing);
        }
        course.enter(step, sharing);
    }

    @Override
    public void step(Superstep step) {
        boolean isDecidedNow = course.advance(step);
        if (step.hasMessages()) {
            TagPass.Climbs climbing = tags.advance(step);
            if (course.way() == Course.Way.WHOLE) {
                whole.correctCounts(step, climbing.arrived());
            }
            step.contribute(WholePass.TAGS_ON_THE_WAY, climbing.goOn() ? 1 : 0);
            laterTags.collect(step);
        }
        if (keepsLinks) {
            if (step.number() == ANSWERING) {
                LinkKeeper.startIfEmpty(step);
            }
            retractions.advance(step);
        }
        if (gate != null) {
            gate.advance(step);
        }
        if (step.number() == ANSWERING) {
            answer(step);
        } else if (isDecidedNow || step.hasMessages() || hasLinksLeft()) {
            advance(step, isDecidedNow);
        }
    }

    @Override
    public void finish(Finish finish) {
        if (hasLinksLeft()) {
            throw new IllegalStateException("The loop has ended with links left in partition " + context.partition());
        }
        if (keepsLinks) {
            LinkKeeper.storeEnds(finish, ends);
            retractions.finish(finish);
        }
        laterTags.collect(finish);
        laterTags.finish(finish, context.window(), tags);
        if (course.way() == Course.Way.HOOKING) {
            joining().finish(finish);
            horizon.finish(finish);
        } else {
            whole.finish(finish);
        }
        tags.finish(finish);
        if (gate != null) {
            gate.finish(finish, /* wantsClose= */ copies != null);
        }
        accounts = Nodes.countAccounts(finish.table(Forest.ACCOUNTS));
        rings = SizeIndex.countRoots(finish.table(SizeIndex.SIZES));
        marked = finish.table(TagBook.MARKS).size();
        endWindow(context, finish);
    }

    @Override
    public void finishLater(LoopContext later, Finish finish) {
        if (keepsLinks) {
            retractions.finishLater(later, finish);
            ends.finishLater(finish, later.window());
        }
        if (gate != null) {
            gate.finishLater(finish, later.window());
        }
        tags.changed().clear();
        if (laterTags.finish(finish, later.window(), tags)) {
            marked = finish.table(TagBook.MARKS).size();
        }
        int arrived = newcomers.arrive(finish, later.window());
        accounts += arrived;
        rings += arrived - whole.finishLater(later, finish, arrived > 0);
        endWindow(later, finish);
    }

    /** Tells, after the finish, whether every link so far has either been joined or is known not to bind. */
    boolean isSettled() {
        return gate == null || gate.isSettled();
    }

    /** Returns the {@linkplain TagPass#changed changes of tags} in the window that has finished last. */
    Rows changedTags() {
        return tags.changed();
    }

    /**
     * Returns the later windows that may share this pass as far as this partition is concerned: up to {@code most}, with up to
     * {@code room} rows together.
     */
    private List<LaterWindow> sharingWindows(Superstep step, int most, long room) {
        List<LaterWindow> offered = step.laterWindows();
        int limit = Math.min(
                Math.min(most, SolverLoad.of(step).laterWindowsThatFit()),
                keepsLinks ? retractions.sharingWindows(step) : offered.size());
        int count = 0;
        for (long rows = 0; count < limit; count++) {
            rows += Course.weightOf(offered.get(count).input());
            if (rows > room || (isOrdered() && !LaterTags.canShare(step, offered.get(count)))) {
                break;
            }
        }
        return offered.subList(0, count);
    }

    private void enterLater(Superstep step, LaterWindow later) {
        intake.enterLater(step, later);
        if (keepsLinks) {
            retractions.enterLater(step, later);
        }
    }

    private void answer(Superstep step) {
        horizon.learn(step);
        if (step.hasMessages()) {
            OwnAccounts own = new OwnAccounts(step, context.partition(), rules);
            Rows toTrace = waiting.answer(step, own);
            step.contribute(OPEN_EDGES, intake.forward(step, own));
            if (course.way() == Course.Way.WHOLE) {
                whole.begin(step, toTrace);
            }
        }
        step.contribute(OPEN_EDGES, waiting.size() + passGate(step, 0, climbs.edges()));
        step.contribute(UNSETTLED, 1);
        if (hasLinksLeft()) {
            step.voteToContinue();
        }
    }

    private void advance(Superstep step, boolean isDecidedNow) {
        Rows held = climbs.edges();
        if (step.number() == Climbs.LAST_SUPERSTEP) {
            climbs.weed(step);
        } else if (!held.isEmpty()) {
            climbs.dropBeyond(course);
        }
        if (course.way() == Course.Way.UNDECIDED) {
            hold(step);
            return;
        }
        Joining.NewEdges edges = new Joining.NewEdges();
        Sightings sightings = sightings(step);
        Screen screen = screen(step);
        edges.linksSent = waiting.release(step, edges.others, null, screen, sightings);
        edges.traced = course.way() == Course.Way.WHOLE ? edges.others.size() : 0;
        boolean proposes = course.way() == Course.Way.HOOKING && !joining().isFewLeft(step);
        addHalfLinks(step, proposes ? edges.own : edges.others, edges.others, screen, sightings);
        edges.linksSent += passGate(step, edges.linksSent, edges.others);
        edges.others.addRange(held, 0, held.size());
        held.clear();
        if (course.way() == Course.Way.HOOKING) {
            joining().advance(step, edges);
            return;
        }
        if (isDecidedNow) {
            whole.begin(step, new Rows(1));
        }
        whole.advance(step, edges);
    }

    /**
     * Keeps this superstep's new edges here instead of sending them on, and counts them, so that the {@link Course} can
     * decide how they are joined.
     */
    private void hold(Superstep step) {
        Climbs.answer(step);
        Rows held = climbs.edges();
        Sightings sightings = sightings(step);
        Screen screen = screen(step);
        int sent = waiting.release(step, held, climbs, screen, sightings);
        addHalfLinks(step, held, held, screen, sightings);
        long gated = passGate(step, sent, held);
        step.contribute(OPEN_EDGES, sent + gated + held.size());
        if (step.number() == FIRST_WITH_EDGES) {
            climbs.sendPairs(step, /* isBacklog= */ course.lastWindow() > context.window());
        }
        step.contribute(UNSETTLED, 1);
        if (hasLinksLeft()) {
            step.voteToContinue();
        }
    }

    private void addHalfLinks(Superstep step, Rows own, Rows others, Screen screen, Sightings sightings) {
        if (step.aggregated(OPEN_EDGES) > 0) {
            HalfLinks.addEdges(
                    step,
                    new OwnAccounts(step, context.partition(), rules),
                    step.aggregated(OPEN_EDGES) / context.partitions(),
                    own,
                    others,
                    screen,
                    sightings);
        }
        sightings.flush();
    }

    private Screen screen(Superstep step) {
        long links = Math.max(waiting.size(), step.aggregated(OPEN_EDGES) / context.partitions());
        return new Screen(step, context.partition(), course, gate, links);
    }

    /** Adds the edges that the {@link Gate} releases to {@code out}, and returns how many more it may release in a later superstep of this pass. */
    private int passGate(Superstep step, int linksSent, Rows out) {
        return gate == null ? 0 : gate.release(step, linksSent, out);
    }

    private Sightings sightings(Superstep step) {
        Sightings keeper = keepsLinks
                ? new RealSightings(LinkKeeper.open(step, context, ends, step.aggregated(OPEN_EDGES)))
                : Sightings.NONE;
        return copies == null ? keeper : new CopiedSightings(keeper, copied.rows());
    }

    /**
     * Tells whether this partition still has links to join. The changes of tags in later windows that share the pass
     * count as such too, until the solver has been told of them.
     */
    private boolean hasLinksLeft() {
        return waiting.size() > 0
                || (gate != null && gate.hasEdges())
                || switch (course.way()) {
                    case UNDECIDED -> !climbs.edges().isEmpty() || laterTags.hasChanges();
                    case WHOLE -> whole.isSolving();
                    case HOOKING -> joining().hasEdges();
                };
    }

    private void endWindow(LoopContext ended, Finish finish) {
        if (copies != null) {
            Rows own = copied.take(ended.window());
            copies.addRange(own, 0, own.size());
        }
        PassInput.publishOtherRows(finish, ended.pass());
        finish.publish(TagBook.MARKED, marked);
        finish.publish(LabelQueries.ACCOUNTS, accounts);
        finish.publish(LabelQueries.COMPONENTS, rings);
    }

    private boolean isOrdered() {
        return context.partition() == LoopContext.ORDERED_PARTITION;
    }

    private Joining joining() {
        if (joining == null) {
            joining = new Joining(context, strategy, horizon, course.remainderEdges());
        }
        return joining;
    }
}
