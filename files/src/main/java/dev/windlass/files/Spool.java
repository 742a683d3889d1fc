package dev.windlass.files;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.windlass.api.Rows;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Blocks of rows in a temporary file. On Unix the file loses its name at once, so even a kill leaves nothing behind. */
final class Spool implements AutoCloseable {
    private final Path directory =
            Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));
    private @Nullable FileChannel file;
    private long endBytes;

    /** Writes a block, and returns what reads it back. */
    Supplier<Rows> write(Rows block) {
        try {
            if (file == null) {
                file = FileChannel.open(
                        Files.createTempFile(directory, "windlass-", ".sort"), READ, WRITE, DELETE_ON_CLOSE);
            }
            FileChannel channel = file;
            long position = endBytes;
            int length = Math.toIntExact(block.encodedBytes());
            ByteBuffer buffer = ByteBuffer.allocate(length).order(ByteOrder.nativeOrder());
            block.writeTo(buffer);
            for (buffer.flip(); buffer.hasRemaining(); ) {
                endBytes += channel.write(buffer, endBytes);
            }
            return () -> read(channel, position, length);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private Rows read(FileChannel channel, long position, int length) {
        try {
            ByteBuffer buffer = ByteBuffer.allocate(length).order(ByteOrder.nativeOrder());
            IOUtils.readFully(channel.position(position), buffer);
            return Rows.readFrom(buffer.flip());
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private CommandFailure failure(IOException cause) {
        return new CommandFailure(
                "cannot sort in %s (%s). Set TMPDIR to a folder with more room".formatted(directory, cause), cause);
    }

    @Override
    public void close() {
        // Nothing more is read from it, so a failure loses nothing.
        IOUtils.closeQuietly(file);
    }
}
