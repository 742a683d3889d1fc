package dev.windlass.examples;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.keyed.KeyedLoop;
import dev.windlass.api.keyed.Messages;
import dev.windlass.api.keyed.State;
import dev.windlass.api.keyed.Store;
import java.util.List;

/** The number of hops from the vertex {@code source} to each vertex that it reaches. */
public final class BreadthFirstSearch implements Job {
    public static final Store<Long, Long> HOPS = Store.perWindow("hops", Long.class, Long.class);

    @Override
    public void define(Dataflow flow) {
        long source = flow.requiredParameter("source", Long::parseLong);
        KeyedLoop<Long, Long> loop = KeyedLoop.over(
                flow.source(Edge.class), Long.class, Long.class, (edge, to) -> to.accept(edge.src(), edge.dst()));
        Messages<Long, Long> offers = loop.messages(Long.class, Math::min);
        State<Long> hops = loop.state(HOPS);

        loop.include(List.of(source))
                .entry(vertex -> {
                    if (vertex.id() == source) {
                        vertex.send(offers, source, 0L);
                    }
                })
                .step(vertex -> {
                    if (vertex.get(hops) == null) {
                        long distance = vertex.received(offers).getFirst();
                        vertex.set(hops, distance);
                        vertex.input().forEach(next -> vertex.send(offers, next, distance + 1));
                    }
                });
    }
}
