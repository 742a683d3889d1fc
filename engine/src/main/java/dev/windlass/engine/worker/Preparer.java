package dev.windlass.engine.worker;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.ingest.Backlog;
import dev.windlass.engine.loop.PartitionLoop;
import dev.windlass.engine.protocol.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Hands one partition's input to its windows' loops as it is logged, so that less is left to do when they close. */
final class Preparer {
    private final NodeContext node;
    private final int partition;
    private final Signal work;
    private final NavigableMap<Long, PartitionLoop> loops = new TreeMap<>();
    private final NavigableSet<Long> grown = new TreeSet<>();

    Preparer(NodeContext node, int partition) {
        this.node = node;
        this.partition = partition;
        this.work = new Signal(node.fibers());
    }

    void noteInput(long window) {
        grown.add(window);
        work.raise();
    }

    /** Gives away a closed window's loop, as far as it is prepared. Another attempt gets a new one. */
    PartitionLoop take(long window) {
        grown.remove(window);
        PartitionLoop prepared = loops.remove(window);
        return prepared != null ? prepared : newLoop(window);
    }

    void dropThrough(long window) {
        grown.headSet(window + 1).clear();
        loops.headMap(window, true).clear();
    }

    /** Runs until it is cancelled. {@code cores} keeps the node's preparers from crowding out everything else. */
    void run(Backlog backlog, Permits cores) {
        while (true) {
            work.await(() -> !grown.isEmpty());
            cores.hold(() -> {
                List<Runnable> tasks = new ArrayList<>();
                for (long window : grown) {
                    PartitionLoop loop = loops.computeIfAbsent(window, this::newLoop);
                    List<Rows> batches = backlog.batches(window);
                    tasks.add(() -> prepare(loop, batches));
                }
                grown.clear();
                node.fibers().compute(1, () -> tasks.forEach(Runnable::run));
            });
        }
    }

    private static void prepare(PartitionLoop loop, List<Rows> batches) {
        try {
            loop.prepare(batches);
        } catch (EngineException _) {
            // The loop throws it again when its window runs, which is where a job's failure is reported.
        }
    }

    private PartitionLoop newLoop(long window) {
        return new PartitionLoop(
                node.catalog(), window, partition, node.settings().partitions());
    }
}
