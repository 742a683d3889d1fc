package dev.windlass.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cli.CommandRun;
import dev.windlass.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SkippedLinesTest {
    @Test
    @KnownBug(fails = "the first link of a file without a title")
    void skippingOneFilesTitleCostsNoLinkOfAnotherWithoutAHeader(@TempDir Path folder) throws IOException {
        Path titled = Files.writeString(folder.resolve("a.csv"), "daily,report\n1,2\n");
        Path plain = Files.writeString(folder.resolve("b.csv"), "3,4\n5,6\n");

        CommandRun run = CommandRun.of("components", titled.toString(), plain.toString(), "--skip-lines=1");

        assertThat(run)
                .as("the first link of a file without a title")
                .matches(done -> done.exitCode() == 1 || done.out().contains("4,3"));
    }
}
