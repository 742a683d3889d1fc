package dev.windlass.service.endpoints;

import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.api.unstable.CoveringInput;
import dev.windlass.components.link.RowType;
import dev.windlass.engine.BatchArrival;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineException.Reason;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.InputWindows;
import dev.windlass.engine.Keeping;
import dev.windlass.engine.Kept;
import dev.windlass.engine.KeyState;
import dev.windlass.engine.ReplayStage;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Turn;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.WriterMark;
import dev.windlass.engine.WriterState;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.calls.Engine;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.loop.PassHeadroom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** The real loop in one JVM, on the manual clock, with hooks that let a test hold up or fail a call. */
final class MemoryEngine implements Engine {
    volatile Runnable beforeSubmit = () -> {};

    volatile boolean refusesCovering;
    volatile ClusterStatus.Reserves reserves = ClusterStatus.Reserves.UNKNOWN;
    volatile Runnable afterInput = () -> {};
    volatile Runnable beforeOpen = () -> {};
    volatile Runnable beforeInput = () -> {};
    volatile Runnable beforeKept = () -> {};

    volatile boolean isInContact = true;

    final AtomicInteger pushBacks = new AtomicInteger();
    final AtomicInteger arriving = new AtomicInteger();
    final AtomicInteger begunWithoutThread = new AtomicInteger();

    private record Logged(long fingerprint, Verdict verdict) {}

    /** Lets a test store verdicts as another release or job would have. */
    volatile IntUnaryOperator storedReading = reading -> reading;

    private final EngineSettings settings;
    private final JobPlan plan;
    private final LocalRunner runner;
    private final Map<String, Turn> turns = new HashMap<>();
    private final Map<String, Logged> keys = new HashMap<>();
    private final NavigableMap<Long, List<Rows>> input = new TreeMap<>();
    private long firstOpen;

    MemoryEngine(EngineSettings settings, JobPlan plan) {
        this.plan = plan;
        this.settings = settings;
        this.runner = new LocalRunner(
                plan,
                LocalRunner.Options.defaults()
                        .withKeptWindows(settings.keptWindows())
                        .withWindowMillis(settings.window().toMillis()));
    }

    public void setSpare(PassHeadroom spare) {
        runner.setSpare(spare);
    }

    @Override
    public Submission dated(Submission submission) {
        if (refusesCovering && Submission.isCovering(submission.key())) {
            throw new EngineException(Reason.TOO_FAR_AHEAD, "Narrow it");
        }
        return submission;
    }

    @Override
    public Verdict submit(Submission submission) {
        var _ = dated(submission);
        beforeSubmit.run();
        synchronized (this) {
            Logged logged = keys.computeIfAbsent(submission.key(), _ -> log(submission));
            if (logged.fingerprint() != submission.fingerprint()) {
                throw new EngineException(Reason.KEY_REUSED, "The key was used for another request");
            }
            return logged.verdict();
        }
    }

    @Override
    public synchronized KeyState stateOf(String key) {
        Logged logged = keys.get(key);
        return logged == null ? KeyState.UNKNOWN : new KeyState(turns.getOrDefault(key, Turn.NONE), logged.verdict());
    }

    @Override
    public synchronized InputWindows windowsInUse() {
        return input.keySet().stream()
                .map(window -> new InputWindows(window, window))
                .reduce(new InputWindows(Long.MAX_VALUE, firstOpen), InputWindows::and);
    }

    @Override
    public synchronized long timeAfter(Rows covering, long fromWindow) {
        CoveringInput.Cover cover =
                plan.declared(CoveringInput.class).getFirst().coverOf().apply(covering);
        return input.tailMap(fromWindow).values().stream()
                .flatMap(List::stream)
                .flatMapToLong(rows -> IntStream.range(0, rows.size())
                        .filter(row -> cover.includes(rows, row))
                        .mapToLong(row -> rows.get(row, 0) + 1))
                .reduce(settings.startOf(fromWindow), Math::max);
    }

    /** Leaves it as a restore would. */
    synchronized void forgetKeys() {
        keys.clear();
    }

    @Override
    public synchronized void readOrdered(long firstWindow, Consumer<Rows> consumer) {
        input.tailMap(firstWindow).values().forEach(batches -> batches.forEach(consumer));
    }

    @Override
    public synchronized void advanceWatermark(long time) {
        long end = Math.max(firstOpen, settings.windowOf(time));
        NavigableMap<Long, List<Rows>> due = new TreeMap<>(input.subMap(firstOpen, end));
        if (end > firstOpen) {
            due.putIfAbsent(end - 1, List.of());
        }
        due.forEach((window, batches) -> runner.runInPasses(
                window, List.of(batches), batch -> RowType.linksOf(batch).isEmpty()));
        firstOpen = end;
        notifyAll();
    }

    @Override
    public BatchArrival expectBatch(String key) {
        arriving.incrementAndGet();
        return new BatchArrival() {
            @Override
            public Verdict submit(Submission submission) {
                return MemoryEngine.this.submit(submission);
            }

            @Override
            public CompletableFuture<Verdict> begin(Submission submission) {
                begunWithoutThread.incrementAndGet();
                return BatchArrival.super.begin(submission);
            }

            @Override
            public void close() {
                arriving.decrementAndGet();
            }
        };
    }

    @Override
    public OptionalLong clusterTime() {
        return isInContact ? OptionalLong.of(0) : OptionalLong.empty();
    }

    @Override
    public void notePushBack(String key) {
        pushBacks.incrementAndGet();
    }

    @Override
    public void confirmSenders() {
        throw new EngineException(EngineException.Reason.WRONG_CLOCK, "This cluster was not restored");
    }

    @Override
    public void useWallClock() {
        throw EngineException.unavailable("There is no wall clock here");
    }

    @Override
    public synchronized WriterState mark(String writer, long mark, WriterTerms terms) {
        return new WriterState(writer, mark, firstOpen, /* registered= */ true, firstOpen, 0, ReplayStage.NONE);
    }

    @Override
    public void endWriter(String writer) {}

    @Override
    public List<WriterMark> writers() {
        return List.of();
    }

    @Override
    public void hold(String name, long time, Duration ttl) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void releaseHold(String name) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setCancelled(boolean cancelled) {
        throw new UnsupportedOperationException();
    }

    @Override
    public synchronized OptionalLong latestWindow() {
        return firstOpen == 0 ? OptionalLong.empty() : OptionalLong.of(firstOpen - 1);
    }

    @Override
    public synchronized WindowSummary summary(long window, Duration wait) {
        long deadline = System.nanoTime() + wait.toNanos();
        while (window >= firstOpen && System.nanoTime() < deadline) {
            try {
                TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw EngineException.unavailable("Stopping");
            }
        }
        long records = inputOf(window).stream().mapToLong(Rows::size).sum();
        return new WindowSummary(
                window, settings.startOf(window), settings.startOf(window + 1), records, 0, 1, 2, 3, 0);
    }

    @Override
    public synchronized Kept kept() {
        beforeKept.run();
        return Kept.by(Keeping.of(settings), firstOpen - 1);
    }

    @Override
    public synchronized Optional<WindowSummary> nextWithInput(long afterWindow) {
        return Optional.ofNullable(input.higherKey(Math.max(afterWindow, firstOpen - settings.keptWindows() - 1)))
                .filter(window -> window < firstOpen)
                .map(window -> summary(window, Duration.ZERO));
    }

    @Override
    public PublishedWindow open(long window) {
        beforeOpen.run();
        var _ = inputOf(window);
        return runner.open(window);
    }

    @Override
    public void readInput(long window, Consumer<Rows> consumer) {
        beforeInput.run();
        inputOf(window).forEach(consumer);
        afterInput.run();
    }

    @Override
    public void readInputSoFar(long window, Consumer<Rows> consumer) {
        readInput(window, consumer);
    }

    @Override
    public long loopBusyMillis() {
        return 0;
    }

    @Override
    public synchronized ClusterStatus status() {
        Long published = firstOpen == 0 ? null : firstOpen - 1;
        var self = new ClusterStatus.NodeStatus(0, ClusterStatus.NodeState.UP, 8, "");
        return new ClusterStatus(
                true,
                true,
                published,
                firstOpen,
                settings.clock(),
                0,
                1,
                0,
                "the watermark",
                reserves,
                List.of(self),
                "",
                List.of());
    }

    private Logged log(Submission submission) {
        Optional.ofNullable(submission.turn()).ifPresent(turn -> turns.put(submission.key(), turn));
        long until = Math.max(submission.untilTime(), settings.startOf(firstOpen + settings.futureWindows() + 1));
        Verdict verdict = new Verdict(
                settings.startOf(firstOpen), until, submission.note(), storedReading.applyAsInt(submission.reading()));
        Rows records = submission.recordsUnder(verdict);
        Map<Long, Rows> byWindow = new HashMap<>();
        for (int row = 0; row < records.size(); row++) {
            long time = records.get(row, 0);
            if (verdict.accepts(time)) {
                byWindow.computeIfAbsent(settings.windowOf(time), _ -> new Rows(records.width()))
                        .addCopy(records, row);
            }
        }
        byWindow.forEach((window, rows) ->
                input.computeIfAbsent(window, _ -> new ArrayList<>()).add(rows));
        return new Logged(submission.fingerprint(), verdict);
    }

    private synchronized List<Rows> inputOf(long window) {
        if (window < 0 || window >= firstOpen) {
            throw new EngineException(Reason.NOT_PUBLISHED, "Window " + window + " is not published");
        }
        if (window < Math.max(0, firstOpen - settings.keptWindows())) {
            throw new EngineException(Reason.NO_LONGER_KEPT, "Window " + window + " is no longer kept");
        }
        return input.getOrDefault(window, List.of());
    }
}
