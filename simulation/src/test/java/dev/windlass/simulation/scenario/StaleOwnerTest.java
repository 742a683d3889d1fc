package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Tuning;
import dev.windlass.simulation.world.Topology;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is paused while a window is published, and wakes up without hearing that it has lost its partition. */
class StaleOwnerTest {
    @ParameterizedTest
    @ValueSource(strings = {"results", "input"})
    void aReturningOwnerDoesNotAnswerFromWhatItHeldBefore(String read) {
        Scenario s = new Scenario(1);
        s.partitions = s.nodes;
        s.run(() -> {
            s.submit(0, 20);
            s.clients.publish(0);
            int coordinator = s.clients.status().coordinator();
            List<Integer> others = s.cluster.nodes().stream()
                    .filter(node -> node != coordinator)
                    .toList();
            int asker = others.getFirst();
            List<Integer> stale = List.of(others.getLast());
            Topology topology = s.cluster.site().topology();

            s.cluster.process(stale.getFirst()).pause();
            for (int batch = 0; batch < 30; batch++) {
                s.submit(1, 5);
            }
            s.clients.publish(1);
            s.world.sleep(10_000);
            long epoch = s.clients.status().epoch();

            // It answers the directives from before it was given up, but hears no new one, and so passes no trial.
            topology.cut(List.of(coordinator), stale);
            s.cluster.process(stale.getFirst()).resume();
            for (int turn = 0; turn < 10; turn++) {
                for (int node : List.of(asker, stale.getFirst())) {
                    read(s, read, node);
                }
                s.world.sleep(300);
            }
            assertThat(s.clients.reader().status(asker).orElseThrow().epoch()).isEqualTo(epoch);

            topology.mend(List.of(coordinator), stale);
            s.clients.verify(2);
        });
    }

    /** A coordinator holds no trial for a node that an earlier one has dropped, so old answers are enough to earn it a place. */
    @ParameterizedTest
    @ValueSource(strings = {"results", "input"})
    void norWhenItGetsItsPartitionBackInAPlanThatItDoesNotHear(String read) {
        Scenario s = new Scenario(1);
        s.nodes = 6;
        s.partitions = s.nodes;
        s.tuning = s.tuning.withStandbys(Tuning.Standbys.NONE);
        s.run(() -> {
            // It is no voter, so it cannot make itself the coordinator.
            int stale = s.nodes - 1;
            s.submit(0, 20);
            s.clients.publish(0);
            int partition = IntStream.range(0, s.partitions)
                    .filter(any -> ownerOf(s, any) == stale)
                    .findFirst()
                    .orElseThrow();
            s.clients.leaveOut(Set.of(stale));
            s.cluster.process(stale).pause();
            for (int batch = 0; batch < 30; batch++) {
                s.submit(1, 5);
            }
            s.clients.publish(1);
            // The partition's next move must not wait for an election, which would outlast the stale node's place.
            do {
                restart(s, s.clients.status().coordinator());
                if (ownerOf(s, partition) == s.cluster.site().metadataLeader()) {
                    restart(s, ownerOf(s, partition));
                }
            } while (List.of(s.clients.status().coordinator(), s.cluster.site().metadataLeader())
                    .contains(ownerOf(s, partition)));
            int coordinator = s.clients.status().coordinator();
            Topology topology = s.cluster.site().topology();

            topology.cut(List.of(coordinator), List.of(stale));
            s.cluster.process(stale).resume();
            s.await(
                    "let the node join",
                    () -> !s.world.runLog().linesWith("goes on: 6 of 6").isEmpty());
            int owner = ownerOf(s, partition);
            s.cluster.crash(owner);
            s.await(
                    "give the node a partition",
                    () -> s.clients.status().nodes().get(stale).partitions() > 0);
            // The coordinator itself cannot reach the node.
            for (int turn = 0; turn < 5; turn++) {
                s.cluster.nodes().stream()
                        .filter(node -> node != owner && node != coordinator)
                        .forEach(node -> read(s, read, node));
                s.world.sleep(50);
            }

            topology.mend(List.of(coordinator), List.of(stale));
            s.cluster.start(owner);
            s.clients.verify(2);
        });
    }

    private static void read(Scenario s, String what, int node) {
        if (what.equals("results")) {
            s.clients.reader().results(node, 1);
        } else {
            s.clients.reader().input(node, 1);
        }
    }

    private static void restart(Scenario s, int node) {
        s.cluster.crash(node);
        s.world.sleep(5_000);
        s.cluster.start(node);
        s.world.sleep(15_000);
    }

    /** The status only counts each node's partitions. */
    @Test
    void norDoesItGiveTheInputSoFarOfAnOpenWindow() {
        Scenario s = new Scenario(1);
        s.nodes = 5;
        s.partitions = 1;
        s.run(() -> {
            s.submit(0, 20);
            s.clients.publish(0);
            int stale = ownerOf(s, 0);
            s.clients.leaveOut(Set.of(stale));
            s.cluster.process(stale).pause();
            s.submit(1, 5);
            s.cluster
                    .site()
                    .topology()
                    .cut(
                            s.cluster.nodes().stream()
                                    .filter(node -> node != stale)
                                    .toList(),
                            List.of(stale));
            s.cluster.process(stale).resume();

            CompletableFuture<Integer> records = new CompletableFuture<>();
            s.cluster.process(stale).start(() -> {
                int[] count = {0};
                try {
                    s.cluster.engine(stale).readInputSoFar(1, rows -> count[0] += rows.size());
                    records.complete(count[0]);
                } catch (EngineException refusal) {
                    records.completeExceptionally(refusal);
                }
            });
            s.await("end the read", records::isDone);

            assertThat(records).as("the read at the replaced owner").isCompletedExceptionally();
        });
    }

    private static int ownerOf(Scenario s, int partition) {
        String line = s.world
                .runLog()
                .linesWith("Partition " + partition + " is restored")
                .getLast();
        return Integer.parseInt(line.replaceFirst(".*? node (\\d+) .*", "$1"));
    }
}
