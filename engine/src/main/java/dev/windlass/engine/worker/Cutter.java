package dev.windlass.engine.worker;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.loop.CutPart;
import dev.windlass.engine.loop.LoopMemory;
import dev.windlass.engine.loop.Tally;
import dev.windlass.engine.loop.WindowLoop;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.CoordinatorCalls;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the loop of one pass between supersteps once it has run for long, and resumes it from there. The saved loop is
 * called a <em>cut</em>.
 *
 * <p>Any member may ask for a cut, on a barrier, and then all write theirs before the next superstep. Passing the next
 * barrier proves that all have, and the owner of partition 0 then has the coordinator record it. So a member that
 * writes a cut knows that the last but one is recorded, and keeps only these three.
 *
 * <p>A member that has no room for its part says so on that next barrier. The cut is then not recorded, and the pass
 * makes no other. The room may be on the heap or on the disks. When the disks run out, {@link StateLog#tidy} also drops
 * the stored cuts, even the recorded one. An attempt that misses a part of its cut fails, and the next one starts the
 * window again.
 */
final class Cutter {
    private static final Logger LOG = LoggerFactory.getLogger(Cutter.class);

    /** The least time before a loop is saved. One that ends sooner is cheaper to run again than to save. */
    private static final long MIN_INTERVAL_MILLIS = 5_000;

    /**
     * About what saving one partition's loop costs the voters, who serve all partitions. It gives the first guess at
     * how long saving takes.
     */
    private static final long MILLIS_PER_PARTITION = 3;

    /**
     * A loop runs this many times as long as saving it took before it is saved again, which keeps saving under a tenth
     * of its time.
     */
    private static final int INTERVAL_PER_CUT_MILLI = 10;

    private static final int KEPT_CUTS = 3;

    private final NodeContext node;
    private final Plan plan;
    private final long window;
    private final int pass;
    private final WindowLoop loop;
    private final Map<WindowLoop.Share, StateLog> logs;
    private final Deque<Attachment.Cut> lineage = new ArrayDeque<>();
    private CoordinatorCalls.@Nullable RecordCut unrecorded;
    private long dueAt;
    private int lastCutBarriers;
    private boolean isSaving;
    private boolean failed;
    private boolean failedOnScarceDisks;

    Cutter(NodeContext node, Plan plan, Batch batch, WindowLoop loop, Map<WindowLoop.Share, StateLog> logs) {
        this.node = node;
        this.plan = plan;
        this.window = loop.window();
        this.pass = batch.pass();
        this.loop = loop;
        this.logs = logs;
        this.dueAt = firstDueAt();
    }

    /** Tells whether the plan has a saved loop from which a batch's first pass resumes. */
    static boolean resumes(Plan plan, Batch batch) {
        Attachment.Cut cut = plan.resume();
        return cut != null
                && cut.window() == batch.windows()[0]
                && batch.pass() == plan.base().passesOver(cut.window());
    }

    /**
     * Restores the loop from the save that the plan names, apart from the input that is in the log. This node may have
     * more partitions than it saved.
     */
    void resume(LoopMemory memory) {
        Attachment.Cut cut = Objects.requireNonNull(plan.resume());
        node.fibers()
                .forEach(
                        logs.entrySet(),
                        entry -> entry.getValue().readCut(cut, memory, part -> loop.restore(entry.getKey(), part)));
        lineage.add(cut);
        lastCutBarriers = cut.barriers();
        dueAt = firstDueAt();
    }

    /** Tells whether this member asks for the loop to be saved at the coming barrier. */
    boolean isDue() {
        return node.fibers().now() >= dueAt
                || loop.position().barriers() + 1 - lastCutBarriers
                        >= node.tuning().cutEverySupersteps();
    }

    boolean isSaving() {
        return isSaving;
    }

    /** Tells whether this member has had no room to save the loop. */
    boolean hasFailed() {
        return failed;
    }

    /**
     * After a barrier, has the last save recorded by the coordinator, and saves the loop again if a member has asked
     * for that.
     */
    void afterBarrier(Tally total) {
        if (failed || total.cutFailed()) {
            return;
        }
        List<Runnable> writes = new ArrayList<>();
        if (unrecorded != null && plan.owners()[0] == node.id()) {
            CoordinatorCalls.RecordCut request = unrecorded;
            writes.add(() -> node.fibers().retry(() -> node.router().callCoordinator(request), _ -> {}));
        }
        unrecorded = null;
        if (total.cutWanted() && loop.canCut()) {
            writes.add(() -> cut(total.usedCache()));
        }
        // Record the last save and write the next side by side. Both need only end before the next barrier.
        isSaving = true;
        node.fibers().forEach(writes, Runnable::run);
        isSaving = false;
    }

    private void cut(boolean usedCache) {
        long start = node.fibers().now();
        Attachment.Cut cut =
                new Attachment.Cut(plan.epoch(), window, loop.position().barriers());
        if (node.view().isOutOfDisk()) {
            giveUp(cut, "The disks have");
            return;
        }
        lineage.add(cut);
        if (lineage.size() > KEPT_CUTS) {
            lineage.remove();
        }
        LoopMemory memory = LoopMemory.besideLoops(node.memory());
        try (memory) {
            save(cut, new Encodings(node, memory));
        } catch (EngineException e) {
            if (!memory.hasRefused() && !(failedOnScarceDisks && e.reason() != EngineException.Reason.JOB_FAILED)) {
                throw e;
            }
            giveUp(cut, memory.hasRefused() ? "The heap has" : "The disks have");
            return;
        }
        unrecorded =
                new CoordinatorCalls.RecordCut(cut, pass, node.catalog().job().build(), usedCache);
        lastCutBarriers = cut.barriers();
        long end = node.fibers().now();
        dueAt = end + intervalAfter(end - start);
    }

    /**
     * Stops saving this pass for lack of room. It also deletes any save of the same name from an earlier pass, which
     * must not be taken for this one.
     */
    private void giveUp(Attachment.Cut cut, String whatIsFull) {
        LOG.warn("{} no room to save window {}, so a failure would start its pass again", whatIsFull, window);
        failed = true;
        lineage.remove(cut);
        node.fibers().forEach(logs.values(), log -> log.dropCutsExcept(lineage));
    }

    private void save(Attachment.Cut cut, Encodings encodings) {
        IdentityHashMap<WindowLoop.Share, Long> bytes = new IdentityHashMap<>();
        if (node.memory().guard().isPresent()) {
            node.fibers()
                    .compute(1, () -> logs.keySet().forEach(share -> bytes.put(share, loop.largestPartBytes(share))));
        }
        encodings.forEach(logs.entrySet(), entry -> bytes.getOrDefault(entry.getKey(), 0L), entry -> {
            List<Supplier<CutPart>> parts = node.fibers().compute(() -> loop.save(entry.getKey()));
            node.fibers()
                    .retry(
                            () -> {
                                entry.getValue().saveCut(cut, parts, lineage, encodings);
                                return cut;
                            },
                            failure -> {
                                failedOnScarceDisks |= node.view().isDiskScarce();
                                if (failure.reason() == EngineException.Reason.JOB_FAILED || failedOnScarceDisks) {
                                    throw failure;
                                }
                            });
        });
    }

    private long firstDueAt() {
        return node.fibers().now() + intervalAfter(MILLIS_PER_PARTITION * plan.owners().length);
    }

    private static long intervalAfter(long cutMillis) {
        return Math.max(MIN_INTERVAL_MILLIS, INTERVAL_PER_CUT_MILLI * cutMillis);
    }
}
