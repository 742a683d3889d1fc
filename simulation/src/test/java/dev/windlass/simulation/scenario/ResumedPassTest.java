package dev.windlass.simulation.scenario;

import dev.windlass.components.ComponentsJob;
import dev.windlass.simulation.workload.Components;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pass over an open window is resumed from its cut, after that window has had more input and a backlog has closed behind it. */
class ResumedPassTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 300, 1_000, 3_000})
    void theRestOfItsWindowIsNotLeftOut(int crashAfterMillis) {
        Scenario s = new Scenario(1);
        s.workload = new Components(ComponentsJob.CONTRACTION, 2_000);
        s.tuning = s.tuning.withPassRecordsPerNode(4).withCutEverySupersteps(1);
        s.run(() -> {
            for (int window = 0; window < 3; window++) {
                s.submit(window, 5);
                s.clients.publish(window);
            }
            int worker = (s.clients.status().coordinator() + 1) % s.nodes;
            s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setJobSlowdown(1_000));
            s.submit(3, 100);
            s.world.sleep(1_500);
            s.submit(3, 5);
            s.submit(4, 5);
            s.close(4);
            s.world.sleep(crashAfterMillis);
            s.crash(s.cluster.process(worker), 5_000);
            s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setJobSlowdown(1));

            s.clients.publish(4);
            s.clients.verify(5);
        });
    }
}
