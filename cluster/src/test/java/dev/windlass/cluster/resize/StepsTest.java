package dev.windlass.cluster.resize;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeList;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.budget.Resource;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.calls.ClusterStatus.NodeState;
import dev.windlass.engine.calls.ClusterStatus.NodeStatus;
import dev.windlass.engine.platform.Ledgers.Copies;
import dev.windlass.engine.platform.Zones;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
    void oneFullDiskDoesNotKeepOtherNodesFromBeingReplacedRetiredOrRestarted() {
        NodeList replacing = Steps.replace(listOf(7), 2, SPARE);

        assertThat(readiness(replacing, down(2), full(6)).obstacle()).isEmpty();
        assertThat(readiness(replacing, full(6)).obstacle()).isEmpty();
        assertThat(readiness(Steps.retire(listOf(7), List.of(5)), full(6)).obstacle())
                .isEmpty();
        assertThat(readiness(listOf(7), full(6)).obstacleToRestart()).isEmpty();
        assertThat(readiness(listOf(7), full(6)).waitingFor()).contains("node 6, which has a full disk");
        assertThat(readiness(listOf(7), full(1), down(6)).waitingFor()).contains("node 6, which is not up");
    }

    @Test
    void aRunningNodeIsNotReplacedWhileTwoOtherDisksAreFull() {
        NodeList replacing = Steps.replace(listOf(7), 2, SPARE);

        assertThat(readiness(replacing, full(5), full(6)).obstacle()).contains("node 6, which has a full disk");
        assertThat(readiness(replacing, down(2), full(5), full(6)).obstacle()).isEmpty();
    }

    @Test
    void aDiskThatTakesNoWritesKeepsOtherRunningNodesFromGoing() {
        assertThat(withFailedDisk(3, Steps.replace(listOf(4), 2, SPARE), full(3))
                        .obstacle())
                .contains("node 3, whose disk takes no writes");
        assertThat(withFailedDisk(3, Steps.retire(listOf(7), List.of(6)), full(3))
                        .obstacle())
                .contains("node 3, whose disk takes no writes");
    }

    @Test
    void threeNodesGrowOnlyWhileAllTheirDisksTakeWrites() {
        NodeList adding = Steps.add(listOf(3), List.of(SPARE));

        assertThat(withFailedDisk(2, adding, full(2)).obstacle()).contains("node 2, whose disk takes no writes");
        assertThat(readiness(adding, full(2)).obstacle()).isEmpty();
    }

    @Test
    void aDiskThatTakesNoWritesHoldsUpNoRemedy() {
        assertThat(withFailedDisk(3, Steps.replace(listOf(4), 3, SPARE), full(3))
                        .obstacle())
                .isEmpty();
        assertThat(withFailedDisk(6, Steps.retire(listOf(7), List.of(6)), full(6))
                        .obstacle())
                .isEmpty();
        assertThat(withFailedDisk(3, Steps.add(listOf(4), List.of(SPARE)), full(3))
                        .obstacle())
                .isEmpty();
        assertThat(withFailedDisk(3, Steps.replace(listOf(7), 2, SPARE), down(2), full(3))
                        .obstacle())
                .isEmpty();
        assertThat(withFailedDisk(3, listOf(7), full(3)).obstacleToRestart()).isEmpty();
    }

    @Test
    void whileTooFewCanStoreTheOthersNeedOnlyWholeCopies() {
        NodeList replacing = Steps.replace(listOf(3), 2, SPARE);
        NodeStatus stalled = node(0, NodeState.EXCLUDED, Copies.COMPLETE);
        NodeStatus checking = node(0, NodeState.EXCLUDED, Copies.REPAIRING);
        NodeStatus failing = node(2, NodeState.RECOVERING, Copies.REPAIRING);

        assertThat(readiness(replacing, stalled, failing).obstacle()).isEmpty();
        assertThat(readiness(replacing, stalled, full(2)).obstacle()).isEmpty();
        assertThat(readiness(listOf(3), stalled, full(2)).obstacleToRestart()).isEmpty();
        assertThat(readiness(replacing, checking, failing).obstacle()).isPresent();
        assertThat(readiness(replacing, stalled).obstacle()).isPresent();
        assertThat(readiness(listOf(3), stalled, failing).obstacleToRestart()).isPresent();
    }

    @Test
    void aRestartMustLeaveAMajorityOfVotersWhoseDisksTakeWrites() {
        assertThat(readiness(listOf(7), full(1), full(6)).votersWithFullDisks()).containsExactly(1);

        assertThat(readiness(listOf(3)).restartEndsQuorum(0, List.of(1))).isTrue();
        assertThat(readiness(listOf(4)).restartEndsQuorum(0, List.of(1))).isTrue();
        assertThat(readiness(listOf(7)).restartEndsQuorum(0, List.of(1, 2))).isTrue();
        assertThat(readiness(listOf(7)).restartEndsQuorum(0, List.of(1))).isFalse();
        assertThat(readiness(listOf(7)).restartEndsQuorum(5, List.of(1, 2))).isFalse();
        assertThat(readiness(listOf(2)).restartEndsQuorum(0, List.of())).isFalse();
    }

    /** Each of eight nodes must be able to hold 11 partitions, each of seven 13, and each of six 16. */
    @Test
    void aRetirementMustLeaveEnoughMemoryUnlessTheNodesAreDead() {
        assertThat(readiness(listOf(8)).shortageWithout(List.of(7))).isEmpty();
        assertThat(readiness(listOf(8)).shortageWithout(List.of(6, 7)))
                .contains(new Room(Resource.MEMORY, 0, 1_018, 900));
        assertThat(readiness(listOf(8), down(6), down(7)).shortageWithout(List.of(6, 7)))
                .isEmpty();
    }

    /** Each node has 1,000 bytes for state, and needs 700. */
    @Test
    void aRunningNodeIsNotReplacedByOneThatLacksTheMemory() {
        NodeList replacing = Steps.replace(listOf(5), 2, SPARE);

        assertThat(obstacleWithNewcomerOf(500, readiness(replacing)))
                .get()
                .asString()
                .contains("--memory");
        assertThat(obstacleWithNewcomerOf(800, readiness(replacing))).isEmpty();
        assertThat(obstacleWithNewcomerOf(500, readiness(replacing, down(2)))).isEmpty();
    }

    private static Optional<String> obstacleWithNewcomerOf(long pageBytes, Readiness usual) {
        return new Readiness(usual.list(), Zones.NONE, usual.status(), _ -> true, _ -> true, _ -> pageBytes).obstacle();
    }

    /** Node 1 has an empty disk and node 2 has restarted. Neither can end its check until node 0 answers the seal of a ledger. */
    @Test
    void aDeadVoterIsReplacedWhileTheOthersChecksWaitForIt() {
        NodeList replacing = Steps.replace(listOf(5), 0, SPARE);

        ClusterStatus status =
                readiness(replacing, down(0), checking(1), checking(2)).status();

        assertThat(obstacleWithEmptyDisks(replacing, status, 1))
                .as("what the replacement of a dead voter waits for")
                .isEmpty();
        assertThat(obstacleWithEmptyDisks(replacing, status, 1, 2)).isPresent();
        assertThat(obstacleWithEmptyDisks(
                        replacing, readiness(replacing, down(0), down(1)).status()))
                .isPresent();
        assertThat(obstacleWithEmptyDisks(
                        replacing, readiness(replacing, checking(1)).status()))
                .isPresent();
    }

    @Test
    void oneOfThreeNodesThatIsDeadIsNotReplacedWhileItMayHaveTheLastCopy() {
        NodeList replacing = Steps.replace(listOf(3), 2, SPARE);
        ClusterStatus status =
                readiness(replacing, checking(0), checking(1), down(2)).status();

        assertThat(obstacleWithEmptyDisks(replacing, status, 0, 1))
                .get()
                .asString()
                .contains("empty or old");
        assertThat(obstacleWithEmptyDisks(replacing, status, 0)).isEmpty();
    }

    @Test
    void aDiskThatIsFullMayLackItsCopiesToo() {
        NodeList replacing = Steps.replace(listOf(5), 2, SPARE);

        assertThat(obstacleWithEmptyDisks(
                        replacing,
                        readiness(replacing, full(0), checking(1), down(2)).status(),
                        0,
                        1))
                .isPresent();
        assertThat(obstacleWithEmptyDisks(
                        replacing,
                        readiness(replacing, full(0), full(1), down(2)).status(),
                        0,
                        1))
                .isPresent();
    }

    private static Optional<String> obstacleWithEmptyDisks(NodeList list, ClusterStatus status, Integer... empty) {
        return new Readiness(
                        list,
                        Zones.NONE,
                        status,
                        _ -> true,
                        node -> !List.of(empty).contains(node),
                        _ -> 0)
                .obstacle();
    }

    private static NodeStatus checking(int id) {
        return node(id, NodeState.RECOVERING, Copies.REPAIRING);
    }

    private static Optional<String> obstacle(NodeList list, Map<Integer, NodeState> notUp) {
        return readiness(
                        list,
                        notUp.entrySet().stream()
                                .map(node -> node(node.getKey(), node.getValue(), Copies.REPAIRING))
                                .toArray(NodeStatus[]::new))
                .obstacle();
    }

    private static NodeStatus down(int id) {
        return node(id, NodeState.DOWN, Copies.REPAIRING);
    }

    private static NodeStatus full(int id) {
        return node(id, NodeState.EXCLUDED, Copies.DISK_FULL);
    }

    private static NodeStatus node(int id, NodeState state, Copies copies) {
        return new NodeStatus(id, state, 8, "is not up", null, null, copies, 1_000, null);
    }

    private static Readiness readiness(NodeList list, NodeStatus... notUp) {
        List<NodeStatus> nodes = IntStream.range(0, list.size())
                .mapToObj(id -> Stream.of(notUp)
                        .filter(node -> node.id() == id)
                        .findAny()
                        .orElse(node(id, NodeState.UP, Copies.COMPLETE)))
                .toList();
        var reserves = new ClusterStatus.Reserves(List.of(new Room(Resource.MEMORY, 0, 700, 900)), null, 0, List.of());
        return new Readiness(
                list,
                new ClusterStatus(true, false, 0L, 1L, ClockMode.WALL, 0, 1, 0, "", reserves, nodes, "", List.of()),
                _ -> true);
    }

    private static Readiness withFailedDisk(int failed, NodeList list, NodeStatus... notUp) {
        return new Readiness(list, readiness(list, notUp).status(), node -> node != failed);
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
