package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.ClockMode;
import dev.windlass.simulation.workload.Components;
import dev.windlass.simulation.workload.Sums;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A window gets a record that is queued behind more later input than the budget of memory allows. */
class BehindMoreThanFitsTest {
    private final Scenario s = new Scenario(1);

    /** The sender shows the held window's last record only after the later ones, which have room only after its close. */
    @Test
    void aHeldWindowWhoseLastRecordIsBehindMoreThanFitsGetsIt() {
        s.nodes = 1;
        s.partitions = 1;
        s.workload = new Sums(40, 1, 2, false);
        s.run(() -> {
            s.cluster.setPageBytes(300_000);
            s.crash(s.cluster.process(0), 100);
            s.clients.writer().sayHolding(0L);
            AtomicBoolean sent = new AtomicBoolean();
            s.world.start(() -> {
                IntStream.range(0, 60).forEach(batch -> s.submit(1 + batch % 6, 100));
                s.submit(0, 1);
                sent.set(true);
            });
            s.world.sleep(120_000);

            assertThat(sent.get()).as("the held window's last record is sent").isTrue();
            s.clients.publish(6);
            s.clients.verify(7);
        });
    }

    /** Each batch of a shuffled file has records for the held window, and far more for later ones. */
    @Test
    void aShuffledFileThatCountsAsManyTimesThePagesGetsIn() {
        s.nodes = 3;
        s.partitions = 3;
        s.futureWindows = 100;
        s.workload = new Components(ComponentsJob.DEFAULT, 300);
        s.run(() -> {
            s.cluster.setPageBytes(300_000);
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
            s.clients.writer().sayHolding(0L);
            long[] times = LongStream.range(0, 200)
                    .map(record -> record % 20 * s.windowMillis)
                    .toArray();

            s.clients.expect(
                    "send the file",
                    () -> IntStream.range(0, 200)
                            .forEach(_ -> s.clients.writer().submitAt(times)));

            s.clients.publish(19);
            s.clients.verify(2);
        });
    }

    /** Only the window's close makes room for the rest of the burst, and the record is sent only after that. */
    @Test
    void aRecordQueuedBehindMoreThanFitsInMemoryIsNotLate() {
        s.nodes = 3;
        s.clock = ClockMode.WALL;
        s.workload = new Sums(40, 1, 2, false);
        s.windowMillis = 60_000;
        s.grace = Duration.ofSeconds(5);
        s.run(() -> {
            s.cluster.setPageBytes(600_000);
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
            long now = s.clients.watermark().now();
            long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now) + 1);
            s.world.sleep(end - now);
            for (int batch = 0; batch < 55; batch++) {
                s.submit(s.cluster.settings().windowOf(end), 250);
            }

            assertThat(s.clients.writer().submitAt(end - 1).accepts(end - 1))
                    .as("the queued record is accepted")
                    .isTrue();
        });
    }
}
