package dev.windlass.cluster.ledgers;

import dev.windlass.engine.platform.Ledgers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.ObjLongConsumer;

/**
 * Reads one of a bookie's entry logs, and tells damage from a failure to read, which BookKeeper's own reader does not.
 * Damage shows in a result here, and an {@link IOException} says nothing about the file's bytes.
 *
 * <p>A log is a header and then entries, each behind its length. An entry's offset is that of its first byte.
 */
record EntryLogFile(Path path) {
    static final int HEADER_BYTES = 1_024;

    /** Where the header says where the entries end. It holds 0 if the log was never closed. */
    private static final int END_FIELD_OFFSET = 8;

    private static final int MAX_ENTRY_BYTES = 2 * Ledgers.MAX_ENTRY_BYTES;
    private static final int BUFFER_BYTES = 64 << 10;

    /** Returns where the entries end, if the log was closed. */
    OptionalLong recordedEnd() throws IOException {
        try (InputStream file = Files.newInputStream(path)) {
            byte[] header = Arrays.copyOf(file.readNBytes(HEADER_BYTES), HEADER_BYTES);
            long end = ByteBuffer.wrap(header).getLong(END_FIELD_OFFSET);
            return end == 0 ? OptionalLong.empty() : OptionalLong.of(end);
        }
    }

    /**
     * Shows each entry with its offset, up to the first that is not intact, and tells whether those are known to be all. A
     * log that was never closed may have lost its end unseen.
     */
    boolean scan(ObjLongConsumer<ByteBuf> visitor) throws IOException {
        long end = recordedEnd().orElse(Long.MAX_VALUE);
        try (DataInputStream file = open()) {
            file.skipNBytes(HEADER_BYTES);
            long position = HEADER_BYTES;
            while (position < end) {
                ByteBuf entry = readIntact(file).orElse(null);
                if (entry == null) {
                    return false;
                }
                long offset = position + Integer.BYTES;
                position = offset + entry.readableBytes();
                visitor.accept(entry, offset);
            }
            return position == end;
        } catch (EOFException _) {
            return false;
        }
    }

    /** Returns the entry at an offset, unless it is damaged or gone. */
    Optional<ByteBuf> entryAt(long offset) throws IOException {
        try (DataInputStream file = open()) {
            file.skipNBytes(offset - Integer.BYTES);
            return readIntact(file);
        } catch (EOFException | NoSuchFileException _) {
            return Optional.empty();
        }
    }

    private DataInputStream open() throws IOException {
        return new DataInputStream(new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES));
    }

    private static Optional<ByteBuf> readIntact(DataInputStream file) throws IOException {
        int length = file.readInt();
        if (length < 0 || length > MAX_ENTRY_BYTES) {
            return Optional.empty();
        }
        byte[] entry = new byte[length];
        file.readFully(entry);
        return Optional.of(Unpooled.wrappedBuffer(entry)).filter(Entries::isIntact);
    }
}
