package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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
            long kept = cluster.writeAndClose(ENTRIES);
            long garbage = cluster.writeAndClose(200);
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
            long kept = cluster.writeAndClose(160);
            long garbage = cluster.writeAndClose(40);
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

    @Test
    void damageThatOnlyCompactionMeetsIsRepairedBeforeItsFileGoes(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            // The slow check of one ledger after another would take minutes to get through these.
            for (int i = 0; i < 40; i++) {
                cluster.writeAndClose(1);
            }
            long kept = cluster.writeAndClose(ENTRIES);
            long garbage = cluster.writeAndClose(200);
            cluster.stopAndDropJournal(2);
            cluster.start(2);
            cluster.awaitComplete();
            Path log = cluster.flipBit(2, Samples.storedIds(kept, DAMAGED_ENTRY_ID), Part.CHECKSUM.offset);

            cluster.node(2).delete(garbage).join();
            TestCluster.await("the damaged file is compacted", () -> Files.notExists(log));

            cluster.stopAllBut(2);
            assertHolds(cluster.node(2).seal(kept).join(), ENTRIES);
        }
    }

    /** The list of ledgers at the end of a file has no checksum. */
    @Test
    void aLedgerThatItsFileFailsToListIsKept(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            long unlisted = cluster.writeAndClose(ENTRIES);
            long listed = cluster.writeAndClose(1);
            long garbage = cluster.writeAndClose(800);
            cluster.stopAndDropJournal(0);
            Path log = cluster.entryLogs(0).getFirst();
            byte[] bytes = Files.readAllBytes(log);
            int list = Math.toIntExact(ByteBuffer.wrap(bytes).getLong(8));
            assertThat(list).as("the file is closed").isPositive();
            bytes[
                    list
                            + Bytes.indexOf(Arrays.copyOfRange(bytes, list, bytes.length), Longs.toByteArray(unlisted))
                            + 7] ^= 1;
            Files.write(log, bytes);
            cluster.start(0);

            cluster.node(0).delete(garbage).join();
            TestCluster.await("the file is compacted", () -> Files.notExists(log));

            assertHolds(cluster.node(0).seal(unlisted).join(), ENTRIES);
            assertHolds(cluster.node(0).seal(listed).join(), 1);
        }
    }
}
