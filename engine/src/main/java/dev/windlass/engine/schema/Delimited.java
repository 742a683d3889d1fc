package dev.windlass.engine.schema;

import com.google.protobuf.WireFormat;
import java.io.IOException;

/** A codec whose content comes after its length. */
abstract class Delimited implements Codec {
    abstract long measureContent(Object value, Output out);

    abstract void writeContent(Object value, Output out) throws IOException;

    /** Reads up to the current limit of {@code in}. */
    abstract Object readContent(Input in) throws IOException;

    @Override
    public final int wireType() {
        return WireFormat.WIRETYPE_LENGTH_DELIMITED;
    }

    @Override
    public final long measure(Object value, Output out) {
        int slot = out.reserveLength();
        return out.noteLength(slot, measureContent(value, out));
    }

    @Override
    public final void write(Object value, Output out) throws IOException {
        out.writeNextLength();
        writeContent(value, out);
    }

    @Override
    public final Object read(Input in) throws IOException {
        int outerLimit = in.stream().pushLimit(in.stream().readRawVarint32());
        Object value = readContent(in);
        in.stream().popLimit(outerLimit);
        return value;
    }

    @Override
    public Object absent() {
        return Input.readAll(this, new byte[0], 0);
    }
}
