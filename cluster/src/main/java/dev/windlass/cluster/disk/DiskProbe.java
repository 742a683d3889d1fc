package dev.windlass.cluster.disk;

import dev.windlass.cluster.RareLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Overwrites the start of a file without a name, and syncs it. An overwrite needs no commit of the file system's journal,
 * so it waits for the device and not for other files' unwritten data.
 */
final class DiskProbe {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
    private static final int BLOCK_BYTES = 4 << 10;

    /**
     * A write that took less than this also answers the probes that come just after it. Four peers and the node itself
     * each ask once a second.
     */
    private static final long QUICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long STANDS_FOR_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final RareLog failures = new RareLog(LOG);
    private final Path file;
    private final Executor thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("disk-probe").daemon().factory());
    private @Nullable FileChannel channel;

    /** The write that has not begun yet. Calls share it, so that none pile up behind a disk that hangs. */
    private @Nullable CompletableFuture<Void> next;

    private int nextBytes;
    private volatile boolean refused;
    private volatile long quickUntilNanos = System.nanoTime();

    DiskProbe(Path directory) {
        this.file = directory.resolve("probe");
    }

    synchronized CompletableFuture<Void> sync(int bytes) {
        if (bytes <= BLOCK_BYTES && System.nanoTime() - quickUntilNanos < 0) {
            return CompletableFuture.completedFuture(null);
        }
        if (next == null) {
            nextBytes = BLOCK_BYTES;
            next = CompletableFuture.runAsync(() -> write(begin()), thread);
        }
        nextBytes = Math.max(nextBytes, bytes);
        return next;
    }

    /** Tells whether the disk has failed the last write. */
    boolean isRefused() {
        return refused;
    }

    private synchronized int begin() {
        next = null;
        return nextBytes;
    }

    private void write(int bytes) {
        long startNanos = System.nanoTime();
        try (var _ = DiskCalls.OF_PROCESS.begin()) {
            if (channel == null) {
                channel = FileChannel.open(
                        file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE);
            }
            channel.write(ByteBuffer.allocate(bytes), 0);
            channel.force(/* metaData= */ false);
            refused = false;
            if (System.nanoTime() - startNanos < QUICK_NANOS) {
                quickUntilNanos = startNanos + STANDS_FOR_NANOS;
            }
        } catch (IOException e) {
            // Do not fail the probe, which measures only speed. Count the disk as broken only if the file was open,
            // since its folder may merely have been deleted.
            refused = channel != null;
            if (refused) {
                failures.warn("The disk that holds %s takes no writes, and counts as full: %s"
                        .formatted(file.getParent(), e.getMessage()));
            } else {
                LOG.debug("Could not create {}", file, e);
            }
        }
    }
}
