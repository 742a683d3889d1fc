package dev.windlass.engine.schema;

import dev.windlass.api.HeapGate;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A value that has been measured and not yet written. The value must not change until it is written, which is once. */
public final class Encoding {
    private final Output out = new Output();
    private final Delimited codec;
    private final Object value;
    private final long size;

    Encoding(Delimited codec, Object value) {
        this.codec = codec;
        this.value = value;
        this.size = codec.measureContent(value, out);
    }

    public long size() {
        return size;
    }

    /** Returns an array with the encoded value, after {@code offset} bytes that are left for the caller. */
    public byte[] toBytes(int offset) {
        byte[] bytes = HeapGate.newBytes(Math.toIntExact(offset + size));
        out.open(bytes, offset);
        try {
            codec.writeContent(value, out);
        } catch (IOException e) {
            throw new UncheckedIOException("A value grew while it was being written", e);
        }
        out.stream().checkNoSpaceLeft();
        return bytes;
    }
}
