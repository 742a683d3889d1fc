package dev.windlass.engine.coordinator;

import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.wire.StoredFormat;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * One of the {@link HistoryPages}. Every voter holds all of them in its heap, and neighbouring commits differ in few bytes. So a page
 * is stored packed: a version of its own, and then the plain form through zlib.
 */
record HistoryPage(List<Commit> commits) {
    private static final StoredFormat<HistoryPage> PLAIN =
            new StoredFormat<>("window history", HistoryPage.class, "HistoryPage");

    private static final byte PACKED_VERSION = 11;

    /** Releases before 0.4.0 stored the plain form. */
    private static boolean isPacked(byte[] stored) {
        return stored[0] == PACKED_VERSION;
    }

    static HistoryPage decode(byte[] stored) {
        if (!isPacked(stored)) {
            return PLAIN.decode(stored);
        }
        try (InputStream plain = new InflaterInputStream(new ByteArrayInputStream(stored, 1, stored.length - 1))) {
            return PLAIN.decode(plain.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    byte[] encode() {
        ByteArrayOutputStream stored = new ByteArrayOutputStream();
        stored.write(PACKED_VERSION);
        try (OutputStream packing = new DeflaterOutputStream(stored)) {
            packing.write(PLAIN.encode(this));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return stored.toByteArray();
    }
}
