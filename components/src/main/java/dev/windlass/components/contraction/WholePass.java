package dev.windlass.components.contraction;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.backlog.Deferred;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Group;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.RootRings;
import dev.windlass.components.contraction.tags.LaterTags;
import java.util.stream.IntStream;

/**
 * The second half of a pass that is small enough to hand all edges to one partition, the solver. Their ends are traced
 * as for a {@link Remainder}, but each root also reports its ring. The solver then makes a {@link Settlement}, which
 * the owners store in the finish. Nothing changes in the forest before that, so any number of windows can share the
 * supersteps.
 */
final class WholePass implements Remainder.Roots {
    static final int HANDLE = Group.WIDTH;
    /**
     * The field with the window for which the row's main part, the largest ring of the window before, is valid. In any
     * later window the ring is its own main part.
     */
    static final int WINDOW = HANDLE + 1;

    /**
     * Tells the solver a root's size and label. A row is a {@link Group} for its ring, followed by the two fields
     * above. Its first hook is the row that the next hook of the root's partition will get.
     */
    static final Channel RINGS = Channel.byAddress("traced-rings", WINDOW + 1).asTrailing();
    /** How many partitions have just sent changes of tags towards their roots. The solver has to wait for those. */
    static final Aggregate TAGS_ON_THE_WAY = Aggregate.sum("tags-on-the-way");

    private final LoopContext context;
    private final Course course;
    private final Newcomers newcomers;
    private final LaterTags tags;
    private final Hooks hooks;
    private final Remainder remainder;
    private final Settled settled;

    // What the traces have reported. Only the solver's partition uses this and the next two.
    private final Findings findings;
    private final Rows rings;
    private final Rows tagCounts;

    WholePass(LoopContext context, Course course, Newcomers newcomers, LaterTags tags, Horizon horizon) {
        this.context = context;
        this.course = course;
        this.newcomers = newcomers;
        this.tags = tags;
        hooks = new Hooks(context, new PointerJumping(context));
        remainder = new Remainder(context, hooks);
        settled = new Settled(context, course, horizon);
        findings = new Findings(context);
        rings = context.rows("solver-rings", RINGS.width());
        tagCounts = context.rows("solver-tags", LaterTags.COUNTS.width());
    }

    /**
     * Starts to trace {@code toTrace}, and the accounts whose tags later windows change, up to their roots. Call it in
     * the superstep that decides on a whole pass.
     */
    void begin(Superstep step, Rows toTrace) {
        tags.sendChanges(
                step, course.lastWindow(), Course.solverOf(context), (ids, row) -> nodeOf(step, ids, row), toTrace);
        remainder.trace(step, toTrace, this);
    }

    /**
     * Tells the solver of the changes of tags that have just reached roots whose counts of tags it has already been
     * sent.
     */
    void correctCounts(Superstep step, Rows changes) {
        for (int row = 0; row < changes.size(); row++) {
            if (remainder.hasReported(changes.get(row, 0))) {
                tags.sendCorrection(step, Course.solverOf(context), changes, row);
            }
        }
    }

    void advance(Superstep step, Joining.NewEdges edges) {
        Rows toTrace = new Rows(1);
        remainder.handOver(step, edges.others);
        step.contribute(Course.SOLVER_EDGES, edges.others.size());
        Remainder.addEnds(edges.others, edges.traced, toTrace);
        remainder.trace(step, toTrace, this);
        step.contribute(ContractionLoop.OPEN_EDGES, edges.linksSent);
        if (Keys.addressPartition(Course.solverOf(context)) == context.partition()) {
            solve(step);
        }
        settled.collect(step);
    }

    boolean isSolving() {
        return findings.hasEdges() || !tagCounts.isEmpty();
    }

    void finish(Finish finish) {
        settled.finish(context, finish, hooks);
    }

    /** Stores the result of a later window that has shared the pass, and returns how many roots it has attached. */
    int finishLater(LoopContext later, Finish finish, boolean hasNewcomers) {
        return settled.finishLater(later, finish, hooks, hasNewcomers);
    }

    @Override
    public Rows report(Superstep step, Rows addresses) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        RootRings reader = new RootRings(step, context);
        long solver = Course.solverOf(context);
        long firstHook = Keys.address(context.partition(), settled.promiseFirstHook(step));
        LaterTags.Reporter counts = tags.reporter(step, solver);
        Outbox outbox = step.outbox(RINGS);
        Rows message = new Rows(RINGS.width());
        Group ring = new Group();
        Rows attached = new Rows(1);
        for (int row = 0; row < addresses.size(); row++) {
            long address = addresses.get(row, 0);
            int node = Keys.addressIndex(address);
            boolean isNewcomer = newcomers.has(node);
            if (isNewcomer) {
                ring.addNew(newcomers.listOf(node), newcomers.placeOf(node));
                counts.sendOwn(address, newcomers.listOf(node), newcomers.placeOf(node));
            } else if (Forest.isRoot(accounts, node)) {
                reader.add(node, ring);
                counts.sendRing(address);
            } else {
                attached.add(address);
                continue;
            }
            ring.begin(solver, firstHook);
            long handle = Handle.ofRing(address, ring.size());
            message.truncate(0);
            message.set(ring.moveTo(message), HANDLE, handle);
            message.set(0, WINDOW, isNewcomer ? newcomers.windowOf(node) : context.window());
            outbox.sendCopy(message, 0);
        }
        return attached;
    }

    /** Returns the node that an id has or will get, or {@link KeyedRows#ABSENT}. */
    private int nodeOf(Superstep step, Rows ids, int row) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        int node = Nodes.of(
                accounts, accounts.find(ids.get(row, 0), ids.bytes(), ids.bytesOffset(row), ids.bytesLength(row)));
        return node == KeyedRows.ABSENT ? newcomers.find(ids, row) : node;
    }

    private void solve(Superstep step) {
        findings.receive(step);
        int known = rings.size();
        Deferred.addAll(step.inbox(RINGS), rings);
        findings.noteRoots(Lookahead.of(step), rings, HANDLE, known);
        Deferred.addAll(step.inbox(LaterTags.COUNTS), tagCounts);
        if (!isSolving()) {
            return;
        }
        if (!knowsEnough(step)) {
            step.voteToContinue();
            return;
        }
        Settlement settlement = new Settlement(step, findings, rings, course.windows(), context.partitions());
        settlement.join(course);
        settlement.countTags(tagCounts);
        course.noteSolved(step, settlement.edges(), settlement.heapBytes());
        findings.clear();
        tagCounts.clear();
    }

    private boolean knowsEnough(Superstep step) {
        return step.aggregated(ContractionLoop.OPEN_EDGES) == 0
                && step.aggregated(TAGS_ON_THE_WAY) == 0
                && findings.isComplete()
                && IntStream.range(0, tagCounts.size())
                        .allMatch(row -> findings.knowsRootOf(findings.nodeOf(tagCounts.get(row, LaterTags.ACCOUNT))));
    }
}
