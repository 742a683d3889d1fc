package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.workload.JoiningLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Paths and histories stay those of Kruskal's algorithm when later passes bring earlier links and nodes fail between them. */
class JoiningLinksTest {
    private static final int WINDOWS = 2;
    private static final int PASSES = 5;
    private static final int LINKS_IN_A_PASS = 60;

    @ParameterizedTest
    @CsvSource({
        "1,16384", "2,16384", "3,16384", "4,16384", "5,16384", "6,16384", "7,0", "8,0", "9,24", "10,24", "11,80",
        "12,80"
    })
    void aNewOwnerReplacesTheHooksOfEarlierPasses(long seed, int remainderEdges) {
        Scenario s = new Scenario(seed);
        s.workload = new JoiningLinks(200, remainderEdges);
        s.tuning = s.tuning.withPassRecordsPerNode(1).withCutEverySupersteps(seed % 2 == 0 ? 2 : 1_000);
        List<Integer> passes = new ArrayList<>();
        s.probe.superstep = (place, _) -> passes.add(place.pass());

        s.run(() -> {
            for (int window = 0; window < WINDOWS; window++) {
                for (int pass = 0; pass < PASSES; pass++) {
                    submitAtRandomTimes(s, window);
                    s.world.sleep(s.world.pick(List.of(20, 60, 600)));
                    if (s.world.chance(0.5)) {
                        s.crash(s.cluster.process(s.world.random().nextInt(s.nodes)), 2_000);
                        s.clients.awaitHealth();
                    }
                }
                s.clients.publish(window);
            }
            s.clients.verify(WINDOWS);
        });

        assertThat(passes).as("passes that met stored hooks").anyMatch(pass -> pass > 0);
    }

    private static void submitAtRandomTimes(Scenario s, long window) {
        s.clients
                .writer()
                .submitAt(LongStream.generate(
                                () -> window * s.windowMillis + s.world.random().nextInt(20))
                        .limit(LINKS_IN_A_PASS)
                        .toArray());
    }
}
