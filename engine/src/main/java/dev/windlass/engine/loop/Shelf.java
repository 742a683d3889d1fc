package dev.windlass.engine.loop;

import dev.windlass.api.Rows;
import dev.windlass.engine.platform.Scratch;
import dev.windlass.engine.wire.Checksummed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps batches of rows in scratch space instead of the heap. One thread at a time uses a shelf.
 *
 * <p>The system may write scratch space to the disk and fetch it back at any moment. So a batch is copied out before it is checked,
 * and is decoded from that copy.
 */
public final class Shelf implements AutoCloseable {
    private static final int FIRST_CHUNK_BYTES = 64 << 10;
    private static final int MAX_CHUNK_DOUBLINGS = 6;

    private final Scratch scratch;
    private final List<ByteBuffer> chunks = new ArrayList<>();
    private Scratch.@Nullable Region region;
    private int currentChunk;
    private int usedBytes;

    public record Ticket(int chunk, int offset, int bytes, int checksum) {}

    public Shelf(Scratch scratch) {
        this.scratch = scratch;
    }

    /** Stores a copy of the rows, and returns a ticket for them. */
    public Ticket put(Rows rows) {
        int packedBytes = Math.toIntExact(rows.packedBytes());
        int bytes = (packedBytes + Long.BYTES - 1) & -Long.BYTES;
        while (currentChunk < chunks.size() && chunks.get(currentChunk).capacity() - usedBytes < bytes) {
            currentChunk++;
            usedBytes = 0;
        }
        if (currentChunk == chunks.size()) {
            if (region == null) {
                region = scratch.open();
            }
            int chunkBytes = FIRST_CHUNK_BYTES << Math.min(chunks.size(), MAX_CHUNK_DOUBLINGS);
            chunks.add(
                    region.allocate(Math.max(bytes, chunkBytes)).asByteBuffer().order(ByteOrder.nativeOrder()));
        }
        ByteBuffer chunk = chunks.get(currentChunk);
        rows.writePackedTo(chunk.position(usedBytes));
        Ticket ticket = new Ticket(
                currentChunk, usedBytes, packedBytes, Checksummed.checksum(copyOf(chunk, usedBytes, packedBytes)));
        usedBytes += bytes;
        return ticket;
    }

    /** Throws {@link UncheckedIOException} if the disk has changed the rows. */
    public Rows get(Ticket ticket) {
        byte[] packed = copyOf(chunks.get(ticket.chunk()), ticket.offset(), ticket.bytes());
        if (Checksummed.checksum(packed) != ticket.checksum()) {
            throw new UncheckedIOException(new IOException("The disk has damaged rows in scratch space"));
        }
        return Rows.readFrom(ByteBuffer.wrap(packed).order(ByteOrder.nativeOrder()));
    }

    @Override
    public void close() {
        chunks.clear();
        currentChunk = 0;
        usedBytes = 0;
        if (region != null) {
            region.close();
            region = null;
        }
    }

    private static byte[] copyOf(ByteBuffer chunk, int offset, int length) {
        byte[] bytes = new byte[length];
        chunk.get(offset, bytes);
        return bytes;
    }
}
