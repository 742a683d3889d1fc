package dev.windlass.engine.schema;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record, as a message with a field for each component, in the order of their numbers. */
final class RecordCodec extends Delimited {
    private final Class<?> type;
    private final List<Field> fields;
    private final int lastNumber;

    /**
     * Made at its first use, since a node never sees most kinds of message. It has no state, so it does no harm if two
     * threads each make one.
     */
    private @Nullable RecordAccess access;

    /** The fields are in the order of the record's components. */
    RecordCodec(Class<?> type, List<Field> fields) {
        this.type = type;
        this.fields = fields;
        lastNumber = fields.stream().mapToInt(Field::number).max().orElse(0);
    }

    @Override
    long measureContent(Object value, Output out) {
        return access().measure(value, out);
    }

    @Override
    void writeContent(Object value, Output out) throws IOException {
        access().write(value, out);
    }

    @Override
    Object readContent(Input in) throws IOException {
        Object value = readKnownFields(in);
        in.skipBetween(lastNumber, Integer.MAX_VALUE);
        return value;
    }

    /** Reads the record's fields, and leaves any with higher numbers to the caller. */
    Object readKnownFields(Input in) throws IOException {
        in.advance();
        return access().read(in);
    }

    private RecordAccess access() {
        RecordAccess made = access;
        if (made == null) {
            made = new RecordCompiler(type, fields).compile();
            access = made;
        }
        return made;
    }
}
