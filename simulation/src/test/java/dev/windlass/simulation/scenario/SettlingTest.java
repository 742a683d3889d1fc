package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.Tuning;
import dev.windlass.engine.calls.ClusterStatus;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The cluster is fully replicated only after its handovers, so nothing but a fault may keep those from ending. */
class SettlingTest {
    private final Scenario s = new Scenario(1);

    enum Obstacle {
        NO_STANDBYS,
        STANDBYS_ON_DISK,
        CANCELLED_JOB,
        FAILING_JOB,
        HELD_WINDOW,
        NO_ROOM_FOR_COPIES
    }

    @ParameterizedTest
    @EnumSource
    void aNodeThatReturnsGetsItsPartitions(Obstacle obstacle) {
        s.tuning = switch (obstacle) {
            case NO_STANDBYS -> s.tuning.withStandbys(Tuning.Standbys.NONE);
            case STANDBYS_ON_DISK -> s.tuning.withStandbys(Tuning.Standbys.ON_DISK);
            default -> s.tuning;
        };
        s.run(() -> {
            s.submit(0, 500);
            s.clients.publish(0);
            s.submit(1, 50);
            switch (obstacle) {
                case CANCELLED_JOB -> s.clients.writer().setCancelled(true);
                case FAILING_JOB ->
                    s.probe.superstep = (_, _) -> {
                        throw new IllegalStateException("fails");
                    };
                case HELD_WINDOW -> s.clients.writer().hold("source", s.windowMillis, Duration.ofMinutes(5));
                case NO_ROOM_FOR_COPIES -> {
                    long used = s.cluster.site().ledgers().bytesOn(4)
                            + s.cluster.site().disk(4).bytes();
                    s.cluster.site().setDiskBytes(4, used + 1_000);
                }
                default -> {}
            }
            s.close(1);

            s.crash(s.cluster.process(4), 10_000);
            s.world.sleep(10_000);

            s.await("be fully replicated", () -> s.clients.status().fullyReplicated());
            assertThat(s.clients.status().nodes())
                    .extracting(ClusterStatus.NodeStatus::partitions)
                    .containsOnly(s.partitions / s.nodes);
        });
    }
}
