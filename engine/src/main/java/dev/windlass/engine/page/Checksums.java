package dev.windlass.engine.page;

import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/** The checksum of a page. */
final class Checksums {
    private Checksums() {}

    static int of(MemorySegment bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.asByteBuffer());
        return (int) crc.getValue();
    }
}
