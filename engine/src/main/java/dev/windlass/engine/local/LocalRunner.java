package dev.windlass.engine.local;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Finish;
import dev.windlass.api.JobPlan;
import dev.windlass.api.LaterWindow;
import dev.windlass.api.LoopContext;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Limit;
import dev.windlass.engine.loop.Catalog;
import dev.windlass.engine.loop.CutPart;
import dev.windlass.engine.loop.Lockstep;
import dev.windlass.engine.loop.LoopMemory;
import dev.windlass.engine.loop.Mail;
import dev.windlass.engine.loop.PartitionLoop;
import dev.windlass.engine.loop.PassHeadroom;
import dev.windlass.engine.loop.Tally;
import dev.windlass.engine.loop.Threads;
import dev.windlass.engine.loop.WindowLoop;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.read.PartitionRows;
import dev.windlass.engine.read.RoutedWindow;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.Version;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Runs a job window by window. One thread at a time runs windows, and any thread may read those that have run. */
public final class LocalRunner implements AutoCloseable {
    private static final long BUFFER_BYTES = Long.MAX_VALUE;

    /** Below this many records, a window is done sooner on the calling thread alone. */
    private static final int PARALLEL_FROM_RECORDS = 2_000;

    private final MemoryAccount heap = MemoryAccount.unlimited();
    private final Catalog catalog;
    private final Options options;
    private final Arena memory = Arena.ofShared();
    private final AtomicLong allocatedBytes = new AtomicLong();
    private final List<CarriedState> states;
    private final NavigableMap<Long, long[]> totals = Collections.synchronizedNavigableMap(new TreeMap<>());
    private long latestWindow = CarriedState.NO_WINDOW;
    private PassHeadroom spare = PassHeadroom.UNLIMITED;
    private boolean isReplaying;
    private int nextPartition;
    private boolean windowUsedCache;

    /** The input of one pass. {@code isLast} says that no later pass over the window has any input. */
    private record PassInput(List<List<Rows>> byPartition, boolean isLast, boolean isBeforeInput) {
        PassInput(List<List<Rows>> byPartition, boolean isLast) {
            this(byPartition, isLast, /* isBeforeInput= */ false);
        }
    }

    public LocalRunner(JobPlan job, Options options) {
        this(job, options, _ -> Folder.NONE);
    }

    /** {@code folders} gives each partition the folder in which {@link #mergeSets} writes its files. */
    public LocalRunner(JobPlan job, Options options, IntFunction<Folder> folders) {
        this.catalog = Catalog.of(job);
        this.options = options;
        PagePool pool = new PagePool(PagePool.DEFAULT_PAGE_BYTES, options.pageBytes(), this::allocate);
        this.states = IntStream.range(0, options.partitions())
                .mapToObj(partition ->
                        new CarriedState(job, partition, options.partitions(), pool, folders.apply(partition)))
                .toList();
        totals.put(Long.MIN_VALUE, catalog.identities());
    }

    /**
     * Runs a window that is not negative, and later than all before it. The batches are dealt to the partitions one by
     * one.
     *
     * @throws EngineException if the job fails, in which case the window has changed nothing
     */
    public WindowRun run(long window, List<Rows> batches) {
        return runInPasses(window, List.of(batches));
    }

    /** Like {@link #run}, with one pass of an incremental job for each list of batches. Returns the cost of the last pass. */
    public WindowRun runInPasses(long window, List<List<Rows>> passes) {
        return runInPasses(window, passes, _ -> false);
    }

    /** Like {@link #runInPasses(long, List)}. The batches that are ordered go to the {@link LoopContext#ORDERED_PARTITION}. */
    public WindowRun runInPasses(long window, List<List<Rows>> passes, Predicate<Rows> isOrdered) {
        if (passes.size() > (catalog.job().isIncremental() ? LoopContext.MAX_PASSES : 1)) {
            throw new IllegalArgumentException("The job cannot run a window in " + passes.size() + " passes");
        }
        return runInPasses(window, passes.iterator(), isOrdered);
    }

    /**
     * Like {@link #runInPasses(long, List, Predicate)}, but fetches each pass's input only when that pass begins. The job must allow
     * that many passes.
     */
    public WindowRun runInPasses(long window, Iterator<List<Rows>> passes, Predicate<Rows> isOrdered) {
        requireNext(window);
        WindowRun run = new WindowRun(0, 0, new long[states.size()]);
        try {
            windowUsedCache = false;
            List<WindowRun> before = runBeforeInput(window);
            int pass = before.size();
            run = before.isEmpty() ? run : before.getLast();
            boolean awaitsClose = false;
            do {
                List<Rows> batches = passes.hasNext() ? passes.next() : List.of();
                long records = batches.stream().mapToLong(Rows::size).sum();
                if (records > 0 || awaitsClose || isAwake(window)) {
                    var input = new PassInput(deal(batches, isOrdered), /* isLast= */ !passes.hasNext());
                    run = runLoop(window, pass++, input, Collections.emptySortedMap(), threadsFor(records))
                            .getFirst();
                }
                awaitsClose = !passes.hasNext() && awaitsClose(window, pass);
            } while (passes.hasNext() || awaitsClose);
        } catch (EngineException e) {
            rollBack();
            throw e;
        }
        publish(window);
        return run;
    }

    /**
     * Runs windows that all wait at once, each in one pass, and lets them {@linkplain LaterWindow share} loops as far as the job does.
     * Returns each one's cost. One that has shared an earlier one's loop has no supersteps.
     *
     * @throws EngineException if the job fails, in which case the windows of that loop have changed nothing
     */
    public List<WindowRun> runBacklog(SortedMap<Long, List<Rows>> windows, Predicate<Rows> isOrdered) {
        SortedMap<Long, PassInput> waiting = new TreeMap<>();
        windows.forEach(
                (window, batches) -> waiting.put(window, new PassInput(deal(batches, isOrdered), /* isLast= */ true)));
        Threads threads = threadsFor(windows.values().stream()
                .flatMap(List::stream)
                .mapToLong(Rows::size)
                .sum());
        List<WindowRun> runs = new ArrayList<>();
        while (!waiting.isEmpty()) {
            Map.Entry<Long, PassInput> first = waiting.pollFirstEntry();
            requireNext(first.getKey());
            windowUsedCache = false;
            try {
                int pass = runBeforeInput(first.getKey()).size();
                runs.addAll(runLoop(
                        first.getKey(),
                        pass,
                        first.getValue(),
                        catalog.job().sharesLoops() && pass == 0 ? waiting : Collections.emptySortedMap(),
                        threads));
            } catch (EngineException e) {
                rollBack();
                throw e;
            }
            publish(totals.lastKey());
            waiting.headMap(latestWindow + 1).clear();
        }
        return runs;
    }

    /**
     * Merges the runs of the job's sets, as a cluster does in the background. A job that reads them gets ever slower without that.
     *
     * @throws java.io.UncheckedIOException if the folders refuse the result
     */
    public void mergeSets() {
        states.parallelStream().forEach(state -> {
            state.sets().forgetTimesBefore(latestWindow);
            boolean hasMerged;
            do {
                hasMerged = state.sets().mergeSome(latestWindow, _ -> true);
            } while (hasMerged);
            state.sets().deleteUnused();
        });
    }

    /** Sets the spare memory, disk and time that later passes are told they have. */
    public void setSpare(PassHeadroom next) {
        spare = next;
    }

    /** Sets whether later passes are told that they belong to the replay after a restore. */
    public void setReplaying(boolean next) {
        isReplaying = next;
    }

    /** Reads the state that a window left. A window that was skipped counts as empty. */
    public PublishedWindow open(long window) {
        return new RoutedWindow(window, states.size()) {
            @Override
            public long total(Aggregate total) {
                Map.Entry<Long, long[]> latest = totals.floorEntry(window);
                if (latest == null) {
                    throw EngineException.noLongerKept(window);
                }
                // Like a cluster, return the identity for a total that the job has not declared.
                Integer number = catalog.aggregateNumbers().get(total.name());
                return number == null ? total.identity() : latest.getValue()[number];
            }

            @Override
            protected List<Rows> answer(Query query, List<PartitionRows> requests) {
                Query declared = catalog.requireQuery(query.name());
                return requests.stream()
                        .map(request -> states.get(request.partition()).answer(declared, request.rows(), window))
                        .toList();
            }
        };
    }

    @Override
    public void close() {
        states.forEach(CarriedState::close);
        if (memory.scope().isAlive()) {
            memory.close();
        }
    }

    /** Runs the passes that the job wants before a window's input, and returns their costs. */
    private List<WindowRun> runBeforeInput(long window) {
        List<WindowRun> runs = new ArrayList<>();
        while (runs.size() < LoopContext.MAX_PASSES_BEFORE_INPUT && open(window).total(Finish.BEFORE_INPUT) <= window) {
            var none = new PassInput(deal(List.of(), _ -> false), /* isLast= */ false, /* isBeforeInput= */ true);
            runs.addAll(runLoop(
                    window, runs.size(), none, Collections.emptySortedMap(), new PoolThreads(options.threads())));
        }
        return runs;
    }

    private boolean isAwake(long window) {
        return catalog.aggregates().contains(Finish.WAKE) && open(window).total(Finish.WAKE) <= window;
    }

    private boolean awaitsClose(long window, int passes) {
        return catalog.job().awaitsClose()
                && passes < LoopContext.MAX_PASSES
                && open(window).total(Finish.AWAITING_CLOSE) > 0;
    }

    private void requireNext(long window) {
        if (window <= latestWindow) {
            throw new IllegalArgumentException("Window " + window + " does not come after window " + latestWindow);
        }
    }

    private Threads threadsFor(long records) {
        return new PoolThreads(records >= PARALLEL_FROM_RECORDS ? options.threads() : 1);
    }

    private void rollBack() {
        states.forEach(state -> state.rollBackTo(Version.endOf(latestWindow)));
        totals.tailMap(latestWindow, false).clear();
    }

    private void publish(long window) {
        latestWindow = window;
        long oldestKept = window - options.keptWindows() + 1;
        if (oldestKept > 0) {
            states.forEach(state -> state.forgetBefore(oldestKept - 1));
            totals.headMap(totals.floorKey(oldestKept)).clear();
        }
    }

    /** Returns the cost of the pass, and of each of the later windows that it has finished. */
    private List<WindowRun> runLoop(
            long window, int pass, PassInput inputs, SortedMap<Long, PassInput> later, Threads threads) {
        List<List<WindowLoop.Share>> all = new ArrayList<>(List.of(newShares(window, pass, inputs)));
        later.forEach((next, input) -> all.add(newShares(next, 0, input)));
        List<WindowLoop.Share> shares = states.stream()
                .map(state -> WindowLoop.Share.leading(
                        all.stream().map(each -> each.get(state.partition())).toList()))
                .toList();
        Lockstep loops = newLoop(window, shares, threads);
        long messages = 0;
        while (!loops.oldest().ended()) {
            Mail mail = newMail();
            Tally tally = loops.superstep(mail);
            loops.advance(tally, mail);
            messages += tally.loops().getFirst().messages();
            windowUsedCache |= tally.usedCache();
            if (options.restoreAtEverySuperstep()
                    && !windowUsedCache
                    && loops.oldest().canCut()) {
                List<List<byte[]>> cut = save(loops.oldest(), shares);
                Version base = pass == 0 ? Version.endOf(latestWindow) : new Version(window, pass);
                states.forEach(state -> state.rollBackTo(base));
                shares = newShares(window, pass, inputs);
                loops = newLoop(window, shares, threads);
                restore(loops.oldest(), shares, cut);
            }
        }
        int supersteps = loops.oldest().position().barriers();
        Iterator<List<PartitionLoop.Outcome>> outcomes = loops.finishOldest().iterator();
        List<WindowRun> runs = new ArrayList<>(List.of(noteOutcomes(window, outcomes.next(), supersteps, messages)));
        Iterator<Long> laterWindows = later.keySet().iterator();
        outcomes.forEachRemaining(next -> runs.add(noteOutcomes(laterWindows.next(), next, 0, 0)));
        return runs;
    }

    private WindowRun noteOutcomes(long window, List<PartitionLoop.Outcome> outcomes, int supersteps, long messages) {
        totals.put(
                window,
                outcomes.stream()
                        .map(PartitionLoop.Outcome::totals)
                        .reduce(catalog.identities(), (left, right) -> catalog.fold(window, left, right)));
        windowUsedCache |= outcomes.stream().anyMatch(PartitionLoop.Outcome::usedCache);
        long[] work = outcomes.stream().mapToLong(PartitionLoop.Outcome::work).toArray();
        return new WindowRun(supersteps, messages, work);
    }

    /**
     * Allocates memory for state, or fails the window at the limit. A cluster would hold input back until it fits, but in a local
     * run nobody could add memory.
     */
    private MemorySegment allocate(long bytes, long alignment) {
        if (allocatedBytes.addAndGet(bytes) > options.pageBytes()) {
            throw EngineException.jobFailed(
                    "The state needs more than the " + (options.pageBytes() >> 20) + " MiB of memory that it may take");
        }
        return memory.allocate(bytes, alignment);
    }

    private List<List<Rows>> deal(List<Rows> batches, Predicate<Rows> isOrdered) {
        List<List<Rows>> inputs = new ArrayList<>();
        states.forEach(_ -> inputs.add(new ArrayList<>()));
        for (Rows batch : batches) {
            inputs.get(isOrdered.test(batch) ? LoopContext.ORDERED_PARTITION : nextPartition)
                    .add(batch);
            nextPartition = (nextPartition + 1) % states.size();
        }
        return inputs;
    }

    private List<WindowLoop.Share> newShares(long window, int pass, PassInput inputs) {
        List<WindowLoop.Share> shares = states.stream()
                .map(state -> new WindowLoop.Share(
                        new PartitionLoop(
                                catalog, window, options.windowMillis(), pass, state.partition(), states.size()),
                        state,
                        inputs.byPartition().get(state.partition())))
                .toList();
        if (inputs.isLast()) {
            shares.forEach(share -> share.loop().noteLastInput());
        }
        if (inputs.isBeforeInput()) {
            shares.forEach(share -> share.loop().noteBeforeInput());
        }
        if (isReplaying) {
            shares.forEach(share -> share.loop().noteReplayed());
        }
        return shares;
    }

    private Lockstep newLoop(long window, List<WindowLoop.Share> shares, Threads threads) {
        var limits = new WindowLoop.Limits(
                states.size(),
                options.maxSupersteps(),
                BUFFER_BYTES,
                Limit.PARCEL_BYTES.standard(),
                new LoopMemory(heap),
                spare,
                System::currentTimeMillis);
        Lockstep loops = new Lockstep(threads, shares.size());
        loops.add(new WindowLoop(catalog, limits, window, shares, newMail(), 0));
        return loops;
    }

    private Mail newMail() {
        return new Mail(BUFFER_BYTES, heap, OffHeapRegion::new, _ -> {});
    }

    private static List<List<byte[]>> save(WindowLoop loop, List<WindowLoop.Share> shares) {
        return shares.stream()
                .map(share -> loop.save(share).stream()
                        .map(part -> CutPart.FORMAT.encode(part.get()))
                        .toList())
                .toList();
    }

    private static void restore(WindowLoop loop, List<WindowLoop.Share> shares, List<List<byte[]>> cut) {
        for (WindowLoop.Share share : shares) {
            cut.get(share.state().partition()).forEach(part -> loop.restore(share, CutPart.FORMAT.decode(part)));
            share.loop().restoreLoggedInput(share.input());
        }
    }

    /**
     * How a job is run.
     *
     * @param restoreAtEverySuperstep saves the loop before each step, drops it and restores it, as a crash would.
     *     That finds state which a job keeps in the wrong place. It is off because of the copying, which was not
     *     measured: turn it on in tests. See journal/bugs/loop/cache-lost-in-a-cut.md.
     * @param keptWindows how many of the latest windows can be read
     * @param pageBytes the most that the state may take; past that a window fails, and the runner can only be
     *     closed
     * @param threads each combines its own messages, so with several the count of messages differs from run to
     *     run
     */
    public record Options(
            int partitions,
            boolean restoreAtEverySuperstep,
            long keptWindows,
            int maxSupersteps,
            long pageBytes,
            int threads,
            long windowMillis) {
        public static Options defaults() {
            return new Options(
                    8,
                    false,
                    Long.MAX_VALUE,
                    EngineSettings.DEFAULT_MAX_SUPERSTEPS,
                    Long.MAX_VALUE,
                    Runtime.getRuntime().availableProcessors(),
                    Duration.ofMinutes(1).toMillis());
        }

        public Options withPartitions(int count) {
            return new Options(
                    count, restoreAtEverySuperstep, keptWindows, maxSupersteps, pageBytes, threads, windowMillis);
        }

        public Options withRestoreAtEverySuperstep(boolean restore) {
            return new Options(partitions, restore, keptWindows, maxSupersteps, pageBytes, threads, windowMillis);
        }

        public Options withKeptWindows(long count) {
            return new Options(
                    partitions, restoreAtEverySuperstep, count, maxSupersteps, pageBytes, threads, windowMillis);
        }

        public Options withMaxSupersteps(int limit) {
            return new Options(
                    partitions, restoreAtEverySuperstep, keptWindows, limit, pageBytes, threads, windowMillis);
        }

        public Options withPageBytes(long bytes) {
            return new Options(
                    partitions, restoreAtEverySuperstep, keptWindows, maxSupersteps, bytes, threads, windowMillis);
        }

        public Options withThreads(int count) {
            return new Options(
                    partitions, restoreAtEverySuperstep, keptWindows, maxSupersteps, pageBytes, count, windowMillis);
        }

        public Options withWindowMillis(long millis) {
            return new Options(
                    partitions, restoreAtEverySuperstep, keptWindows, maxSupersteps, pageBytes, threads, millis);
        }
    }
}
