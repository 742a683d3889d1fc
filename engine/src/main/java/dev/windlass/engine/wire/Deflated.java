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

/** A second stored form for records that repeat themselves: the version 11, and then the plain form of version 10 through zlib. */
public final class Deflated {
    private static final byte VERSION = 11;
    private static final int BUFFER_BYTES = 8 << 10;

    private Deflated() {}

    /** Packs what a {@link StoredFormat} has encoded, at one of {@link Deflater}'s levels. */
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

    /** Returns the plain form of a record that was stored in either. */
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
