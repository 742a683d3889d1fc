package dev.windlass.engine.worker;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.exchange.Exchange;
import dev.windlass.engine.exchange.Frame;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.loop.Threads;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's work on windows during one epoch. A new plan cancels it, and its successor undoes what it left. */
final class Attempt {
    private static final Logger LOG = LoggerFactory.getLogger(Attempt.class);

    private final NodeContext node;
    private final Plan plan;
    private final List<Partition> partitions;
    private final Signal changed;
    private final Runnable onChange;
    private final Scope scope;
    private final Exchange exchange;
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
     * @param soleAttempt held while it runs, because a cancelled predecessor may still be inside a step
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
        scope.spawnComputing(() -> soleAttempt.hold(this::run));
    }

    void direct(@Nullable Batch batch) {
        directed = partitions.isEmpty() ? null : batch;
        if (batch == null) {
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

    Report.Looping report() {
        return new Report.Looping(ready, activity.get(), exchange.isWaiting(), failure, finished);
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
            changed.await(() -> partitions.stream().allMatch(Attempt::isRestored));
            List<StateLog> logs = partitions.stream()
                    .map(partition -> partition.state().orElseThrow())
                    .toList();
            node.fibers().compute(1, () -> logs.forEach(log -> log.rollBackTo(plan.base())));
            partitions.forEach(partition -> partition
                    .preparer()
                    .goOnFrom(plan.base(), partition.state().orElseThrow().marks()));
            ready = true;
            while (true) {
                activity = () -> "";
                onChange.run();
                changed.await(() -> isDamaged() || (directed != null && directed.number() > lastBatch));
                if (isDamaged()) {
                    throw EngineException.unavailable("A local copy on node " + node.id() + " is damaged");
                }
                Batch batch = Objects.requireNonNull(directed);
                lastBatch = batch.number();
                finished = runBatch(batch);
            }
        } catch (EngineException | UncheckedIOException e) {
            fail(e);
        } finally {
            // The activity refers to the loop, and so to all of its memory.
            activity = () -> "";
            exchange.close();
        }
    }

    private Report.Finished runBatch(Batch batch) {
        BatchRun run = new BatchRun(node, plan, exchange, threads, partitions, batch);
        activity = run::activity;
        return run.run();
    }

    private void fail(RuntimeException cause) {
        failure = Report.Failure.of(cause);
        LOG.warn("The attempt in epoch {} has failed: {}", plan.epoch(), failure.message(), cause.getCause());
        scope.cancel();
        onChange.run();
    }

    /** The next plan has such a partition restored again. */
    private boolean isDamaged() {
        return partitions.stream().anyMatch(Partition::isDamaged);
    }

    private static boolean isRestored(Partition partition) {
        return partition.input().isPresent() && partition.state().isPresent();
    }
}
