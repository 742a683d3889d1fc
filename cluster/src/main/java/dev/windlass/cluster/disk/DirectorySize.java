package dev.windlass.cluster.disk;

import dev.windlass.engine.platform.Crowding;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.LongSupplier;

/** The size of the files under a directory, as of a moment ago. It is measured on a thread of its own. */
public final class DirectorySize implements LongSupplier, AutoCloseable {
    private static final Duration MIN_PAUSE = Duration.ofSeconds(1);

    /**
     * The pause after a measurement is this many times as long as it took, so a large disk with many files is measured
     * less often.
     */
    private static final int PAUSE_PER_MEASUREMENT = 100;

    private final File directory;
    private final Thread thread =
            Thread.ofPlatform().name("directory-size").daemon().unstarted(this::keepMeasuring);
    private volatile long bytes;

    private DirectorySize(Path directory) {
        this.directory = directory.toFile();
        this.bytes = sizeOf(this.directory);
    }

    public static DirectorySize watch(Path directory) {
        DirectorySize size = new DirectorySize(directory);
        size.thread.start();
        return size;
    }

    @Override
    public long getAsLong() {
        return bytes;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void keepMeasuring() {
        try {
            while (true) {
                long start = System.nanoTime();
                bytes = sizeOf(directory);
                Thread.sleep(
                        Crowding.stretch(MIN_PAUSE).plusNanos(PAUSE_PER_MEASUREMENT * (System.nanoTime() - start)));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /**
     * Returns the size of a tree whose files come and go meanwhile. {@link File} counts one that has gone as empty,
     * where {@code Files.walk} would throw.
     */
    private static long sizeOf(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(DirectorySize::sizeOf).sum();
    }
}
