package dev.windlass.engine.schema;

import com.google.protobuf.Descriptors.Descriptor;

/** Turns the values of one Java type into one message of a schema, and back. */
public final class Binding<T> {
    private final Class<T> type;
    private final Delimited codec;

    private Binding(Class<T> type, Delimited codec) {
        this.type = type;
        this.codec = codec;
    }

    /**
     * Binds a record, or a sealed interface of records.
     *
     * @throws IllegalStateException with what to add to the schema, if that has no place for a part of the type
     */
    public static <T> Binding<T> of(Class<T> type, Descriptor message) {
        return new Binding<>(type, Binder.message(type, message));
    }

    public Encoding measure(Object value) {
        return new Encoding(codec, type.cast(value));
    }

    /**
     * Reads the message that fills {@code bytes} from {@code offset} on, and passes over any fields that are unknown.
     *
     * @throws UnknownCaseException if an unknown field is the chosen case of a {@code oneof}
     */
    public T decode(byte[] bytes, int offset) {
        return type.cast(Input.readAll(codec, bytes, offset));
    }
}
