package dev.windlass.engine.page;

import java.util.zip.CRC32C;

/** The checksum of a block in a local file, or of a piece of an {@link ImageFile}. */
public final class Checksums {
    private Checksums() {}

    public static int of(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
