package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.simulation.workload.Components;
import org.junit.jupiter.api.Test;

/** The voters hold every kept window's commit in their heaps, and a day of seconds must leave room on the smallest node. */
class KeptWindowsMetadataTest {
    private static final int WINDOWS = 640;

    @Test
    void aKeptWindowTakesFewBytesAndIsStillDescribedAfterARestart() {
        Scenario s = new Scenario(1);
        s.nodes = 3;
        s.partitions = 3;
        s.workload = new Components(ComponentsJob.DEFAULT, Integer.MAX_VALUE);
        s.run(() -> {
            s.submit(0, 10);
            s.clients.publish(0);
            long before = s.cluster.site().metadata().bytes();

            for (int window = 1; window <= WINDOWS; window++) {
                s.submit(window, 10);
                s.clients.publish(window);
            }

            assertThat((s.cluster.site().metadata().bytes() - before) / WINDOWS).isLessThan(25);
            s.cluster.nodes().forEach(s.cluster::crash);
            s.cluster.nodes().forEach(s.cluster::start);
            s.clients.readWhole(1);
            s.clients.readWhole(WINDOWS / 2);
        });
    }
}
