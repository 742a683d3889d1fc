package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.components.read.RingReader;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.memory.Use;
import dev.windlass.simulation.workload.Components;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients ask for rankings without a pause, and try again soon after a refusal. Each ranking needs every node. */
class CrowdOfReadsTest {
    private static final int RETRY_MILLIS = 300;
    private static final int RUN_UP_MILLIS = 8_000;
    private static final int MEASURED_MILLIS = 10_000;

    private final Scenario s = new Scenario(1);
    private final Set<EngineException.Reason> refusals = new TreeSet<>();
    private final List<List<RingReader.Ring>> answers = new ArrayList<>();
    private int clients;
    private boolean done;

    @ParameterizedTest
    @CsvSource({"400, 1, 100, 64", "400, 3, 100, 64", "400, 3, 100, 1", "100, 3, 1000, 64"})
    void farTooManyGetHalfOfWhatTheNodesCanDoOrMore(int crowd, int calledNodes, int rankingMillis, long heapMib) {
        s.workload = new Components(ComponentsJob.DEFAULT, 500);
        s.run(() -> {
            s.cluster.nodes().forEach(s.cluster::crash);
            s.cluster.setMemoryBytes(heapMib << 20);
            s.cluster.nodes().forEach(s.cluster::start);
            s.clients.awaitHealth();

            drive(crowd, calledNodes, rankingMillis);

            assertThat(answers).hasSizeGreaterThan(MEASURED_MILLIS / rankingMillis / 2);
            assertThat(refusals).contains(EngineException.Reason.OVERLOADED);
        });
    }

    @Test
    void asManyAsTheNodesCanServeInTimeAreNeverRefused() {
        s.workload = new Components(ComponentsJob.DEFAULT, 500);
        s.run(() -> {
            drive(30, 3, 20);

            assertThat(answers).hasSizeGreaterThan(MEASURED_MILLIS / 20 / 2);
            assertThat(refusals).isEmpty();
        });
    }

    private void drive(int crowd, int calledNodes, int rankingMillis) {
        s.submit(0, 200);
        s.clients.publish(0);
        s.clients.awaitHealth();
        s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setComputeDelayMillis(rankingMillis));
        for (int client = 0; client < crowd; client++) {
            int node = client % calledNodes;
            clients++;
            s.cluster.process(node).start(() -> keepAsking(node));
            s.world.sleep(1);
        }
        s.world.sleep(RUN_UP_MILLIS);
        answers.clear();
        s.world.sleep(MEASURED_MILLIS);
        done = true;

        s.await("end the calls", () -> clients == 0);
        s.world.sleep(3_000);
        assertThat(answers).allSatisfy(rings -> assertThat(rings).isNotEmpty().isEqualTo(answers.getFirst()));
        assertThat(s.cluster.nodes()).allMatch(node -> s.cluster.memory(node).reservedBytes(Use.ANSWERS) == 0);
    }

    private void keepAsking(int node) {
        while (!done) {
            try {
                var reader = (RingReader)
                        ComponentsJob.DEFAULT.reader(s.cluster.engine(node).open(0));
                List<RingReader.Ring> rings = reader.top(RingReader.Order.SIZE, 3, Long.MAX_VALUE);
                if (!done) {
                    answers.add(rings);
                }
            } catch (EngineException e) {
                refusals.add(e.reason());
                s.world.sleep(RETRY_MILLIS);
            }
        }
        clients--;
    }
}
