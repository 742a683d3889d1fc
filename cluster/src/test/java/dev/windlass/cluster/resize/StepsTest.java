package dev.windlass.cluster.resize;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeList;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.ClusterStatus;
import dev.windlass.engine.ClusterStatus.NodeState;
import dev.windlass.knownbugs.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class StepsTest {
    private static final NodeAddress SPARE = new NodeAddress("spare", 7400);

    @Test
    void repeatingAStepChangesNothingAtAnyStage() {
        NodeList announced = Steps.add(listOf(5), List.of(SPARE));
        NodeList added = Steps.begin(announced);
        NodeList leaving = Steps.retire(added, List.of(5));
        NodeList retiring = Steps.begin(leaving);
        NodeList retired = Steps.finishRetiring(retiring, 5);

        assertThat(List.of(announced, added))
                .allMatch(list -> Steps.add(list, List.of(SPARE)).equals(list));
        assertThat(List.of(leaving, retiring, retired))
                .allMatch(list -> Steps.retire(list, List.of(5)).equals(list));
        assertThat(Steps.add(retired, List.of(SPARE)).addressesAfterStep()).endsWith(NodeAddress.NONE, SPARE);
        assertThat(NodeList.FORMAT.decode(NodeList.FORMAT.encode(leaving))).isEqualTo(leaving);
    }

    @Test
    void onlyAChangeOfTheFirstFiveMakesANewElectorate() {
        assertThat(Steps.begin(Steps.add(listOf(5), List.of(SPARE))).voterChanges())
                .isZero();
        assertThat(Steps.begin(Steps.replace(listOf(6), 5, SPARE)).voterChanges())
                .isZero();
        assertThat(Steps.replace(listOf(6), 4, SPARE).voterChanges()).isZero();
        assertThat(Steps.begin(Steps.replace(listOf(6), 4, SPARE)).voterChanges())
                .isOne();
        assertThat(Steps.begin(Steps.add(listOf(4), List.of(SPARE))).voterChanges())
                .isOne();
    }

    @Test
    void unsafeStepsAreRefused() {
        NodeList announced = Steps.retire(listOf(7), List.of(6));

        assertRefused(() -> Steps.add(listOf(2), List.of(SPARE)), "fewer than 3 nodes");
        assertRefused(() -> Steps.retire(listOf(7), List.of(6, 4)), "Node 4 votes");
        assertRefused(() -> Steps.retire(listOf(7), List.of(7)), "no node 7");
        assertRefused(() -> Steps.replace(listOf(5), 0, new NodeAddress("host-1", 7405)), "overlap");
        assertRefused(() -> Steps.add(listOf(5), List.of(SPARE, SPARE)), "overlap");
        assertRefused(() -> Steps.replace(announced, 0, SPARE), "Another step");
        assertThat(Steps.cancel(Steps.begin(announced)).entries())
                .isEqualTo(listOf(7).entries());
        assertThat(Steps.cancel(announced).isChanging()).isFalse();
    }

    @Test
    void aStepWaitsForEveryNodeThatItDoesNotTakeAway() {
        NodeList replacing = Steps.replace(listOf(7), 2, SPARE);
        NodeList retiring = Steps.retire(listOf(7), List.of(6));

        assertThat(obstacle(replacing, Map.of(2, NodeState.DOWN))).isEmpty();
        assertThat(obstacle(replacing, Map.of(6, NodeState.RECOVERING))).contains("node 6, which is not up");
        assertThat(obstacle(retiring, Map.of(2, NodeState.DOWN))).contains("node 2, which is not up");
        assertThat(obstacle(retiring, Map.of(2, NodeState.DOWN, 6, NodeState.DOWN)))
                .isEmpty();
    }

    @Test
    void addingWaitsOnlyForNodesThatDoNotAnswer() {
        NodeList adding = Steps.add(listOf(3), List.of(SPARE));

        assertThat(obstacle(adding, Map.of(0, NodeState.RECOVERING, 1, NodeState.EXCLUDED)))
                .isEmpty();
        assertThat(obstacle(adding, Map.of(2, NodeState.DOWN))).contains("node 2, which is not up");
    }

    @Test
    @KnownBug(fails = "which has a full disk")
    void oneFullDiskDoesNotKeepADeadNodeFromBeingReplaced() {
        NodeList replacing = Steps.replace(listOf(7), 2, SPARE);

        assertThat(obstacle(replacing, Map.of(2, NodeState.DOWN, 6, NodeState.EXCLUDED), "has a full disk"))
                .isEmpty();
    }

    private static Optional<String> obstacle(NodeList list, Map<Integer, NodeState> notUp) {
        return obstacle(list, notUp, "is not up");
    }

    private static Optional<String> obstacle(NodeList list, Map<Integer, NodeState> notUp, String detail) {
        List<ClusterStatus.NodeStatus> nodes = IntStream.range(0, list.size())
                .mapToObj(id -> new ClusterStatus.NodeStatus(id, notUp.getOrDefault(id, NodeState.UP), 1, detail))
                .toList();
        return new Readiness(
                        list,
                        new ClusterStatus(
                                true,
                                false,
                                0L,
                                1L,
                                ClockMode.WALL,
                                0,
                                1,
                                0,
                                "",
                                ClusterStatus.Reserves.UNKNOWN,
                                nodes,
                                "",
                                List.of()))
                .obstacle();
    }

    private static void assertRefused(ThrowingCallable step, String reason) {
        assertThatExceptionOfType(RefusedStep.class).isThrownBy(step).withMessageContaining(reason);
    }

    private static NodeList listOf(int nodes) {
        return NodeList.first(IntStream.range(0, nodes)
                .mapToObj(id -> new NodeAddress("host-" + id, 7400))
                .toList());
    }
}
