package dev.windlass.checker;

import static dev.windlass.checker.LocalChecks.assertPasses;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Like {@link FaultsIT}, beside which it runs, with options that are not the defaults. */
@Tag("own-cores")
class FaultsInOtherSetUpsIT {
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
}
