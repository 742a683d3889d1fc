package dev.windlass.cluster.network;

import io.netty.buffer.ByteBuf;
import java.util.zip.CRC32C;

/** What precedes a frame. TCP's own 16-bit checksum lets too much through for data that decides results. */
record FrameHeader(int length, int checksum) {
    static final int BYTES = 2 * Integer.BYTES;

    static FrameHeader of(byte[] frame) {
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
