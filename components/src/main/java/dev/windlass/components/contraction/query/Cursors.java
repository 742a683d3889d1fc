package dev.windlass.components.contraction.query;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.zip.CRC32C;

/** Turns the place where a listing goes on into text for a client, and back. A checksum ties the text to that one listing. */
final class Cursors {
    private final byte[] listing;

    /** {@code listing} identifies what is listed and in which window. It goes into each cursor's checksum. */
    Cursors(byte[] listing) {
        this.listing = listing;
    }

    String encode(byte[] place) {
        ByteBuffer cursor =
                ByteBuffer.allocate(place.length + Integer.BYTES).put(place).putInt(checksum(place));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(cursor.array());
    }

    /** Returns the place that a cursor encodes, or nothing if the cursor is damaged or belongs to another listing. */
    Optional<ByteBuffer> decode(String cursor) {
        byte[] bytes;
        try {
            bytes = Base64.getUrlDecoder().decode(cursor);
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
        if (bytes.length < Integer.BYTES) {
            return Optional.empty();
        }
        byte[] place = Arrays.copyOf(bytes, bytes.length - Integer.BYTES);
        return ByteBuffer.wrap(bytes).getInt(place.length) == checksum(place)
                ? Optional.of(ByteBuffer.wrap(place))
                : Optional.empty();
    }

    private int checksum(byte[] place) {
        CRC32C checksum = new CRC32C();
        checksum.update(listing);
        checksum.update(place);
        return (int) checksum.getValue();
    }
}
