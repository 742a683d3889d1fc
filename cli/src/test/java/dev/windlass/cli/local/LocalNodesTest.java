package dev.windlass.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.disk.ClusterStamp;
import dev.windlass.cluster.disk.NodeListFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalNodesTest {
    private final NodeList first = LoopbackPorts.firstList(3, 7400);

    @Test
    void theListInAnotherClustersDirectoryIsPassedOver(@TempDir Path root) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(root);
        store(directory.data("node-0"), new UUID(1, 1), 1);
        store(directory.data("node-1"), new UUID(2, 2), 7);
        store(directory.data("node-2"), new UUID(1, 1), 2);

        assertThat(new LocalNodes(directory, first, first).refreshed().latest().version())
                .isEqualTo(2);
    }

    private void store(Path data, UUID cluster, int version) throws IOException {
        new ClusterStamp(Files.createDirectories(data)).write(cluster);
        new NodeListFile(data)
                .write(new NodeList(first.cluster(), version, 0, first.entries(), NodeList.Step.NONE, List.of()));
    }
}
