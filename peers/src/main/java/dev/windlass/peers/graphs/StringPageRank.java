package dev.windlass.peers.graphs;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.keyed.KeyedLoop;
import dev.windlass.api.keyed.Messages;
import dev.windlass.api.keyed.State;
import dev.windlass.api.keyed.Store;
import dev.windlass.api.keyed.Total;
import dev.windlass.examples.Edge;

/** The example's PageRank, with a string such as {@code card:1234567} for every vertex. */
final class StringPageRank implements Job {
    private static final String PREFIX = "card:";
    private static final Store<String, Double> RANKS = Store.perWindow("ranks", String.class, Double.class);

    @Override
    public void define(Dataflow flow) {
        KeyedLoop<String, String> loop = KeyedLoop.over(
                flow.source(Edge.class),
                String.class,
                String.class,
                (edge, to) -> to.accept(PREFIX + edge.src(), PREFIX + edge.dst()));
        Messages<String, Double> shares = loop.messages(Double.class, Double::sum);
        Total.OfLong vertices = loop.longSum();
        Total.OfDouble dangling = loop.doubleSum();
        State<Double> rank = loop.state(RANKS);

        loop.entry(vertex -> vertex.input().forEach(next -> vertex.send(shares, next, 0.0)))
                .step(vertex -> {
                    double inflow = vertex.total(dangling) / vertex.total(vertices);
                    for (double share : vertex.received(shares)) {
                        inflow += share;
                    }
                    double own = vertex.round() == 1 ? 1 : 1 - Graph.DAMPING + Graph.DAMPING * inflow;
                    vertex.set(rank, own);
                    vertex.add(vertices, 1);
                    vertex.add(dangling, vertex.input().isEmpty() ? own : 0);
                    Double share = own / vertex.input().size();
                    vertex.input().forEach(next -> vertex.send(shares, next, share));
                })
                .rounds(1 + Graph.ITERATIONS)
                .finish(vertex -> vertex.set(rank, vertex.getOrDefault(rank, 0.0) / vertex.total(vertices)));
    }

    static void read(PublishedWindow window, double[] out) {
        RANKS.in(window).forEach((vertex, rank) -> out[Integer.parseInt(vertex.substring(PREFIX.length()))] = rank);
    }
}
