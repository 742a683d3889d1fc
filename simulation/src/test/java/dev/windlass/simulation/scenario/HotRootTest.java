package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.Tuning;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.workload.Components;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HotRootTest {
    private static final int NODES = 20;
    private static final int ACCOUNTS = 5_000;

    /** Each node in turn sleeps through the first lookups of a window. What it then has to answer shows what was sent to it. */
    @Test
    void theGiantsRootGetsNoMoreThanAnyNodeWhileItIsSlow() {
        Scenario s = new Scenario(1);
        s.nodes = NODES;
        s.partitions = NODES;
        s.tuning = s.tuning.withStandbys(Tuning.Standbys.NONE);
        s.workload = new Components(ComponentsJob.CONTRACTION, ACCOUNTS);
        s.run(() -> {
            s.submit(0, 2 * ACCOUNTS);
            SmallLookups lookups = new SmallLookups(s, ACCOUNTS);
            int[] answers = new int[NODES];
            for (int node = 0; node < NODES; node++) {
                s.clients.publish(node);
                s.world.sleep(1_500);
                answers[node] = answersAfterSleep(s, node, lookups);
            }
            Arrays.sort(answers);

            assertThat(answers[NODES - 1]).isLessThan(2 * answers[NODES / 2]);
            lookups.excuseRefusals();
            var _ = lookups.checkAndGetLongestMillis();
        });
    }

    private static int answersAfterSleep(Scenario s, int sleeper, SmallLookups lookups) {
        s.cluster.process(sleeper).pause();
        for (int turn = 0; turn < 25; turn++) {
            s.cluster.nodes().stream().filter(node -> node != sleeper).forEach(lookups::startOn);
            s.world.sleep(20);
        }
        int[] frames = {0};
        s.meter().set((operation, process) -> {
            boolean isFrame = operation == Operation.CONTROL_FRAME || operation == Operation.BULK_FRAME;
            frames[0] += isFrame && process.node() == sleeper ? 1 : 0;
            return false;
        });
        s.cluster.process(sleeper).resume();
        s.world.sleep(100);
        return frames[0];
    }
}
