package dev.windlass.cli.remote;

import static java.util.stream.Collectors.joining;

import dev.windlass.cli.CommandRun;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One node on the manual clock for all tests of a class. Each test has its own ids, and starts at the first open window. */
@Timeout(300)
abstract class ReplayedCluster {
    static final long MINUTE = 60_000;

    @TempDir
    static Path folder;

    static RunningCluster cluster;

    long start;

    /** Annotates a test class with further options for its cluster. */
    @Retention(RetentionPolicy.RUNTIME)
    @interface StartedWith {
        String[] value();
    }

    @BeforeAll
    static void startCluster(TestInfo test) throws IOException {
        List<String> options = new ArrayList<>(List.of("--clock", "manual", "--keep-links", "20"));
        test.getTestClass()
                .map(type -> type.getAnnotation(StartedWith.class))
                .ifPresent(further -> options.addAll(List.of(further.value())));
        cluster = RunningCluster.create(folder, 1, options.toArray(String[]::new));
        run("watermark 2024-01-01T00:00:00Z");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void findStart() {
        start = firstOpenWindow() * MINUTE;
    }

    static long firstOpenWindow() {
        return cluster.get(0, "/v1/status").json().get("first_open_window").asLong();
    }

    /** Returns a file of links, in each of which an @ stands for the test's first time. */
    String file(String rows) throws IOException {
        return Files.writeString(
                        Files.createTempFile(folder, "links", ".csv"),
                        "src,dst,time\n" + rows.replace("@", Long.toString(start)))
                .toString();
    }

    static String rows(int count, IntFunction<String> row) {
        return IntStream.range(0, count).mapToObj(row).collect(joining("\n", "", "\n"));
    }

    static CommandRun run(String command) {
        return CommandRun.of((command + " --url http://127.0.0.1:" + cluster.port()).split(" ", -1));
    }

    static boolean areJoined(String pair) {
        return run("path " + pair).exitCode() == 0;
    }

    static List<String> latestLinks() {
        return run("links").out().lines().skip(1).toList();
    }

    /** Goes on until all input so far has expired, with the requests of retractions. */
    static void expireInput() {
        long last = firstOpenWindow();
        do {
            cluster.publish(firstOpenWindow() + 20);
        } while (cluster.get(0, "/v1/accepted-links?window=" + last).status() != 410);
    }

    static void applyRetractions() {
        do {
            cluster.publish(firstOpenWindow());
        } while (run("retractions").out().contains("pending"));
    }
}
