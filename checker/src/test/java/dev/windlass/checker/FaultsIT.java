package dev.windlass.checker;

import static dev.windlass.checker.LocalChecks.assertPasses;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Five real nodes keep every promise through mixed faults. It asserts right answers and recovery, never speed. */
@Tag("own-cores")
class FaultsIT {
    @Test
    void fiveNodesKeepEveryPromise(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        assertPasses(directory, "brief", "--plain", "--min-faults=4");
    }

    @Test
    void namedWritersAreNeverLateWithNoGrace(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        assertPasses(directory, "brief", "--grace=0s", "--min-faults=4");
    }

    /** The run is long enough for one source to be killed, and for one partition to lag. */
    @Test
    void linksFromKafkaCountOnceThoughASourceIsKilled(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        assertPasses(directory, "none", "--clock=kafka-wall", "--nodes=1", "--duration=20s", "--min-faults=2");
    }
}
