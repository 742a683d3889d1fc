package dev.windlass.cluster.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.platform.Folder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFolderTest {
    private Path directory;
    private Folder folder;
    private boolean full;

    @BeforeEach
    void create(@TempDir Path root) {
        directory = root.resolve("7");
        folder = new LocalFolder(directory, () -> {
            if (full) {
                throw new IOException("The disk is full");
            }
        });
    }

    @Test
    void filesAreListedInOrderRenamedOverOthersAndDeleted() {
        assertThat(folder.names()).isEmpty();
        folder.delete("missing");
        assertThat(directory).doesNotExist();
        write("b", new byte[] {2});
        write("a", new byte[] {1});
        assertThat(folder.names()).containsExactly("a", "b");

        folder.rename("a", "b");
        assertThat(directory.resolve("b")).hasBinaryContent(new byte[] {1});
        folder.delete("b");
        assertThat(folder.names()).isEmpty();
    }

    @Test
    void aLargeWriteIsReadBackWholeAndAReadPastTheEndFails() {
        byte[] written = new byte[1_000_003];
        new Random(1).nextBytes(written);
        write("a", written);
        byte[] read = new byte[written.length];

        try (Folder.File file = folder.open("a")) {
            file.read(0, MemorySegment.ofArray(read));
            assertThat(read).isEqualTo(written);
            assertThatThrownBy(() -> file.read(1, MemorySegment.ofArray(read)))
                    .isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void aFullDiskRefusesWritesOnly() {
        write("a", new byte[] {1});
        full = true;

        assertThatThrownBy(() -> write("a", new byte[] {2})).isInstanceOf(UncheckedIOException.class);
        assertThat(directory.resolve("a")).hasBinaryContent(new byte[] {1});
        folder.delete("a");
        assertThat(folder.names()).isEmpty();
    }

    private void write(String name, byte[] bytes) {
        try (Folder.File file = folder.open(name)) {
            file.write(0, MemorySegment.ofArray(bytes));
        }
    }
}
