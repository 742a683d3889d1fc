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
import java.util.Objects;

/** The example's PageRank, with a record for every key, input value, message and state. */
final class RecordPageRank implements Job {
    private record Vertex(long id) {}

    private record Arc(Vertex to) {}

    private record Share(double amount) {}

    private record Score(double value, int degree) {}

    private static final Store<Vertex, Score> RANKS = Store.perWindow("ranks", Vertex.class, Score.class);

    @Override
    public void define(Dataflow flow) {
        KeyedLoop<Vertex, Arc> loop = KeyedLoop.over(
                flow.source(Edge.class),
                Vertex.class,
                Arc.class,
                (edge, to) -> to.accept(new Vertex(edge.src()), new Arc(new Vertex(edge.dst()))));
        Messages<Vertex, Share> shares =
                loop.messages(Share.class, (one, other) -> new Share(one.amount() + other.amount()));
        Total.OfLong vertices = loop.longSum();
        Total.OfDouble dangling = loop.doubleSum();
        State<Score> score = loop.state(Score.class);
        State<Score> rank = loop.state(RANKS);

        loop.entry(vertex -> vertex.input().forEach(arc -> vertex.send(shares, arc.to(), new Share(0))))
                .step(vertex -> {
                    double inflow = vertex.total(dangling) / vertex.total(vertices);
                    for (Share share : vertex.received(shares)) {
                        inflow += share.amount();
                    }
                    Score own = new Score(
                            vertex.round() == 1 ? 1 : 1 - Graph.DAMPING + Graph.DAMPING * inflow,
                            vertex.input().size());
                    vertex.set(score, own);
                    vertex.add(vertices, 1);
                    vertex.add(dangling, own.degree() == 0 ? own.value() : 0);
                    vertex.input().forEach(arc -> vertex.send(shares, arc.to(), new Share(own.value() / own.degree())));
                })
                .rounds(1 + Graph.ITERATIONS)
                .finish(vertex -> {
                    Score own = Objects.requireNonNull(vertex.get(score));
                    vertex.set(rank, new Score(own.value() / vertex.total(vertices), own.degree()));
                });
    }

    static void read(PublishedWindow window, double[] out) {
        RANKS.in(window).forEach((vertex, rank) -> out[(int) vertex.id()] = rank.value());
    }
}
