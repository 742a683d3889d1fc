package dev.windlass.engine.wire;

import com.google.protobuf.Descriptors.Descriptor;
import dev.windlass.engine.released.Released;
import dev.windlass.engine.schema.Binding;
import dev.windlass.engine.schema.Schema;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/**
 * The stored form of a record type: a version byte, and then a message of the schema. The version stays the same when
 * the message gains fields. It also reads the versions that were {@linkplain Released released without a schema}.
 */
public final class StoredFormat<T> {
    /** The version of a new kind of record. Lower ones had no schema. */
    private static final int FIRST_VERSION = 10;

    private final String description;
    private final int version;
    private final Function<T, byte[]> writer;
    private final Function<byte[], T> reader;
    private final Function<byte[], Optional<T>> olderReader;

    /** {@code description} says what the records are, for the message that refuses a newer version. */
    public StoredFormat(String description, Class<T> type, String message) {
        this(description, type, message, FIRST_VERSION);
    }

    /** For a cache whose meaning has changed, so that copies which are not {@linkplain #isCurrent current} are dropped. */
    public StoredFormat(String description, Class<T> type, String message, int version) {
        Descriptor descriptor = Schema.CURRENT.message(message);
        this.description = description;
        this.version = version;
        Binding<T> binding = Binding.of(type, descriptor);
        Released released = new Released(descriptor);
        this.writer = value -> binding.measure(value).toBytes(1);
        this.reader = bytes -> binding.decode(bytes, 1);
        this.olderReader = bytes -> released.convert(bytes).map(converted -> binding.decode(converted, 0));
    }

    /** For an unreleased record that has no message in the schema yet. */
    public StoredFormat(String description, Class<T> type, int version) {
        Codec codec = Codec.of(type);
        this.description = description;
        this.version = version;
        this.writer = value -> {
            byte[] bytes = new byte[Math.toIntExact(1 + codec.size(value))];
            codec.write(value, afterVersion(bytes));
            return bytes;
        };
        this.reader = bytes -> type.cast(Objects.requireNonNull(codec.read(afterVersion(bytes))));
        this.olderReader = _ -> Optional.empty();
    }

    private static ByteBuffer afterVersion(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(1);
    }

    public String description() {
        return description;
    }

    public byte[] encode(T value) {
        byte[] bytes = writer.apply(value);
        bytes[0] = (byte) version;
        return bytes;
    }

    /** Tells whether stored bytes have this very version. */
    public boolean isCurrent(byte[] bytes) {
        return Byte.toUnsignedInt(bytes[0]) == version;
    }

    public T decode(byte[] bytes) {
        if (isCurrent(bytes)) {
            return reader.apply(bytes);
        }
        return olderReader
                .apply(bytes)
                .orElseThrow(() -> new IllegalStateException("The stored " + description + " has format "
                        + Byte.toUnsignedInt(bytes[0]) + ", and this release of Windlass reads format " + version
                        + ". Run the release that wrote it, or a later one."));
    }
}
