package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static dev.windlass.cluster.ledgers.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.cluster.KnownNodes;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.metadata.ZooKeeperClient;
import dev.windlass.engine.platform.Ledgers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetirementTest {
    private static final List<Integer> LEAVERS = List.of(3, 4, 5);

    /** No node is told of the new list, so each finds out only when the catalog refuses its next change. */
    @Test
    void aLedgerThatIsWhollyOnRetiringNodesMovesAndNoNewOneGoesThere(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 6).startAll();
                ZooKeeperClient voters = new ZooKeeperClient(cluster.config(0))) {
            cluster.node(3).avoid(Set.of(0, 1, 2));
            Ledgers.Writer open = write(cluster.node(3), 30);
            cluster.node(3).avoid(Set.of());
            assertThat(cluster.holders(open.id())).hasSameElementsAs(LEAVERS);

            NodeConfig config = cluster.config(0);
            NodeRegister register = new NodeRegister(config.known(), voters);
            assertThat(register.replace(
                            config.known().list(), withLeavers(config.known().list())))
                    .isTrue();
            assertThat(register.isDrained(3)).isFalse();
            for (int node = 0; node < 6; node++) {
                assertThat(cluster.holders(cluster.awaitCreate(node).id())).doesNotContainAnyElementsOf(LEAVERS);
            }

            for (int node : LEAVERS) {
                TestCluster.await("node " + node + " holds nothing", () -> register.isDrained(node));
            }
            cluster.stopAllBut(0);
            assertHolds(cluster.node(0).seal(open.id()).join(), 30);
        }
    }

    @Test
    void aLastCopyThatHasRestartedSealsALedgerOnlyOnceTheTwoDeadNodesAreBeingRetired(@TempDir Path root)
            throws Exception {
        try (TestCluster cluster = new TestCluster(root, 6).startAll();
                ZooKeeperClient voters = new ZooKeeperClient(cluster.config(0))) {
            cluster.node(0).avoid(Set.of(1, 2, 3));
            long ledgerId = write(cluster.node(0), 30).id();
            assertThat(cluster.holders(ledgerId)).containsExactlyInAnyOrder(0, 4, 5);
            // A copy that has run all the time would be enough by itself.
            cluster.stop(0, 3, 4, 5);
            cluster.start(0);
            cluster.node(0).avoid(Set.of(3, 4, 5));
            for (int attempt = 0; attempt < 3; attempt++) {
                assertThatThrownBy(cluster.node(0).seal(ledgerId)::join)
                        .hasMessageContainingAll("node 4 does not answer", "node 5 does not answer", "Retire");
                Thread.sleep(200);
            }

            NodeConfig config = cluster.config(0);
            NodeRegister register = new NodeRegister(config.known(), voters);
            register.replace(config.known().list(), withLeavers(config.known().list()));
            for (int node = 0; node < 3; node++) {
                // The catalog refuses a change under an old list, which tells the node of the new one.
                cluster.awaitCreate(node);
            }
            for (int node : LEAVERS) {
                TestCluster.await("node " + node + " holds nothing", () -> register.isDrained(node));
            }
            cluster.stopAllBut(1);
            assertHolds(cluster.node(1).seal(ledgerId).join(), 30);
        }
    }

    /** The old process has been paused, so it knows nothing of the new list. */
    @Test
    void aReplacedNodeChangesNothingInItsSuccessorsName(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 6);
                Catalog ofReplaced = new Catalog(cluster.config(5));
                Catalog alsoOfReplaced = new Catalog(cluster.config(5));
                ZooKeeperClient voters = new ZooKeeperClient(cluster.config(0))) {
            cluster.start(0, 1, 2);
            cluster.announceDown(3, 4, 5);
            var record = cluster.catalog().read(cluster.writeAndClose(1)).join();
            cluster.catalog()
                    .update(record.getValue(), record.getVersion(), Set.of(5))
                    .join();
            List<Catalog.CheckRequest> requests =
                    ofReplaced.currentIndex(5).join().requests();
            assertThat(ofReplaced.raiseGeneration(5, 0, () -> {}).join()).isOne();
            KnownNodes known = cluster.config(0).known();
            NodeList list = known.list();
            List<NodeList.Entry> entries = new ArrayList<>(list.entries());
            entries.set(5, new NodeList.Entry(new NodeAddress("127.0.0.2", 1_000), NodeList.State.MEMBER));
            new NodeRegister(known, voters)
                    .replace(list, new NodeList(list.cluster(), 1, 0, entries, NodeList.Step.NONE, List.of()));

            assertThatThrownBy(ofReplaced.raiseGeneration(5, 1, () -> {})::join).hasMessageContaining("has left");
            assertThatThrownBy(alsoOfReplaced.dismiss(requests)::join).hasMessageContaining("has left");

            assertThat(cluster.catalog().generationOf(5).join()).isOne();
            assertThat(cluster.catalog().currentIndex(5).join().requests()).hasSize(1);
        }
    }

    private static NodeList withLeavers(NodeList list) {
        List<NodeList.Entry> entries = IntStream.range(0, list.size())
                .mapToObj(node -> new NodeList.Entry(
                        list.addressOf(node), LEAVERS.contains(node) ? NodeList.State.RETIRING : NodeList.State.MEMBER))
                .toList();
        return new NodeList(list.cluster(), 1, 0, entries, NodeList.Step.NONE, List.of());
    }
}
