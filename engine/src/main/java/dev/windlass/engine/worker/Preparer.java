package dev.windlass.engine.worker;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.ingest.InputLog;
import dev.windlass.engine.ingest.PassInput;
import dev.windlass.engine.ingest.PassSize;
import dev.windlass.engine.loop.PartitionLoop;
import dev.windlass.engine.protocol.InputMark;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.WindowCount;
import dev.windlass.engine.replica.PassMarks;
import dev.windlass.engine.state.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides one partition's input into passes. It hands the input to the loops of its next windows as it is logged, so that less
 * is left to do when they run.
 */
final class Preparer {
    private static final Logger LOG = LoggerFactory.getLogger(Preparer.class);

    /**
     * How many windows are prepared ahead at most. A prepared loop takes memory that no account tracks, and a sparse history may
     * have a million windows waiting.
     */
    private static final int WINDOWS_AHEAD = 16;

    /**
     * Fewer records than this are not prepared at once, since waking a thread costs more than preparing them. They gather for a
     * while, which delays no pass.
     */
    private static final int FEW_RECORDS = 1_000;

    private static final long TRICKLE_PAUSE_MILLIS = 250;

    /** Preparing ahead of a pass may produce so many bytes for each byte of input, which is a quarter of the heap in all. */
    private static final int MADE_PER_INPUT_BYTE = 16;

    private static final int HARMLESS_BYTES = 16 << 10;

    private final NodeContext node;
    private final int partition;
    private final InputLog log;
    private final Signal work;
    private final NavigableMap<Long, Pass> nextPasses = new TreeMap<>();
    private long droppedThrough = Long.MIN_VALUE;
    private long preparedRecords;

    /** Whether it is known which input earlier passes have taken. That is not so until the state is restored. */
    private boolean knowsTaken;

    private boolean mayHaveWork = true;

    /** A window's pass of that number. Its loop may have prepared some of its input. */
    record Pass(int number, PartitionLoop loop, PassInput input) {}

    Preparer(NodeContext node, int partition, InputLog log) {
        this.node = node;
        this.partition = partition;
        this.log = log;
        this.work = new Signal(node.fibers());
    }

    void noteInput() {
        mayHaveWork = true;
        work.raise();
    }

    /**
     * Goes back to a version, so that all input which it has not taken waits for a pass again. What is prepared of that
     * input stays.
     */
    void goOnFrom(Version base, PassMarks marks) {
        nextPasses.entrySet().removeIf(next -> next.getValue().number() != base.passesOver(next.getKey()));
        int passes = base.passesOver(base.window());
        if (passes > 0 && base.window() > node.view().progress().published()) {
            InputMark taken = marks.at(base);
            nextPasses.computeIfAbsent(base.window(), _ -> newPass(passes, taken));
            release(taken);
        }
        knowsTaken = true;
        noteInput();
    }

    /** Tells whether {@link #take} can do without reading the journal. */
    boolean holdsInput(long window) {
        return log.backlog().holdsAllAfter(nextPass(window).input().end());
    }

    /** Returns how much a window's input will add to the heap when all of it is taken. */
    long shelvedBytes(long window) {
        return log.backlog().shelvedBytes(window);
    }

    /** Returns what a window's waiting input counts for in a pass, if it {@linkplain #holdsInput is in memory}. */
    long waitingWeight(long window) {
        return log.backlog().weight(window);
    }

    /**
     * Hands out a window's next pass, with as much input as fits in a {@linkplain PassSize#shareOf share} of the room,
     * after that is halved {@code halvings} times.
     */
    Pass take(long window, long share, int halvings) {
        Pass prepared = nextPass(window);
        // After a halving the pass starts anew, since more input may be prepared than it may now take.
        Pass pass = halvings == 0
                ? prepared
                : newPass(prepared.number(), prepared.input().start());

        long waiting = log.backlog().records(window) - pass.input().start().records();
        return take(pass, PassSize.of(node, share >> halvings, pass.number(), waiting));
    }

    /** Hands out a window's next pass, with all input that is left. */
    Pass takeAll(long window) {
        return take(nextPass(window), PassSize.ALL);
    }

    /** Returns an empty pass as a window's next one. The input that was prepared for that pass goes to the pass after it. */
    Pass takeNone(long window) {
        Pass prepared = nextPass(window);
        InputMark start = prepared.input().start();
        nextPasses.put(window, newPass(prepared.number() + 1, start));
        noteInput();
        return newPass(prepared.number(), start);
    }

    /** Returns a loop for a window's next pass into which a saved loop can be restored. */
    PartitionLoop emptyLoop(long window) {
        return newLoop(window, nextPass(window).number());
    }

    /**
     * Takes a window's next pass for a loop that was restored from a save, with exactly the input that the loop had
     * when it was saved.
     */
    Pass takeRestored(long window, PartitionLoop restored) {
        Pass prepared = nextPass(window);
        long records = node.fibers().compute(restored::savedRecords);
        Pass pass = take(
                new Pass(
                        prepared.number(),
                        restored,
                        new PassInput(prepared.input().start())),
                PassSize.exactly(records));
        List<Rows> batches = pass.input().batches();
        node.fibers().compute(1, () -> restored.restoreLoggedInput(batches));
        return pass;
    }

    /** Tells whether a pass has taken all of its window's input that is left. */
    boolean isLast(Pass pass) {
        InputMark end = pass.input().end();
        return end.records() >= log.backlog().records(end.window());
    }

    /** Frees the input that finished passes have taken. */
    void release(InputMark taken) {
        log.backlog().releaseThrough(taken);
    }

    void dropThrough(long window) {
        if (window > droppedThrough) {
            droppedThrough = window;
            nextPasses.headMap(window, true).clear();
            noteInput();
        }
    }

    /** Runs until it is cancelled. {@code cores} keeps the node's preparers from crowding out everything else. */
    void run(Permits cores) {
        while (true) {
            work.await(() -> knowsTaken && mayHaveWork);
            long before = preparedRecords;
            cores.hold(() -> {
                mayHaveWork = false;
                List<Runnable> tasks = tasks();
                if (!tasks.isEmpty()) {
                    node.fibers().compute(1, () -> tasks.forEach(Runnable::run));
                }
            });
            if (preparedRecords > before && preparedRecords - before < FEW_RECORDS) {
                node.fibers().sleep(TRICKLE_PAUSE_MILLIS);
            }
        }
    }

    private Pass take(Pass pass, PassSize size) {
        node.fibers()
                .retry(
                        () -> {
                            log.fill(pass.input(), size);
                            return pass;
                        },
                        failure -> LOG.warn(
                                "Partition {} cannot read its input yet: {}", partition, failure.getMessage()));
        InputMark end = pass.input().end();
        nextPasses.put(end.window(), newPass(pass.number() + 1, end));
        if (!isLast(pass)) {
            noteInput();
        }
        return pass;
    }

    /** Returns the tasks that prepare waiting input. All windows together get as much input as one pass can take. */
    private List<Runnable> tasks() {
        List<WindowCount> ahead = log.backlog().first(WINDOWS_AHEAD);
        List<Runnable> tasks = new ArrayList<>();
        long room = PassSize.preparedBytes(node);
        for (WindowCount count : ahead) {
            Pass next = nextPassWithin(count.window(), room);
            long before = next.input().records();
            log.backlog().fill(next.input(), new PassSize(room, 0));
            room -= next.input().bytes();
            if (next.input().records() > before) {
                preparedRecords += next.input().records() - before;
                List<Rows> batches = next.input().batches();
                long maxBytes =
                        HARMLESS_BYTES + MADE_PER_INPUT_BYTE * next.input().bytes();
                tasks.add(() -> prepare(next.loop(), batches, maxBytes));
            }
        }
        if (!ahead.isEmpty()) {
            // Input for earlier windows may have pushed prepared windows beyond the limit, so drop those.
            nextPasses.tailMap(ahead.getLast().window(), false).values().removeIf(next -> next.number() == 0);
        }
        return tasks;
    }

    private void prepare(PartitionLoop loop, List<Rows> batches, long maxBytes) {
        try {
            loop.prepareAhead(batches, maxBytes, node.memory());
        } catch (EngineException _) {
            // Ignore it here. The loop throws it again when its window runs, which is where a job's failure is
            // reported.
        }
    }

    private Pass nextPass(long window) {
        return nextPasses.computeIfAbsent(window, _ -> newPass(0, InputMark.startOf(window)));
    }

    /**
     * Returns a window's next pass, but starts it afresh if it has prepared more than {@code room}, as happens when
     * earlier windows get input later. One pass's worth beyond the room is tolerated, or every batch for an earlier
     * window would have a later one prepared again.
     */
    private Pass nextPassWithin(long window, long room) {
        Pass next = nextPass(window);
        if (next.number() == 0 && next.input().bytes() - PassSize.preparedBytes(node) > room) {
            nextPasses.remove(window);
        }
        return nextPass(window);
    }

    private Pass newPass(int number, InputMark start) {
        return new Pass(number, newLoop(start.window(), number), new PassInput(start));
    }

    private PartitionLoop newLoop(long window, int pass) {
        return new PartitionLoop(
                node.catalog(),
                window,
                node.settings().window().toMillis(),
                pass,
                partition,
                node.settings().partitions());
    }
}
