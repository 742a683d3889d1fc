package dev.windlass.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cli.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

class RunCommandTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @FieldSource("dev.windlass.cli.jobs.Validation#ALL")
    void theExamplesGiveGraphalyticsOutputs(Validation validation) throws IOException {
        Validation.assumeData();
        List<String> arguments =
                new ArrayList<>(List.of("run", validation.job(), file(String.join("\n", validation.edges()))));
        validation.parameters().forEach((name, value) -> arguments.add("--param=" + name + "=" + value));

        CommandRun run = CommandRun.of(arguments.toArray(String[]::new));

        assertThat(run.out()).as(run.err()).startsWith("vertex,value\n");
        validation.check(run.out().lines().skip(1).toList());
    }

    @Test
    void anyRecordIsReadByItsHeaderAndWindowsRunInOrder() throws IOException {
        String points =
                file("y,x,at\n4,4,2026-01-02\n4,6,2026-01-02\n0,0,2026-01-01\n2,100,2026-01-01\n0,2,2026-01-01\n");

        CommandRun run = CommandRun.of("run", "kmeans", points, "--param", "k=2", "--time", "at");

        assertThat(run.out()).as(run.err()).startsWith("key,value.x,value.y\n").contains(",5.0,4.0\n", ",100.0,2.0\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            x,height/1,2   | 'x', 'height'
            X,Y/1,2        | 'X', 'Y'
            x,name/al,cy   | 'x', 'name'
            1,2/3,4        | '1', '2'
            """)
    void aFirstRowThatLacksARecordsColumnsIsQuoted(String rows, String found) throws IOException {
        CommandRun run = CommandRun.of("run", "kmeans", file(rows.replace('/', '\n')), "--param", "k=2");

        assertThat(run.err()).contains("needs a header with the columns [x, y]. The first row is " + found);
    }

    @Test
    void rowsThatTheRecordRefusesAreNamedAndLeftOut() throws IOException {
        CommandRun run =
                CommandRun.of("run", "sssp", file("src,dst,weight\n1,2,0.5\n2,3,-1\n2,x,1\n"), "--param", "source=1");

        assertThat(run.out().lines()).containsExactlyInAnyOrder("vertex,value", "1,0.0", "2,0.5");
        assertThat(run.err())
                .contains("line 3: invalid: the weight must be", "line 4: invalid: dst is not a value of type long");
        assertThat(run.exitCode()).isEqualTo(3);
    }

    /** A slash stands for a line end. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 2 0.5/2 3/3 4 7                       |                                    | 1,0.0 2,0.5 3,1.5 4,8.5
            1,2,5/2,3,1                             |                                    | 1,0.0 2,5.0 3,6.0
            src,dst,miles/1,2,7                     | --weight miles                     | 1,0.0 2,7.0
            src,dst,miles/1,2,7                     | --weight none                      | 1,0.0 2,1.0
            1 2 20/1 3 90000                        | --time-unit s                      | 1,0.0 3,1.0
            1 2 0.5 20/1 3 2.5 90000                | --time-unit s                      | 1,0.0 3,2.5
            1 2 0.5 20/1 3 2.5 59                   | --window 1m                        | 1,0.0 2,0.5 3,2.5
            src,dst,time/1,2,20/1,3,90000           | --window 1m                        | 1,0.0 3,1.0
            src,dst/1,2                             | --dst-prefix 9                     | 1,0.0 92,1.0
            """)
    void weightsAndTimesAreReadAsTheOptionsSay(String lines, @Nullable String options, String rows) throws IOException {
        CommandRun run = sssp(lines, options);

        assertThat(run.out().lines().skip(1)).as(run.err()).containsExactlyInAnyOrder(rows.split(" ", -1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            src,dst,miles/1,2,7                     |                 | --weight
            src,dst,cost,distance/1,2,7,8           |                 | --weight
            1 2 3/2 3 4 5/3 1                       |                 | adjacency list
            1700000000 1 2/1700000020 2 3           |                 | --src and --dst
            src,dst,t/1,2,90000                     |                 | --time-unit
            src,dst,date/1,2,45322                  |                 | --time-unit
            1 2 0.5 60                              | --window 1m     | --time-unit
            """)
    void aFileWithTwoReadingsStops(String lines, @Nullable String options, String cause) throws IOException {
        CommandRun run = sssp(lines, options);

        assertThat(run.err()).contains(cause);
        assertThat(run.exitCode()).isOne();
    }

    @Test
    void weightsThatTheJobDoesNotTakeNeedNoUnitOfTime() throws IOException {
        CommandRun run = CommandRun.of("run", "bfs", file("1 2 0.5\n2 3 7.25\n"), "--param=source=1", "--window=1d");

        assertThat(run.out().lines().skip(1)).as(run.err()).containsExactlyInAnyOrder("1,0", "2,1", "3,2");
    }

    @Test
    void aJobsOwnRecordsMeetTheSameRefusals() throws IOException {
        String points = file("{\"x\": 1, \"y\": 2, \"z\": NaN}\n{\"x\": 9, \"y\": 9, \"op\": \"delete\"}\n");
        assertThat(CommandRun.of("run", "kmeans", points, "--param", "k=1").out())
                .contains(",1.0,2.0\n");

        String joined = file("x,y\n1,2\nx,y\n3,4\ny,x\n5,6\n");
        assertThat(CommandRun.of("run", "kmeans", joined, "--param", "k=1").err())
                .contains("line 5, 'y,x', is another header");
    }

    private CommandRun sssp(String lines, @Nullable String options) throws IOException {
        List<String> arguments =
                new ArrayList<>(List.of("run", "sssp", file(lines.replace('/', '\n')), "--param=source=1"));
        if (options != null) {
            arguments.addAll(List.of(options.split(" ", -1)));
        }
        return CommandRun.of(arguments.toArray(String[]::new));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bfs                                       | needs the parameter 'source'
            bfs --param source=one                    | parameter 'source' is not valid
            pagerank --param round=3                  | no parameter 'round'. It has [rounds]
            dfs                                       | Choose an example from [bfs,
            a.B --jar absent.jar                      | absent.jar: no such jar
            java.lang.String                          | does not implement
            kmeans --param k=2                        | needs a header with the columns [x, y]
            wcc --store hops                          | It has [labels]
            wcc --nodes 0                             | A cluster has 1 to
            bfs --param source=1 --max-supersteps 4   | key '2' is still active
            """)
    void aMistakeIsExplainedAndPrintsNoResult(String arguments, String cause) throws IOException {
        List<String> all = new ArrayList<>(List.of(("run " + arguments).split(" ", -1)));
        all.add(2, file("1,2\n2,3\n3,4\n"));

        CommandRun run = CommandRun.of(all.toArray(String[]::new));

        assertThat(run.err()).contains(cause).doesNotContain("\tat ");
        assertThat(run.out()).isEmpty();
        assertThat(run.exitCode()).isEqualTo(1);
    }

    private String file(String text) throws IOException {
        return Files.writeString(directory.resolve("input.csv"), text).toString();
    }
}
