package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.workload.TaggedRings;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Looks accounts up in many windows at once, as for training, while windows expire and nodes fail. There are enough nodes for tours and relays. */
class PastLookupsTest {
    private static final int WINDOWS = 14;

    private int answered;
    private boolean done;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void eachAnswerIsExactForItsOwnWindow(long seed) {
        Scenario s = new Scenario(seed);
        s.nodes = 17;
        s.partitions = 20;
        s.keptWindows = 5;
        s.workload = new TaggedRings(60, 8, /* walking= */ 16);
        s.run(() -> {
            var reading = s.world.fork(() -> {
                while (!done) {
                    long shown = Math.max(0, s.clients.reader().shown());
                    List<Long> windows = s.world
                            .random()
                            .longs(4, Math.max(0, shown - 6), shown + 3)
                            .boxed()
                            .toList();
                    answered += s.clients.reader().eachOf(s.cluster.anyNode(), windows) ? 1 : 0;
                    s.world.sleep(100);
                }
            });
            for (int window = 0; window < WINDOWS; window++) {
                s.submit(window, 5);
                if (window % 3 == 1) {
                    s.clients.awaitHealth();
                    strike(s);
                }
                s.clients.publish(window);
                s.world.sleep(300);
            }
            done = true;
            s.await("end the reads", reading::isDone);

            assertThat(answered).isGreaterThan(3 * WINDOWS);
        });
    }

    private static void strike(Scenario s) {
        var victim = s.cluster.process(s.cluster.anyNode());
        if (s.world.chance(0.5)) {
            s.crash(victim, 3_000);
        } else {
            victim.pause();
            s.world.after(3_000_000, victim::resume);
        }
    }
}
