package dev.windlass.cluster.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.windlass.engine.platform.Folder;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A {@link Folder} that is a directory, which comes into being with its first file. */
public final class LocalFolder implements Folder {
    /**
     * The most bytes in one read or write. The JDK passes heap memory through a direct buffer of the same size, and keeps that for
     * the thread.
     */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    private final Path directory;
    private final Action requireRoom;

    /** Something that is done to a disk. */
    @FunctionalInterface
    interface Action {
        void run() throws IOException;
    }

    @FunctionalInterface
    private interface Call<T> {
        T call() throws IOException;
    }

    /** Creates a folder that does not check for free space before it writes. */
    public LocalFolder(Path directory) {
        this(directory, () -> {});
    }

    LocalFolder(Path directory, Action requireRoom) {
        this.directory = directory;
        this.requireRoom = requireRoom;
    }

    @Override
    public List<String> names() {
        return call(() -> Files.notExists(directory) ? List.<Path>of() : DurableFiles.list(directory)).stream()
                .map(file -> file.getFileName().toString())
                .sorted()
                .toList();
    }

    @Override
    public File open(String name) {
        return call(() -> {
            // Check first, since creating a directory that exists throws internally, which is slow, and the link store
            // opens files for each read.
            if (!Files.isDirectory(directory)) {
                Files.createDirectories(directory);
            }
            return new OpenFile(FileChannel.open(directory.resolve(name), CREATE, READ, WRITE));
        });
    }

    @Override
    public void rename(String from, String to) {
        run(() -> DurableFiles.rename(directory.resolve(from), directory.resolve(to)));
    }

    @Override
    public void delete(String name) {
        run(() -> Files.deleteIfExists(directory.resolve(name)));
    }

    private static void run(Action action) {
        call(() -> {
            action.run();
            return true;
        });
    }

    private static <T> T call(Call<T> call) {
        try (var _ = DiskCalls.OF_PROCESS.begin()) {
            return call.call();
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    private static ByteBuffer nextPart(MemorySegment bytes, long done) {
        return bytes.asSlice(done, Math.min(MAX_TRANSFER_BYTES, bytes.byteSize() - done))
                .asByteBuffer();
    }

    private final class OpenFile implements File {
        private final FileChannel channel;

        OpenFile(FileChannel channel) {
            this.channel = channel;
        }

        @Override
        public long size() {
            return call(channel::size);
        }

        @Override
        public void read(long position, MemorySegment target) {
            run(() -> {
                for (long done = 0; done < target.byteSize(); ) {
                    int count = channel.read(nextPart(target, done), position + done);
                    if (count < 0) {
                        throw new EOFException("A file in " + directory + " is cut short");
                    }
                    done += count;
                }
            });
        }

        @Override
        public void write(long position, MemorySegment source) {
            run(() -> {
                requireRoom.run();
                for (long done = 0; done < source.byteSize(); ) {
                    done += channel.write(nextPart(source, done), position + done);
                }
            });
        }

        /** This is no watched {@linkplain DiskCalls call}, since a large file may take long. The {@link DiskProbe} syncs beside it. */
        @Override
        public void sync() {
            try {
                channel.force(false);
            } catch (IOException e) {
                throw new UncheckedIOException(e.getMessage(), e);
            }
        }

        @Override
        public void close() {
            run(channel::close);
        }
    }
}
