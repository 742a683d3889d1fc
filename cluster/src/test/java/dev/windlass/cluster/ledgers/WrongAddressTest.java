package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static dev.windlass.cluster.ledgers.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node's address may lead to another node, as it does for a while after pods have restarted. */
@Timeout(120)
class WrongAddressTest {
    private static final int ENTRIES = 30;

    @TempDir
    Path root;

    @Test
    void aBookieConfirmsNothingThatWasMeantForAnother() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            List<NodeAddress> swapped = new ArrayList<>(cluster.config(0).nodes());
            Collections.swap(swapped, 1, 2);

            try (LedgerClient client = clientOf(cluster, new NodeConfig(0, swapped, root, "127.0.0.1"))) {
                probe(client, 0).join();
                assertThatThrownBy(probe(client, 1)::join).hasMessageContaining("not available");
            }
        }
    }

    @Test
    void aBookieConfirmsNothingForAnotherCluster() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            NodeConfig foreign = cluster.config(0);
            foreign.identity().bind(new UUID(1, 1), "the test");

            try (LedgerClient client = clientOf(cluster, foreign)) {
                assertThatThrownBy(probe(client, 0)::join).hasMessageContaining("not available");
            }
        }
    }

    /** The listed nodes have the ledger's start and deny the rest, so a seal on their word would cut it short. */
    @Test
    void entriesThatAnEarlierReleaseSentToOtherNodesAreKeptThoughTheirHolderStartsLast() throws Exception {
        try (TestCluster cluster =
                new TestCluster(root, 5).givingUpAfter(Duration.ofMinutes(1)).startAll()) {
            long ledgerId = writeOnFirstThree(cluster);
            cluster.stopAsEarlierRelease();
            Files.copy(cluster.fileOf(0, ledgerId), cluster.fileOf(3, ledgerId));
            for (int node = 0; node < 3; node++) {
                cluster.shorten(node, ledgerId, 0.5);
            }

            cluster.start(0, 1, 2, 4);
            awaitRefusalForWantOf("nodes [3]", cluster, ledgerId);
            cluster.start(3);

            assertHolds(cluster.awaitSeal(4, ledgerId), ENTRIES);
            assertEachListedNodeHolds(cluster, ledgerId);
        }
    }

    @Test
    void aClosedLedgerThatNoListedNodeHasIsRepaired() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 4).startAll()) {
            long ledgerId = writeOnFirstThree(cluster);
            cluster.node(0).seal(ledgerId).join();
            cluster.stopAsEarlierRelease();
            Files.move(cluster.fileOf(0, ledgerId), cluster.fileOf(3, ledgerId));
            cluster.shorten(1, ledgerId, 0);
            cluster.shorten(2, ledgerId, 0);

            cluster.startAll();

            assertEachListedNodeHolds(cluster, ledgerId);
        }
    }

    /** All three of the writer's connections had led to node 4. */
    @Test
    void anUpgradeWaitsForTheLastNodeHoweverLong() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 5).startAll()) {
            long ledgerId = writeOnFirstThree(cluster);
            cluster.stopAsEarlierRelease();
            Files.copy(cluster.fileOf(0, ledgerId), cluster.fileOf(4, ledgerId));
            for (int node = 0; node < 3; node++) {
                cluster.shorten(node, ledgerId, 0.5);
            }

            cluster.start(0, 1, 2);
            Thread.sleep(1_000);
            awaitRefusalForWantOf("nodes [3, 4]", cluster, ledgerId);
            cluster.start(3);
            awaitRefusalForWantOf("nodes [4]", cluster, ledgerId);
            cluster.start(4);

            assertHolds(cluster.awaitSeal(0, ledgerId), ENTRIES);
        }
    }

    private static void awaitRefusalForWantOf(String nodes, TestCluster cluster, long ledgerId) throws Exception {
        TestCluster.await("the seal waits only for " + nodes, () -> {
            Throwable refusal = catchThrowable(cluster.node(0).seal(ledgerId)::join);
            assertThat(refusal).hasMessageContaining("have checked their stores");
            return refusal.getMessage().contains(nodes);
        });
    }

    private static long writeOnFirstThree(TestCluster cluster) {
        cluster.node(0).avoidSlow(Set.of(3, 4));
        long ledgerId = write(cluster.node(0), ENTRIES).id();
        assertThat(cluster.holders(ledgerId)).containsOnly(0, 1, 2);
        return ledgerId;
    }

    private static void assertEachListedNodeHolds(TestCluster cluster, long ledgerId) throws Exception {
        cluster.awaitComplete();
        for (int node : cluster.holders(ledgerId)) {
            for (int entryId = 0; entryId <= ENTRIES; entryId++) {
                assertThat(cluster.hasStored(node, Samples.storedIds(ledgerId, entryId)))
                        .as("entry %d on node %d", entryId, node)
                        .isTrue();
            }
        }
    }

    private static LedgerClient clientOf(TestCluster cluster, NodeConfig config)
            throws IOException, InterruptedException {
        return new LedgerClient(new Peers(config, Duration.ofMinutes(1), System::nanoTime), cluster.catalog());
    }

    private static CompletableFuture<Void> probe(LedgerClient client, int node) {
        return client.store(node, Entries.PROBE_LEDGER_ID, new Entries.Entry(0, 0, new byte[0]), -1);
    }
}
