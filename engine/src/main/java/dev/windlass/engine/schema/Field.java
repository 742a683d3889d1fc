package dev.windlass.engine.schema;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One field of a message: its number, how often it occurs, and its codec. */
record Field(String name, int number, Presence presence, Codec codec) {
    private static final int WIRE_TYPE_BITS = 3;

    enum Presence {
        /** Never null, and left out if it is zero or empty. */
        IMPLICIT,
        /** Left out if it is null. */
        OPTIONAL,
        /** A list, each of whose elements has a tag. */
        REPEATED
    }

    /** Returns {@code size} plus the field's encoded size. */
    long measure(long size, @Nullable Object value, Output out) {
        if (value == null && presence != Presence.OPTIONAL) {
            throw new NullPointerException(name + " is null, and is not optional in the schema");
        }
        if (value == null || isImplied(value)) {
            return size;
        }
        return size + (presence == Presence.REPEATED ? measureAll((List<?>) value, out) : measureOne(value, out));
    }

    void write(@Nullable Object value, Output out) throws IOException {
        if (value == null || isImplied(value)) {
            return;
        }
        if (presence == Presence.REPEATED) {
            writeAll((List<?>) value, out);
        } else {
            writeOne(value, out);
        }
    }

    /** Returns the field's value, whether it was written or not. {@code previous} is the number of the last one read. */
    @Nullable
    Object read(int previous, Input in) throws IOException {
        if (!isAt(in)) {
            in.skipBetween(previous, number);
        }
        if (presence == Presence.REPEATED) {
            return isAt(in) ? readAll(in) : List.of();
        }
        if (isAt(in)) {
            return readOne(in);
        }
        return presence == Presence.IMPLICIT ? codec.absent() : null;
    }

    /** Tells whether the field comes next. */
    boolean isAt(Input in) {
        return in.tag() == tag();
    }

    Object readOne(Input in) throws IOException {
        Object value = codec.read(in);
        in.advance();
        return value;
    }

    long measureOne(Object value, Output out) {
        return CodedOutputStream.computeTagSize(number) + codec.measure(value, out);
    }

    void writeOne(Object value, Output out) throws IOException {
        out.stream().writeUInt32NoTag(tag());
        codec.write(value, out);
    }

    private List<Object> readAll(Input in) throws IOException {
        Object first = readOne(in);
        if (!isAt(in)) {
            return List.of(first);
        }
        List<Object> elements = new ArrayList<>();
        elements.add(first);
        while (isAt(in)) {
            elements.add(readOne(in));
        }
        return List.copyOf(elements);
    }

    private long measureAll(List<?> elements, Output out) {
        long size = 0;
        for (Object element : elements) {
            size += measureOne(element, out);
        }
        return size;
    }

    private void writeAll(List<?> elements, Output out) throws IOException {
        for (Object element : elements) {
            writeOne(element, out);
        }
    }

    private boolean isImplied(Object value) {
        return presence == Presence.IMPLICIT && codec.isImplied(value);
    }

    private int tag() {
        return number << WIRE_TYPE_BITS | codec.wireType();
    }
}
