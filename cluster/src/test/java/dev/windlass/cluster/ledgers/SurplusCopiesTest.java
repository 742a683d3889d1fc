package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.append;
import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.platform.Ledgers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.Versioned;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four nodes, and ledgers on nodes 0, 1 and 2. */
class SurplusCopiesTest {
    private TestCluster cluster;
    private LedgerClient mover;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        cluster = new TestCluster(root, 4).startAll();
        mover = new LedgerClient(
                new Peers(cluster.config(0), Duration.ofMinutes(10), System::nanoTime), cluster.catalog());
    }

    @AfterEach
    void stop() throws Exception {
        mover.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeGetsBackTheCopiesThatWereMadeAgainWhileItWasAway(boolean restarts) throws Exception {
        long ledgerId = writeClosed();
        if (restarts) {
            cluster.stop(2);
        }
        cluster.announceDown(2);
        TestCluster.await(
                "the copy is made again", () -> cluster.holders(ledgerId).contains(3));
        if (restarts) {
            cluster.start(2);
        }
        cluster.announceDown();

        awaitFreed(3, ledgerId);
        assertThat(cluster.holders(ledgerId)).containsExactlyInAnyOrder(0, 1, 2);
        cluster.stopAllBut(2);
        assertHolds(cluster.node(2).seal(ledgerId).join(), 10);
    }

    @Test
    void itFreesOneThatIsNoLongerWhole() throws Exception {
        long ledgerId = writeClosed();
        cluster.stop(2);
        cluster.announceDown(2);
        TestCluster.await(
                "the copy is made again", () -> cluster.holders(ledgerId).contains(3));
        cluster.shorten(2, ledgerId, 0.3);

        cluster.start(2);
        cluster.announceDown();

        awaitFreed(2, ledgerId);
        cluster.stopAllBut(3);
        assertHolds(cluster.node(3).seal(ledgerId).join(), 10);
    }

    @Test
    void aMoveThatBeganBeforeTheFileWasFreedFailsAndALaterOneSendsItAgain() throws Exception {
        long ledgerId = writeClosed();
        Versioned<LedgerMetadata> beforeFreeing = move(recordOf(ledgerId), 2, 3);
        awaitFreed(2, ledgerId);

        assertThatThrownBy(() -> cluster.catalog()
                        .update(beforeFreeing.getValue(), beforeFreeing.getVersion(), Set.of())
                        .join())
                .hasCauseInstanceOf(BKException.BKMetadataVersionException.class);

        cluster.announceDown(3);
        TestCluster.await("the copy is back", () -> cluster.holders(ledgerId).contains(2));
        cluster.stopAllBut(2);
        assertHolds(cluster.node(2).seal(ledgerId).join(), 10);
    }

    @Test
    void theFileOfAnOpenLedgerStaysUntilThatIsClosed() throws Exception {
        long later = writeClosed();
        Ledgers.Writer writer = cluster.writeOn(10, 0, 1, 2);
        cluster.node(0).avoidSlow(Set.of(2));
        TestCluster.await(
                "the writer has moved",
                () -> cluster.holders(append(writer, 1).id()).contains(3));
        move(recordOf(writer.id()), 2, 3);
        move(recordOf(later), 2, 3);
        awaitFreed(2, later);

        assertThat(cluster.fileOf(2, writer.id())).exists();

        writer.close();
        awaitFreed(2, writer.id());
    }

    @Test
    void whatAFailedMoveHasLeftIsFreed() throws Exception {
        long ledgerId = writeClosed();
        mover.copy(ledgerId, 0, 5, 3);

        awaitFreed(3, ledgerId);

        cluster.holders(ledgerId)
                .forEach(node -> assertThat(cluster.fileOf(node, ledgerId)).exists());
    }

    private long writeClosed() throws Exception {
        Ledgers.Writer writer = cluster.writeOn(10, 0, 1, 2);
        writer.close();
        TestCluster.await(
                "the ledger is closed", () -> cluster.record(writer.id()).isClosed());
        return writer.id();
    }

    private Versioned<LedgerMetadata> recordOf(long ledgerId) {
        return cluster.catalog().read(ledgerId).join();
    }

    private Versioned<LedgerMetadata> move(Versioned<LedgerMetadata> record, int from, int to) throws Exception {
        return mover.moveCopy(
                record, LedgerRecords.finishedFragments(record.getValue(), from).getFirst(), from, to);
    }

    private void awaitFreed(int node, long ledgerId) throws Exception {
        TestCluster.await("the file is freed", () -> Files.notExists(cluster.fileOf(node, ledgerId)));
    }
}
