package dev.windlass.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.ports.FreePorts;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Five real nodes keep every promise through mixed faults. It asserts right answers and recovery, never speed. */
class FaultsIT {
    @Test
    void fiveNodesKeepEveryPromise(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        assertPasses(directory, "brief", "--plain", "--min-faults=4");
    }

    @Test
    void namedWritersAreNeverLateWithNoGrace(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        assertPasses(directory, "brief", "--grace=0s", "--min-faults=4");
    }

    @Test
    void aSecuredClusterKeepsEveryPromiseThroughAResize(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        assertPasses(directory, "brief-resize", "--plain", "--secure", "--min-resizes=2");
    }

    @Test
    void standbysOnDiskKeepEveryPromise(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        assertPasses(
                directory,
                "brief",
                "--clock=manual",
                "--cluster-option=--standbys=on_disk",
                "--retract",
                "--min-faults=4");

        assertThat(directory.resolve("run/cluster/cluster.json")).content().contains("--standbys", "on_disk");
    }

    /** Long enough for one source to be killed, and for one partition to lag. */
    @Test
    void linksFromKafkaCountOnceThoughASourceIsKilled(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        assertPasses(directory, "none", "--clock=kafka-wall", "--nodes=1", "--duration=20s", "--min-faults=2");
    }

    private static void assertPasses(Path directory, String scenario, String... options) {
        var report = new StringWriter();
        var arguments = new ArrayList<>(List.of(
                "local",
                scenario,
                "--dir=" + directory.resolve("run"),
                "--launcher=" + Path.of(System.getProperty("windlass.root"), "windlass"),
                "--port=" + FreePorts.forNodes(6),
                "--window=2s",
                "--rate=1000",
                "--max-late-share=0",
                "--min-windows=10"));
        arguments.addAll(List.of(options));

        int exitCode =
                Main.commandLine().setOut(new PrintWriter(report, true)).execute(arguments.toArray(String[]::new));

        System.out.println(report);
        assertThat(exitCode).as("%s%nThe logs are in %s", report, directory).isZero();
    }
}
