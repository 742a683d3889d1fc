package dev.windlass.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import dev.windlass.cli.CommandRun;
import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.engine.backup.Page;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.Shape;
import dev.windlass.engine.state.WindowChanges;
import dev.windlass.server.input.IdRule;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFolderTest {
    private static final int PAGES = 3;
    private static final Partitions PARTITIONS = new Partitions(2, "Done", new PrintWriter(Writer.nullWriter()));
    private static final Description DESCRIPTION = new Description(
            Description.FORMAT,
            "bfs",
            new TreeMap<>(),
            5_000,
            new Shape(2, 60_000, 3, List.of("log[1]")),
            new Commit(9, 9, 1, 1, List.of(), 0, 0, 0, 0, 5_000L),
            /* live= */ false,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of("case"),
            List.of(),
            List.of(),
            List.of(),
            IdRule.LITERAL,
            SavedTurns.NONE,
            List.of(),
            new TreeMap<>(),
            List.of("Node 1 started with --expire never"));

    private BackupFolder folder;

    @BeforeEach
    void write(@TempDir Path directory) throws Exception {
        folder = new BackupFolder(directory.resolve("backup"));
        folder.write(DESCRIPTION, BackupFolderTest::page, BackupFolderTest::watchlist, PARTITIONS);
    }

    @Test
    void aWholeBackupNamesTheClusterThatItNeeds() {
        assertThat(verify().out())
                .contains("window 9, which ends at 1970-01-01T00:10:00Z")
                .contains("--job bfs --window 1m --grace 5s --partitions 2 --clock manual");
    }

    @Test
    void everyChangedByteAndEveryCutIsRefused() throws Exception {
        for (Path file : DurableFiles.list(folder.root())) {
            byte[] whole = Files.readAllBytes(file);
            // The list of checksums says the same without its last line break.
            for (int at = 0; at < whole.length - 1; at++) {
                byte[] changed = whole.clone();
                changed[at] ^= 0x10;
                for (byte[] damaged : List.of(changed, Arrays.copyOf(whole, at))) {
                    Files.write(file, damaged);
                    assertThatThrownBy(() -> folder.verify(PARTITIONS))
                            .as("%s at %d", file, at)
                            .isInstanceOf(CommandFailure.class)
                            .hasMessageContaining(file.getFileName().toString());
                }
            }
            Files.write(file, whole);
        }
    }

    @Test
    void aMissingOrForeignFileIsNamed() throws IOException {
        Files.move(folder.pages(0).path(), folder.pages(1).path(), StandardCopyOption.REPLACE_EXISTING);
        Files.copy(folder.pages(1).path(), folder.pages(0).path());
        assertThat(verify().err()).contains("partition-00001.pages does not match SHA256SUMS");
        Files.delete(folder.pages(1).path());
        assertThat(verify().err()).contains("partition-00001.pages: no such file");
    }

    @Test
    void aBackupWhoseClusterHasChangedMeanwhileStaysUnfinished(@TempDir Path directory) {
        folder = new BackupFolder(directory.resolve("changed"));
        BackupFolder.Source changed = new BackupFolder.Source() {
            @Override
            public byte[] page(int partition, long position) {
                return BackupFolderTest.page(partition, position);
            }

            @Override
            public void requireUnchanged() {
                throw new IllegalStateException("changed");
            }
        };

        assertThatIllegalStateException()
                .isThrownBy(() -> folder.write(DESCRIPTION, changed, BackupFolderTest::watchlist, PARTITIONS));

        assertThat(verify().err()).contains("never finished");
    }

    @Test
    void aNewerFormatIsRefusedWhateverElseItHolds() throws IOException {
        Files.writeString(folder.root().resolve("backup.json"), "{\"format\": 9, \"other\": true}");
        assertThat(verify().err()).contains("has format 9, and this release of Windlass reads format 8");
    }

    @Test
    void aBackupThatFailedIsNeitherWholeNorOverwritten() {
        folder = new BackupFolder(folder.root().resolveSibling("failed"));
        BackupFolder.Source failing = (partition, position) -> {
            if (partition == 1 && position == PAGES - 1) {
                throw new CommandFailure("Window 9 is no longer kept");
            }
            return page(partition, position);
        };
        assertThatThrownBy(() -> folder.write(DESCRIPTION, failing, BackupFolderTest::watchlist, PARTITIONS))
                .hasMessageContaining("no longer kept");
        assertThat(verify().err()).contains("was never finished");
        assertThatThrownBy(() ->
                        folder.write(DESCRIPTION, BackupFolderTest::page, BackupFolderTest::watchlist, PARTITIONS))
                .hasMessageContaining("never overwrites");
    }

    @Test
    void aWatchlistThatIsDeletedMeanwhileIsLeftOut() throws Exception {
        folder = new BackupFolder(folder.root().resolveSibling("fewer"));
        Description begun = DESCRIPTION.withSavedWatchlists(List.of("first", "deleted", "last"));

        folder.write(begun, BackupFolderTest::page, BackupFolderTest::watchlist, PARTITIONS);

        assertThat(folder.verify(PARTITIONS).description().savedWatchlists()).containsExactly("first", "last");
        assertThat(folder.watchlist(0)).asString(UTF_8).isEqualTo("first");
        assertThat(folder.watchlist(1)).asString(UTF_8).isEqualTo("last");
        assertThat(folder.root().resolve("watchlist-0002.bin")).doesNotExist();
    }

    @Test
    void aReceiverGetsThePagesThatItNames() throws IOException {
        List<Long> wanted = new ArrayList<>(List.of(2L, 0L, 2L, Page.END));
        List<Long> sent = new ArrayList<>();
        folder.pages(0).send(1, page -> {
            sent.add(Page.decode(page).position());
            return wanted.removeFirst();
        });
        assertThat(sent).containsExactly(1L, 2L, 0L, 2L);
    }

    private CommandRun verify() {
        return CommandRun.of("verify-backup", folder.root().toString());
    }

    private static byte[] page(int partition, long position) {
        Rows rows = new Rows(1);
        rows.add(position);
        var changes = new WindowChanges(9, List.of(), List.of(new WindowChanges.ArchiveChanges("log", rows)));
        return new Page(9, partition, position, position + 1 == PAGES ? Page.END : position + 1, changes).encode();
    }

    private static Optional<byte[]> watchlist(String name) {
        return name.equals("deleted") ? Optional.empty() : Optional.of(name.getBytes(UTF_8));
    }
}
