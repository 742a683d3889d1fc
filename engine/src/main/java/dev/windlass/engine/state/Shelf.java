package dev.windlass.engine.state;

import dev.windlass.api.Rows;
import dev.windlass.engine.platform.Scratch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps batches of rows in scratch space instead of the heap. One thread at a time uses a shelf. */
public final class Shelf implements AutoCloseable {
    private static final int FIRST_CHUNK_BYTES = 64 << 10;
    private static final int MAX_CHUNK_DOUBLINGS = 6;

    private final Scratch scratch;
    private final List<ByteBuffer> chunks = new ArrayList<>();
    private Scratch.@Nullable Region region;
    private int currentChunk;
    private int usedBytes;

    public Shelf(Scratch scratch) {
        this.scratch = scratch;
    }

    /** Stores a copy of the rows, and returns a ticket for them. */
    public long put(Rows rows) {
        int bytes = Math.toIntExact((rows.packedBytes() + Long.BYTES - 1) & -Long.BYTES);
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
        long ticket = (long) currentChunk << Integer.SIZE | usedBytes;
        rows.writePackedTo(bufferAt(ticket));
        usedBytes += bytes;
        return ticket;
    }

    public Rows get(long ticket) {
        return Rows.readFrom(bufferAt(ticket));
    }

    /** Drops the rows with this ticket and all that were stored after them, and uses their space again. */
    void dropFrom(long ticket) {
        currentChunk = (int) (ticket >>> Integer.SIZE);
        usedBytes = (int) ticket;
    }

    @Override
    public void close() {
        chunks.clear();
        if (region != null) {
            region.close();
            region = null;
        }
    }

    private ByteBuffer bufferAt(long ticket) {
        return chunks.get((int) (ticket >>> Integer.SIZE)).position((int) ticket);
    }
}
