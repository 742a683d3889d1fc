package dev.windlass.cli.local;

import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.engine.EngineSettings;
import dev.windlass.server.node.Settings;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** A cluster on free ports, whose nodes and data end with it or with this process. */
public final class TemporaryCluster implements AutoCloseable {
    private final ClusterDirectory directory;
    private final LocalCluster cluster;

    private TemporaryCluster(ClusterDirectory directory, LocalCluster cluster) {
        this.directory = directory;
        this.cluster = cluster;
    }

    /** Returns once all nodes are up. */
    public static TemporaryCluster start(Settings settings) throws IOException, InterruptedException {
        int firstPort = LoopbackPorts.anyFree(settings.nodes());
        ClusterDirectory directory = new ClusterDirectory(Files.createTempDirectory("windlass-run-"));
        LocalCluster cluster = new LocalCluster(directory, settings, firstPort, /* secure= */ false, new NodeJvm());
        cluster.stopAtExit(() -> DurableFiles.deleteTree(directory.root()));
        cluster.start();
        if (!cluster.awaitReady()) {
            throw new CommandFailure("The cluster did not start");
        }
        return new TemporaryCluster(directory, cluster);
    }

    public List<URI> urls() {
        return cluster.urls();
    }

    /** Returns the file that lists the nodes. */
    public Path listing() {
        return directory.listing();
    }

    /** Tells whether most voters are still running. Nothing restarts the others. */
    public boolean hasMajority() {
        int voters = EngineSettings.voters(urls().size());
        return 2 * IntStream.range(0, voters).filter(cluster::isAlive).count() > voters;
    }

    @Override
    public void close() throws IOException {
        cluster.stop();
    }
}
