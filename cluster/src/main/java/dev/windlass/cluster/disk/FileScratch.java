package dev.windlass.cluster.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.platform.Scratch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link Scratch} with a file for each region that is written. The files have no names, so a crash leaves none behind. Regions are
 * not mapped, because a disk that fails under a mapping raises an error in whatever code is running.
 */
public final class FileScratch implements Scratch {
    private static final Logger LOG = LoggerFactory.getLogger(FileScratch.class);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
    private static final long MAX_RESERVED_BYTES = 128 << 20;
    private static final MemorySegment ZEROS = MemorySegment.ofArray(new byte[64 << 10]);

    private final Path directory;
    private final Folder folder;
    private final AtomicLong filesMade = new AtomicLong();
    private final AtomicBoolean refusingFiles = new AtomicBoolean();

    /** Empties the directory of whatever an earlier process has left there. */
    public FileScratch(Path directory) throws IOException {
        this.directory = directory;
        DurableFiles.deleteTree(directory);
        Files.createDirectories(directory);
        FileStore disk = Files.getFileStore(directory);
        // Leave this much free for the metadata store and for sealing ledgers, without which nothing could be deleted
        // to make room.
        long reservedBytes = Math.min(MAX_RESERVED_BYTES, disk.getTotalSpace() / 8);
        this.folder = new LocalFolder(directory, () -> {
            if (disk.getUsableSpace() < reservedBytes) {
                throw new IOException("The disk that holds " + directory + " is full");
            }
        });
    }

    @Override
    public Region open() {
        return new FileRegion();
    }

    /** Returns a source of memory that the system may write to this disk, as it would to swap. It lasts as long as the process. */
    public SegmentAllocator mappedMemory() {
        return (bytes, _) -> {
            String name = nextName();
            try (Folder.File file = create(name);
                    FileChannel channel = FileChannel.open(directory.resolve(name), READ, WRITE)) {
                // Fill the file before mapping it. Otherwise a full disk would show only as a signal, at some later
                // write to the mapping.
                for (long done = 0; done < bytes; done += ZEROS.byteSize()) {
                    file.write(done, ZEROS);
                }
                return channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes, Arena.global());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                folder.delete(name);
            }
        };
    }

    /** Tells whether a file could not be created and none can be yet, as on a disk that has room but no inodes. */
    public boolean isRefusingFiles() {
        return refusingFiles.get();
    }

    private Folder.File create(String name) {
        try {
            return folder.open(name);
        } catch (UncheckedIOException e) {
            if (refusingFiles.compareAndSet(false, true)) {
                LOG.warn(
                        "The disk that holds {} takes no new files, and counts as full: {}", directory, e.getMessage());
                Thread.ofPlatform().name("scratch-probe").daemon().start(this::awaitNewFile);
            }
            throw e;
        }
    }

    /** Waits until a file can be created again. The node loses its partitions meanwhile, so nothing else would try. */
    private void awaitNewFile() {
        do {
            Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
        } while (!canCreateFile());
        refusingFiles.set(false);
    }

    private boolean canCreateFile() {
        String name = nextName();
        try (Folder.File _ = folder.open(name)) {
            folder.delete(name);
            return true;
        } catch (UncheckedIOException _) {
            return false;
        }
    }

    private String nextName() {
        return Long.toString(filesMade.incrementAndGet());
    }

    private final class FileRegion implements Region {
        private Folder.@Nullable File file;
        private long end;
        private boolean closed;

        @Override
        public long append(byte[] bytes, int length) {
            if (closed) {
                throw new IllegalStateException("The region is closed");
            }
            if (file == null) {
                String name = nextName();
                file = create(name);
                folder.delete(name);
            }
            file.write(end, MemorySegment.ofArray(bytes).asSlice(0, length));
            end += length;
            return end - length;
        }

        @Override
        public byte[] read(long position, int length) {
            byte[] bytes = new byte[length];
            Objects.requireNonNull(file).read(position, MemorySegment.ofArray(bytes));
            return bytes;
        }

        @Override
        public void close() {
            closed = true;
            if (file != null) {
                file.close();
            }
        }
    }
}
