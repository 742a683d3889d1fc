package dev.windlass.cluster.ledgers;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.ByteToMessageDecoder;

/**
 * Gathers a request that arrives in pieces in one direct buffer, which its length has sized. By default that buffer would double again and
 * again, and under TLS be on the heap, from where a file's write copies it once more.
 */
final class WholeFrames implements ByteToMessageDecoder.Cumulator {
    /**
     * Extra room in the buffer, since the last piece may hold the start of the next request. Under TLS a piece has at
     * most this size.
     */
    private static final int SPARE_BYTES = 16 << 10;

    @Override
    public ByteBuf cumulate(ByteBufAllocator allocator, ByteBuf gathered, ByteBuf piece) {
        if (!gathered.isReadable()) {
            gathered.release();
            return piece;
        }
        try {
            // Append in place if there is room. Earlier requests may still be using the buffer, but not the room behind
            // them.
            if (gathered.writableBytes() >= piece.readableBytes()) {
                return gathered.writeBytes(piece);
            }
            int announced = gathered.isReadable(Integer.BYTES)
                    ? Math.clamp(gathered.getInt(gathered.readerIndex()), 0, Records.MAX_BYTES)
                    : 0;
            ByteBuf larger = allocator.directBuffer(
                    Math.max(announced + SPARE_BYTES, gathered.readableBytes() + piece.readableBytes()));
            larger.writeBytes(gathered).writeBytes(piece);
            gathered.release();
            return larger;
        } finally {
            piece.release();
        }
    }
}
