package dev.windlass.checker;

import static dev.windlass.checker.LocalChecks.assertPasses;

import dev.windlass.fixtures.Programs;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Like {@link FaultsIT}, for faults of a node that goes on running and answering. */
@Tag("own-cores")
@EnabledOnOs(OS.LINUX)
class StallsIT {
    @Test
    void fiveNodesGoOnBesideHungCallsAndResetConnections(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        Programs.require("cc");

        assertPasses(directory, "stalls", "--duration=1s", "--min-faults=6");
    }
}
