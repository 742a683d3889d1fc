package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.PastLookup;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindowReader;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

@Timeout(600)
class CapsIT {
    private static final long WEDNESDAY = 20_516;
    private static final String FILE =
            Path.of(System.getProperty("windlass.root"), "docs", "caps.csv").toString();

    @Test
    void thePagesRulesHoldThroughARestoreAndCannotChange(@TempDir Path directory) throws IOException {
        String backup = directory.resolve("backup").toString();
        RunningCluster original = RunningCluster.create(
                directory, 1, "--clock=manual", "--window=1d", "--bind-kinds=device,card", "--cap=device:=02");
        try (original) {
            InvestigationIT.follow("caps.md", 3, original);
            assertOnlyTheExceptionsHaveFields(original);
            assertSearchesTellWhichLinksBind(original);
            assertThat(CommandRun.of("backup", backup, "--url", urlOf(original)).exitCode())
                    .isZero();
        }
        assertThat(original.resumeUntilItSays("cannot be changed", Map.of(), "--cap=device:=3"))
                .contains("created with --cap 'device:=2', which cannot be changed to 'device:=3'");
        assertThat(original.resumeUntilItSays("cannot be changed", Map.of(), "--bind-kinds=card"))
                .contains("created with --bind-kinds 'card,device', which cannot be changed to 'card'");

        try (RunningCluster other = RunningCluster.create(
                Files.createDirectory(directory.resolve("other")), 1, "--for-backup", backup, "--cap=device:=3")) {
            CommandRun refused = CommandRun.of("restore", backup, "--url", urlOf(other));
            assertThat(refused.exitCode()).isNotZero();
            assertThat(refused.err()).contains("caps=device:=2", "--for-backup");
        }
        try (RunningCluster restored = RunningCluster.create(
                Files.createDirectory(directory.resolve("restored")), 1, "--for-backup", backup)) {
            assertThat(CommandRun.of("restore", backup, "--url", urlOf(restored))
                            .exitCode())
                    .isZero();
            assertCountsGoOn(restored);
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "--bind-kinds=card,device | 9 accounts in 2 components",
                "--bind-kinds=card,device --cap=device:=2 | 9 accounts in 5 components",
                "--bind-kinds=card,device --cap=device:=2 | 2 accounts are full, with windows of 1d",
                "--bind-kinds=card,device --cap=device:=2 --window=1000d | 9 accounts in 7 components",
                "--cap=*=0 | No link binds",
                "--bind-kinds=cards | No link binds"
            })
    void componentsFollowsTheSameRule(String options, String said, @TempDir Path directory) throws IOException {
        try (Launch run = Launch.start(directory, "components", FILE, List.of(options.split(" ")))) {
            assertThat(run.output()).startsWith("account,label\n");
            assertThat(Files.readString(run.stderr())).contains(said);
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "--cap=device: | takes one PREFIX=N",
                "--cap=a:=1,b:=2 | Repeat the option",
                "--cap=device:*=5 | A prefix needs no star",
                "--tag-prefix=devices=device:* | A prefix needs no star",
                "--cap=a:=10001 | from 0 to 10000",
                "--cap=a:=1;--cap=a:=2 | two caps",
                "--bind-kinds=card, device | only commas between them",
                "--cap=a:=1;--job=propagation | need the job contraction",
                "--bind-kinds=card;--link-store=off | cannot be used with --link-store off"
            })
    void aClusterRefusesRulesThatCannotBeMeant(String options, String cause, @TempDir Path directory)
            throws IOException {
        List<String> arguments =
                new ArrayList<>(List.of("cluster", "--nodes=1", "--data=" + directory.resolve("data")));
        arguments.addAll(List.of(options.split(";")));

        try (Launch run = Launch.start(directory, arguments)) {
            assertThat(run.failure()).contains(cause);
        }
    }

    private static void assertOnlyTheExceptionsHaveFields(RunningCluster cluster) {
        assertThat(cluster.get(0, "/v1/accounts/device:1").json().get("full").asBoolean())
                .isTrue();
        assertThat(cluster.get(0, "/v1/accounts/device:1?window=" + (WEDNESDAY - 1))
                        .json()
                        .has("full"))
                .isFalse();
        JsonNode links = cluster.get(0, "/v1/accounts/device:1/links").json().get("links");
        assertThat(links.valueStream()
                        .map(link ->
                                link.get("dst").asString() + link.path("binds").asString("")))
                .containsExactlyInAnyOrder("ann", "bob", "cyfalse");
        assertThat(cluster.get(0, "/v1/full-accounts").rowsUnder("account,window"))
                .containsExactlyInAnyOrder("device:1," + WEDNESDAY, "device:default," + WEDNESDAY);
        JsonNode status = cluster.get(0, "/v1/status").json();
        assertThat(status.get("bind_kinds") + " " + status.get("caps"))
                .isEqualTo("[\"card\",\"device\"] {\"device:\":2}");
    }

    private static void assertSearchesTellWhichLinksBind(RunningCluster cluster) {
        assertThat(CommandRun.of("near", "device:1", "--hops=1", "--url", urlOf(cluster))
                        .out()
                        .lines())
                .containsExactlyInAnyOrder(
                        "account,hops,busy,tags,via,time,kind,binds",
                        "device:1,0,false,,,,,",
                        "ann,1,false,,device:1,1772442000000,device,true",
                        "bob,1,false,,device:1,1772532000000,device,true",
                        "cy,1,false,,device:1,1772611200000,device,false");
        assertThat(CommandRun.of("path", "bob", "cy", "--shortest", "--url", urlOf(cluster))
                        .out()
                        .lines())
                .containsExactly(
                        "src,dst,time,kind,binds",
                        "bob,device:1,1772532000000,device,true",
                        "device:1,cy,1772611200000,device,false");
    }

    private static void assertCountsGoOn(RunningCluster restored) {
        restored.send(0, "more", "ed,device:1,2026-03-05T01:00:00Z,device\ned,device:2,2026-03-05T01:00:00Z,device\n");
        restored.publish(WEDNESDAY + 1);
        try (WindlassClient client = new WindlassClient(URI.create(urlOf(restored)))) {
            assertThat(client.status().bindKinds()).containsExactly("card", "device");
            assertThat(client.status().caps()).isEqualTo(Map.of("device:", 2));
            WindowReader window = client.latest();
            assertThat(window.lookup(List.of("ed", "device:1")))
                    .containsExactly(
                            new WindowReader.Account("ed", "card:4", 4),
                            new WindowReader.Account("device:1", "ann", 3, Map.of(), /* full= */ true));
            assertThat(window.linksOf("ed", "device", 10, null).links().stream()
                            .filter(WindowReader.DistinctLink::binds)
                            .map(WindowReader.DistinctLink::dst))
                    .containsExactly("device:2");
            assertThat(window.fullAccounts()).contains(new WindowReader.FullAccount("device:1", WEDNESDAY));
            assertThat(client.lookupEach(List.of(
                            new PastLookup.Query("device:1", window.summary().end()))))
                    .allMatch(PastLookup::full);
        }
    }

    private static String urlOf(RunningCluster cluster) {
        return "http://127.0.0.1:" + cluster.port();
    }
}
