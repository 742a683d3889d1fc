package dev.windlass.engine.platform;

import dev.windlass.engine.EngineSettings;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Which nodes a cluster has. Nodes learn of a change at different times, and no answer depends on their agreeing.
 *
 * @param size one more than the highest node number ever given out
 * @param retiring nodes that still run, but should hand their work over
 * @param retired nodes that are gone for good; no voter ever is
 * @param changing whether a change has been asked for and is not complete
 * @param awaitsNewcomers whether nodes have been announced that are not let in yet, and may already be refusing clients
 */
public record Lineup(int size, Set<Integer> retiring, Set<Integer> retired, boolean changing, boolean awaitsNewcomers) {
    public Lineup(int size, Set<Integer> retiring, Set<Integer> retired, boolean changing) {
        this(size, retiring, retired, changing, /* awaitsNewcomers= */ false);
    }

    public static Lineup of(int nodes) {
        return new Lineup(nodes, Set.of(), Set.of(), false);
    }

    /** Returns the nodes that are not retired, in order. */
    public IntStream nodes() {
        return IntStream.range(0, size).filter(this::contains);
    }

    public boolean contains(int node) {
        return node < size && !retired.contains(node);
    }

    public int count() {
        return size - retired.size();
    }

    public int voters() {
        return EngineSettings.voters(size);
    }
}
