package dev.windlass.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.windlass.fixtures.Tutorial;
import dev.windlass.ports.FreePorts;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Installs the archive outside the checkout, as the docs say, and uses it. */
class ArchiveIT {
    private static final String LINKS = "src,dst,time\n7,card:9,1000\ncard:9,3,61000\n20,21,62000\n";
    private static final List<String> LABELS = List.of("account,label", "3,3", "7,3", "card:9,3", "20,20", "21,20");
    private static final Pattern LOCAL_LINK = Pattern.compile("]\\((?!https?:)([^)#\\s]+)");

    @TempDir
    private static Path directory;

    private static Path home;

    @BeforeAll
    static void install() throws IOException {
        home = Files.createDirectory(directory.resolve("opt with a space"));
        new Programs(directory).unpackArchiveInto(home);
        run(new ProcessBuilder(home.resolve("bin/windlass").toString(), "warm-up"));
        Files.createSymbolicLink(directory.resolve("windlass"), home.resolve("bin/windlass"));
        Files.writeString(directory.resolve("links.csv"), LINKS);
    }

    @Test
    void runsTheMainJobOverAFile() throws IOException {
        assertThat(run(windlass("components", "links.csv")).lines()).containsExactlyInAnyOrderElementsOf(LABELS);
    }

    @Test
    void hasAllThatTheTutorialNeeds(@TempDir Path folder) throws IOException, InterruptedException {
        Tutorial tutorial = new Tutorial(home.resolve("docs/tutorial.md"), folder);
        run(new ProcessBuilder("cp", "-R", home + "/maven/.", tutorial.repository() + "/"));
        tutorial.build();

        ProcessBuilder job = windlass(
                "run", "demo.Trace", "payments.csv", "--jar=target/trace-1.jar", "--param=thief=eve", "--window=1d");
        assertThat(run(job.directory(tutorial.project().toFile())).lines())
                .containsExactlyInAnyOrderElementsOf(Tutorial.OUTPUT);
    }

    @Test
    void runsASecuredNodeFromTheExampleConfiguration() throws IOException, InterruptedException {
        String address = "127.0.0.1:" + FreePorts.forNodes(1);
        run(windlass("credentials", "--out=secrets", "--nodes=" + address));
        String settings = Files.readString(home.resolve("deploy/node.conf"))
                .replaceAll("(?m)^nodes = .*", "nodes = " + address)
                .replace("10.0.0.1", "127.0.0.1")
                .replace("/var/lib/windlass", "data")
                .replace("/etc/windlass/credentials", "secrets/nodes/127.0.0.1");
        Files.writeString(directory.resolve("node.conf"), settings);

        Path log = directory.resolve("node.log");
        ProcessBuilder command = windlass("node", "--config=node.conf", "--clock=manual");
        // A JVM that cannot use its cache says nothing.
        command.environment().merge("WINDLASS_JAVA_OPTS", " -Xlog:class+load=info:file=classes.log", String::concat);
        Process node =
                command.redirectErrorStream(true).redirectOutput(log.toFile()).start();
        try {
            long start = System.nanoTime();
            while (!Files.readString(log).contains("Epoch 1")) {
                boolean late = System.nanoTime() - start > TimeUnit.MINUTES.toNanos(2);
                assertThat(node.waitFor(50, TimeUnit.MILLISECONDS) || late)
                        .as(Files.readString(log))
                        .isFalse();
            }
            run(client(address, "ingest", "ingest", "links.csv"));

            assertThat(run(client(address, "read", "labels")).lines()).containsExactlyInAnyOrderElementsOf(LABELS);
            assertThat(log).content().as("BookKeeper's routine messages").doesNotContain("New ledger");
            assertThat(directory.resolve("classes.log"))
                    .content()
                    .contains("dev.windlass.engine.node.Node source: shared objects file");
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    @Test
    void runsNoJarOfTheReleasesThatItIsUnpackedOver(@TempDir Path upgraded) throws IOException {
        for (String earlier : List.of("lib/server", "lib/0.3.0-20270101T000000/server")) {
            Files.createFile(Files.createDirectories(upgraded.resolve(earlier)).resolve("left-over.jar"));
        }
        new Programs(directory).unpackArchiveInto(upgraded);

        ProcessBuilder version = new ProcessBuilder("sh", "-c", "bin/windlass --version 2>&1");
        version.directory(upgraded.toFile()).environment().put("WINDLASS_JAVA_OPTS", "-XshowSettings:properties");
        assertThat(run(version)).contains("/server/windlass-engine-").doesNotContain("left-over.jar");
    }

    @Test
    void startsWithoutACacheThatIsDamagedOrOfOtherJars(@TempDir Path copy) throws IOException {
        run(new ProcessBuilder("cp", "-Rp", home + "/.", copy.toString()));
        Path cache = find(copy, "node-.*[.]aot");
        assertThat(usesCache(copy, "")).isTrue();
        assertThat(usesCache(copy, "-Xshare:off")).isFalse();

        // The JVM keeps objects for its heap there, and stops if it finds them damaged.
        long nearEnd = Files.size(cache) - (512 << 10);
        flipBit(cache, nearEnd);
        assertThat(usesCache(copy, "")).isFalse();
        flipBit(cache, nearEnd);
        assertThat(usesCache(copy, "")).isTrue();

        Path jar = find(cache.getParent(), "windlass-engine-.*[.]jar");
        FileTime built = Files.getLastModifiedTime(jar);
        try (FileSystem entries = FileSystems.newFileSystem(jar)) {
            Files.writeString(entries.getPath("mended"), "in place");
        }
        Files.setLastModifiedTime(jar, built);
        assertThat(usesCache(copy, "")).isFalse();
    }

    @Test
    void holdsTheBenchmarksAndTheChecker() throws IOException {
        assertThat(run(windlass("bench", "--help"))).contains("manual");
        assertThat(run(windlass("check", "--help"))).contains("verify");
    }

    @Test
    void holdsThePythonPackage() {
        Path built = Path.of(System.getProperty("windlass.root"), "python/target/dist");
        assumeTrue(Files.exists(built), "the wheel is built only where its tools are installed");

        assertThat(home.resolve("python")).isDirectoryContaining("glob:**/windlass-*-py3-none-any.whl");
    }

    @Test
    void holdsTheJavadocAndAllThatTheManualLinksTo() throws IOException {
        assertThat(home.resolve("javadoc/dev/windlass/api/Dataflow.html")).isNotEmptyFile();
        assertThat(home.resolve("journal")).doesNotExist();

        List<Path> targets = new ArrayList<>();
        try (Stream<Path> files = Files.walk(home)) {
            for (Path page : files.filter(
                            file -> file.toString().endsWith(".md") && !file.startsWith(home.resolve("licenses")))
                    .toList()) {
                LOCAL_LINK
                        .matcher(Files.readString(page))
                        .results()
                        .forEach(link -> targets.add(page.resolveSibling(link.group(1))));
            }
        }
        assertThat(targets).isNotEmpty().filteredOn(Files::notExists).isEmpty();
    }

    @Test
    void namesTheLicenceOfEveryLibrary() throws IOException {
        List<String> notices = Files.readAllLines(home.resolve("licenses/THIRD-PARTY.txt"));
        try (Stream<Path> jars =
                Files.find(home.resolve("lib"), 3, (file, _) -> file.toString().endsWith(".jar"))) {
            assertThat(jars.map(jar -> jar.getFileName().toString()).filter(jar -> !jar.startsWith("windlass-")))
                    .isNotEmpty()
                    .allSatisfy(jar ->
                            assertThat(notices).anyMatch(line -> line.contains(":" + jar.split("-\\d", 2)[0] + ":")));
        }
        assertThat(home.resolve("licenses"))
                .isDirectoryRecursivelyContaining("glob:**/bookkeeper-server-*/META-INF/NOTICE");
    }

    private static boolean usesCache(Path installation, String jvmFlag) throws IOException {
        var command = new ProcessBuilder(installation.resolve("bin/windlass").toString(), "node", "--help");
        command.environment().put("WINDLASS_JAVA_OPTS", "-Xmx256m -Xlog:class+load=info:stdout " + jvmFlag);
        String out = run(command);
        assertThat(out).contains("Usage: windlass node");
        return out.contains("dev.windlass.cli.Main source: shared objects file");
    }

    private static Path find(Path folder, String name) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.getFileName().toString().matches(name))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static void flipBit(Path file, long position) throws IOException {
        try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
            bytes.seek(position);
            int value = bytes.read();
            bytes.seek(position);
            bytes.write(value ^ 1);
        }
    }

    private static ProcessBuilder client(String address, String role, String... arguments) throws IOException {
        ProcessBuilder command = windlass(arguments);
        command.environment().put("WINDLASS_URL", "https://" + address);
        command.environment().put("WINDLASS_CA", "secrets/ca.pem");
        command.environment().put("WINDLASS_TOKEN", Files.readString(directory.resolve("secrets/" + role + ".token")));
        return command;
    }

    private static ProcessBuilder windlass(String... arguments) {
        List<String> words =
                new ArrayList<>(List.of(directory.resolve("windlass").toString()));
        words.addAll(List.of(arguments));
        ProcessBuilder command = new ProcessBuilder(words).directory(directory.toFile());
        command.environment()
                .put("WINDLASS_JAVA_OPTS", "-Xms512m -Xmx512m -XX:+AlwaysPreTouch -XX:ActiveProcessorCount=2");
        return command;
    }

    private static String run(ProcessBuilder command) throws IOException {
        return new Programs(directory).run(command);
    }
}
