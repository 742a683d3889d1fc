package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.disk.DiskCalls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.ByteProcessor;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Reads a file in small pieces at rising positions, with one system call for those that lie close together. */
final class FileWindow implements Closeable {
    private static final int READ_AHEAD_BYTES = 8 << 10;

    private final FileChannel file;
    private final long size;
    private final ByteBuf window = Unpooled.buffer(READ_AHEAD_BYTES);
    private long start;

    FileWindow(Path path) throws IOException {
        try (var _ = DiskCalls.OF_PROCESS.begin()) {
            file = FileChannel.open(path);
        }
        try {
            // Take the size from the open file. By now the name may be another file's, and too small a size would hide
            // entries.
            size = file.size();
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Adds bytes of a file to a buffer, and throws an {@link EOFException} if the file ends before them. */
    static void read(FileChannel file, long position, int length, ByteBuf into) throws IOException {
        try (var _ = DiskCalls.OF_PROCESS.begin()) {
            for (int done = 0; done < length; ) {
                int count = into.writeBytes(file, position + done, length - done);
                if (count < 0) {
                    throw new EOFException();
                }
                done += count;
            }
        }
    }

    /** Returns the size that the file had when it was opened. */
    long size() {
        return size;
    }

    /** Returns a view of bytes that lie within the file. It lasts until the next call. */
    ByteBuf at(long position, int length) throws IOException {
        if (position < start || position + length > start + window.writerIndex()) {
            start = position;
            read(file, position, Math.max(length, (int) Math.min(READ_AHEAD_BYTES, size - position)), window.clear());
        }
        return window.slice((int) (position - start), length);
    }

    /** Returns where the next byte is that is not 0, or the file's size. */
    long skipZeros(long position) throws IOException {
        while (position < size) {
            long held = position < start ? 0 : start + window.writerIndex() - position;
            int length = (int) (held > 0 ? held : Math.min(READ_AHEAD_BYTES, size - position));
            int found = at(position, length).forEachByte(ByteProcessor.FIND_NON_NUL);
            if (found >= 0) {
                return position + found;
            }
            position += length;
        }
        return size;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
