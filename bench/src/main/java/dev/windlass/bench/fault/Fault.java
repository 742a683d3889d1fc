package dev.windlass.bench.fault;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** A kind of fault. */
public enum Fault {
    KILL_WORKER,
    PAUSE_WORKER,
    KILL_COORDINATOR,
    /** The nodes are started again at once. */
    KILL_ALL;

    /** Returns the nodes to strike. Successive {@code turn}s go round the workers. */
    List<Integer> victims(int nodes, int coordinator, int turn) {
        return switch (this) {
            case KILL_WORKER, PAUSE_WORKER -> List.of((coordinator + 1 + turn % (nodes - 1)) % nodes);
            case KILL_COORDINATOR -> List.of(coordinator);
            case KILL_ALL -> IntStream.range(0, nodes).boxed().toList();
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
