package dev.windlass.cli.remote.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IngestNameTest {
    @TempDir
    private Path directory;

    @Test
    void theSameFilesGiveTheSameNameFromAnyFolderAndInAnyOrder() throws IOException {
        String name = IngestName.of(List.of(write("a/x y.csv", "1,2"), write("a/z.csv", "3,4")), List.of());

        assertThat(name).startsWith("ingest-x_y.csv.").matches(IngestName::isOne);
        assertThat(IngestName.of(List.of(write("b/z.csv", "3,4"), write("b/x y.csv", "1,2")), List.of()))
                .isEqualTo(name);
    }

    @Test
    void runsThatSendOtherLinksHaveOtherNames() throws IOException {
        String rows = "1,2\n".repeat(100_000);
        List<String> file = List.of(write("a/links.csv", rows + "3,4"));

        assertThat(List.of(
                        IngestName.of(file, List.of()),
                        IngestName.of(file, List.of("--dst=device")),
                        IngestName.of(List.of(write("b/links.csv", rows + "3,5")), List.of()),
                        IngestName.of(List.of("-"), List.of()),
                        IngestName.of(List.of("-"), List.of())))
                .doesNotHaveDuplicates();
    }

    private String write(String name, String content) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, content).toString();
    }
}
