package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.append;
import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static dev.windlass.cluster.ledgers.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.platform.DataLoss;
import dev.windlass.engine.platform.Ledgers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store of one node cannot repair a loss, but never passes one over, and never takes an outage for one. */
class SoleCopyTest {
    private TestCluster cluster;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        cluster = new TestCluster(root, 1).startAll();
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void aLedgerIsNotSealedShortOfWhatWasConfirmed() throws Exception {
        long untouched = write(cluster.node(0), 5).id();
        Ledgers.Writer writer = write(cluster.node(0), 5);
        cluster.backUp(0);
        append(writer, 1);
        cluster.stop(0);
        cluster.rollBack(0);
        cluster.hideAge(0);
        cluster.start(0);

        assertLost(cluster.node(0).seal(writer.id()), "entry 6 of ledger " + writer.id() + " (samples) is missing");
        assertThat(cluster.record(writer.id()).isClosed()).isFalse();
        assertThat(cluster.node(0).copies()).isEqualTo(Ledgers.Copies.REPAIRING);
        assertHolds(cluster.node(0).seal(untouched).join(), 5);
    }

    @Test
    void aLostOrShortenedFileIsReportedAsALoss() throws Exception {
        long lost = write(cluster.node(0), 9).id();
        long shortened = write(cluster.node(0), 9).id();
        cluster.stop(0);
        cluster.shorten(0, lost, 0);
        cluster.shorten(0, shortened, 0.5);
        cluster.start(0);

        for (long ledgerId : List.of(lost, shortened)) {
            assertLost(cluster.node(0).seal(ledgerId), "entry 9 of ledger " + ledgerId + " (samples) is missing");
            assertThat(cluster.record(ledgerId).isClosed()).isFalse();
        }
    }

    @Test
    void aDamagedEntryFailsOnlyTheReadsThatNeedIt() throws Exception {
        long ledgerId = cluster.writeAndClose(20);
        cluster.stop(0);
        cluster.flipBit(0, Samples.storedIds(ledgerId, 10), 32);
        cluster.start(0);

        Ledgers.Reader reader = cluster.node(0).seal(ledgerId).join();
        assertLost(reader.read(0, 20), "entry 10 of ledger " + ledgerId + " (samples) is unreadable");
        assertThat(reader.read(10, 20).join()).hasSize(10);
    }

    @Test
    void aNodeThatCanDoNothingAboutALossIsNotKeptRecovering() throws Exception {
        long ledgerId = cluster.writeAndClose(20);
        cluster.stop(0);
        cluster.flipBit(0, Samples.storedIds(ledgerId, 10), 32);
        cluster.start(0);

        cluster.awaitComplete();

        assertLost(cluster.node(0).seal(ledgerId).join().read(0, 20), "entry 10 of ledger " + ledgerId);
        assertThat(cluster.node(0).copies()).isEqualTo(Ledgers.Copies.COMPLETE);
    }

    @Test
    void nothingIsConfirmedThatTheCatalogHasNotHeardOf() throws Exception {
        Ledgers.Writer writer = write(cluster.node(0), 5);
        cluster.stopZooKeeper();
        List<CompletableFuture<Void>> appends = new ArrayList<>();
        for (int index = 5; index < 10; index++) {
            appends.add(writer.append(Samples.entry(writer.id(), index)));
        }

        appends.forEach(append -> assertThatThrownBy(append::join).cause().isNotInstanceOf(DataLoss.class));
        cluster.startZooKeeper();
        Ledgers.Reader reader = Futures.awaitZooKeeper(() -> cluster.node(0).seal(writer.id()));
        assertThat(reader.size()).isBetween(5, 10);
        assertHolds(reader, reader.size());
    }

    private static void assertLost(CompletableFuture<?> call, String what) {
        assertThatThrownBy(call::join).cause().isInstanceOf(DataLoss.class).hasMessageContainingAll(what, "backup");
    }
}
