package dev.windlass.examples;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.keyed.KeyedLoop;
import dev.windlass.api.keyed.Messages;
import dev.windlass.api.keyed.SetState;
import dev.windlass.api.keyed.SetStore;
import dev.windlass.api.keyed.State;
import dev.windlass.api.keyed.Store;

/**
 * The smallest vertex that each vertex is connected to, by the edges of all windows so far. A window starts from the
 * previous one's labels, so it visits only the ends of its edges, the vertices whose label falls, and their neighbours.
 */
public final class GrowingComponents implements Job {
    public static final Store<Long, Long> LABELS = Store.carried("labels", Long.class, Long.class);
    public static final SetStore<Long, Long> NEIGHBOURS = SetStore.carried("neighbours", Long.class, Long.class);

    @Override
    public void define(Dataflow flow) {
        KeyedLoop<Long, Long> loop = KeyedLoop.over(flow.source(Edge.class), Long.class, Long.class, (edge, to) -> {
            to.accept(edge.src(), edge.dst());
            to.accept(edge.dst(), edge.src());
        });
        Messages<Long, Long> offers = loop.messages(Long.class, Math::min);
        State<Long> label = loop.state(LABELS);
        SetState<Long> neighbours = loop.state(NEIGHBOURS);

        // Old neighbours already have the same label, so a vertex offers its label only to new ones.
        loop.entry(vertex -> {
            long own = vertex.getOrDefault(label, vertex.id());
            vertex.set(label, own);
            for (long neighbour : vertex.input()) {
                if (vertex.get(neighbours).add(neighbour)) {
                    vertex.send(offers, neighbour, own);
                }
            }
        });
        // A vertex that is offered a smaller label takes it, and offers it to its neighbours from all windows.
        loop.step(vertex -> {
            long offer = vertex.received(offers).getFirst();
            if (offer < vertex.getOrDefault(label, vertex.id())) {
                vertex.set(label, offer);
                vertex.get(neighbours).forEach(neighbour -> vertex.send(offers, neighbour, offer));
            }
        });
    }
}
