package dev.windlass.engine.worker;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.exchange.Barrier;
import dev.windlass.engine.exchange.Exchange;
import dev.windlass.engine.exchange.Frame;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.loop.Mail;
import dev.windlass.engine.loop.PartitionLoop;
import dev.windlass.engine.loop.Tally;
import dev.windlass.engine.loop.Threads;
import dev.windlass.engine.loop.WindowLoop;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.state.WindowChanges;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
    private String failure = "";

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
        if (frame.epoch() != plan.epoch() || !failure.isEmpty()) {
            throw EngineException.unavailable("Node " + node.id() + " is not running epoch " + frame.epoch());
        }
        try {
            exchange.receive(frame);
        } catch (UncheckedIOException e) {
            fail(e);
            throw EngineException.unavailable(failure);
        }
    }

    Report.Looping report() {
        return new Report.Looping(ready, activity.get(), failure, finished);
    }

    void cancel() {
        scope.cancel();
    }

    private void run() {
        try {
            partitions.forEach(Partition::restartPasses);
            activity = () -> "restoring "
                    + partitions.stream()
                            .filter(partition -> !isRestored(partition))
                            .count() + " partitions";
            changed.await(() -> partitions.stream().allMatch(Attempt::isRestored));
            List<StateLog> logs = partitions.stream()
                    .map(partition -> partition.state().orElseThrow())
                    .toList();
            node.fibers().compute(1, () -> logs.forEach(log -> log.rollBackTo(plan.base())));
            ready = true;
            while (true) {
                activity = () -> "";
                onChange.run();
                changed.await(() -> directed != null && directed.number() > lastBatch);
                Batch batch = Objects.requireNonNull(directed);
                lastBatch = batch.number();
                finished = runBatch(batch, logs);
            }
        } catch (EngineException | UncheckedIOException e) {
            fail(e);
        } finally {
            // The activity refers to the loop, and so to all of its memory.
            activity = () -> "";
            exchange.close();
        }
    }

    private Report.Finished runBatch(Batch batch, List<StateLog> logs) {
        List<Report.Result> results = new ArrayList<>();
        List<List<WindowChanges>> changes =
                logs.stream().<List<WindowChanges>>map(_ -> new ArrayList<>()).toList();
        for (long window : batch.windows()) {
            Map<WindowLoop.Share, StateLog> shares = new LinkedHashMap<>();
            for (int index = 0; index < logs.size(); index++) {
                shares.put(partitions.get(index).share(window), logs.get(index));
            }
            long records = shares.keySet().stream()
                    .flatMap(share -> share.input().stream())
                    .mapToLong(Rows::size)
                    .sum();
            WindowLoop loop = runLoop(batch, window, shares);
            List<PartitionLoop.Outcome> outcomes = loop.finish();
            long[] totals = node.catalog().identities();
            for (int index = 0; index < outcomes.size(); index++) {
                changes.get(index).add(outcomes.get(index).changes());
                totals = node.catalog().fold(totals, outcomes.get(index).totals());
            }
            results.add(new Report.Result(loop.position().barriers(), records, totals));
        }
        activity = () -> "syncing the changes of window " + batch.windows()[0];
        node.fibers().forEach(IntStream.range(0, logs.size()).boxed().toList(), index -> {
            StateLog log = logs.get(index);
            node.fibers()
                    .compute(() -> log.encode(batch, changes.get(index)))
                    .ifPresent(record -> node.fibers().await(log.append(batch, record)));
        });
        return new Report.Finished(batch.number(), results);
    }

    private WindowLoop runLoop(Batch batch, long window, Map<WindowLoop.Share, StateLog> shares) {
        var limits = new WindowLoop.Limits(
                node.settings().partitions(), node.settings().maxSupersteps(), exchange.bufferBytes());
        Mail feedback = exchange.mail(new Barrier(window, batch.pass(), -1));
        WindowLoop loop =
                new WindowLoop(node.catalog(), limits, threads, window, List.copyOf(shares.keySet()), feedback);
        activity = () -> ("in superstep " + loop.position().barriers() + " of window " + window + " "
                        + exchange.waitingFor())
                .strip();
        Cutter cutter = new Cutter(node, plan, window, loop, shares);
        cutter.resume();
        while (!loop.ended()) {
            Barrier barrier = new Barrier(window, batch.pass(), loop.position().barriers());
            Mail mail = exchange.mail(barrier);
            Tally own = loop.superstep(mail).withCutWanted(batch.mayCut(window) && cutter.isDue());
            Tally total = exchange.pass(barrier, own);
            loop.advance(total, mail);
            cutter.afterBarrier(total);
        }
        return loop;
    }

    private void fail(RuntimeException cause) {
        failure = String.valueOf(cause.getMessage());
        LOG.warn("The attempt in epoch {} has failed: {}", plan.epoch(), failure, cause.getCause());
        scope.cancel();
        onChange.run();
    }

    private static boolean isRestored(Partition partition) {
        return partition.input().isPresent() && partition.state().isPresent();
    }
}
