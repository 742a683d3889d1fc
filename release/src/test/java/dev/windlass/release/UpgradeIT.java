package dev.windlass.release;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.ports.Exits;
import dev.windlass.ports.FreePorts;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Follows docs/upgrading.md on three machines, to a build with another version. */
class UpgradeIT {
    private static final int NODES = 3;
    private static final String NEW_VERSION = "9.9.9";

    private final int firstPort = FreePorts.forNodes(NODES);
    private final List<Process> units = new ArrayList<>();
    private final List<String> labels = new ArrayList<>(List.of("account,label", "0,0"));

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private Path older;
    private Path newer;
    private String oldRelease;

    @BeforeEach
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void startOnTheOlderRelease() throws IOException {
        older = install("windlass-old");
        newer = install("windlass-new");
        giveVersion(newer, NEW_VERSION);
        for (int node = 0; node < NODES; node++) {
            select(node, older);
            units.add(startUnit(node));
        }
        oldRelease = settledStatus().at("/nodes/0/release").asString();
        publishNextWindow();
    }

    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void nodesOfBothReleasesWorkTogetherUnderEitherCoordinator() throws IOException {
        int last = coordinator();
        for (int node : List.of((last + 1) % NODES, (last + 2) % NODES)) {
            upgrade(node, newer);
            publishNextWindow();
        }
        while (coordinator() == last) {
            windlass("nodes", "restart", last);
        }
        assertThat(settledStatus().path("nodes").path(last).path("release").asString())
                .isEqualTo(oldRelease);
        publishNextWindow();
        upgrade(last, newer);
        publishNextWindow();

        JsonNode status = settledStatus();
        String newRelease = status.at("/nodes/0/release").asString();
        assertThat(status.path("nodes").findValuesAsString("release")).containsOnly(newRelease);
        assertThat(newRelease).startsWith(NEW_VERSION).doesNotEndWith(oldRelease.substring(oldRelease.indexOf('+')));
        assertThat(get("/metrics")).contains("windlass_release_info{release=\"" + newRelease + "\"} 1");
        // On a busy machine a node may also fall silent.
        assertThat(status.path("failures").findValuesAsString("cause"))
                .contains("planned_stop")
                .doesNotContain("crash", "all_down");
        for (int node = 0; node < NODES; node++) {
            List<String> lines = Files.readAllLines(log(node));
            assertThat(lines)
                    .filteredOn(line -> line.contains(" INFO "))
                    .first()
                    .asString()
                    .endsWith(oldRelease);
            assertThat(lines).anyMatch(line -> line.endsWith(newRelease));
            // A busy machine may give cause for other warnings.
            assertThat(lines)
                    .filteredOn(line -> line.contains("asked to restart") || line.contains("stops as planned"))
                    .isNotEmpty()
                    .allMatch(line -> line.contains(" INFO "));
        }
    }

    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void oneNodeGoesBackWithItsDirectoryOrOnAnEmptyOne() throws IOException {
        upgrade(1, newer);
        publishNextWindow();
        select(1, older);
        windlass("nodes", "restart", 1);
        assertThat(settledStatus().at("/nodes/1/release").asString()).isEqualTo(oldRelease);
        publishNextWindow();

        units.get(1).descendants().forEach(ProcessHandle::destroy);
        awaitExit(1);
        Path data = directory.resolve("data-1");
        giveFormat(data, 99);
        units.set(1, startUnit(1));
        awaitExit(1);
        assertThat(Files.readString(log(1))).containsPattern("has format 99, and this release reads only formats 1 to");

        Files.move(data, directory.resolve("refused"));
        Files.createDirectory(data);
        units.set(1, startUnit(1));
        assertThat(settledStatus().at("/nodes/1/release").asString()).isEqualTo(oldRelease);
        publishNextWindow();
    }

    @AfterEach
    void stopUnits() {
        for (Process unit : units) {
            List<ProcessHandle> node = unit.descendants().toList();
            unit.destroyForcibly();
            node.forEach(ProcessHandle::destroyForcibly);
            node.forEach(Exits::await);
        }
    }

    private Path install(String name) throws IOException {
        Path folder = Files.createDirectory(directory.resolve(name));
        new Programs(directory).unpackArchiveInto(folder);
        return folder;
    }

    private static void giveVersion(Path release, String version) throws IOException {
        try (Stream<Path> files = Files.walk(release)) {
            for (Path jar : files.filter(file -> file.toString().matches(".*/windlass-[^/]*\\.jar"))
                    .toList()) {
                try (FileSystem entries = FileSystems.newFileSystem(jar)) {
                    Path manifest = entries.getPath("META-INF/MANIFEST.MF");
                    Files.writeString(
                            manifest,
                            Files.readString(manifest).replaceAll("(Implementation-Version: ).*", "$1" + version));
                }
            }
        }
    }

    /** Marks a data directory as a release with another format would. */
    private static void giveFormat(Path data, int format) throws IOException {
        try (DirectoryStream<Path> markers = Files.newDirectoryStream(data, "windlass-format-*")) {
            Path marker = markers.iterator().next();
            String name = marker.getFileName().toString();
            Files.move(marker, marker.resolveSibling(name.replaceFirst("\\d+", String.valueOf(format))));
        }
    }

    /** Points a machine's link at a release. */
    private void select(int node, Path release) throws IOException {
        new Programs(directory)
                .run(new ProcessBuilder(
                        "ln", "-sfn", release.toString(), link(node).toString()));
    }

    /** Starts a node again whenever it asks for that, as the systemd unit does. */
    private Process startUnit(int node) throws IOException {
        String nodes =
                IntStream.range(0, NODES).mapToObj(id -> url(id).getAuthority()).collect(Collectors.joining(","));
        return new ProcessBuilder(
                        "sh",
                        "-c",
                        "while \"$@\"; [ $? = 75 ]; do :; done",
                        "unit",
                        link(node) + "/bin/windlass",
                        "node",
                        "--id=" + node,
                        "--nodes=" + nodes,
                        "--data=data-" + node,
                        "--memory=512m",
                        "--clock=manual")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log(node).toFile()))
                .start();
    }

    private void awaitExit(int node) {
        Exits.await(units.get(node));
    }

    /** Each window adds an account to one chain. */
    private void publishNextWindow() throws IOException {
        int account = labels.size() - 1;
        Files.writeString(
                directory.resolve("links.csv"),
                "src,dst,time\n%d,%d,%d\n".formatted(account - 1, account, account * 60_000));
        windlass("ingest", "links.csv");
        labels.add(account + ",0");
        assertThat(windlass("labels").lines()).containsExactlyInAnyOrderElementsOf(labels);
    }

    private void upgrade(int node, Path release) throws IOException {
        select(node, release);
        assertThat(windlass("nodes", "restart", node)).containsPattern("(?m)^" + node + " .* " + NEW_VERSION);
    }

    private int coordinator() throws IOException {
        return settledStatus().path("coordinator").asInt();
    }

    private JsonNode settledStatus() throws IOException {
        JsonNode status;
        do {
            windlass("nodes", "wait");
            status = JsonMapper.shared().readTree(get("/v1/status"));
        } while (!status.path("fully_replicated").asBoolean());
        return status;
    }

    private String get(String path) throws IOException {
        try (var body = url(0).resolve(path).toURL().openStream()) {
            return new String(body.readAllBytes(), UTF_8);
        }
    }

    private String windlass(Object... arguments) throws IOException {
        ProcessBuilder command =
                new ProcessBuilder(Stream.concat(Stream.of(link(0) + "/bin/windlass"), Stream.of(arguments))
                        .map(String::valueOf)
                        .toList());
        command.environment().put("WINDLASS_URL", url(0).toString());
        return new Programs(directory).run(command.directory(directory.toFile()));
    }

    private Path link(int node) {
        return directory.resolve("windlass-on-" + node);
    }

    private Path log(int node) {
        return directory.resolve("node-" + node + ".log");
    }

    private URI url(int node) {
        return URI.create("http://127.0.0.1:" + (firstPort + 10 * node));
    }
}
