package dev.windlass.cluster.network;

import io.netty.buffer.ByteBuf;
import java.util.zip.CRC32C;

/** What precedes a frame. TCP's own 16-bit checksum lets too much through for data that decides results. */
record FrameHeader(int length, int checksum) {
    static final int BYTES = 2 * Integer.BYTES;

    /** This very array asks for the secret of a {@link DatagramLine}. */
    static final byte[] ASKING_FRAME = {};

    /** No other empty frame has this checksum. */
    static final FrameHeader ASKING = new FrameHeader(0, 1);

    @SuppressWarnings("ReferenceEquality")
    static FrameHeader of(byte[] frame) {
        if (frame == ASKING_FRAME) {
            return ASKING;
        }
        CRC32C crc = new CRC32C();
        crc.update(frame);
        return new FrameHeader(frame.length, (int) crc.getValue());
    }

    /** Returns the header of the same frame if that {@linkplain LightFrames may be dropped}. */
    FrameHeader light() {
        return new FrameHeader(length, ~checksum);
    }

    static FrameHeader read(ByteBuf in) {
        return new FrameHeader(in.readInt(), in.readInt());
    }

    void write(ByteBuf out) {
        out.writeInt(length).writeInt(checksum);
    }
}
