package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.workload.Sums;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that gets a page from neither its memory nor its disk does not end, and its job is not blamed. */
class OutOfPagesTest {
    private static final int LAST_WINDOW = 4;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void otherNodesTakeOver(long seed) {
        Scenario s = new Scenario(seed);
        withWaitingInput(s, () -> {
            s.cluster.site().setOutOfPages(1, true);

            s.clients.publish(LAST_WINDOW);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void windowsWaitWhileNoNodeHasRoom(long seed) {
        Scenario s = new Scenario(seed);
        withWaitingInput(s, () -> {
            s.cluster.nodes().forEach(node -> s.cluster.site().setOutOfPages(node, true));
            s.close(LAST_WINDOW);
            List<String> blockers = new ArrayList<>();
            for (int look = 0; look < 300; look++) {
                s.world.sleep(200);
                blockers.add(String.valueOf(s.clients.status().blockedBy()));
            }
            assertThat(blockers)
                    .anyMatch(blocker -> blocker.contains("The disk is full"))
                    .noneMatch(blocker -> blocker.contains("failed in"));

            s.cluster.nodes().forEach(node -> s.cluster.site().setOutOfPages(node, false));
            s.clients.publish(LAST_WINDOW);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aNodeStartsAlthoughItCannotLoadItsImages(long seed) {
        Scenario s = new Scenario(seed);
        s.tuning = s.tuning.withSegmentBytes(16 << 10);
        withWaitingInput(s, () -> {
            s.clients.publish(LAST_WINDOW);
            s.world.sleep(20_000);
            s.cluster.nodes().forEach(s.cluster::crash);
            s.cluster.site().setOutOfPages(1, true);
            s.cluster.nodes().forEach(s.cluster::start);
            s.world.sleep(5_000);

            s.cluster.site().setOutOfPages(1, false);
            s.clients.awaitHealth();
        });
    }

    private static void withWaitingInput(Scenario s, Runnable script) {
        s.workload = new Sums(40_000, 1, 1, false);
        s.run(() -> {
            s.submit(0, 100);
            s.clients.publish(0);
            for (int window = 1; window <= LAST_WINDOW; window++) {
                s.submit(window, 5_000);
            }
            script.run();
            s.clients.verify(1);
        });
    }
}
