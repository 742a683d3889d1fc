package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static dev.windlass.cluster.ledgers.Samples.write;

import dev.windlass.engine.platform.Ledgers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A repaired entry leaves its damaged bytes behind in an old file, which is compacted once it is mostly garbage. */
class CompactionTest {
    private static final int ENTRIES = 30;
    private static final int DAMAGED_ENTRY_ID = 10;

    /** A part of an entry, and where one of its bytes is, counted from the ledger's id. */
    enum Part {
        HIGH_BYTE_OF_LENGTH(-4),
        LOW_BYTE_OF_LENGTH(-1),
        LEDGER_ID(7),
        ENTRY_ID(15),
        CHECKSUM(32);

        private final int offset;

        Part(int offset) {
            this.offset = offset;
        }
    }

    @ParameterizedTest
    @EnumSource
    void compactionKeepsEveryEntryOfARepairedCopy(Part damaged, @TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            long kept = writeAndClose(cluster, ENTRIES);
            long garbage = writeAndClose(cluster, 200);
            cluster.stopAndDropJournal(2);
            Path log = cluster.flipBit(2, Samples.storedIds(kept, DAMAGED_ENTRY_ID), damaged.offset);
            cluster.start(2);
            cluster.awaitComplete();
            // This flushes the repair. Until then it is in a cache, and would outlast any change of the index.
            cluster.stopAndDropJournal(2);
            cluster.start(2);
            cluster.awaitComplete();
            // Nobody is left to repair from, so the next check cannot hide a loss.
            cluster.stopAllBut(2);

            cluster.node(2).delete(garbage).join();
            TestCluster.await("the damaged file is compacted", () -> Files.notExists(log));

            assertHolds(cluster.node(2).seal(kept).join(), ENTRIES);
        }
    }

    /** Expired links share their files with state that is kept, and are the smaller part of them. */
    @Test
    void aThriftyStoreFreesALedgerThatIsASmallPartOfItsFile(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            long kept = writeAndClose(cluster, 160);
            long garbage = writeAndClose(cluster, 40);
            cluster.stopAndDropJournal(2);
            List<Path> logs = cluster.entryLogs(2);
            cluster.start(2);
            cluster.awaitComplete();

            cluster.node(2).setThrifty(true);
            cluster.node(2).delete(garbage).join();

            TestCluster.await("the file is compacted", () -> logs.stream().anyMatch(Files::notExists));
            cluster.stopAllBut(2);
            assertHolds(cluster.node(2).seal(kept).join(), 160);
        }
    }

    /** Sealing an open ledger would store its last entries a second time, in another file. */
    private static long writeAndClose(TestCluster cluster, int entries) throws Exception {
        Ledgers.Writer writer = write(cluster.node(0), entries);
        writer.close();
        TestCluster.await(
                "the ledger is closed", () -> cluster.record(writer.id()).isClosed());
        return writer.id();
    }
}
