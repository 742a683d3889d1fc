package dev.windlass.engine.wire;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * A compressed form for stored records that repeat themselves: the version byte 11, and then the plain record of version 10,
 * compressed with zlib.
 */
public final class Deflated {
    private static final byte VERSION = 11;
    private static final int BUFFER_BYTES = 8 << 10;

    private Deflated() {}

    /** Compresses a record that a {@link StoredFormat} has encoded. {@code level} is one of {@link Deflater}'s. */
    public static byte[] of(byte[] plain, int level) {
        ByteArrayOutputStream stored = new ByteArrayOutputStream();
        stored.write(VERSION);
        try (Deflater deflater = new Deflater(level);
                OutputStream packing = new DeflaterOutputStream(stored, deflater, BUFFER_BYTES)) {
            packing.write(plain);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return stored.toByteArray();
    }

    /** Decompresses a stored record, or returns it as it is if it is not compressed. */
    public static byte[] plainOf(byte[] stored) {
        if (stored[0] != VERSION) {
            return stored;
        }
        try (InputStream plain = new InflaterInputStream(new ByteArrayInputStream(stored, 1, stored.length - 1))) {
            return plain.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
