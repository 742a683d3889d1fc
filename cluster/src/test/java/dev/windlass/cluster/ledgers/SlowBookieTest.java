package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.append;
import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static dev.windlass.cluster.ledgers.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.platform.Ledgers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writers leave a bookie that the coordinator has found slow, and every entry still has three copies. */
class SlowBookieTest {
    @TempDir
    Path root;

    @Test
    void busyAndIdleWritersMoveWhileThereIsASpareAndTheOldCopiesStillCount() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 4).startAll()) {
            cluster.node(0).avoidSlow(Set.of(3));
            Ledgers.Writer idle = write(cluster.node(0), 20);
            Ledgers.Writer busy = write(cluster.node(0), 20);
            assertThat(lastNodes(cluster, busy)).containsExactlyInAnyOrder(0, 1, 2);

            cluster.node(0).avoidSlow(Set.of(1));
            TestCluster.await("both writers have moved", () -> {
                append(busy, 50);
                return !lastNodes(cluster, busy).contains(1)
                        && !lastNodes(cluster, idle).contains(1);
            });
            cluster.node(0).avoidSlow(Set.of(1, 2));
            append(busy, 20);

            assertThat(lastNodes(cluster, busy)).containsExactlyInAnyOrder(0, 2, 3);
            assertHolds(cluster.node(1).seal(idle.id()).join(), 20);
            assertHolds(cluster.node(1).seal(busy.id()).join(), busy.size());
            cluster.awaitComplete();

            // Each entry is on one of the two nodes that are left, and both count as slow.
            cluster.node(1).avoidSlow(Set.of(1, 3));
            cluster.stop(0, 2);
            assertHolds(cluster.node(1).seal(busy.id()).join(), busy.size());
        }
    }

    /** Large entries take long to hand over, so many a move ends in the middle of an append. */
    @Test
    void noAppendFailsBecauseItsLedgerMoves() throws Exception {
        byte[] entry = new byte[1 << 18];
        int nodes = 6;
        try (TestCluster cluster = new TestCluster(root, nodes).startAll()) {
            for (int node = 0; node < nodes; node++) {
                LedgerWriter writer = (LedgerWriter) write(cluster.node(node), 1);
                for (int spares = nodes - 3; spares > 0; spares--) {
                    int left = writer.nodes().getFirst();
                    writer.replace(left);
                    List<CompletableFuture<Void>> appends = new ArrayList<>();
                    while (writer.nodes().contains(left) && appends.size() < 100) {
                        appends.add(writer.append(entry));
                    }
                    appends.forEach(CompletableFuture::join);
                    TestCluster.await("the move", () -> !writer.nodes().contains(left));
                }
                assertThat(cluster.node(1).seal(writer.id()).join().size()).isEqualTo(writer.size());
            }
        }
    }

    private static List<Integer> lastNodes(TestCluster cluster, Ledgers.Writer writer) {
        return LedgerRecords.lastNodes(cluster.record(writer.id()));
    }
}
