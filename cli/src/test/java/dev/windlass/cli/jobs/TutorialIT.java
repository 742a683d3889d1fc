package dev.windlass.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cli.CommandRun;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.fixtures.Tutorial;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Follows docs/tutorial.md as a user would, in a Maven project outside the checkout. */
class TutorialIT {
    private static final Path ROOT = Path.of(System.getProperty("windlass.root"));
    private static final List<String> JOB = List.of("--jar", "trace.jar", "--param", "thief=eve");

    @TempDir
    private static Path directory;

    private static Path project;

    @BeforeAll
    static void buildAgainstTheInstalledArtifacts() throws Exception {
        Tutorial tutorial = new Tutorial(ROOT.resolve("docs/tutorial.md"), directory);
        tutorial.maven(copyOfTheLibrary(), "install", "-Dmaven.test.skip=true", "--projects", "testkit", "--also-make");
        tutorial.build();
        project = tutorial.project();
        Files.move(project.resolve("target/trace-1.jar"), project.resolve("trace.jar"));

        Path source = project.resolve("src/main/java/demo/Trace.java");
        write(
                source,
                Files.readString(source)
                        .replace("account.set(since, offer);", "account.set(since, offer + 0 / (60_000 - offer));"));
        tutorial.maven(project, "package", "-Dmaven.test.skip=true");
        Files.move(project.resolve("target/trace-1.jar"), project.resolve("broken.jar"));
    }

    @Test
    void theJobRunsOverAFileInThisProcessAndOnNodes() throws IOException {
        for (List<String> how : List.of(List.of("--window", "1d"), List.of("--window", "1h", "--nodes", "1"))) {
            Launch run = Launch.start(project, "run", "demo.Trace", "payments.csv", JOB, how);

            assertThat(run.output().lines()).containsExactlyInAnyOrderElementsOf(Tutorial.OUTPUT);
        }
    }

    @Test
    void aBrokenJarPublishesNothingAndTheFixedOneCarriesOn() throws IOException {
        Path jar = Files.copy(project.resolve("broken.jar"), project.resolve("deployed.jar"));
        RunningCluster cluster = RunningCluster.create(
                project,
                3,
                "--clock",
                "manual",
                "--job",
                "demo.Trace",
                "--jar",
                "deployed.jar",
                "--param",
                "thief=eve");
        try (cluster) {
            JsonNode verdict = send(cluster, "first", Caller.CSV, "time,src,dst\n1,eve,bob\n2,bob,cy\nsoon,a,b\n");
            assertThat(verdict.get("accepted").asInt()).isEqualTo(2);
            assertThat(verdict.at("/rejected/0/reason").asString()).isEqualTo("invalid");
            cluster.publish(0);
            assertThat(cluster.get(1, "/v1/stores/since/entry?key=cy&window=0").text())
                    .isEqualToIgnoringNewLines("{\"window\":0,\"key\":\"cy\",\"value\":2}");
            cluster.ask(0, node -> node.csv("link", "1,2,60000")).problem(501, "/v1/records");

            Path second = directory.resolve("second.csv");
            write(second, "time,src,dst\n1970-01-01T00:01:00Z,cy,al\n1970-01-01T00:01:01Z,eve,fay\n");
            CommandRun ingest =
                    CommandRun.of("ingest", second.toString(), "--url", "http://127.0.0.1:" + cluster.port());
            assertThat(ingest.exitCode()).isEqualTo(1);
            assertThat(ingest.err()).contains("All records are safe", "/ by zero");
            assertThat(blocker(cluster)).contains("Window 1", "superstep 2", "key 'al'", "/ by zero");

            assertThat(CommandRun.of("cancel", "--url", "http://127.0.0.1:" + cluster.port())
                            .exitCode())
                    .isZero();
            assertThat(blocker(cluster)).contains("cancelled");
            send(cluster, "third", Caller.JSON_LINES, "{\"time\": 120000, \"src\": \"al\", \"dst\": \"di\"}");
            cluster.get(2, "/v1/stores/since/entry?key=fay").problem(404, "window 0");
        }

        Files.copy(project.resolve("trace.jar"), jar, StandardCopyOption.REPLACE_EXISTING);
        try (RunningCluster fixed = cluster.resume()) {
            fixed.publish(2);

            assertThat(fixed.get(0, "/v1/stores/since?window=1").rowsUnder("key,value"))
                    .containsExactlyInAnyOrder("eve,0", "bob,1", "cy,2", "al,60000", "fay,61000");
            assertThat(fixed.get(2, "/v1/stores/since").rowsUnder("key,value"))
                    .hasSize(6)
                    .contains("di,120000");
            assertThatAFileIsIngestedOnce(fixed);
        }
    }

    private static void assertThatAFileIsIngestedOnce(RunningCluster cluster) throws IOException {
        Path file = directory.resolve("more.csv");
        write(file, """
                src,dst,time
                di,late,1970-01-01T00:00:01Z
                di,"gus, jr",1970-01-01T00:03:00Z
                "gus, jr",hal,1970-01-01T00:50:00Z
                hal,typo,2970-01-01T00:00:00Z
                """);
        for (int attempt = 0; attempt < 2; attempt++) {
            CommandRun run = CommandRun.of("ingest", file.toString(), "--url", "http://127.0.0.1:" + cluster.port());

            assertThat(run.exitCode()).isEqualTo(3);
            assertThat(run.err()).contains("1000,di,late", "Window 50 is published");
        }
        assertThat(cluster.get(0, "/v1/windows/latest").json().get("window").asLong())
                .isEqualTo(50);
        assertThat(cluster.get(0, "/v1/windows/50").json().get("links").asLong())
                .isEqualTo(1);
        assertThat(cluster.get(1, "/v1/stores/since/entry?key=hal")
                        .json()
                        .get("value")
                        .asInt())
                .isEqualTo(3_000_000);
    }

    private static String blocker(RunningCluster cluster) {
        return cluster.get(0, "/v1/status").json().get("blocked_by").asString();
    }

    static JsonNode send(RunningCluster cluster, String key, String contentType, String body) {
        return cluster.ask(
                        0,
                        node -> node.send(node.request("/v1/records")
                                .header("Idempotency-Key", key)
                                .header("Content-Type", contentType)
                                .POST(BodyPublishers.ofString(body))))
                .json();
    }

    /** Copies the library's modules, since installing from the checkout itself would rewrite jars that other tests are running. */
    private static Path copyOfTheLibrary() throws IOException {
        Path copy = directory.resolve("library");
        for (String module : List.of("api", "engine", "testkit")) {
            PathUtils.copyDirectory(
                    ROOT.resolve(module + "/src/main"), Files.createDirectories(copy.resolve(module + "/src/main")));
        }
        try (Stream<Path> poms = Files.find(ROOT, 2, (path, _) -> path.endsWith("pom.xml"))) {
            for (Path pom : poms.toList()) {
                write(copy.resolve(ROOT.relativize(pom)), Files.readString(pom));
            }
        }
        return copy;
    }

    private static void write(Path file, String text) throws IOException {
        Files.createDirectories(file.getParent());
        Files.writeString(file, text);
    }
}
