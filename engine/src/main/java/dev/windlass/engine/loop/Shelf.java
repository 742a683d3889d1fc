package dev.windlass.engine.loop;

import dev.windlass.api.Rows;
import dev.windlass.engine.platform.Scratch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps batches of rows in scratch space instead of the heap. One thread at a time uses a shelf. */
final class Shelf implements AutoCloseable {
    private static final int FIRST_CHUNK_BYTES = 64 << 10;
    private static final int MAX_CHUNK_DOUBLINGS = 6;

    private final Scratch scratch;
    private final List<ByteBuffer> chunks = new ArrayList<>();
    private Scratch.@Nullable Region region;
    private int currentChunk;
    private int usedBytes;

    Shelf(Scratch scratch) {
        this.scratch = scratch;
    }

    /** Stores a copy of the rows, and returns a ticket for them. */
    long put(Rows rows) {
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

    Rows get(long ticket) {
        return Rows.readFrom(bufferAt(ticket));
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
