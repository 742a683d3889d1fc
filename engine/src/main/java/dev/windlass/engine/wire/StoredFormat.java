package dev.windlass.engine.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * The stored form of a record type: a version byte, and then the record.
 *
 * @param description what the records are, for the message that refuses a newer version
 * @param older how to read each earlier version that is still understood
 */
public record StoredFormat<T>(String description, Class<T> type, int version, Map<Integer, Function<byte[], T>> older) {
    public StoredFormat(String description, Class<T> type, int version) {
        this(description, type, version, Map.of());
    }

    /** Returns a format that also reads an earlier version. */
    public <O> StoredFormat<T> orOlder(StoredFormat<O> earlier, Function<O, T> upgrade) {
        Map<Integer, Function<byte[], T>> all = new HashMap<>(older);
        all.put(earlier.version(), upgrade.compose(earlier::decode));
        return new StoredFormat<>(description, type, version, Map.copyOf(all));
    }

    /** Returns a format that also reads every version before it, whose bytes were a special case of its own. */
    public StoredFormat<T> orEarlier() {
        StoredFormat<T> all = this;
        for (int earlier = 1; earlier < version; earlier++) {
            all = all.orOlder(new StoredFormat<>(description, type, earlier), Function.identity());
        }
        return all;
    }

    public byte[] encode(T value) {
        Codec codec = Codec.of(type);
        byte[] bytes = new byte[Math.toIntExact(1 + codec.size(value))];
        codec.write(value, ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).put((byte) version));
        return bytes;
    }

    /** Tells whether stored bytes have this very version. */
    public boolean isCurrent(byte[] bytes) {
        return Byte.toUnsignedInt(bytes[0]) == version;
    }

    public T decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int found = Byte.toUnsignedInt(in.get());
        Function<byte[], T> upgrade = older.get(found);
        if (upgrade != null) {
            return upgrade.apply(bytes);
        }
        if (found != version) {
            throw new IllegalStateException("The stored " + description + " has format " + found
                    + ", and this release of Windlass reads format " + version
                    + ". Run the release that wrote it, or a later one.");
        }
        return type.cast(Objects.requireNonNull(Codec.of(type).read(in)));
    }
}
