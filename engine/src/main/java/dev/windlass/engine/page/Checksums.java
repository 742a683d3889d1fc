package dev.windlass.engine.page;

import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/** The checksum of a page, or of a block of one. */
final class Checksums {
    private Checksums() {}

    static int of(MemorySegment bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.asByteBuffer());
        return (int) crc.getValue();
    }

    static int of(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
