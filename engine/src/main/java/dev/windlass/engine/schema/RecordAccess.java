package dev.windlass.engine.schema;

import java.io.IOException;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;
import org.jspecify.annotations.Nullable;

/**
 * Goes through a record's fields. {@link RecordCompiler} makes a subclass for each record, inside that record's package, which is the only reason
 * why this class is public.
 */
public abstract class RecordAccess {
    protected RecordAccess() {}

    protected abstract long measure(Object record, Output out);

    protected abstract void write(Object record, Output out) throws IOException;

    protected abstract Object read(Input in) throws IOException;

    protected static Field field(MethodHandles.Lookup subclass, int index) throws IllegalAccessException {
        return MethodHandles.classDataAt(subclass, ConstantDescs.DEFAULT_NAME, Field.class, index);
    }

    protected static long measureField(long size, Field field, @Nullable Object value, Output out) {
        return field.measure(size, value, out);
    }

    protected static void writeField(Field field, @Nullable Object value, Output out) throws IOException {
        field.write(value, out);
    }

    protected static @Nullable Object readField(Field field, int previous, Input in) throws IOException {
        return field.read(previous, in);
    }
}
