package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.removal.Seen;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.contraction.split.Preparation;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.LinkRows;
import dev.windlass.simulation.workload.RetractedLinks;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A removal that is too large for one repair is exact, whichever of its supersteps a node dies in. */
class PreparedRemovalFaultsTest {
    private static final int RINGS = 40;
    private static final int RING_SIZE = 3;
    private static final int GIANT = 1_000;
    private static final int DOWN_MILLIS = 3_000;

    /** Each repetition kills the node {@code stride} supersteps later in the phase, until the phase ends before the kill. */
    @ParameterizedTest
    @CsvSource({
        "SEARCHING, 29, false, false",
        "SEARCHING, 31, true, true",
        "READING, 5, true, false",
        "READY, 3, false, true",
        "MOVING, 3, false, false",
        "MOVING, 5, true, true"
    })
    void aKillInAnyPhaseChangesNoResult(Preparation.Phase phase, int stride, boolean bySeen, boolean killsAll) {
        int kills = 0;
        while (runsWithKillAt(phase, kills * stride, bySeen, killsAll)) {
            kills++;
        }

        assertThat(kills).isGreaterThan(2);
    }

    private static boolean runsWithKillAt(Preparation.Phase phase, int killedStep, boolean bySeen, boolean killsAll) {
        Scenario s = new Scenario(killedStep);
        s.nodes = 3;
        s.partitions = 3;
        s.tuning = s.tuning.withCutEverySupersteps(killedStep % 2 == 0 ? 4 : 1_000);
        var workload = new RetractedLinks(RINGS * RING_SIZE, 16, Map.of())
                .with(new Effort(Effort.LEAST_SMALL_RING, 1_000, 40).preparing(10, 10_000));
        s.workload = workload;
        int[] steps = {0};
        s.probe.superstep = (place, step) -> {
            if (place.partition() == 0 && Preparation.phase(step) == phase && steps[0]++ == killedStep) {
                if (killsAll) {
                    s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), DOWN_MILLIS));
                } else {
                    s.crash(s.world.runningProcess(), DOWN_MILLIS);
                }
            }
        };
        s.run(() -> {
            s.clients.writer().submit(graph(s));
            RetractionRows names = new RetractionRows();
            if (!bySeen) {
                names.addAccount(AccountId.of(0));
            }
            s.clients.publish(1);
            s.clients
                    .writer()
                    .submitInOrder(workload.retraction(names, bySeen ? Seen.of(0, s.windowMillis, null) : null));
            for (long window = 2; workload.applied() == 0; window++) {
                assertThat(window).isLessThan(30);
                s.submit(window, 6);
                s.clients.publish(window);
                s.clients.readWhole(window);
            }
            s.clients.verify(2);
        });
        return steps[0] > killedStep;
    }

    /** In window 0 a hub gets a link to each of many accounts. In window 1 those accounts form small rings, and one large one. */
    private static Rows graph(Scenario s) {
        Rows links = new Rows(LinkRows.WIDTH);
        IntStream.range(1, RINGS * RING_SIZE).forEach(account -> {
            LinkRows.add(links, 0, account, 0);
            LinkRows.add(links, account, Math.max(1, account - account % RING_SIZE), s.windowMillis);
        });
        IntStream.range(0, 2 * RINGS * RING_SIZE).forEach(number -> {
            LinkRows.add(links, GIANT + number, GIANT + number / 2, s.windowMillis);
            LinkRows.add(
                    links,
                    GIANT + number,
                    number % 20 == 0 ? 0 : GIANT + number / 3,
                    number % 20 == 0 ? 0 : s.windowMillis);
        });
        return links;
    }
}
