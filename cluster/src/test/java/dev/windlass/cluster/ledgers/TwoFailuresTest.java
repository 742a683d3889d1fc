package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.append;
import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.platform.LedgerSealed;
import dev.windlass.engine.platform.Ledgers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Five nodes, and a ledger on nodes 0, 3 and 4, of which the last two fail together. */
class TwoFailuresTest {
    private TestCluster cluster;

    @BeforeEach
    void create(@TempDir Path root) throws Exception {
        cluster = new TestCluster(root, 5).givingUpAfter(Duration.ofMinutes(10));
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void oneWitnessSealsWhileTheOtherCopiesArePausedAndKilled() throws Exception {
        cluster.spawn(3, 4);
        cluster.start(0, 1, 2);
        Ledgers.Writer abandoned = writeOnLastTwo(20);
        Ledgers.Writer busy = writeOnLastTwo(20);
        cluster.pause(3);
        cluster.kill(4);
        cluster.announceDown(3, 4);

        assertHolds(cluster.node(1).seal(abandoned.id()).join(), 20);
        assertHolds(append(busy, 20), 40);
        assertThat(cluster.holders(busy.id())).containsOnly(0, 1, 2);

        cluster.resume(3);
        assertThatThrownBy(abandoned.append(new byte[1])::join).hasCauseInstanceOf(LedgerSealed.class);
    }

    @Test
    void anEntryThatOnlyTheWitnessHadOutlastsItsDisk() throws Exception {
        cluster.startAll();
        long ledgerId = writeOnLastTwo(10).id();
        cluster.stop(3, 4);
        cluster.storeOnlyOn(0, ledgerId, 10);

        assertHolds(cluster.node(1).seal(ledgerId).join(), 11);
        cluster.stop(0);
        cluster.wipe(0);
        cluster.start(3, 4);

        assertHolds(cluster.awaitSeal(1, ledgerId), 11);
    }

    @Test
    void aCopyThatHasRestartedIsNoWitnessAndTheWaitNamesTheOthers() throws Exception {
        cluster.startAll();
        long ledgerId = writeOnLastTwo(10).id();
        cluster.stop(0, 3, 4);
        cluster.shorten(0, ledgerId, 0.3);
        cluster.start(0);
        cluster.announceDown(3, 4);

        assertThatThrownBy(cluster.node(1).seal(ledgerId)::join)
                .hasMessageContainingAll("node 3 does not answer", "node 4 does not answer");

        cluster.start(3, 4);
        cluster.announceDown();
        assertHolds(cluster.awaitSeal(1, ledgerId), 10);
    }

    @Test
    void aWitnessWhoseFileIsGoneDeniesNothingThatItHasConfirmed() throws Exception {
        cluster.startAll();
        long ledgerId = writeOnLastTwo(10).id();
        cluster.stop(3, 4);
        Files.write(cluster.fileOf(0, ledgerId), new byte[0]);

        assertThatThrownBy(cluster.node(1).seal(ledgerId)::join).hasMessageContaining("node 0 cannot read its copy");

        cluster.start(3, 4);
        assertHolds(cluster.awaitSeal(1, ledgerId), 10);
    }

    @Test
    void aReadThatReachesNoCopyNamesTheNodes() throws Exception {
        cluster.startAll();
        Ledgers.Reader reader = cluster.node(1).seal(writeOnLastTwo(10).id()).join();
        cluster.stop(0, 3, 4);

        assertThatThrownBy(reader.read(0, 10)::join).hasMessageContaining("nodes [0, 3, 4]");
    }

    private Ledgers.Writer writeOnLastTwo(int entries) {
        return cluster.writeOn(entries, 0, 3, 4);
    }
}
