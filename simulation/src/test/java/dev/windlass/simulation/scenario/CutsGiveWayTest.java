package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.budget.Room;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.node.Node;
import dev.windlass.engine.protocol.CoordinatorCalls;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.workload.Relay;
import dev.windlass.simulation.workload.Sums;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cut can be computed again, so its room on the disks goes to the window. */
class CutsGiveWayTest {
    private static final int CUT_EVERY = 5;
    private static final int AFTER_TWO_CUTS = 2 * CUT_EVERY + 3;
    private static final int ROUNDS = 42;
    private static final long PLENTY = 1 << 30;

    private final Scenario s = new Scenario(1);
    private final List<Integer> steps = new ArrayList<>();
    private long bytesWithoutCuts;
    private long bytesWithCuts;

    CutsGiveWayTest() {
        s.nodes = 3;
        s.workload = new Sums(2_000, ROUNDS, 20, false);
        s.tuning = s.tuning.withCutEverySupersteps(CUT_EVERY);
    }

    @Test
    void aWindowIsPublishedThoughItsCutsLeaveNoRoomForTheNext() {
        at(AFTER_TWO_CUTS, () -> limitDisks(usedBytes()));

        runWindow();

        assertThat(steps).doesNotHaveDuplicates();
    }

    @Test
    void aWindowIsPublishedThoughItsCutsLeaveNoRoomForItsChanges() {
        at(ROUNDS, () -> limitDisks(usedBytes() / 4));

        runWindow();

        assertThat(steps).doesNotHaveDuplicates();
    }

    @Test
    void aWindowIsPublishedThoughNotEvenOneCutFits() {
        at(AFTER_TWO_CUTS, () -> limitDisks(bytesWithoutCuts + (usedBytes() - bytesWithoutCuts) / 3));

        runWindow();

        assertThat(steps).doesNotHaveDuplicates();
    }

    @Test
    void aLoopWhoseRecordedCutWasDroppedStartsAgainAfterAKill() {
        at(AFTER_TWO_CUTS, () -> limitDisks(bytesWithoutCuts));
        s.world.start(() -> {
            while (!steps.contains(AFTER_TWO_CUTS) || usedBytes() > bytesWithCuts / 10) {
                s.world.sleep(1);
            }
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 3_000));
            limitDisks(PLENTY);
        });

        runWindow();

        assertThat(steps).filteredOn(step -> step == 0).hasSize(2);
        assertThat(s.world.runLog().linesWith("does not hold Cut")).isNotEmpty();
    }

    /** A member of 0.3.0 does not hear that a cut was given up, and has it recorded. The test does that in its place. */
    @Test
    void aCutOfAnEarlierPassIsNotTakenForOneThatWasGivenUp() {
        int cutAt = 100;
        int lastStep = 2 * cutAt - 10;
        s.partitions = 3;
        s.workload = new Relay(30, lastStep);
        s.tuning = s.tuning.withCutEverySupersteps(cutAt).withPassRecordsPerNode(1);
        s.probe.superstep = (place, step) -> {
            if (place.pass() == 1 && place.partition() == 0) {
                if (step.number() == cutAt - 1 && !steps.contains(cutAt - 1)) {
                    failNextAppend();
                }
                steps.add(step.number());
            }
        };

        s.run(() -> {
            s.submit(0, 20_000);
            s.world.sleep(10_000);
            for (long bytes = 10 * usedBytes();
                    status().reserves().rooms().stream().noneMatch(Room::deservesWarning);
                    bytes -= bytes / 30) {
                limitDisks(bytes);
                s.world.sleep(1_000);
            }
            long epoch = status().epoch();
            s.submit(0, 3);
            s.close(0);
            s.await("pass the cut", () -> steps.contains(cutAt + 1));
            recordCut(new Attachment.Cut(epoch, 0, cutAt), 1);
            assertThat(steps).doesNotContain(lastStep);
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 3_000));
            limitDisks(PLENTY);
            s.clients.publish(0);
            s.clients.verify(1);
        });

        assertThat(s.world.runLog().linesWith("no room to save window 0")).isNotEmpty();
        assertThat(s.world.runLog().linesWith("does not hold Cut")).isNotEmpty();
    }

    private void failNextAppend() {
        s.meter().set((operation, process) -> {
            if (operation == Operation.LEDGER_APPEND) {
                s.cluster.site().ledgers().sealLedgersOn(process.node());
            }
            return operation == Operation.LEDGER_APPEND;
        });
    }

    private void recordCut(Attachment.Cut cut, int pass) {
        try {
            Field field = Node.class.getDeclaredField("context");
            field.setAccessible(true);
            NodeContext node = (NodeContext) field.get(s.cluster.engine(0));
            var request =
                    new CoordinatorCalls.RecordCut(cut, pass, s.cluster.plan().build(), false);
            node.fibers().enter(() -> node.router().callCoordinator(request));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("The node has no context", e);
        }
    }

    private ClusterStatus status() {
        return s.clients.status();
    }

    private void at(int superstep, Runnable action) {
        s.probe.superstep = (place, step) -> {
            if (place.stage() == Scenario.SUMS_LOOP && place.partition() == 0) {
                if (steps.isEmpty()) {
                    bytesWithoutCuts = usedBytes();
                }
                if (step.number() == superstep && !steps.contains(superstep)) {
                    bytesWithCuts = usedBytes();
                    action.run();
                }
                steps.add(step.number());
            }
        };
    }

    private void runWindow() {
        s.run(() -> {
            s.submit(0, 500);
            s.close(0);
            s.clients.verify(1);
        });
    }

    private long usedBytes() {
        return s.cluster.site().ledgers().bytes();
    }

    private void limitDisks(long bytes) {
        s.cluster.nodes().forEach(node -> s.cluster.site().setDiskBytes(node, bytes));
    }
}
