package dev.windlass.server.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM's ahead-of-time cache for nodes, which saves a start most of its class loading. It is tied to one JDK, so a release cannot
 * carry it. The launcher tells a node that has none where it belongs, and {@code windlass warm-up} makes it.
 */
final class NodeCache {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCache.class);

    /**
     * How long to wait before making the cache. It lets a node finish its start first, and spares a short-lived one
     * the work.
     */
    private static final Duration DELAY = Duration.ofMinutes(2);

    /** What the JVM that makes the cache may take, beside the node. */
    private static final long NEEDED_BYTES = 768 << 20;

    private NodeCache() {}

    /** Has a missing cache made for the next start, in the background and at the lowest priority. */
    static void makeLater(MemoryBudget budget) {
        Optional.ofNullable(System.getProperty("windlass.missingCache"))
                .map(Path::of)
                .filter(_ -> MemoryBudget.machineBytes() - budget.totalBytes() >= NEEDED_BYTES)
                .ifPresent(
                        file -> Thread.ofPlatform().name("node-cache").daemon().start(() -> make(file)));
    }

    /** Makes the cache after a delay. A file lock ensures that only one of a machine's nodes does the work. */
    private static void make(Path file) {
        try {
            Thread.sleep(DELAY);
            try (FileChannel channel = FileChannel.open(Path.of(file + ".lock"), CREATE, WRITE);
                    FileLock lock = channel.tryLock()) {
                if (lock != null && warmUp() != 0) {
                    throw new IOException("its rehearsal failed");
                }
            }
        } catch (IOException e) {
            LOG.info(
                    "The next start will be slower without {}, which 'windlass warm-up' makes: {}", file, e.toString());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static int warmUp() throws IOException, InterruptedException {
        var command = new ProcessBuilder("nice", "-n", "19", System.getProperty("windlass.launcher"), "warm-up");
        command.environment().put("WINDLASS_NO_BUILD", "true");
        return command.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
    }
}
