package dev.windlass.engine.worker;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.ingest.Backlog;
import dev.windlass.engine.loop.PartitionLoop;
import dev.windlass.engine.loop.WindowLoop;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.WindowCount;
import dev.windlass.engine.state.CarriedState;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Hands one partition's input to the loops of its next windows as it is logged, so that less is left to do when they run. */
final class Preparer {
    /** A prepared loop takes memory that nobody counts, and sparse history has a million windows waiting. */
    private static final int WINDOWS_AHEAD = 16;

    private final NodeContext node;
    private final int partition;
    private final Signal work;
    private final NavigableMap<Long, NextPass> nextPasses = new TreeMap<>();

    /** The first windows with input, and how many records each had when it was last prepared. */
    private List<WindowCount> prepared = List.of();

    private long droppedThrough = Long.MIN_VALUE;
    private boolean mayHaveWork = true;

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

    void noteInput() {
        mayHaveWork = true;
        work.raise();
    }

    /** Gives away a window's loop, as far as it is prepared, with the input that no earlier pass has had. */
    WindowLoop.Share take(long window, Backlog backlog, CarriedState state) {
        List<Rows> batches = backlog.batches(window);
        NextPass taken = nextPass(window);
        nextPasses.put(window, newPass(window, taken.pass() + 1, batches.size()));
        return new WindowLoop.Share(taken.loop(), state, taken.inputFrom(batches));
    }

    /** Prepares again, from their start, the windows whose loops were given away and have been rolled back. */
    void restart() {
        nextPasses.values().removeIf(next -> next.pass() > 0);
        prepared = List.of();
        noteInput();
    }

    void dropThrough(long window) {
        if (window > droppedThrough) {
            droppedThrough = window;
            nextPasses.headMap(window, true).clear();
            noteInput();
        }
    }

    /** Runs until it is cancelled. {@code cores} keeps the node's preparers from crowding out everything else. */
    void run(Backlog backlog, Permits cores) {
        while (true) {
            work.await(() -> mayHaveWork);
            cores.hold(() -> {
                mayHaveWork = false;
                List<Runnable> tasks = tasksFor(backlog);
                if (!tasks.isEmpty()) {
                    node.fibers().compute(1, () -> tasks.forEach(Runnable::run));
                }
            });
        }
    }

    private List<Runnable> tasksFor(Backlog backlog) {
        List<WindowCount> ahead = backlog.first(WINDOWS_AHEAD);
        List<Runnable> tasks = new ArrayList<>();
        for (WindowCount count : ahead) {
            if (!prepared.contains(count)) {
                NextPass next = nextPass(count.window());
                List<Rows> input = next.inputFrom(backlog.batches(count.window()));
                tasks.add(() -> prepare(next.loop(), input));
            }
        }
        prepared = ahead;
        if (!ahead.isEmpty()) {
            // Input for earlier windows may have pushed prepared ones out.
            nextPasses.tailMap(ahead.getLast().window(), false).values().removeIf(next -> next.pass() == 0);
        }
        return tasks;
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
