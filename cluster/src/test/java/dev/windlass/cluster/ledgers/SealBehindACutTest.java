package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A ledger on nodes 0, 3 and 4 of five, whose last entry has reached only the first two. One side of a cut runs at a time, and both reach the
 * catalog.
 */
class SealBehindACutTest {
    @TempDir
    private Path root;

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void twoNodesThatAreCutOffCloseNoLedgerThatTheOthersCannotRead(int zones) throws Exception {
        try (TestCluster cluster = start(zones)) {
            long ledgerId = writeUnfinished(cluster);
            cluster.stop(1, 2, 4);
            if (zones > 0) {
                cluster.announceDown(4);
            }
            cluster.node(0).seal(ledgerId).exceptionally(_ -> null).join();

            assertThat(cluster.record(ledgerId).isClosed()).isFalse();

            cluster.start(1, 2);
            cluster.awaitSeal(0, ledgerId);
            cluster.stop(0, 3);
            cluster.start(4);
            assertHolds(cluster.node(1).seal(ledgerId).join(), 11);
        }
    }

    @Test
    void aSealBesideOneNodeThatIsKnownToBeDownNeedsNoFurtherNode() throws Exception {
        try (TestCluster cluster = start(0)) {
            long ledgerId = writeUnfinished(cluster);
            cluster.stop(1, 2, 4);
            cluster.announceDown(4);

            assertHolds(cluster.node(0).seal(ledgerId).join(), 11);
        }
    }

    private TestCluster start(int zones) throws Exception {
        return new TestCluster(root, 5)
                .inZones(zones)
                .givingUpAfter(Duration.ofMinutes(10))
                .startAll();
    }

    private static long writeUnfinished(TestCluster cluster) throws Exception {
        long ledgerId = cluster.writeOn(10, 0, 3, 4).id();
        cluster.storeOnlyOn(0, ledgerId, 10);
        cluster.storeOnlyOn(3, ledgerId, 10);
        return ledgerId;
    }
}
