package dev.windlass.engine.loop;

import dev.windlass.api.HeapGate;
import dev.windlass.api.LaterWindow;
import dev.windlass.api.Loop;
import dev.windlass.api.Rows;
import dev.windlass.api.StateUse;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.JobCode;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.WindowChanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One pass over one window in one partition: takes the job through its loops, and saves and restores it.
 *
 * <p>Its methods run the job's code, so they are for compute threads. Once one has thrown, all later ones do.
 */
public final class PartitionLoop {
    /** Entries that a loop adds to sets may fill a third of its spare heap before they are sorted. */
    private static final int SPARE_PER_UNSORTED_BYTE = 3;

    private final Catalog catalog;
    private final long window;
    private final long windowMillis;
    private final int pass;
    private final int partition;
    private final int partitions;
    private int stage;
    private StageRun run;
    private int preparedBatches;
    private boolean outgrowsAhead;
    private volatile boolean hasLastInput;
    private volatile boolean isBeforeInput;
    private volatile boolean isReplayed;
    private long[] totals;
    private long work;
    private long records;
    private List<PartitionLoop> laterLoops = List.of();
    private List<LaterWindow> laterWindows = List.of();
    private volatile boolean usedCache;
    private @Nullable EngineException failure;

    public PartitionLoop(Catalog catalog, long window, long windowMillis, int pass, int partition, int partitions) {
        this.catalog = catalog;
        this.window = window;
        this.windowMillis = windowMillis;
        this.pass = pass;
        this.partition = partition;
        this.partitions = partitions;
        this.totals = catalog.identities();
        this.run = newRun(0);
    }

    /**
     * Has the job prepare the batches that it has not seen yet. {@code input} is the pass's whole input so far, in the order of the
     * log.
     */
    public synchronized void prepare(List<Rows> input) {
        runJob("while preparing its input", () -> {
            for (; preparedBatches < input.size(); preparedBatches++) {
                run.prepare(input.get(preparedBatches));
                records += input.get(preparedBatches).size();
            }
        });
    }

    /**
     * Like {@link #prepare}, before the pass has begun and so without its checks of the heap. If the job makes more than
     * {@code maxBytes} of the input, the prepared data is dropped and the pass prepares it again.
     */
    public synchronized void prepareAhead(List<Rows> input, long maxBytes, MemoryAccount memory) {
        var gate = new LimitedGate(maxBytes);
        while (!outgrowsAhead && preparedBatches < input.size()) {
            try {
                ScopedValue.where(HeapGate.CURRENT, gate).run(() -> prepare(input.subList(0, preparedBatches + 1)));
            } catch (EngineException e) {
                if (!gate.hasRefused) {
                    throw e;
                }
            }
            outgrowsAhead = gate.hasRefused || heapBytes(memory) > maxBytes;
            if (outgrowsAhead) {
                failure = null;
                run = newRun(0);
                preparedBatches = 0;
                records = 0;
            }
        }
    }

    /** Notes that the window has closed, and that this pass leaves none of its input in this partition. */
    public void noteLastInput() {
        hasLastInput = true;
    }

    /** Notes that the job has asked for this pass to get no input. */
    public void noteBeforeInput() {
        isBeforeInput = true;
    }

    /** Notes that the window belongs to the replay after a restore. */
    public void noteReplayed() {
        isReplayed = true;
    }

    /** Lets the first passes over the next windows share this one. They must have prepared all their input. */
    synchronized void offer(List<PartitionLoop> later) {
        laterLoops = later;
        laterWindows = later.stream().map(PartitionLoop::asLaterWindow).toList();
    }

    synchronized void superstep(CarriedState state, Position position, List<Mail.Parcel> inbox, Lane lane) {
        List<Mail.Parcel> unread = inbox;
        if (position.stage() > stage) {
            List<Rows> emitted = finishStage(state, position, inbox);
            unread = List.of();
            run = newRun(++stage);
            runJob("while preparing the input of loop " + stage, () -> emitted.forEach(run::prepare));
        }
        CarriedState usable = run.stateUse() == StateUse.THROUGHOUT ? state : null;
        if (usable != null) {
            usable.sets().limitUnsorted(lane.headroom().heapBytes() / SPARE_PER_UNSORTED_BYTE);
        }
        Turn.Stepping turn = new Turn.Stepping(
                catalog,
                usable,
                run.input().batches(),
                position,
                unread,
                totals,
                lane,
                laterWindows,
                hasLastInput,
                isBeforeInput,
                isReplayed);
        runJob("in superstep " + position.barriers(), usable, loop -> {
            if (position.superstep() == 0) {
                loop.entry(turn);
            } else {
                loop.step(turn);
            }
        });
        count(turn);
    }

    /** Finishes the pass. Returns its outcome, followed by the outcomes of the {@code sharing} later windows that share its loop. */
    synchronized List<Outcome> finish(CarriedState state, Position position, List<Mail.Parcel> inbox, int sharing) {
        finishStage(state, position, inbox);
        Loop shared = sharing == 0 ? null : run.loop();
        // Dropping the loop's state frees heap for collecting the changes.
        run = newRun(stage);
        List<Outcome> outcomes = new ArrayList<>(List.of(outcome(state)));
        for (int index = 0; index < sharing; index++) {
            // All windows of a batch but the last are committed together. The last may be run again, so the one before
            // it is not committed with it.
            boolean isCommittedWithNext = index + 2 < sharing;
            outcomes.add(laterLoops
                    .get(index)
                    .finishBy(Objects.requireNonNull(shared), state, position, isCommittedWithNext));
        }
        return outcomes;
    }

    private synchronized LaterWindow asLaterWindow() {
        return new LaterWindow(window, Collections.unmodifiableList(run.input().batches()), hasLastInput);
    }

    private synchronized Outcome finishBy(
            Loop shared, CarriedState state, Position position, boolean isCommittedWithNext) {
        var turn = new Turn.FinishingLater(catalog, state, asLaterWindow(), position.aggregated(), totals);
        synchronized (state) {
            runJob("at the finish of a loop that it shared", () -> shared.finishLater(run.state(), turn));
        }
        count(turn);
        if (turn.hasEntered() && isCommittedWithNext) {
            return new Outcome(state.deferredChanges(), totals, records + work, usedCache);
        }
        return turn.hasEntered() || (!isCommittedWithNext && state.sets().areDeferring())
                ? outcome(state)
                : new Outcome(new WindowChanges(window, List.of(), List.of()), totals, records, usedCache);
    }

    private Outcome outcome(CarriedState state) {
        return new Outcome(changes(state), totals, records + work, usedCache);
    }

    boolean usedCache() {
        return usedCache;
    }

    /**
     * Returns what the loop's state takes, with the input that maps or an earlier loop have given it. Input from the
     * log is left out, since ingest counts it.
     */
    synchronized long heapBytes(MemoryAccount memory) {
        return run.state().heapBytes(memory)
                + (stage == 0
                        ? run.input().madeBytes()
                        : memory.sizeOf(run.input().batches()));
    }

    synchronized long largestPartBytes(CarriedState state) {
        return Math.max(run.state().largestBytes(), changes(state).bytes());
    }

    /**
     * Returns the parts in which the loop is saved. They share memory with the loop, which must wait until they are
     * written.
     */
    synchronized List<CutPart> save(CarriedState state, Position position) {
        List<CutPart> parts = new ArrayList<>();
        parts.add(new CutPart.Header(position, totals));
        parts.add(new CutPart.Taken(records));
        parts.add(new CutPart.Carried(changes(state)));
        if (stage > 0) {
            run.input().batches().forEach(batch -> parts.add(new CutPart.Input(batch)));
        } else {
            parts.addAll(run.input().describe());
        }
        parts.addAll(run.state().save());
        return parts;
    }

    /** Replaces whatever has been prepared with the start of a saved loop. */
    synchronized void restoreHeader(CutPart.Header header) {
        stage = header.position().stage();
        totals = header.totals();
        // The job may have been replaced by one with fewer loops. That must fail the attempt, and not the node.
        runJob("while restoring loop " + stage, () -> run = newRun(stage));
        records = Long.MAX_VALUE;
    }

    synchronized void restoreTaken(CutPart.Taken taken) {
        records = taken.records();
    }

    /** Returns how many records a loop that has been restored had taken from the log. */
    public synchronized long savedRecords() {
        return records;
    }

    /** Ends a restore by handing the loop its input records, which a cut (a saved loop state) does not include. */
    public synchronized void restoreLoggedInput(List<Rows> input) {
        records = input.stream().mapToLong(Rows::size).sum();
        if (stage == 0) {
            runJob("while preparing its input", () -> run.input().restoreFrom(input));
        }
    }

    void restoreChanges(CarriedState state, WindowChanges changes) {
        state.apply(changes, pass);
    }

    synchronized void restoreInput(Rows batch) {
        run.input().restoreBatch(batch);
    }

    synchronized void restoreRows(CutPart.LoopRows rows) {
        if (!run.input().restoreDescription(rows)) {
            run.state().restore(rows);
        }
    }

    private List<Rows> finishStage(CarriedState state, Position position, List<Mail.Parcel> inbox) {
        CarriedState usable = run.stateUse() == StateUse.NEVER ? null : state;
        Turn.Finishing turn =
                new Turn.Finishing(catalog, usable, run.input().batches(), position.aggregated(), inbox, totals);
        runJob("at the finish, after " + position.barriers() + " supersteps", usable, loop -> loop.finish(turn));
        count(turn);
        return turn.emitted();
    }

    private void count(Turn turn) {
        work += turn.received();
        if (turn.usedCache()) {
            usedCache = true;
        }
    }

    private StageRun newRun(int stageNumber) {
        return new StageRun(
                catalog.job().stages().get(stageNumber),
                new LoopState(window, windowMillis, pass, partition, partitions));
    }

    private WindowChanges changes(CarriedState state) {
        state.enter(window, pass);
        return state.changes();
    }

    private void runJob(String when, @Nullable CarriedState state, Consumer<Loop> call) {
        if (state == null) {
            runJob(when, () -> call.accept(run.loop()));
            return;
        }
        synchronized (state) {
            // The state enters this pass only at its first use, since earlier windows may have been using it until
            // then.
            state.enter(window, pass);
            runJob(when, () -> call.accept(run.loop()));
        }
    }

    private void runJob(String when, Runnable call) {
        if (failure != null) {
            throw failure;
        }
        try {
            JobCode.run(() -> "Window " + window + " failed " + when + ", in partition " + partition, call);
        } catch (EngineException e) {
            failure = e;
            throw e;
        }
    }

    /** Refuses any array beyond a size. */
    private static final class LimitedGate implements HeapGate {
        private final long maxBytes;
        boolean hasRefused;

        LimitedGate(long maxBytes) {
            this.maxBytes = maxBytes;
        }

        @Override
        public <T> T admit(long bytes, Supplier<T> maker) {
            if (bytes > maxBytes) {
                hasRefused = true;
                throw EngineException.loopTooLarge("The input grows too much to be prepared ahead");
            }
            return maker.get();
        }
    }

    /**
     * The result of a window's pass in one partition.
     *
     * @param work how many input records and messages it has read
     * @param usedCache whether a later pass may need something that is only in this process
     */
    public record Outcome(WindowChanges changes, long[] totals, long work, boolean usedCache) {}
}
