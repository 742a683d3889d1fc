package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Handle;

/** The one partition that finishes the {@link Remainder}: it adds the edges to a {@link JoinTree} of the hooks above their ends. */
final class Solver {
    /** An {@link Edge} whose near handle has made way for the solver's address, and follows the other fields. */
    static final Channel EDGES = Channel.byAddress("remaining-edges", Edge.WIDTH + 1);

    /** The hook that a traced account has in this window, in the same form. */
    static final Channel HOOKS =
            Channel.byAddress("traced-hooks", EDGES.width()).asTrailing();

    /** For any other traced account: the solver, the address, and the handle of its parent, or of itself if it is a root. */
    static final Channel REPORTS = Channel.byAddress("trace-reports", 3).asTrailing();

    /** An account's address and its new hook, then its true handle, and the top of its tree. */
    static final Channel SOLUTIONS = Channel.byAddress("solutions", Edge.WIDTH + 2);

    static final int MOVED_NEAR = Edge.WIDTH;

    private static final int TOP = Edge.WIDTH + 1;

    private final Findings findings;

    Solver(LoopContext context) {
        findings = new Findings(context);
    }

    static void acceptSolutions(Superstep step, Hooks hooks) {
        for (Rows solutions : step.inbox(SOLUTIONS)) {
            Outbox askers = step.outbox(PointerJumping.ANSWERS);
            for (int row = 0; row < solutions.size(); row++) {
                hooks.accept(solutions.get(row, MOVED_NEAR), solutions, row, solutions.get(row, TOP), askers);
            }
        }
    }

    /** Solves the edges as soon as the traces of each have met or reached their roots. Tells whether hooks may yet change. */
    boolean advance(Superstep step) {
        findings.receive(step);
        if (step.aggregated(ContractionLoop.OPEN_EDGES) > 0 || !findings.isComplete()) {
            // Traces keep no loop going, since many go on above the place where they have met.
            if (hasEdges()) {
                step.voteToContinue();
            }
            return hasEdges();
        }
        return hasEdges() && solve(step.outbox(SOLUTIONS));
    }

    boolean hasEdges() {
        return findings.hasEdges();
    }

    private boolean solve(Outbox owners) {
        Rows edges = findings.edgesAndHooks();
        JoinTree tree = new JoinTree(edges, findings.priorities());
        int[] parts = findings.parts();
        for (int row = 0; row < edges.size(); row++) {
            tree.add(row, parts[Findings.near(edges, row)], parts[Findings.far(edges, row)]);
        }
        boolean changed = false;
        Rows solution = new Rows(SOLUTIONS.width());
        for (int node = 0; node < parts.length; node++) {
            if (tree.target(node) != JoinTree.NONE && findings.isNewHook(tree, node)) {
                long handle = findings.handle(node);
                solution.truncate(0);
                tree.addHook(node, Handle.address(handle), findings.handle(tree.target(node)), solution);
                solution.set(0, MOVED_NEAR, handle);
                // Only a root that gets its first hook reads this, and then the top is a root too.
                solution.set(0, TOP, Handle.asSurvivor(findings.handle(tree.top(node))));
                owners.sendCopy(solution, 0);
                changed = true;
            }
        }
        findings.clear();
        return changed;
    }
}
