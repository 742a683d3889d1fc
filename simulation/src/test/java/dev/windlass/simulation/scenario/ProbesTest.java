package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.node.Node;
import dev.windlass.simulation.platform.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What load balancers, dashboards and the deny-list keep asking must be true, and cost the cluster little. */
class ProbesTest {
    /** Idle standbys ask their owners every 5 s, all at about the same time. */
    private static final int SPAN_MILLIS = 5_000;

    private final Scenario s = new Scenario(1);

    @Test
    void theOthersStayHealthyWhileTheCoordinatorIsSilent() {
        s.run(() -> {
            int coordinator = s.clients.status().coordinator();
            s.cluster.process(coordinator).pause();

            for (long end = s.world.millis() + 6_000; s.world.millis() < end; s.world.sleep(100)) {
                assertThat(s.cluster.nodes())
                        .filteredOn(node -> node != coordinator)
                        .allMatch(node -> ask(node, Node::isServing));
            }
        });
    }

    @Test
    void nodesThatAreCutOffFromMostVotersAreNotHealthy() {
        s.run(() -> {
            s.cluster.site().topology().cut(List.of(3, 4), List.of(0, 1, 2));
            s.cluster.site().topology().cut(List.of(0, 1, 2), List.of(3, 4));

            assertThat(s.cluster.nodes())
                    .filteredOn(node -> ask(node, Node::isServing))
                    .containsExactly(0, 1, 2);
        });
    }

    @Test
    void aNodeThatIsGivenNoWorkIsNotHealthyUntilItIsBack() {
        s.run(() -> {
            s.cluster.process(3).machine().setDiskFull(true);
            s.world.sleep(3_000);
            assertThat(s.cluster.nodes())
                    .filteredOn(node -> ask(node, Node::isServing))
                    .containsExactly(0, 1, 2, 4);

            s.cluster.process(3).machine().setDiskFull(false);
            s.clients.awaitHealth();
            s.world.sleep(500);
            assertThat(ask(3, Node::isServing)).isTrue();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 50})
    void callsForTheStatusAndHealthMakeNoOtherNodeSendMore(int nodes) {
        s.nodes = nodes;
        s.partitions = nodes;
        s.run(() -> {
            s.world.sleep(5_000);
            long idle = countFromBystanders(Operation.CONTROL_FRAME, _ -> {});

            long asked = countFromBystanders(Operation.CONTROL_FRAME, engine -> {
                assertThat(engine.isServing()).isTrue();
                assertThat(engine.status().fullyReplicated()).isTrue();
            });

            assertThat((double) asked).isLessThan(1.1 * idle);
        });
    }

    @Test
    void onlyARecentStatusCanMissAFailureFromJustBeforeTheCall() {
        s.run(() -> {
            s.clients.awaitHealth();
            int coordinator = s.clients.status().coordinator();
            s.cluster.process((coordinator + 1) % s.nodes).pause();

            assertThat(ask(coordinator, Node::recentStatus).fullyReplicated()).isTrue();
            assertThat(ask(coordinator, Node::status).fullyReplicated()).isFalse();
        });
    }

    @Test
    void nodesShareTheirReadsOfAVersionAndEachSeesEveryEarlierChange() {
        s.nodes = 50;
        s.partitions = 50;
        s.run(() -> {
            int[] reads = {0};
            s.meter().set((operation, _) -> {
                reads[0] += operation == Operation.METADATA_READ ? 1 : 0;
                return false;
            });
            for (int version = 0; version < 3; version++) {
                s.cluster.site().metadata().compareAndSet("list", version - 1, new byte[1]);
                reads[0] = 0;
                List<OptionalInt> seen = new ArrayList<>();
                s.cluster
                        .nodes()
                        .forEach(node -> s.cluster
                                .process(node)
                                .start(() -> seen.add(s.cluster.engine(node).sharedVersion("list"))));
                s.await("answer every node", () -> seen.size() == s.nodes);

                assertThat(seen).containsOnly(OptionalInt.of(version));
                assertThat(reads[0]).isLessThan(s.nodes / 3);
            }
        });
    }

    /** Has nodes 5 to 9 make a call again and again, and counts the operations of the later ones meanwhile. */
    private long countFromBystanders(Operation counted, Consumer<Node> call) {
        long end = s.world.millis() + SPAN_MILLIS;
        long[] count = {0};
        s.meter().set((operation, process) -> {
            count[0] += operation == counted && process.node() >= 10 ? 1 : 0;
            return s.world.millis() >= end;
        });
        IntStream.range(5, 10)
                .forEach(node -> s.world.start(() -> {
                    for (; s.world.millis() < end; s.world.sleep(20)) {
                        call.accept(s.cluster.engine(node));
                    }
                }));
        s.world.sleep(SPAN_MILLIS + 1_000);
        return count[0];
    }

    private <T> T ask(int node, Function<Node, T> question) {
        return question.apply(s.cluster.engine(node));
    }
}
