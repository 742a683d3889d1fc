package dev.windlass.cli.run;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.windlass.cli.CommandRun;
import dev.windlass.components.ComponentsJob;
import dev.windlass.files.Tally;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ComponentsCommandTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"soc-sign-bitcoinotc.csv, 4, 5881, 5875", "CollegeMsg.txt, 3, 1899, 1893"})
    void realGraphsHaveTheSameLabelsInAnyWindows(String name, String timeColumn, int accounts, long largest) {
        Path file = Path.of("../../shared/data", name);
        assumeTrue(Files.exists(file));

        CommandRun whole = CommandRun.of("components", file.toString(), "--time", "none");

        assertThat(whole.exitCode()).isZero();
        assertThat(whole.err()).contains(accounts + " accounts in 4 components");
        assertThat(whole.out()
                        .lines()
                        .skip(1)
                        .collect(groupingBy(row -> row.substring(row.indexOf(',')), counting()))
                        .values())
                .containsExactlyInAnyOrder(largest, 2L, 2L, 2L);
        CommandRun daily = CommandRun.of("components", file + ".gz", "--window", "1d");
        assertThat(daily.err()).contains("time in column " + timeColumn + " as seconds");
        assertThat(daily.out()).isEqualTo(whole.out());
        for (ComponentsJob job : ComponentsJob.values()) {
            assertThat(CommandRun.of(
                                    "components",
                                    file.toString(),
                                    "--window",
                                    "1h",
                                    "--time",
                                    timeColumn,
                                    "--job",
                                    job.jobName())
                            .out())
                    .isEqualTo(whole.out());
        }
    }

    @Test
    void filesOfAnyFormatsAreOneStream(@TempDir Path files) throws IOException {
        Path first = Files.writeString(files.resolve("a.csv"), "time;dst;src\n5;3;9\n6;;9\n");
        Path second = Files.writeString(files.resolve("b.jsonl"), "{\"src\": 9, \"dst\": 2}\n");

        CommandRun run = CommandRun.of(
                "components",
                "../files/src/test/resources/parquet/snappy.parquet",
                second.toString(),
                first.toString());

        assertThat(run.out()).isEqualTo("account,label\n1,1\n2,1\n3,1\n9,1\n007,1\ncard:é,1\n");
        assertThat(run.err()).contains("7 rows read: 5 accepted, 1 refused");
        assertThat(run.err()).contains(first + ", line 3: invalid: dst is empty");
    }

    @Test
    void twoKindsOfIdAreComparedAcrossFiles(@TempDir Path files) throws IOException {
        Path first = Files.writeString(files.resolve("a.csv"), "user_id,card_id\n1,100\n");
        Path second = Files.writeString(files.resolve("b.csv"), "card_id,user_id\n200,100\n");

        assertThat(CommandRun.of("components", first.toString(), second.toString())
                        .err())
                .contains("two kinds of id");
    }

    @Test
    void printsLabelsInOrderAndSaysWhenRowsWereRefused() throws IOException {
        CommandRun run = run("src,dst,time\nb,\"a,1\",2024-03-01\n007,10,1969-01-01\n7,7,2024-01-01\n8,,2024-01-01\n");

        assertThat(run.out()).isEqualTo("account,label\n7,7\n10,10\n007,10\n\"a,1\",\"a,1\"\nb,\"a,1\"\n");
        assertThat(run.err()).contains("line 5: invalid", "5 rows read: 3 accepted, 1 refused (1 invalid), 1 skipped");
        assertThat(run.exitCode()).isEqualTo(Tally.SOME_REFUSED);
    }

    @Test
    void aHeaderAloneHasNoAccounts() throws IOException {
        assertThat(run("src,dst\n"))
                .extracting(CommandRun::exitCode, CommandRun::out)
                .containsExactly(0, "account,label\n");
    }

    @Test
    void anIdBehindAPrefixIsAllowedByTheSameOptionAsInACluster() throws IOException {
        String file = Files.writeString(folder.resolve("links.csv"), "src,dst\nann,NA\nbob,NA\ncy,7\n")
                .toString();

        CommandRun bare = CommandRun.of("components", file, "--dst-prefix=card:", "--allow-id=NA");
        CommandRun whole = CommandRun.of("components", file, "--dst-prefix=card:", "--allow-id=card:NA");
        CommandRun hidden = CommandRun.of("components", file, "--dst-prefix=in_", "--allow-id=NA");

        assertThat(bare.out()).contains("card:7").doesNotContain("card:NA");
        assertThat(bare.err()).contains("2 refused", "--allow-id 'card:NA'");
        assertThat(whole.out()).contains("card:NA,ann");
        assertThat(hidden.out()).contains("in_NA,ann");
    }

    @Test
    void aMissingFileIsNamed() {
        CommandRun run = CommandRun.of("components", folder.resolve("gone.csv").toString());

        assertThat(run.exitCode()).isOne();
        assertThat(run.err()).contains("cannot read", "gone.csv");
    }

    private CommandRun run(String text) throws IOException {
        return CommandRun.of(
                "components",
                Files.writeString(folder.resolve("links.csv"), text).toString());
    }
}
