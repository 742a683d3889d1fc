package dev.windlass.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cli.CommandRun;
import dev.windlass.client.Batch;
import dev.windlass.client.ClientOptions;
import dev.windlass.client.Link;
import dev.windlass.client.WindlassClient;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class NamedIdsIT {
    private static final List<String> COMMANDS = List.of(
            "retract --deny --account",
            "retract --link card:1",
            "tag t --add",
            "tag t --remove",
            "deny-list --add",
            "deny-list --remove",
            "watchlist w --add",
            "watchlist w --remove",
            "account");

    @TempDir
    static Path folder;

    private static RunningCluster cluster;
    private static String url;

    @BeforeAll
    static void start() throws IOException {
        cluster = RunningCluster.create(folder, 1, "--clock", "manual", "--no-strict-ids");
        url = "http://127.0.0.1:" + cluster.port();
        try (WindlassClient client = new WindlassClient(List.of(URI.create(url)), ClientOptions.defaults())) {
            assertThat(client.send(Batch.of(
                                    "odd",
                                    List.of(
                                            new Link("card:1", "odd\r", 0),
                                            new Link("card:1", "odd:7.0", 0),
                                            new Link("card:1", "odd, too", 0))))
                            .accepted())
                    .isEqualTo(3);
            client.watchlist("w").add(List.of("card:1"));
        }
        cluster.publish(0);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "card:1\r",
                "\ufeffcard:1",
                "card:1.0",
                "card:1\ncard:2",
                "card:1,",
                "card:1,card:2",
                "card:1;card:2",
                "\"card:1\"",
                "null\r"
            })
    void aDamagedIdStopsACommandBeforeItChangesAnything(String id) {
        String before = windlass("retractions").out() + windlass("deny-list").out();

        for (String command : COMMANDS) {
            CommandRun run = windlass(command, id);
            assertThat(run.exitCode()).as(command).isOne();
            assertThat(run.err()).contains("--literal-ids");
        }

        assertThat(windlass("retractions").out() + windlass("deny-list").out()).isEqualTo(before);
        assertThat(windlass("tag t --literal-ids --add", id).exitCode()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"odd\r", "odd:7.0", "odd, too"})
    void anIdThatTheClusterHasCanBeNamed(String id) {
        assertThat(COMMANDS)
                .allSatisfy(
                        command -> assertThat(windlass(command, id).exitCode()).isZero());
    }

    @Test
    void aPlaceholderMayBeDeniedButNotTagged() {
        assertThat(windlass("deny-list --add card:null").exitCode()).isZero();
        assertThat(windlass("tag t --add card:null").err()).contains("is a placeholder");
    }

    @Test
    void anAccountsLinksHaveTimesThatReadBack() {
        long time = 1_500_000_000;
        windlass("watermark " + time);
        try (WindlassClient client = new WindlassClient(URI.create(url))) {
            assertThat(client.send(Batch.of("own", List.of(new Link("ann", "bob", time))))
                            .accepted())
                    .isOne();
        }
        cluster.publish(time / 60_000);

        assertThat(windlass("links ann").out()).endsWith("ann,bob,0001500000000,,0001500000000\n");
    }

    @Test
    void aDamagedPrefixIsNotDenied() {
        assertThat(windlass("deny-list --add-prefix", "test:\r").err()).contains("invisible");
    }

    private static CommandRun windlass(String command, String... ids) {
        return CommandRun.of(Stream.of(command.split(" ", -1), ids, new String[] {"--url", url})
                .flatMap(Stream::of)
                .toArray(String[]::new));
    }
}
