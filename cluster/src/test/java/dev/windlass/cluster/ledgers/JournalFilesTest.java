package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.cluster.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks journals that a real bookie has written. Its first record, at byte 512, is a ledger's key. */
class JournalFilesTest {
    private static byte[] whole;

    @TempDir
    private Path store;

    @BeforeAll
    static void writeAJournal(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            write(cluster.node(0), 9);
            Path journals = cluster.dataDir(0).resolve("ledgers/store-1/journal/current");
            whole = Arrays.copyOf(Files.readAllBytes(DurableFiles.list(journals).getLast()), 16 << 10);
        }
    }

    @ParameterizedTest
    @CsvSource({"0,0,0", "7,2,0", "512,6,512", "512,7,512", "513,7,512", "532,6,512"})
    void aHeaderOrLengthThatNoBookieWritesIsRefused(int position, int bit, int record) {
        byte[] damaged = whole.clone();
        damaged[position] ^= (byte) (1 << bit);

        assertThatThrownBy(() -> check(damaged)).hasMessageEndingWith("1.txn is damaged at byte " + record);
    }

    @Test
    void aFileThatEndsWithinItsHeaderIsRefused() {
        assertThatThrownBy(() -> check(Arrays.copyOf(whole, 4))).hasMessageEndingWith("damaged at byte 0");
    }

    @Test
    void whatACrashLeavesIsAccepted() throws IOException {
        assertThat(whole[512 + 3]).as("the first record's length").isPositive();
        check(new byte[0]);
        check(new byte[512]);
        for (int end = 512; end < 8 << 10; end += 7) {
            check(Arrays.copyOf(whole, end));
            // BookKeeper itself refuses a padding's mark that is torn into another negative length.
            if (whole[end - 1] != -1) {
                check(Arrays.copyOf(Arrays.copyOf(whole, end), whole.length));
            }
        }
    }

    private void check(byte[] journal) throws IOException {
        Files.write(Files.createDirectories(store.resolve("current")).resolve("1.txn"), journal);
        Path mark = Files.write(store.resolve("lastMark"), new byte[2 * Long.BYTES]);
        JournalFiles.requirePlausible(new ServerConfiguration().setJournalDirName(store.toString()), mark);
    }
}
