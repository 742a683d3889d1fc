package dev.windlass.examples;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.keyed.KeyedLoop;
import dev.windlass.api.keyed.Messages;
import dev.windlass.api.keyed.State;
import dev.windlass.api.keyed.Store;

/** The smallest vertex that each vertex is connected to, whatever the edges' directions. */
public final class WeakComponents implements Job {
    public static final Store<Long, Long> LABELS = Store.perWindow("labels", Long.class, Long.class);

    @Override
    public void define(Dataflow flow) {
        KeyedLoop<Long, Long> loop = KeyedLoop.over(flow.source(Edge.class), Long.class, Long.class, (edge, to) -> {
            to.accept(edge.src(), edge.dst());
            to.accept(edge.dst(), edge.src());
        });
        Messages<Long, Long> offers = loop.messages(Long.class, Math::min);
        State<Long> label = loop.state(LABELS);

        loop.entry(vertex -> vertex.send(offers, vertex.id(), vertex.id())).step(vertex -> {
            long offer = vertex.received(offers).getFirst();
            Long old = vertex.get(label);
            if (old == null || offer < old) {
                vertex.set(label, offer);
                vertex.input().forEach(neighbour -> vertex.send(offers, neighbour, offer));
            }
        });
    }
}
