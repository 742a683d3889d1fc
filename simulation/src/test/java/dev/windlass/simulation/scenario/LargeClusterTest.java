package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.Limit;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.workload.Components;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What only a large cluster does: it spares its voters, and relays messages over several hops. */
class LargeClusterTest {
    private static final int WINDOWS = 4;
    private static final Pattern PLAN = Pattern.compile("Epoch \\d+: (\\d+) of");

    @ParameterizedTest
    @ValueSource(ints = {40, 72})
    void staysExactWhileWorkersAndCoordinatorsAreKilled(int nodes) {
        Scenario s = new Scenario(nodes);
        s.nodes = nodes;
        s.partitions = nodes;
        s.workload = new Components(ComponentsJob.CONTRACTION, 300);
        s.run(() -> {
            for (int window = 0; window < WINDOWS; window++) {
                for (int batch = 0; batch < 10; batch++) {
                    s.submit(window, 8);
                }
                int victim = window % 2 == 0 ? s.clients.status().coordinator() : nodes - window;
                s.close(window);
                s.crash(s.cluster.process(victim), 3_000);
                s.clients.publish(window);
                s.clients.awaitHealth();
            }
            s.clients.verify(WINDOWS);

            assertThat(s.clients.status().nodes())
                    .filteredOn(node -> node.partitions() == 0)
                    .extracting(ClusterStatus.NodeStatus::id)
                    .as("the nodes without work")
                    .containsExactly(0, 1, 2, 3, 4);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void afterAPowerCutAFewEarlyNodesGetNoWorkAndTheLateOnesJoinTogether(int seed) {
        Scenario s = new Scenario(seed);
        s.nodes = 40;
        s.partitions = 40;
        s.run(() -> {
            long epoch = s.clients.status().epoch();
            s.cluster.nodes().forEach(node -> s.cluster.process(node).kill());

            IntStream.range(0, 10).forEach(s.cluster::start);
            s.world.sleep(30_000);
            assertThat(s.clients.status().epoch()).isEqualTo(epoch);

            IntStream.range(10, 25).forEach(s.cluster::start);
            s.world.sleep(30_000);
            assertThat(s.clients.status().epoch()).isEqualTo(epoch + 1);

            for (int node = 25; node < 40; node++) {
                s.cluster.start(node);
                s.world.sleep(300);
            }
            s.clients.awaitHealth();
            s.await(
                    "give the last node work",
                    () -> s.clients.status().nodes().getLast().partitions() > 0);
            // No plan drops a node, and one lets all 15 in. It takes the voters' partitions, and one more evens out.
            assertThat(membersOfEachPlan(s))
                    .startsWith(40, 25, 40)
                    .hasSizeLessThanOrEqualTo(4)
                    .endsWith(40);
        });
    }

    @Test
    void theClusterIsFullyReplicatedOnlyOnceANodeThatHasReturnedHasItsPartitions() {
        Scenario s = new Scenario(1);
        s.run(() -> {
            s.cluster.crash(4);
            s.world.sleep(5_000);
            s.cluster.start(4);
            s.cluster.process(4).machine().setComputeDelayMillis(500);

            s.await("be fully replicated", () -> s.clients.status().fullyReplicated());

            assertThat(s.clients.status().nodes().get(4).partitions()).isEqualTo(s.partitions / s.nodes);
        });
    }

    /** Fewer journals may be opened at once than there are nodes. Each node has four. */
    @Test
    void aStartOfAllNodesLetsThemOpenTheirJournalsInTurn() {
        int limit = 4;
        Scenario s = new Scenario(1);
        s.nodes = 12;
        s.partitions = 24;
        s.tuning = s.tuning.withLimit(Limit.JOURNALS_OPENED_AT_ONCE, limit);
        s.run(() -> {
            s.submit(0, 100);
            s.clients.publish(0);
            Map<Integer, Integer> sealsByNode = new HashMap<>();
            int[] mostNodesOpening = {0};
            s.meter().set((operation, process) -> {
                if (operation == Operation.LEDGER_SEAL) {
                    sealsByNode.merge(process.node(), 1, Integer::sum);
                    long opening = sealsByNode.values().stream()
                            .filter(seals -> seals < 4)
                            .count();
                    mostNodesOpening[0] = Math.max(mostNodesOpening[0], (int) opening);
                }
                return false;
            });
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
            s.clients.awaitHealth();

            assertThat(sealsByNode.values()).hasSize(s.nodes).containsOnly(4);
            assertThat(mostNodesOpening[0]).isLessThanOrEqualTo(limit);
            s.clients.verify(1);
        });
    }

    /** Each node has four journals. One is claimed by a read and a write, and then sealed. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void aStartOfAllNodesLetsEachOpenItsShareOfJournalsTogether(int share) {
        Scenario s = new Scenario(1);
        s.nodes = 12;
        s.partitions = 24;
        s.tuning = s.tuning.withLimit(Limit.JOURNALS_OPENED_AT_ONCE, share * s.nodes);
        s.run(() -> {
            s.submit(0, 100);
            s.clients.publish(0);
            Map<Integer, List<Operation>> callsByNode = new HashMap<>();
            s.meter().set((operation, process) -> {
                if (operation == Operation.LEDGER_SEAL || operation == Operation.METADATA_WRITE) {
                    callsByNode
                            .computeIfAbsent(process.node(), _ -> new ArrayList<>())
                            .add(operation);
                }
                return false;
            });

            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
            s.clients.awaitHealth();

            assertThat(callsByNode.values())
                    .hasSize(s.nodes)
                    .allMatch(calls -> Collections.frequency(calls, Operation.LEDGER_SEAL) == 4);
            // Voters also write as coordinators.
            callsByNode.keySet().removeIf(node -> node < 5);
            assertThat(callsByNode.values().stream()
                            .mapToInt(calls -> calls.indexOf(Operation.LEDGER_SEAL))
                            .max())
                    .as("the most claims before a node's first seal")
                    .hasValue(share);
            s.clients.verify(1);
        });
    }

    /** Reads the log, because the status would miss a plan that lasts only milliseconds. */
    private static List<Integer> membersOfEachPlan(Scenario s) {
        List<Integer> members = PLAN.matcher(s.world.runLog().lastLines(Integer.MAX_VALUE))
                .results()
                .map(plan -> Integer.valueOf(plan.group(1)))
                .toList();
        assertThat(members).hasSize((int) s.clients.status().epoch());
        return members;
    }
}
