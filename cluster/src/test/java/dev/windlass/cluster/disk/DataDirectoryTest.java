package dev.windlass.cluster.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataDirectoryTest {
    @TempDir
    Path directory;

    @Test
    void itBelongsToOneNodeOfOneClusterSize() throws IOException {
        open(2, 5).close();
        assertRefused(3, 5, "belongs to node 2 of 5, but this is node 3 of 5");
        assertRefused(2, 6, "belongs to node 2 of 5, but this is node 2 of 6");
        open(2, 5).close();
    }

    @Test
    void onceItHasAListOfNodesItBelongsToOneNodeOfAnySize() throws IOException {
        NodeList list = NodeConfig.onLoopback(2, 7, 7400, directory).known().list();
        try (DataDirectory opened = open(2, 5)) {
            opened.saveNodeList(list);
        }

        assertThat(directory.resolve("windlass-format-9.node-2")).exists();
        assertRefused(3, 5, "belongs to node 2, but this is node 3");
        try (DataDirectory opened = open(2, 6)) {
            assertThat(opened.nodeList()).contains(list);
        }
    }

    @Test
    void aDamagedListOfNodesCountsAsNone() throws IOException {
        try (DataDirectory opened = open(2, 5)) {
            opened.saveNodeList(
                    NodeConfig.onLoopback(2, 7, 7400, directory).known().list());
            byte[] bytes = Files.readAllBytes(directory.resolve("nodes"));
            bytes[bytes.length / 2] ^= 1;
            Files.write(directory.resolve("nodes"), bytes);

            assertThat(opened.nodeList()).isEmpty();
        }
    }

    @Test
    void oneProcessUsesItAtATime() throws IOException {
        try (var _ = open(0, 1)) {
            assertRefused(0, 1, "in use");
        }
        open(0, 1).close();
    }

    @Test
    void aNewerFormatIsRefused() throws IOException {
        Files.createFile(directory.resolve("windlass-format-10.anything"));
        assertRefused(0, 1, "has format 10, and this release reads only formats 1 to 9");
    }

    @ParameterizedTest
    @CsvSource({"1, node-2-of-5", "2, node-2", "3, node-2-of-5", "5, node-2", "6, node-2", "7, node-2", "8, node-2"})
    void anEarlierFormatIsRaisedByItsOwnerAlone(int format, String owner) throws IOException {
        Path earlier = Files.createFile(directory.resolve("windlass-format-" + format + "." + owner));
        assertRefused(3, 5, "belongs to node 2");
        assertThat(earlier).exists();

        open(2, 5).close();

        assertThat(DurableFiles.list(directory))
                .containsExactlyInAnyOrder(directory.resolve("lock"), directory.resolve("windlass-format-9." + owner));
    }

    /** A crash leaves the marker with either number, and the stamp present or not. */
    @ParameterizedTest
    @CsvSource({"3, false", "4, false", "4, true"})
    void anUpgradeTakesTheClusterFromTheLedgersWhereverItWasInterrupted(int format, boolean stamped)
            throws IOException {
        UUID cluster = UUID.randomUUID();
        Files.createFile(directory.resolve("windlass-format-" + format + ".node-2-of-5"));
        new ClusterStamp(Files.createDirectory(directory.resolve("ledgers"))).write(cluster);
        if (stamped) {
            new ClusterStamp(directory).write(cluster);
        }

        NodeConfig config = NodeConfig.onLoopback(2, 5, 7400, directory);
        DataDirectory.open(config).close();

        assertThat(config.identity().get()).contains(cluster);
        assertThat(new ClusterStamp(directory).read()).containsExactly(cluster);
    }

    @Test
    void partsOfTwoClustersAreRefused() throws IOException {
        new ClusterStamp(directory).write(UUID.randomUUID());
        new ClusterStamp(Files.createDirectory(directory.resolve("ledgers"))).write(UUID.randomUUID());

        assertRefused(0, 1, "Some of the data in " + directory + " belongs to cluster");
    }

    @Test
    void dataThatWasOpenToAllIsClosedAndOtherFilesAreLeftAlone() throws IOException {
        Set<PosixFilePermission> open = PosixFilePermissions.fromString("rwxr-xr-x");
        for (String name : List.of("ledgers", "metadata", "copies", "not-ours")) {
            Files.setPosixFilePermissions(Files.createDirectory(directory.resolve(name)), open);
        }

        open(0, 1).close();

        for (String name : List.of("ledgers", "metadata", "copies")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
                    .isEqualTo("rwx------");
        }
        assertThat(Files.getPosixFilePermissions(directory.resolve("not-ours"))).isEqualTo(open);
    }

    @Test
    void anAbsentDirectoryIsCreated() throws IOException {
        DurableFiles.deleteTree(directory);
        open(0, 1).close();
        assertThat(directory.resolve("windlass-format-9.node-0-of-1")).exists();
    }

    private DataDirectory open(int id, int nodes) throws IOException {
        return DataDirectory.open(NodeConfig.onLoopback(id, nodes, 7400, directory));
    }

    private void assertRefused(int id, int nodes, String reason) {
        assertThatIOException().isThrownBy(() -> open(id, nodes)).withMessageContaining(reason);
    }
}
