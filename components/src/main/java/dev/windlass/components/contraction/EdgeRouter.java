package dev.windlass.components.contraction;

import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.common.Endpoints;
import dev.windlass.components.contraction.store.Edge;

/**
 * Decides what becomes of the edges that one partition has in one superstep. An edge is dropped if others here already
 * join its ends. It is held while an end {@linkplain Climb climbs}, which takes two supersteps, so even and odd
 * supersteps each have their own router. Any other is proposed to its lower root, or handed to the {@link Remainder}.
 */
final class EdgeRouter {
    private static final long DROPPED = -1;

    private final int maxProposals;
    private final Climb nodes;

    /** Edges whose ends are numbers in {@link #nodes}. */
    private final Rows held;

    private final Rows message = new Rows(Edge.WIDTH);

    EdgeRouter(LoopContext context, String name, int maxProposals) {
        this.maxProposals = maxProposals;
        nodes = new Climb(context, name + "-nodes");
        held = context.rows(name + "-held", Edge.WIDTH);
    }

    int held() {
        return held.size();
    }

    /** Adds the edges that were held two supersteps ago, with the handles that their ends have climbed to. */
    void release(Superstep step, Rows edges) {
        nodes.receive(step);
        edges.reserve(held.size());
        for (int row = 0; row < held.size(); row++) {
            long near = nodes.handle((int) held.get(row, Edge.NEAR));
            long far = nodes.handle((int) held.get(row, Edge.FAR));
            if (Handle.address(near) != Handle.address(far)) {
                Edge.add(edges, near, far, held, row, false);
            }
        }
        held.clear();
    }

    /** Holds or proposes each edge that is needed, and returns how many were proposed. */
    int propose(Superstep step, Rows edges) {
        long[] ends = reduce(edges);
        int[] counts = new int[nodes.size()];
        long[] best = new long[nodes.size()];
        for (long pair : ends) {
            if (isRanked(pair)) {
                int lower = lower(pair);
                long higher = nodes.handle(other(pair, lower));
                if (counts[lower]++ == 0 || Handle.outranks(higher, best[lower])) {
                    best[lower] = higher;
                }
            }
        }
        Outbox proposals = step.outbox(Hooks.PROPOSALS);
        int proposed = 0;
        for (int row = 0; row < ends.length; row++) {
            if (!isRanked(ends[row])) {
                hold(edges, row, ends[row]);
                continue;
            }
            int lower = lower(ends[row]);
            long higher = nodes.handle(other(ends[row], lower));
            if (counts[lower] > maxProposals && higher != best[lower]) {
                hold(edges, row, ends[row]);
                continue;
            }
            message.truncate(0);
            Edge.add(message, nodes.address(lower), higher, edges, row, lower != Endpoints.first(ends[row]));
            proposals.sendCopy(message, 0);
            proposed++;
        }
        climb(step, counts);
        return proposed;
    }

    /** Holds or hands over each edge that is needed. */
    void handOver(Superstep step, Rows edges, Remainder remainder) {
        long[] ends = reduce(edges);
        for (int row = 0; row < ends.length; row++) {
            if (isRanked(ends[row])) {
                long near = nodes.handle(Endpoints.first(ends[row]));
                remainder.send(step, near, nodes.handle(Endpoints.second(ends[row])), edges, row);
            } else {
                hold(edges, row, ends[row]);
            }
        }
        climb(step, new int[nodes.size()]);
    }

    /** Numbers the edges' ends, and returns each edge's pair of numbers, or {@link #DROPPED}. */
    private long[] reduce(Rows edges) {
        nodes.reset(edges.size());
        DisjointSets joined = new DisjointSets();
        long[] ends = new long[edges.size()];
        for (int row = 0; row < ends.length; row++) {
            int near = nodes.add(edges.get(row, Edge.NEAR));
            int far = nodes.add(edges.get(row, Edge.FAR));
            ends[row] = joined.union(near, far) ? Endpoints.pair(near, far) : DROPPED;
        }
        return ends;
    }

    private void hold(Rows edges, int row, long pair) {
        if (pair != DROPPED) {
            Edge.add(held, Endpoints.first(pair), Endpoints.second(pair), edges, row, false);
        }
    }

    private void climb(Superstep step, int[] counts) {
        if (held.isEmpty()) {
            nodes.reset(0);
            return;
        }
        Outbox questions = step.outbox(Climb.QUESTIONS);
        for (int node = 0; node < nodes.size(); node++) {
            if (counts[node] > maxProposals || !Handle.isRanked(nodes.handle(node))) {
                nodes.ask(node, questions);
            }
        }
    }

    private boolean isRanked(long pair) {
        return pair != DROPPED
                && Handle.isRanked(nodes.handle(Endpoints.first(pair)))
                && Handle.isRanked(nodes.handle(Endpoints.second(pair)));
    }

    private int lower(long pair) {
        int first = Endpoints.first(pair);
        int second = Endpoints.second(pair);
        return Handle.outranks(nodes.handle(first), nodes.handle(second)) ? second : first;
    }

    private static int other(long pair, int node) {
        return Endpoints.first(pair) == node ? Endpoints.second(pair) : Endpoints.first(pair);
    }
}
