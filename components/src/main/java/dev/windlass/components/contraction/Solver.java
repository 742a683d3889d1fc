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
    /**
     * Takes an edge to the solver. A row is an {@link Edge} with the solver's address in place of the near handle,
     * which moves to a further last field.
     */
    static final Channel EDGES = Channel.byAddress("remaining-edges", Edge.WIDTH + 1);

    /**
     * Tells the solver the hook that an account above an edge's end has got in this window. A row is like those of
     * {@link #EDGES}.
     */
    static final Channel HOOKS =
            Channel.byAddress("traced-hooks", EDGES.width()).asTrailing();

    /**
     * Tells the solver of an account above an edge's end that has no hook in this window. A row has the solver's
     * address, the account's, and the handle of its parent, or its own if it is a root.
     */
    static final Channel REPORTS = Channel.byAddress("trace-reports", 3).asTrailing();

    /**
     * Takes a new hook from the solver to its account's owner. A row is an {@link Edge} that starts with the account's
     * address, followed by its exact handle and the handle of its tree's top.
     */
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

    /**
     * Solves the edges, once the paths up from the two ends of each have met or reached their roots. Tells whether
     * hooks may yet change.
     */
    boolean advance(Superstep step) {
        findings.receive(step);
        if (step.aggregated(ContractionLoop.OPEN_EDGES) > 0 || !findings.isComplete()) {
            // Vote to go on while reports are missing. The traces' own messages do not keep the loop going, since many
            // of them climb on after the two ends' paths have met.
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
                // The top is read only for a root that gets its first hook. Such a top is a root too, so it may be
                // marked as a survivor.
                solution.set(0, TOP, Handle.asSurvivor(findings.handle(tree.top(node))));
                owners.sendCopy(solution, 0);
                changed = true;
            }
        }
        findings.clear();
        return changed;
    }
}
