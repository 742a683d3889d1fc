package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs under the build's umask, which usually lets everybody read. */
class PrivateDataIT {
    @Test
    void aClustersFilesAndABackupInAFolderThatExistsAreTheirOwnersAlone(@TempDir Path directory) throws IOException {
        try (var cluster = RunningCluster.create(directory, 1, "--clock", "manual")) {
            cluster.send(0, "k", "card:4000,ann,1000");
            cluster.publish(0);
            Path backup = Files.createDirectory(directory.resolve("backup"));
            Launch.start(directory, "backup", backup, "--url=http://127.0.0.1:" + cluster.port())
                    .output();

            assertThat(modesBelow(directory.resolve("data")))
                    .hasSizeGreaterThan(10)
                    .allMatch(mode -> mode.endsWith("------"));
            assertThat(modesBelow(backup)).isNotEmpty().allMatch(mode -> mode.endsWith("------"));
        }
    }

    private static List<String> modesBelow(Path directory) throws IOException {
        List<String> modes = new ArrayList<>();
        File[] entries = directory.toFile().listFiles();
        for (File entry : entries == null ? new File[0] : entries) {
            try {
                modes.add(entry + " " + PosixFilePermissions.toString(Files.getPosixFilePermissions(entry.toPath())));
                modes.addAll(modesBelow(entry.toPath()));
            } catch (NoSuchFileException _) {
                // The node has just deleted it.
            }
        }
        return modes;
    }
}
