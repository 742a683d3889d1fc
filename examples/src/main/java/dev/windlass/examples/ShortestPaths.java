package dev.windlass.examples;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.keyed.KeyedLoop;
import dev.windlass.api.keyed.Messages;
import dev.windlass.api.keyed.State;
import dev.windlass.api.keyed.Store;
import java.util.List;

/** The length of the shortest path from the vertex {@code source} to each vertex that it reaches. */
public final class ShortestPaths implements Job {
    public static final Store<Long, Double> DISTANCES = Store.perWindow("distances", Long.class, Double.class);

    /** A directed edge. Input that the constructor refuses is rejected as invalid, and never reaches a window. */
    public record WeightedEdge(long src, long dst, double weight) {
        public WeightedEdge {
            if (weight < 0 || !Double.isFinite(weight)) {
                throw new IllegalArgumentException("the weight must be finite and not negative, and is " + weight);
            }
        }
    }

    private record Arc(long dst, double weight) {}

    @Override
    public void define(Dataflow flow) {
        long source = flow.requiredParameter("source", Long::parseLong);
        KeyedLoop<Long, Arc> loop = KeyedLoop.over(
                flow.source(WeightedEdge.class),
                Long.class,
                Arc.class,
                (edge, to) -> to.accept(edge.src(), new Arc(edge.dst(), edge.weight())));
        Messages<Long, Double> offers = loop.messages(Double.class, Math::min);
        State<Double> distance = loop.state(DISTANCES);

        loop.include(List.of(source))
                .entry(vertex -> {
                    if (vertex.id() == source) {
                        vertex.send(offers, source, 0.0);
                    }
                })
                .step(vertex -> {
                    double offer = vertex.received(offers).getFirst();
                    Double known = vertex.get(distance);
                    // A sum that has overflowed is infinite, but its vertex has been reached.
                    if (known == null || offer < known) {
                        vertex.set(distance, offer);
                        vertex.input().forEach(arc -> vertex.send(offers, arc.dst(), offer + arc.weight()));
                    }
                });
    }
}
