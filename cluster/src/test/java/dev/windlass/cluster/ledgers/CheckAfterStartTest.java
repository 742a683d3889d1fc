package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.platform.Ledgers.Copies;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckAfterStartTest {
    private static final int ENTRIES = 30;

    @Test
    void onlyLedgersThatSeemWholeWaitForTheEngine(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            long damaged = cluster.writeAndClose(ENTRIES);
            cluster.stop(2);
            cluster.flipBit(2, Samples.storedIds(damaged, 10), 32);
            cluster.backUp(2);
            cluster.start(2);
            long forgotten = cluster.writeAndClose(ENTRIES);
            long open = Samples.write(cluster.node(0), ENTRIES).id();
            cluster.stop(2);
            cluster.rollBack(2);

            cluster.start(2);
            TestCluster.await(
                    "the open ledger is sealed", () -> cluster.record(open).isClosed());
            TestCluster.await(
                    "what the disk forgot is fetched",
                    () -> cluster.hasStored(2, Samples.storedIds(forgotten, ENTRIES))
                            && cluster.hasStored(2, Samples.storedIds(open, ENTRIES)));
            assertThat(cluster.node(2).copies()).isEqualTo(Copies.REPAIRING);

            cluster.awaitComplete();
            cluster.stopAllBut(2);
            for (long ledgerId : new long[] {damaged, forgotten, open}) {
                assertHolds(cluster.node(2).seal(ledgerId).join(), ENTRIES);
            }
        }
    }
}
