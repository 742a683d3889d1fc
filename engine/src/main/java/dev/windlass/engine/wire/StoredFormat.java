package dev.windlass.engine.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * The stored form of a record type: a version byte, and then the record.
 *
 * @param description what the records are, for the message that refuses a newer version
 */
public record StoredFormat<T>(String description, Class<T> type, int version) {
    public byte[] encode(T value) {
        Codec codec = Codec.of(type);
        byte[] bytes = new byte[Math.toIntExact(1 + codec.size(value))];
        codec.write(value, ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).put((byte) version));
        return bytes;
    }

    public T decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int found = Byte.toUnsignedInt(in.get());
        if (found != version) {
            throw new IllegalStateException("The stored " + description + " has format " + found
                    + ", and this release of Windlass reads format " + version
                    + ". Run the release that wrote it, or a later one.");
        }
        return type.cast(Objects.requireNonNull(Codec.of(type).read(in)));
    }
}
