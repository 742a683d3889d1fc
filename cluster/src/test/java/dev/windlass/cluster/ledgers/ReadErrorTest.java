package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.platform.DataLoss;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.platform.Ledgers.Copies;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file that cannot be read for a while is not damaged, and nothing may be given up because of it. */
class ReadErrorTest {
    private static final int ENTRIES = 30;

    @TempDir
    private Path root;

    @Test
    void aFileThatFailsReadsForAWhileIsKeptAndReported() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            long kept = cluster.writeAndClose(ENTRIES);
            long garbage = cluster.writeAndClose(200);
            cluster.stop(0);

            try (var _ = cluster.makeUnreadable(cluster.fileOf(0, kept))) {
                cluster.start(0);
                cluster.node(0).setCatchingUp(false);
                cluster.node(0).delete(garbage).join();
                TestCluster.await("the garbage is gone", () -> Files.notExists(cluster.fileOf(0, garbage)));
                assertThat(cluster.fileOf(0, kept)).exists();
                assertThat(cluster.node(0).copies()).isEqualTo(Copies.REPAIRING);
            }

            cluster.awaitComplete();
            assertHolds(cluster.node(0).seal(kept).join(), ENTRIES);
        }
    }

    @Test
    void bookiesThatCannotReadALedgerDoNotDenyItsEntries() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            long open = Samples.write(cluster.node(0), ENTRIES).id();
            cluster.stop(0, 1, 2);

            try (var _ = cluster.makeUnreadable(cluster.fileOf(0, open));
                    var _ = cluster.makeUnreadable(cluster.fileOf(1, open))) {
                cluster.start(0, 1);
                assertThatThrownBy(cluster.node(0).seal(open)::join).hasMessageContaining("cannot be sealed");
            }

            cluster.start(2);
            cluster.awaitComplete();
            assertHolds(cluster.node(0).seal(open).join(), ENTRIES);
        }
    }

    @Test
    void aSingleNodeTakesNoReadErrorForALoss() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            long ledgerId = cluster.writeAndClose(ENTRIES);
            cluster.stop(0);

            Ledgers.Reader reader;
            try (var _ = cluster.makeUnreadable(cluster.fileOf(0, ledgerId))) {
                cluster.start(0);
                reader = cluster.node(0).seal(ledgerId).join();
                assertThatThrownBy(reader.read(0, ENTRIES)::join)
                        .cause()
                        .isNotInstanceOf(DataLoss.class)
                        .hasMessageContainingAll("cannot read entry 1 of ledger " + ledgerId, "directory", "backup");
                assertThat(cluster.node(0).copies()).isEqualTo(Copies.REPAIRING);
            }

            assertHolds(reader, ENTRIES);
            cluster.awaitComplete();
        }
    }

    @Test
    void storesThatAllFailToOpenAreNotReplaced() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            long ledgerId = cluster.writeAndClose(ENTRIES);
            cluster.stop(0, 1, 2);

            List<AutoCloseable> faults = new ArrayList<>();
            for (int node = 0; node < 3; node++) {
                Path journal = Files.createFile(cluster.dataDir(node).resolve("ledgers/store-2/9.journal"));
                faults.add(cluster.makeUnreadable(journal));
            }
            cluster.start(0, 1, 2);
            // A store is given up after its third failure, and is tried twice a second.
            Thread.sleep(3_000);
            for (AutoCloseable fault : faults) {
                fault.close();
            }

            cluster.awaitComplete();
            assertHolds(cluster.node(0).seal(ledgerId).join(), ENTRIES);
        }
    }
}
