package dev.windlass.cluster.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.platform.Folder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
    @TempDir
    Path root;

    private long spareBytes = 1 << 30;

    @Test
    void aStartFindsThisClustersCopiesAndDeletesAllElse() throws IOException {
        write(open("ours").folderOf(3));
        Files.createDirectories(root.resolve("ours/4"));
        Files.createFile(root.resolve("ours/5"));

        assertThat(open("ours").partitionsAtStart()).containsExactly(3);
        assertThat(DurableFiles.list(root.resolve("ours"))).containsExactly(root.resolve("ours/3"));

        assertThat(open("another").partitionsAtStart()).isEmpty();
        assertThat(root.resolve("ours")).doesNotExist();
    }

    @Test
    void theLastOfTheDiskIsLeftToTheLedgers() throws IOException {
        Folder folder = open("ours").folderOf(0);
        spareBytes = 0;

        assertThatThrownBy(() -> write(folder)).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void probesEndWithoutLeavingAFileAndAlsoOnADiskThatFails() throws IOException {
        LocalDisk disk = open("ours");
        assertThat(List.of(disk.probe(0), disk.probe(64 << 10), disk.probe(0)))
                .allSatisfy(probe -> assertThat(probe).succeedsWithin(Duration.ofMinutes(1)));
        assertThat(root.resolve("ours")).isEmptyDirectory();

        LocalDisk broken = open("ours");
        DurableFiles.deleteTree(root.resolve("ours"));
        assertThat(broken.probe(0)).succeedsWithin(Duration.ofMinutes(1));
    }

    private LocalDisk open(String cluster) throws IOException {
        return new LocalDisk(root, cluster, "host", () -> spareBytes, () -> 0, () -> 0);
    }

    private static void write(Folder folder) {
        try (Folder.File file = folder.open("image")) {
            file.write(0, MemorySegment.ofArray(new byte[1]));
        }
    }
}
