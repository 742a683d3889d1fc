package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.platform.Site;
import java.util.List;
import org.junit.jupiter.api.Test;

class NearlyFullDisksTest {
    private static final long SMALL_DISK_BYTES = 1_000_000;

    private final Scenario s = new Scenario(1);

    @Test
    void smallDisksKeepRoomForAcceptedInputWhenOneOfThreeLargeOnesIsLost() {
        s.partitions = 5;
        s.tuning = s.tuning.withSegmentBytes(1 << 12);
        s.run(() -> {
            Site site = s.cluster.site();
            List.of(3, 4).forEach(node -> site.setDiskBytes(node, SMALL_DISK_BYTES));
            int window = 0;
            for (; site.ledgers().bytes() < 3 * SMALL_DISK_BYTES; window++) {
                s.submit(window, 500);
                s.clients.publish(window);
                s.world.sleep(500);
            }
            assertThat(List.of(3, 4))
                    .as("nodes with some room left")
                    .noneMatch(node -> site.topology().machine(node).isDiskFull());
            s.submit(window, 100);

            s.cluster.crash(0);

            s.clients.publish(window);
            s.clients.readWhole(window);
        });
    }

    @Test
    void anOwnersSpilledPagesDoNotFillItsDisk() {
        s.partitions = 5;
        s.tuning = s.tuning.withSegmentBytes(1 << 12);
        s.run(() -> {
            long epoch = s.clients.status().epoch();
            s.cluster.site().setDiskBytes(4, SMALL_DISK_BYTES / 5);
            for (int window = 0; window < 80; window++) {
                s.submit(window, 500);
                s.clients.publish(window);
                s.world.sleep(500);
                assertThat(s.cluster.site().topology().machine(4).isDiskFull()).isFalse();
            }

            assertThat(s.clients.status().epoch()).isEqualTo(epoch);
            s.clients.verify(3);
        });
    }
}
