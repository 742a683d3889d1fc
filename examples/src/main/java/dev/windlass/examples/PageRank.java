package dev.windlass.examples;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.keyed.KeyedLoop;
import dev.windlass.api.keyed.Messages;
import dev.windlass.api.keyed.State;
import dev.windlass.api.keyed.Store;
import dev.windlass.api.keyed.Total;
import java.util.List;

/**
 * Each vertex's PageRank after {@code rounds} iterations, by default 20, with a damping of 0.85. Ranks start at 1/n, and
 * the rank of vertices with no edge out is spread evenly.
 */
public final class PageRank implements Job {
    public static final Store<Long, Double> RANKS = Store.perWindow("ranks", Long.class, Double.class);

    private static final double DAMPING = 0.85;
    private static final int DEFAULT_ITERATIONS = 20;

    @Override
    public void define(Dataflow flow) {
        int iterations = flow.parameter("rounds", Integer::parseUnsignedInt).orElse(DEFAULT_ITERATIONS);
        KeyedLoop<Long, Long> loop = KeyedLoop.over(
                flow.source(Edge.class), Long.class, Long.class, (edge, to) -> to.accept(edge.src(), edge.dst()));
        Messages<Long, Double> shares = loop.messages(Double.class, Double::sum);
        Total.OfLong vertices = loop.longSum();
        Total.OfDouble dangling = loop.doubleSum();
        State<Double> score = loop.state(Double.class);
        State<Double> rank = loop.state(RANKS);

        // A score is n times a rank, so that round 1 can start from 1 while it is still counting the vertices.
        loop.entry(vertex -> vertex.input().forEach(next -> vertex.send(shares, next, 0.0)))
                .step(vertex -> {
                    double own = 1;
                    if (vertex.round() > 1) {
                        List<Double> received = vertex.received(shares);
                        double inflow = (received.isEmpty() ? 0 : received.getFirst())
                                + vertex.total(dangling) / vertex.total(vertices);
                        own = 1 - DAMPING + DAMPING * inflow;
                    }
                    vertex.set(score, own);
                    vertex.add(vertices, 1);
                    List<Long> successors = vertex.input();
                    vertex.add(dangling, successors.isEmpty() ? own : 0);
                    Double share = own / successors.size();
                    successors.forEach(next -> vertex.send(shares, next, share));
                })
                .rounds(1 + iterations)
                .finish(vertex -> vertex.set(rank, vertex.getOrDefault(score, 0.0) / vertex.total(vertices)));
    }
}
