package dev.windlass.engine.wire;

import com.google.protobuf.Descriptors.Descriptor;
import dev.windlass.engine.released.Released;
import dev.windlass.engine.schema.Binding;
import dev.windlass.engine.schema.Encoding;
import dev.windlass.engine.schema.Schema;
import java.util.function.BiFunction;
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
    private final Function<T, Encoding> measure;
    private final BiFunction<byte[], Integer, T> read;
    private final Released released;

    /** {@code description} says what the records are, for the message that refuses a newer version. */
    public StoredFormat(String description, Class<T> type, String message) {
        this(description, type, message, FIRST_VERSION);
    }

    /**
     * Creates a format with its own version. That is for a cache whose meaning has changed, so that copies which are
     * not {@linkplain #isCurrent current} are dropped.
     */
    public StoredFormat(String description, Class<T> type, String message, int version) {
        Descriptor descriptor = Schema.CURRENT.message(message);
        this.description = description;
        this.version = version;
        Binding<T> binding = Binding.of(type, descriptor);
        this.measure = binding::measure;
        this.read = binding::decode;
        this.released = new Released(descriptor);
    }

    /** Creates the format of a type that is stored as another, whose fields are arranged differently. */
    public <S> StoredFormat(StoredFormat<S> stored, Function<T, S> toStored, Function<S, T> fromStored) {
        this.description = stored.description;
        this.version = stored.version;
        this.measure = stored.measure.compose(toStored);
        this.read = stored.read.andThen(fromStored);
        this.released = stored.released;
    }

    public String description() {
        return description;
    }

    public byte[] encode(T value) {
        byte[] bytes = measure.apply(value).toBytes(1);
        bytes[0] = (byte) version;
        return bytes;
    }

    /** Tells whether stored bytes have this very version. */
    public boolean isCurrent(byte[] bytes) {
        return Byte.toUnsignedInt(bytes[0]) == version;
    }

    public T decode(byte[] bytes) {
        if (isCurrent(bytes)) {
            return read.apply(bytes, 1);
        }
        byte[] converted = released.convert(bytes)
                .orElseThrow(() -> new IllegalStateException("The stored " + description + " has format "
                        + Byte.toUnsignedInt(bytes[0]) + ", and this release of Windlass reads format " + version
                        + ". Run the release that wrote it, or a later one."));
        return read.apply(converted, 0);
    }
}
