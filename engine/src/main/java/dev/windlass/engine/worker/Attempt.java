package dev.windlass.engine.worker;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.exchange.Exchange;
import dev.windlass.engine.exchange.Frame;
import dev.windlass.engine.exchange.MissingFrame;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.loop.Threads;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Progress;
import dev.windlass.engine.protocol.Report;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's work on windows during one epoch. A new plan cancels it, and its successor undoes what it left. */
final class Attempt {
    private static final Logger LOG = LoggerFactory.getLogger(Attempt.class);

    /**
     * How long a pass waits for its window's close. The coordinator may fail before it has stored that, and the next may keep the
     * window open for any time, so the pass then runs as an early one.
     */
    private static final long CLOSE_MILLIS = 1_000;

    private final NodeContext node;
    private final Plan plan;
    private final List<Partition> partitions;
    private final Signal changed;
    private final Runnable onChange;
    private final Scope scope;
    private final Exchange exchange;
    private final BarrierWaits waits = new BarrierWaits();
    private final Threads threads;
    private @Nullable Batch directed;
    private Report.@Nullable Finished finished;
    private long lastBatch;
    private boolean ready;
    private Supplier<String> activity = () -> "stopping the previous attempt";
    private Report.@Nullable Failure failure;

    /**
     * Starts an attempt.
     *
     * @param soleAttempt held while it runs, because a cancelled predecessor may still be inside a superstep
     * @param changed raised when a partition has been restored
     */
    Attempt(
            NodeContext node,
            Plan plan,
            List<Partition> partitions,
            Threads threads,
            Permits soleAttempt,
            Signal changed,
            Runnable onChange) {
        this.node = node;
        this.plan = plan;
        this.partitions = partitions;
        this.changed = changed;
        this.onChange = onChange;
        this.scope = node.fibers().newScope();
        this.exchange = new Exchange(node, plan, scope);
        this.threads = threads;
        var _ = exchange.scratchFailure().thenAccept(cause -> node.fibers().runInTurn(() -> fail(cause)));
        scope.spawnComputing(() -> soleAttempt.hold(this::run));
    }

    /**
     * Takes in the batch that a directive names. If it names none, the last batch's results are kept until they are
     * recorded, since a new coordinator needs to hear of them.
     */
    void direct(@Nullable Batch batch, Progress progress) {
        if (batch != null) {
            directed = batch;
        } else if (directed != null && directed.isRecordedIn(progress)) {
            if (finished != null && finished.batch() == directed.number()) {
                exchange.freePassedMail();
            }
            finished = null;
        }
    }

    void receive(Frame frame) {
        if (frame.epoch() != plan.epoch() || failure != null) {
            throw EngineException.unavailable("Node " + node.id() + " is not running epoch " + frame.epoch());
        }
        try {
            exchange.receive(frame);
        } catch (UncheckedIOException e) {
            fail(e);
            throw EngineException.unavailable(String.valueOf(e.getMessage()));
        }
    }

    void noteMissing(int asker, MissingFrame missing) {
        exchange.noteMissing(asker, missing);
    }

    /**
     * Reports this attempt. If a partition has a damaged file, only that is reported, since damage can surface as any
     * failure, even one of the job.
     */
    Report.Looping report() {
        int[] damaged = damagedPartitions();
        return new Report.Looping(
                ready,
                partitions.stream()
                        .flatMap(partition -> partition.damage().stream())
                        .map(problem -> "waiting to restore a partition: " + problem)
                        .findFirst()
                        .orElseGet(activity),
                exchange.isWaiting(),
                damaged.length == 0 ? failure : null,
                damaged,
                directed,
                finished);
    }

    void cancel() {
        scope.cancel();
    }

    private void run() {
        try {

            activity = () -> "restoring "
                    + partitions.stream()
                            .filter(partition -> !isRestored(partition))
                            .count() + " partitions";
            rollBack();
            changed.await(() -> partitions.stream().allMatch(Attempt::isRestored));
            partitions.forEach(partition -> partition
                    .preparer()
                    .goOnFrom(plan.base(), partition.state().orElseThrow().marks()));
            ready = true;
            while (true) {
                activity = () -> "";
                onChange.run();
                changed.await(() -> directed != null && directed.number() > lastBatch);
                Batch batch = Objects.requireNonNull(directed);
                lastBatch = batch.number();
                finished = runBatch(batch);
            }
        } catch (EngineException | UncheckedIOException e) {
            fail(e);
        } finally {
            // Drop the activity's description, which refers to the loop and would keep all of its memory alive.
            activity = () -> "";
            exchange.close();
        }
    }

    /**
     * Rolls each partition back to the plan's base as soon as it is restored. None waits for the others, because reads
     * of newly published windows wait for the roll-back.
     */
    private void rollBack() {
        List<Partition> left = new ArrayList<>(partitions);
        while (!left.isEmpty()) {
            changed.await(
                    () -> left.stream().anyMatch(partition -> partition.state().isPresent()));
            List<StateLog> logs = left.stream()
                    .flatMap(partition -> partition.state().stream())
                    .toList();
            left.removeIf(partition -> partition.state().isPresent());
            StateLog.rollBack(node, logs, plan);
            onChange.run();
        }
    }

    private Report.Finished runBatch(Batch batch) {
        if (batch.taking() == Batch.Taking.ONCE_SEALED) {
            activity = () -> "waiting for the close of window " + batch.lastWindow();
            changed.await(() -> isSealed(batch.lastWindow()), CLOSE_MILLIS);
        }
        partitions.forEach(partition -> partition.state().orElseThrow().notePassBegun());
        BatchRun run = new BatchRun(node, plan, exchange, waits, threads, partitions, batch);
        activity = run::activity;
        return run.run();
    }

    /**
     * Ends the attempt with a failure. If scratch space has failed, that is reported instead, since it may surface as a
     * failure of the job.
     */
    private void fail(RuntimeException surfaced) {
        if (failure != null) {
            return;
        }
        RuntimeException cause =
                exchange.scratchFailure().isDone() ? exchange.scratchFailure().join() : surfaced;
        failure = Report.Failure.of(cause);
        if (damagedPartitions().length == 0) {
            LOG.warn("The attempt in epoch {} has failed: {}", plan.epoch(), failure.message(), cause.getCause());
        }
        scope.cancel();
        onChange.run();
    }

    private boolean isSealed(long window) {
        return partitions.stream()
                .allMatch(partition -> partition.input().orElseThrow().sealedBelow() > window);
    }

    private int[] damagedPartitions() {
        return partitions.stream()
                .filter(Partition::isDamaged)
                .mapToInt(Partition::number)
                .toArray();
    }

    private static boolean isRestored(Partition partition) {
        return partition.input().isPresent() && partition.state().isPresent();
    }
}
