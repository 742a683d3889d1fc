package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import picocli.CommandLine.Model.OptionSpec;

/** Each option in a command's help must change what the command says, if only to a refusal. A new option fails here until it has a trial. */
@Timeout(300)
class EveryOptionIT {
    private static final List<String> COMMANDS = List.of(
            "components FILE",
            "run bfs FILE --param source=1",
            "run sssp FILE --param source=1",
            "run kmeans FILE --param k=1",
            "lookup FILE",
            "status",
            "window",
            "account 1 2.0",
            "members 1",
            "history 1",
            "top",
            "path 1 2",
            "near 1",
            "labels",
            "merges",
            "splits",
            "links",
            "links 1",
            "busiest",
            "full-accounts",
            "retractions",
            "retractions r-0-0",
            "watchlists");

    /** These change something or keep running, so two runs differ anyway. ArchitectureTest sees that they read each option. */
    private static final Set<String> OTHERS = Set.of(
            "demo",
            "cluster",
            "node",
            "ingest",
            "kafka",
            "kafka-sink",
            "nodes",
            "tag",
            "retract",
            "deny-list",
            "watchlist",
            "watch",
            "watermark",
            "replay",
            "go-live",
            "cancel",
            "resume",
            "backup",
            "export",
            "verify-backup",
            "restore",
            "credentials",
            "token",
            "help");

    /** These say how, or how soon, the same result is reached. Labels do not depend on times. */
    private static final Set<String> WITHOUT_TRACE =
            Set.of("--url", "--job", "--nodes", "components --window", "components --date-order", "retractions --wait");

    private static final String TABLE =
            "src,dst,time,account,x,y,weight\n1,2,2024-01-02T00:00:00,1,1,1,1\n2,3,2024-01-04T00:00:00,2,3,3,5\n";

    /** An option as it is tried, and any further row and other time that the file needs for it. */
    private static final Map<String, List<String>> TRIALS = """
            --src=none
            --dst=none
            --link=x,y
            --where=x=1
            --hex=missing
            --time=missing
            --time-of-day=missing
            --op=missing
            --kind=missing
            --weight=missing
            --account=missing
            --prefix=p
            --src-prefix=p
            --dst-prefix=p
            --id-prefix=src=p
            --missing-id=1
            --allow-id=2.0|2.0,3,2024-01-04T00:00:00,2.0,3,3,5
            --literal-ids|2.0,3,2024-01-04T00:00:00,2.0,3,3,5
            --skip-lines=2
            --separator=tab
            --backslash-escapes|"a\\"b",3,2024-01-04T00:00:00,2,3,3,5
            --padded-rows|2,3,2024-01-04T00:00:00,1704326400,3,3,5,
            --no-quotes|"4",3,2024-01-04T00:00:00,"2","3",3,5
            --no-header
            --no-comments|# remark
            --time-unit=ms||1704153600
            --date-order=mdy||13/01/2024
            --zone=Asia/Tokyo|2,3,1970-01-01T00:00:00,2,3,3,5
            --encoding=UTF-16
            --format=parquet
            --bind-kinds=card
            --cap=*=0
            --store=missing
            --jar=missing
            --param=missing
            --max-supersteps=1
            --window=0
            --at=0
            --before=0
            --tag=missing
            --limit=0
            --by=missing
            --max-size=1
            --hops=0
            --follow-kind=card
            --max-degree=0
            --shortest
            --splits-known
            --owners
            --in-doubt
            --help
            --version
            """.lines()
            .map(line -> List.of((line + "||").split("\\|", -1)))
            .collect(Collectors.toMap(trial -> trial.getFirst().replaceAll("=.*|no-", ""), trial -> trial));

    @TempDir
    static Path folder;

    private static RunningCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = RunningCluster.create(folder, 1, "--clock", "manual", "--window", "1d", "--cap", "ip:=1");
        // A full id gives "full-accounts" something to list.
        String toFullId = "8,ip:1,2024-01-02T00:00:00,8,1,1,1\n9,ip:1,2024-01-02T00:00:00,9,1,1,1\n";
        assertThat(run("ingest FILE", TABLE + toFullId).exitCode()).isZero();
        run("retract --account 3", "");
        while (run("merges", "").exitCode() == 0) {
            cluster.publish(
                    cluster.get(0, "/v1/status").json().get("first_open_window").asLong());
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void noCommandIsForgotten() {
        assertThat(Stream.concat(OTHERS.stream(), COMMANDS.stream().map(EveryOptionIT::nameOf)))
                .containsAll(Main.commandLine().getSubcommands().keySet());
    }

    @ParameterizedTest
    @FieldSource("COMMANDS")
    void eachOptionIsHonouredOrRefused(String command) throws IOException {
        assertThat(optionsOf(command))
                .filteredOn(option ->
                        !WITHOUT_TRACE.contains(option) && !WITHOUT_TRACE.contains(nameOf(command) + " " + option))
                .allSatisfy(option -> {
                    assertThat(TRIALS).containsKey(option);
                    List<String> trial = TRIALS.get(option);
                    String table = (trial.get(2).isEmpty() ? TABLE : TABLE.replaceAll("2024[^,]*", trial.get(2)))
                            + trial.get(1);
                    assertThat(run(command + " " + trial.get(0), table)).isNotEqualTo(run(command, table));
                });
    }

    private static String nameOf(String command) {
        return command.split(" ", 2)[0];
    }

    private static List<String> optionsOf(String command) {
        return Main.commandLine().getSubcommands().get(nameOf(command)).getCommandSpec().options().stream()
                .map(OptionSpec::longestName)
                .toList();
    }

    private static CommandRun run(String command, String table) throws IOException {
        Path file = Files.writeString(folder.resolve("table.csv"), table);
        String url = optionsOf(command).contains("--url") ? " --url http://127.0.0.1:" + cluster.port() : "";
        return CommandRun.of((command.replace("FILE", file.toString()) + url).split(" ", -1));
    }
}
