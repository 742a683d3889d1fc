package dev.windlass.engine.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/** Content followed by its CRC-32C, for what is stored outside the ledgers and the metadata. Part of stored formats. */
public final class Checksummed {
    private Checksummed() {}

    public static byte[] of(byte[] content) {
        return ByteBuffer.allocate(content.length + Integer.BYTES)
                .put(content)
                .putInt(checksum(content))
                .array();
    }

    /** Returns the content, unless it is missing or damaged. */
    public static Optional<byte[]> contentOf(byte[] stored) {
        byte[] content = Arrays.copyOf(stored, Math.max(0, stored.length - Integer.BYTES));
        return content.length > 0 && ByteBuffer.wrap(stored).getInt(content.length) == checksum(content)
                ? Optional.of(content)
                : Optional.empty();
    }

    public static int checksum(byte[] content) {
        CRC32C crc = new CRC32C();
        crc.update(content);
        return (int) crc.getValue();
    }
}
