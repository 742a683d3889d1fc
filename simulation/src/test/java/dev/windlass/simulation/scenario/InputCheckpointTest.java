package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.workload.Sums;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InputCheckpointTest {
    private static final int SEGMENT_BYTES = 128 << 10;

    @Test
    void aStartSoonAfterABurstDoesNotReadItsInput() {
        Scenario s = new Scenario(1);
        s.nodes = 1;
        s.partitions = 1;
        s.workload = new Sums(40, 1, 2, false);
        s.tuning = s.tuning.withSegmentBytes(SEGMENT_BYTES);
        s.run(() -> {
            var ledgers = s.cluster.site().ledgers();
            while (ledgers.bytes() < SEGMENT_BYTES / 2) {
                s.clients
                        .writer()
                        .submitAt(LongStream.range(0, 2_000)
                                .map(row -> row % s.windowMillis)
                                .toArray());
            }
            s.clients.publish(0);
            s.world.sleep(6_000);
            long readBefore = ledgers.bytesRead();

            s.crash(s.cluster.process(0), 100);
            s.clients.awaitHealth();

            assertThat(ledgers.bytesRead() - readBefore).isLessThan(SEGMENT_BYTES / 8);
            s.clients.verify(1);
        });
    }
}
