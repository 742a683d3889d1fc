package dev.windlass.engine.worker;

import dev.windlass.api.Rows;
import dev.windlass.engine.exchange.Barrier;
import dev.windlass.engine.exchange.Exchange;
import dev.windlass.engine.loop.Lockstep;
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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This node's part in one batch: runs its windows, side by side as far as the job allows, and syncs their changes. */
final class BatchRun {
    /** Each has its own loop state, and all share the memory for one superstep's messages. */
    private static final int MAX_WINDOWS_AT_ONCE = 16;

    private final NodeContext node;
    private final Plan plan;
    private final Exchange exchange;
    private final List<Partition> partitions;
    private final Batch batch;
    private final Lockstep loops;
    private final Mail firstInbox;
    private final long[] records;
    private final List<Report.Result> results = new ArrayList<>();
    private final List<List<WindowChanges>> changesByPartition;

    /** Saves the batch's first window, until that has finished. */
    private @Nullable Cutter cutter;

    private int started;
    private int barriers;

    /** All partitions must be restored. */
    BatchRun(NodeContext node, Plan plan, Exchange exchange, Threads threads, List<Partition> partitions, Batch batch) {
        this.node = node;
        this.plan = plan;
        this.exchange = exchange;
        this.partitions = partitions;
        this.batch = batch;
        this.loops = new Lockstep(threads, partitions.size());
        this.firstInbox = exchange.mail(barrier(-1));
        this.records = new long[batch.windows().length];
        this.changesByPartition = partitions.stream()
                .<List<WindowChanges>>map(_ -> new ArrayList<>())
                .toList();
    }

    Report.Finished run() {
        int atOnce = node.catalog().job().overlapsWindows() ? MAX_WINDOWS_AT_ONCE : 1;
        while (results.size() < records.length) {
            if (started < records.length && loops.size() < atOnce) {
                startNext();
            } else if (loops.oldest().ended()) {
                finishOldest();
            } else {
                superstep();
            }
        }
        node.fibers().forEach(IntStream.range(0, partitions.size()).boxed().toList(), this::sync);
        return new Report.Finished(batch.number(), results);
    }

    /** Says what the run is doing, in words. */
    String activity() {
        if (results.size() == records.length) {
            return "syncing the changes of window " + batch.windows()[0];
        }
        long window = batch.windows()[results.size()];
        if (started - results.size() > loops.size() || loops.size() == 0) {
            return "finishing window " + window;
        }
        String beside = loops.size() > 1 ? "(with " + (loops.size() - 1) + " more beside it) " : "";
        return ("in superstep " + loops.oldest().position().barriers() + " of window " + window + " " + beside
                        + exchange.waitingFor())
                .strip();
    }

    private void startNext() {
        int index = started++;
        long window = batch.windows()[index];
        Map<WindowLoop.Share, StateLog> shares = new LinkedHashMap<>();
        partitions.forEach(partition ->
                shares.put(partition.share(window), partition.state().orElseThrow()));
        records[index] = shares.keySet().stream()
                .flatMap(share -> share.input().stream())
                .mapToLong(Rows::size)
                .sum();
        var limits = new WindowLoop.Limits(
                node.settings().partitions(), node.settings().maxSupersteps(), exchange.bufferBytes());
        WindowLoop loop =
                new WindowLoop(node.catalog(), limits, window, List.copyOf(shares.keySet()), firstInbox, index);
        loops.add(loop);
        if (index == 0 && batch.mayCut()) {
            cutter = new Cutter(node, plan, window, loop, shares);
            cutter.resume();
        }
    }

    private void superstep() {
        Barrier barrier = barrier(barriers++);
        Mail mail = exchange.mail(barrier);
        Tally own = loops.superstep(mail).withCutWanted(cutter != null && cutter.isDue());
        Tally total = exchange.pass(barrier, own, loops::sum);
        loops.advance(total, mail);
        if (cutter != null) {
            cutter.afterBarrier(total);
        }
    }

    private void finishOldest() {
        cutter = null;
        long window = loops.oldest().window();
        int supersteps = loops.oldest().position().barriers();
        List<PartitionLoop.Outcome> outcomes = loops.finishOldest();
        long[] totals = node.catalog().identities();
        for (int index = 0; index < outcomes.size(); index++) {
            changesByPartition.get(index).add(outcomes.get(index).changes());
            totals = node.catalog().fold(window, totals, outcomes.get(index).totals());
        }
        results.add(new Report.Result(supersteps, records[results.size()], totals));
    }

    private void sync(int index) {
        StateLog log = partitions.get(index).state().orElseThrow();
        node.fibers()
                .compute(() -> log.encode(batch, changesByPartition.get(index)))
                .ifPresent(record -> node.fibers().await(log.append(batch.lastWindow(), record)));
    }

    private Barrier barrier(int number) {
        return new Barrier(batch.windows()[0], batch.pass(), number);
    }
}
