package dev.windlass.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cli.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SkippedLinesTest {
    @Test
    void skippingOneFilesTitleCostsNoLinkOfAnotherWithoutAHeader(@TempDir Path folder) throws IOException {
        Path titled = Files.writeString(folder.resolve("a.csv"), "daily,report\n1,2\n");
        Path plain = Files.writeString(folder.resolve("b.csv"), "3,4\n5,6\n");

        CommandRun run = CommandRun.of("components", titled.toString(), plain.toString(), "--skip-lines=1");

        assertThat(run)
                .as("the first link of a file without a title")
                .matches(done -> done.exitCode() == 1 || done.out().contains("4,3"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            daily,report;Monday;1,2 | daily,report;Tuesday;3,4 | 0
            Monday;# by us;1,2      | 3,4;# by us;5,6          | 1
            3,4;# by us;5,6         | Monday;# by us;1,2       | 1
            """)
    void everySkippedLineIsJudged(String first, String second, int exitCode, @TempDir Path folder) throws IOException {
        Path one = Files.writeString(folder.resolve("a.csv"), first.replace(';', '\n'));
        Path other = Files.writeString(folder.resolve("b.csv"), second.replace(';', '\n'));

        CommandRun run = CommandRun.of("components", one.toString(), other.toString(), "--skip-lines=2", "--no-header");

        assertThat(run.exitCode()).as(run.err()).isEqualTo(exitCode);
        assertThat(run.err().contains("skips '3,4'")).isEqualTo(exitCode == 1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Monday;1,2       | Tuesday;3,4      | 0
            daily,report;a,b | daily,report;c,d | 0
            daily,report;a,b | c,d;e,f          | 1
            Monday;1,2       | 3,4              | 1
            Monday;u1,u2     | ann,bob;u3,u4    | 1
            Report,2024-01-02;ann,bob,1740000000000 | Report,2024-01-03;cy,di,1740000000000 | 0
            Monday;1,2,1740000000000,card | 3,4,1740000000000;5,6,1740000000000,card | 1
            """)
    void onlyTitlesAreSkipped(String first, String second, int exitCode, @TempDir Path folder) throws IOException {
        Path one = Files.writeString(folder.resolve("a.csv"), first.replace(';', '\n'));
        Path other = Files.writeString(folder.resolve("b.csv"), second.replace(';', '\n'));

        CommandRun run = CommandRun.of("components", one.toString(), other.toString(), "--skip-lines=1", "--no-header");

        assertThat(run.exitCode()).as(run.err()).isEqualTo(exitCode);
        assertThat(run.err().contains("b.csv: --skip-lines")).isEqualTo(exitCode == 1);
    }
}
