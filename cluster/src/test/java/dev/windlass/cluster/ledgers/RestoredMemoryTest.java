package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.cluster.disk.Mark;
import dev.windlass.engine.platform.Ledgers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is put back from a snapshot with its memory. The tests do to the others what it had done after the snapshot. */
class RestoredMemoryTest {
    @TempDir
    private Path root;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void itIsNoWitnessForWhatItHadConfirmedSince(int restored) throws Exception {
        try (TestCluster cluster =
                new TestCluster(root, 5).givingUpAfter(Duration.ofMinutes(10)).startAll()) {
            List<Integer> holders = List.of(0, 3, 4);
            long ledgerId = cluster.writeOn(10, 0, 3, 4).id();
            for (int node : holders.subList(restored, 3)) {
                cluster.storeOnlyOn(node, ledgerId, 10);
                cluster.stop(node);
            }
            for (int node : holders.subList(0, restored)) {
                // A raise of the node's own may be under way, and would explain one.
                raiseUnknownTo(node, cluster.catalog());
                raiseUnknownTo(node, cluster.catalog());
            }

            cluster.node(1).seal(ledgerId).exceptionally(_ -> null).join();
            for (int node : holders.subList(restored, 3)) {
                cluster.start(node);
            }

            assertHolds(cluster.awaitSeal(1, ledgerId), 11);
            cluster.awaitComplete();
        }
    }

    /** The eleventh entry gives the ledger a notary, so its receipt is in the catalog. The receipt of the twelfth is with the notary. */
    @ParameterizedTest
    @ValueSource(ints = {11, 12})
    void aSnapshotOfItsLastMomentLosesNothing(int confirmed) throws Exception {
        try (TestCluster cluster =
                new TestCluster(root, 5).givingUpAfter(Duration.ofMinutes(10)).startAll()) {
            Ledgers.Writer writer = cluster.writeOn(10, 0, 3, 4);
            while (writer.size() < confirmed) {
                Samples.append(writer, 1);
            }
            cluster.stop(3, 4);
            cluster.forgetLastEntryWhileRunning(0, writer.id());

            cluster.node(1).seal(writer.id()).exceptionally(_ -> null).join();
            cluster.start(3, 4);

            assertHolds(cluster.awaitSeal(1, writer.id()), confirmed);
            cluster.awaitComplete();
        }
    }

    @Test
    void itsNextRaiseShowsThatItWentBackAndItsStoreIsThenBehind() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3)) {
            StoreDirectory directory = new StoreDirectory(
                    root.resolve("ledgers"), cluster.catalog().join());
            StoreGeneration generation = open(cluster, directory);
            generation.advance();
            raiseUnknownTo(0, cluster.catalog());

            assertThatThrownBy(generation::advance).hasMessageContaining("gone back in time");

            assertThat(generation.hasForgotten(Entries.FIRST_LEDGER_ID)).isTrue();
            assertThat(open(cluster, directory).isBehind()).isTrue();
        }
    }

    @Test
    void aRaiseWhoseAnswerWasLostIsNotTakenForThat() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3)) {
            StoreDirectory directory = new StoreDirectory(
                    root.resolve("ledgers"), cluster.catalog().join());
            open(cluster, directory).advance();
            Mark mark = new Mark(directory.store(), "generation");
            mark.load();
            mark.set(mark.get() + 1);
            StoreGeneration generation = open(cluster, directory);
            raiseUnknownTo(0, cluster.catalog());

            generation.advance();

            assertThat(generation.hasForgotten(Entries.FIRST_LEDGER_ID)).isFalse();
        }
    }

    private static StoreGeneration open(TestCluster cluster, StoreDirectory directory) throws Exception {
        return new StoreGeneration(
                cluster.config(0),
                directory,
                cluster.catalog(),
                cluster.catalog().holdingsOf(0).join());
    }

    private static void raiseUnknownTo(int node, Catalog catalog) {
        catalog.raiseGeneration(node, catalog.generationOf(node).join(), () -> {})
                .join();
    }
}
