package dev.windlass.engine.worker;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Finish;
import dev.windlass.api.Rows;
import dev.windlass.api.unstable.BackedUpInput;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Limit;
import dev.windlass.engine.exchange.Barrier;
import dev.windlass.engine.exchange.Exchange;
import dev.windlass.engine.ingest.PassInput;
import dev.windlass.engine.ingest.PassSize;
import dev.windlass.engine.log.Logged;
import dev.windlass.engine.loop.Lockstep;
import dev.windlass.engine.loop.LoopMemory;
import dev.windlass.engine.loop.Mail;
import dev.windlass.engine.loop.PartitionLoop;
import dev.windlass.engine.loop.PassHeadroom;
import dev.windlass.engine.loop.Tally;
import dev.windlass.engine.loop.Threads;
import dev.windlass.engine.loop.WindowLoop;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.InputMark;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.state.WindowChanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This node's part in one batch: runs its windows, side by side as far as the job allows, and syncs their changes. */
final class BatchRun {
    /** The most windows whose loops run at once. Each has its own loop state, and all share the memory for one superstep's messages. */
    private static final int MAX_WINDOWS_AT_ONCE = 16;

    private static final int HEAP_PER_SPARE_BYTE = 4;

    private final NodeContext node;
    private final Plan plan;
    private final Exchange exchange;
    private final BarrierWaits waits;
    private final List<Partition> partitions;
    private final Batch batch;
    private final Lockstep loops;
    private final int partitionsPerThread;
    private final LoopMemory memory;
    private final Encodings encodings;
    private final Mail firstInbox;
    private final BatchTrace trace;
    private final long[] records;
    private final List<Report.Result> results = new ArrayList<>();
    private final List<List<WindowChanges>> changesByPartition;

    /**
     * For each window whose input has been taken but whose loop has not started, each partition's part of that pass.
     */
    private final Deque<List<WindowLoop.Share>> unstarted = new ArrayDeque<>();

    /** Each partition's pass over the last window whose input has been taken. */
    private final Preparer.Pass[] passes;

    /** Saves the loop of the batch's first window part-way, until that window has finished. */
    private @Nullable Cutter cutter;

    private int started;
    private int finishedLoops;
    private int barriers;

    // The fewest messages that all nodes have sent in a superstep, and how long that took.
    private long fewestMessages = Long.MAX_VALUE;
    private long quietestMillis;

    /** All partitions must be restored. */
    BatchRun(
            NodeContext node,
            Plan plan,
            Exchange exchange,
            BarrierWaits waits,
            Threads threads,
            List<Partition> partitions,
            Batch batch) {
        this.node = node;
        this.plan = plan;
        this.exchange = exchange;
        this.waits = waits;
        this.partitions = partitions;
        this.batch = batch;
        this.trace = new BatchTrace(batch, node.fibers()::now);
        this.loops = new Lockstep(threads, partitions.size());
        this.partitionsPerThread = Math.max(1, Math.ceilDiv(partitions.size(), threads.count()));
        this.memory = new LoopMemory(node.memory());
        this.encodings = new Encodings(node, memory);
        this.firstInbox = exchange.mail(barrier(-1));
        this.records = new long[batch.windows().length];
        this.passes = new Preparer.Pass[partitions.size()];
        this.changesByPartition = partitions.stream()
                .<List<WindowChanges>>map(_ -> new ArrayList<>())
                .toList();
    }

    Report.Finished run() {
        try (memory) {
            return runAll();
        }
    }

    private Report.Finished runAll() {
        int atOnce = node.catalog().job().overlapsWindows() ? MAX_WINDOWS_AT_ONCE : 1;
        while (results.size() < records.length) {
            if (started < records.length && loops.size() < atOnce) {
                startNext();
                trace.noteDone(BatchTrace.Chore.TAKING_INPUT);
            } else if (loops.oldest().ended()) {
                finishOldest();
                trace.noteDone(BatchTrace.Chore.FINISHING);
            } else {
                superstep();
            }
        }
        exchange.requireWholeMail();
        FollowerNews news = new FollowerNews(node);
        if (places().stream().mapToLong(this::changedBytes).sum()
                <= node.tuning().limit(Limit.JOINT_SYNC_BYTES)) {
            sync(places(), news);
        } else {
            encodings.forEach(places(), this::changedBytes, place -> sync(List.of(place), news));
        }
        news.tellAndWait();
        trace.noteDone(BatchTrace.Chore.TELLING_STANDBYS);
        trace.end();
        return new Report.Finished(batch.number(), results, finishedLoops, barriers, waits.millis(), quietestMillis);
    }

    /** Says what the run is doing, in words. */
    String activity() {
        if (results.size() == records.length) {
            return "syncing the changes of window " + batch.windows()[0];
        }
        long window = batch.windows()[results.size()];
        if (started - results.size() > loops.size() || loops.size() == 0) {
            return (passes[0] == null ? "reading the input of window " : "finishing window ") + window;
        }
        if (cutter != null && cutter.isSaving()) {
            return "saving the loop of window " + window + " after superstep "
                    + loops.oldest().position().barriers();
        }
        String beside = loops.size() > 1 ? "(with " + (loops.size() - 1) + " more beside it) " : "";
        return ("in superstep " + loops.oldest().position().barriers() + " of window " + window + " " + beside
                        + exchange.waitingFor())
                .strip();
    }

    private void startNext() {
        int index = started++;
        long window = batch.windows()[index];
        requireRoomForInput(window);
        if (index == 0 && Cutter.resumes(plan, batch)) {
            resume(window);
            countRecords(index);
            return;
        }
        int end = node.catalog().job().sharesLoops() ? records.length : index + 1;
        for (int next = index + unstarted.size(); next < end; next++) {
            takeInput(batch.windows()[next]);
            countRecords(next);
            noteLastInput();
            unstarted.add(places().stream()
                    .map(place -> share(
                            place, passes[place].loop(), passes[place].input().batches()))
                    .toList());
        }
        start(
                index,
                place -> WindowLoop.Share.leading(
                        unstarted.stream().map(shares -> shares.get(place)).toList()));
        unstarted.remove();
    }

    private void noteLastInput() {
        for (int place : places()) {
            if (!batch.early() && !batch.beforeInput() && preparer(place).isLast(passes[place])) {
                passes[place].loop().noteLastInput();
            }
        }
    }

    /**
     * All windows of a batch but the last are committed as they finish, so the attempt fails if such a window's pass would leave
     * input out.
     */
    private void countRecords(int index) {
        long window = batch.windows()[index];
        if (window != batch.lastWindow()
                && !places().stream().allMatch(place -> preparer(place).isLast(passes[place]))) {
            throw needsOwnBatch(window);
        }
        records[index] =
                Arrays.stream(passes).mapToLong(pass -> pass.input().records()).sum();
    }

    private static EngineException needsOwnBatch(long window) {
        return EngineException.unavailable("Window " + window + " needs another pass, and so a batch of its own");
    }

    /**
     * Fails if a window's input does not fit this node's heap. A job that is not incremental takes a window in one pass, and nodes
     * with more memory may have accepted that input.
     */
    private void requireRoomForInput(long window) {
        if (node.catalog().job().isIncremental() || node.memory().guard().isEmpty()) {
            return;
        }
        long bytes = partitions.stream()
                .mapToLong(partition -> partition.preparer().shelvedBytes(window))
                .sum();
        if (bytes > 0) {
            node.fibers().compute(1, () -> memory.requireRoom(window, bytes));
        }
    }

    /**
     * Takes each partition's input for a window. Only the batch's last window may have input left over, since those before it are
     * small.
     */
    private void takeInput(long window) {
        if (batch.beforeInput() || batch.taking() == Batch.Taking.NEVER) {
            places().forEach(place -> passes[place] = preparer(place).takeNone(window));
            return;
        }
        boolean isInMemory =
                partitions.stream().allMatch(partition -> partition.preparer().holdsInput(window));
        // While input is still being read from journals, any partition may get more.
        long share = PassSize.shareOf(
                node,
                partitions.stream()
                        .mapToLong(
                                partition -> isInMemory ? partition.preparer().waitingWeight(window) : Long.MAX_VALUE)
                        .toArray());
        Consumer<Integer> take = place -> passes[place] = window == batch.lastWindow()
                ? preparer(place).take(window, share, batch.halvings())
                : preparer(place).takeAll(window);
        if (isInMemory) {
            places().forEach(take);
        } else {
            node.fibers().forEach(places(), take);
        }
    }

    private void resume(long window) {
        List<PartitionLoop> restored = partitions.stream()
                .map(partition -> partition.preparer().emptyLoop(window))
                .toList();
        start(0, place -> share(place, restored.get(place), List.of()));
        Objects.requireNonNull(cutter).resume(memory);
        node.fibers()
                .forEach(places(), place -> passes[place] = preparer(place).takeRestored(window, restored.get(place)));
    }

    private void start(int index, IntFunction<WindowLoop.Share> shareAt) {
        Map<WindowLoop.Share, StateLog> shares = new LinkedHashMap<>();
        places().forEach(place -> shares.put(shareAt.apply(place), log(place)));

        if (batch.beforeInput()) {
            shares.keySet().forEach(share -> share.loop().noteBeforeInput());
        }
        // The batch decides, and not this node's view of the clock, so that all nodes agree.
        if (batch.lastDue() == 0 && node.view().progress().origin() != null) {
            shares.keySet().forEach(share -> share.loop().noteReplayed());
        }
        var limits = new WindowLoop.Limits(
                node.settings().partitions(),
                node.settings().maxSupersteps(),
                exchange.bufferBytes(),
                node.tuning().limit(Limit.PARCEL_BYTES),
                memory,
                new PassHeadroom(
                        batch.spareMemoryBytes(),
                        batch.reservedMemoryBytes(),
                        batch.spareDiskBytes(),
                        spareHeapBytes(),
                        new SpareClock(node, batch, index)::superstepsAfter,
                        batch.lastDue() > 0 && batch.windows()[index] <= batch.lastDue(),
                        batch.windows()[index] < batch.lastDue(),
                        partitionsPerThread,
                        batch.retry(),
                        batch.awaitsHandover(),
                        batch.barrierMillis()),
                node.fibers()::now);
        WindowLoop loop = new WindowLoop(
                node.catalog(), limits, batch.windows()[index], List.copyOf(shares.keySet()), firstInbox, index);
        loops.add(loop);
        if (index == 0) {
            cutter = new Cutter(node, plan, batch, loop, shares);
        }
    }

    private long spareHeapBytes() {
        long ofNode = node.settings().memoryBytes() / HEAP_PER_SPARE_BYTE;
        return (ofNode >> batch.spareHalvings()) / Math.max(1, partitions.size());
    }

    private WindowLoop.Share share(int place, PartitionLoop loop, List<Rows> input) {
        return new WindowLoop.Share(loop, log(place).state(), input);
    }

    private void superstep() {
        Barrier barrier = barrier(barriers++);
        Mail mail = exchange.mail(barrier);
        long beganAt = node.fibers().nowNanos();
        Tally own =
                loops.superstep(mail).withCut(cutter != null && cutter.isDue(), cutter != null && cutter.hasFailed());
        trace.noteComputed();
        long computedAt = node.fibers().nowNanos();
        Tally total = exchange.pass(barrier, own, loops::sum);
        trace.notePassed(total);
        if (total.messages() <= fewestMessages) {
            fewestMessages = total.messages();
            quietestMillis = TimeUnit.NANOSECONDS.toMillis(node.fibers().nowNanos() - beganAt);
        }
        // The first barrier also waits for all members to hear of the batch.
        if (barriers > 1) {
            waits.note(computedAt - beganAt, node.fibers().nowNanos() - computedAt);
        }
        loops.advance(total, mail);
        if (cutter != null) {
            cutter.afterBarrier(total);
        }
    }

    private void finishOldest() {
        cutter = null;
        finishedLoops++;
        int supersteps = loops.oldest().position().barriers();
        List<List<PartitionLoop.Outcome>> windows = loops.finishOldest();
        addResult(windows.getFirst(), supersteps);
        for (List<PartitionLoop.Outcome> sharing : windows.subList(1, windows.size())) {
            unstarted.remove();
            started++;
            addResult(sharing, supersteps);
        }
    }

    private void addResult(List<PartitionLoop.Outcome> outcomes, int supersteps) {
        long window = batch.windows()[results.size()];
        long[] totals = node.catalog().identities();
        for (int index = 0; index < outcomes.size(); index++) {
            changesByPartition.get(index).add(outcomes.get(index).changes());
            totals = node.catalog().fold(window, totals, outcomes.get(index).totals());
        }
        if (window != batch.lastWindow()
                && (totalOf(Finish.WAKE, totals) == BackedUpInput.UNFINISHED
                        || totalOf(Finish.AWAITING_CLOSE, totals) > 0)) {
            throw needsOwnBatch(window);
        }
        results.add(new Report.Result(
                supersteps,
                records[results.size()],
                totals,
                outcomes.stream().anyMatch(PartitionLoop.Outcome::usedCache)));
    }

    private long totalOf(Aggregate wanted, long[] totals) {
        int number = node.catalog().aggregateNumbers().getOrDefault(wanted.name(), -1);
        return number < 0 ? wanted.identity() : totals[number];
    }

    private long changedBytes(int place) {
        return changesByPartition.get(place).stream()
                .mapToLong(WindowChanges::bytes)
                .sum();
    }

    /**
     * Appends the batch's records to the partitions' journals all at once, so that they share network writes and disk
     * syncs, and tells the standbys meanwhile. The input is released only now, since a failure during the pass would have to read it again.
     */
    private void sync(List<Integer> places, FollowerNews news) {
        Map<Integer, StateLog.Entry> entries = new LinkedHashMap<>();
        for (int place : places) {
            log(place)
                    .entryOf(batch, changesByPartition.get(place), taken(place).orElse(null), encodings)
                    .ifPresent(entry -> entries.put(place, entry));
        }
        Map<Integer, CompletableFuture<Logged>> logged = new LinkedHashMap<>();
        entries.forEach((place, entry) -> logged.put(place, log(place).append(entry)));
        FollowerNews ahead = new FollowerNews(node);
        places.forEach(place -> log(place).foretell(batch, entries.get(place), ahead));
        trace.noteDone(BatchTrace.Chore.ENCODING);
        Runnable awaitSync = () -> {
            node.fibers().await(CompletableFuture.allOf(logged.values().toArray(CompletableFuture<?>[]::new)));
            trace.noteDone(BatchTrace.Chore.SYNCING);
        };
        node.fibers().forEach(List.of(ahead::tellAndWait, awaitSync), Runnable::run);
        for (int place : places) {
            log(place)
                    .noteSynced(
                            batch, logged.containsKey(place) ? logged.get(place).join() : null, news);
            changesByPartition.get(place).clear();
            taken(place).ifPresent(preparer(place)::release);
        }
    }

    /** Returns where in the input the last pass has stopped, if a later one may have to know. */
    private Optional<InputMark> taken(int place) {
        PassInput input = passes[place].input();
        return node.catalog().job().isIncremental() && input.records() > 0
                ? Optional.of(input.end())
                : Optional.empty();
    }

    /** Returns the places of this node's partitions in their list. */
    private List<Integer> places() {
        return IntStream.range(0, partitions.size()).boxed().toList();
    }

    private Preparer preparer(int place) {
        return partitions.get(place).preparer();
    }

    private StateLog log(int place) {
        return partitions.get(place).state().orElseThrow();
    }

    private Barrier barrier(int number) {
        return new Barrier(batch.windows()[0], batch.pass(), number);
    }
}
