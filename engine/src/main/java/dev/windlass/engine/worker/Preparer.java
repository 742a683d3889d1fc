package dev.windlass.engine.worker;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.ingest.Backlog;
import dev.windlass.engine.loop.PartitionLoop;
import dev.windlass.engine.loop.WindowLoop;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.state.CarriedState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Hands one partition's input to its windows' loops as it is logged, so that less is left to do when they run. */
final class Preparer {
    private final NodeContext node;
    private final int partition;
    private final Signal work;
    private final NavigableMap<Long, NextPass> nextPasses = new TreeMap<>();
    private final NavigableSet<Long> grown = new TreeSet<>();

    /** The loop that will run next in a window, over the batches from {@code firstBatch} on. */
    private record NextPass(PartitionLoop loop, int pass, int firstBatch) {
        List<Rows> inputFrom(List<Rows> batches) {
            return batches.subList(firstBatch, batches.size());
        }
    }

    Preparer(NodeContext node, int partition) {
        this.node = node;
        this.partition = partition;
        this.work = new Signal(node.fibers());
    }

    void noteInput(long window) {
        grown.add(window);
        work.raise();
    }

    /** Gives away a window's loop, as far as it is prepared, with the input that no earlier pass has had. */
    WindowLoop.Share take(long window, Backlog backlog, CarriedState state) {
        List<Rows> batches = backlog.batches(window);
        NextPass taken = nextPass(window);
        grown.remove(window);
        nextPasses.put(window, newPass(window, taken.pass() + 1, batches.size()));
        return new WindowLoop.Share(taken.loop(), state, taken.inputFrom(batches));
    }

    /** Prepares again, from their start, the windows whose loops were given away and have been rolled back. */
    void restart() {
        nextPasses.entrySet().stream()
                .filter(entry -> entry.getValue().pass() > 0)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(window -> {
                    nextPasses.remove(window);
                    noteInput(window);
                });
    }

    void dropThrough(long window) {
        grown.headSet(window + 1).clear();
        nextPasses.headMap(window, true).clear();
    }

    /** Runs until it is cancelled. {@code cores} keeps the node's preparers from crowding out everything else. */
    void run(Backlog backlog, Permits cores) {
        while (true) {
            work.await(() -> !grown.isEmpty());
            cores.hold(() -> {
                List<Runnable> tasks = new ArrayList<>();
                for (long window : grown) {
                    NextPass next = nextPass(window);
                    List<Rows> input = next.inputFrom(backlog.batches(window));
                    tasks.add(() -> prepare(next.loop(), input));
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

    private NextPass nextPass(long window) {
        return nextPasses.computeIfAbsent(window, _ -> newPass(window, 0, 0));
    }

    private NextPass newPass(long window, int pass, int firstBatch) {
        return new NextPass(
                new PartitionLoop(
                        node.catalog(), window, pass, partition, node.settings().partitions()),
                pass,
                firstBatch);
    }
}
