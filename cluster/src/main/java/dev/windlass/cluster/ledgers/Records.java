package dev.windlass.cluster.ledgers;

import dev.windlass.engine.platform.Ledgers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.apache.bookkeeper.proto.checksum.DigestManager;

/**
 * The format of a store's files, each of which is a series of records.
 *
 * <pre>
 * int    a CRC-32C of the record's position in its file, its length, and the first 32 bytes of its body
 * int    the length of the body
 * body   an {@linkplain Entries entry}, or a note
 * </pre>
 *
 * <p>A note is four longs: the highest id of an entry in a range of the file, a negative number where an entry has its id, and that
 * range. Since a record's start can be recognised by itself, damage costs only the records that it touches.
 */
final class Records {
    static final int PREFIX_BYTES = 2 * Integer.BYTES;
    static final int MIN_BODY_BYTES = DigestManager.METADATA_LENGTH;
    static final int MAX_BODY_BYTES = 2 * Ledgers.MAX_ENTRY_BYTES;
    static final int MAX_BYTES = PREFIX_BYTES + MAX_BODY_BYTES;
    private static final int HEAD_BYTES = PREFIX_BYTES + MIN_BODY_BYTES;

    /** The kind of note which says that the ledger's writer is to be refused from now on. */
    static final long FENCED = -2;

    /**
     * The kind of note which says that a range of the file has been synced. A bad record in that range is therefore
     * damaged, and was not torn by a crash.
     */
    static final long SYNCED = -3;

    private static final int RANGE_OFFSET = PREFIX_BYTES + 2 * Long.BYTES;

    /** Where a record's body is, and how it starts. The last three fields mean something only in a note. */
    record Head(long bodyPosition, int bodyBytes, long entryId, long highestId, long from, long to) {
        long end() {
            return bodyPosition + bodyBytes;
        }

        /** Returns the entry, unless it is torn or damaged. */
        Optional<ByteBuf> intactEntry(FileWindow file) throws IOException {
            return end() > file.size()
                    ? Optional.empty()
                    : Optional.of(file.at(bodyPosition, bodyBytes)).filter(Entries::isIntact);
        }
    }

    private Records() {}

    static ByteBuf fencedNote() {
        return Unpooled.copyLong(-1, FENCED, 0, 0);
    }

    static ByteBuf syncedNote(long highestId, long from, long to) {
        return Unpooled.copyLong(highestId, SYNCED, from, to);
    }

    static boolean isBodyLength(int bytes) {
        return bytes >= MIN_BODY_BYTES && bytes <= MAX_BODY_BYTES;
    }

    /** Returns what goes before a body. */
    static ByteBuffer prefix(long position, ByteBuf body) {
        return ByteBuffer.allocate(PREFIX_BYTES)
                .putInt(checksum(position, body.readableBytes(), body.nioBuffer(body.readerIndex(), MIN_BODY_BYTES)))
                .putInt(body.readableBytes())
                .flip();
    }

    /** Tells whether a file has room for the start of a record at a position. */
    static boolean fitsAt(FileWindow file, long position) {
        return position + HEAD_BYTES <= file.size();
    }

    /** Returns the record that starts at a position, if one does. */
    static Optional<Head> headAt(FileWindow file, long position) throws IOException {
        ByteBuf head = file.at(position, HEAD_BYTES);
        int length = head.getInt(Integer.BYTES);
        if (!isBodyLength(length)
                || head.getInt(0) != checksum(position, length, head.nioBuffer(PREFIX_BYTES, MIN_BODY_BYTES))) {
            return Optional.empty();
        }
        return Optional.of(new Head(
                position + PREFIX_BYTES,
                length,
                head.getLong(PREFIX_BYTES + Long.BYTES),
                head.getLong(PREFIX_BYTES),
                head.getLong(RANGE_OFFSET),
                head.getLong(RANGE_OFFSET + Long.BYTES)));
    }

    /** Returns the next position at which a record may start. No prefix is all zeros, so a hole is passed over quickly. */
    static long nextTryAfter(FileWindow file, long position) throws IOException {
        return Math.max(position + 1, file.skipZeros(position + 1) - PREFIX_BYTES);
    }

    private static int checksum(long position, int length, ByteBuffer bodyStart) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(position)
                .putInt(length)
                .flip());
        crc.update(bodyStart);
        return (int) crc.getValue();
    }
}
