package dev.windlass.engine.schema;

import java.io.IOException;

/** Writes and reads what follows a field's tag. */
interface Codec {
    int wireType();

    /** Returns how many bytes {@link #write} will write, and notes in {@code out} any lengths that it will need. */
    long measure(Object value, Output out);

    void write(Object value, Output out) throws IOException;

    Object read(Input in) throws IOException;

    /** Returns what a field that was not written stands for. */
    Object absent();

    /** Tells whether a value is the same as {@link #absent}, and so need not be written. */
    default boolean isImplied(Object value) {
        return false;
    }
}
