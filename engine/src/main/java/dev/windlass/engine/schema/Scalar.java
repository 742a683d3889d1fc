package dev.windlass.engine.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** The types of field that fit in a {@code long}, by their names in a schema. */
enum Scalar implements Codec {
    BOOL(Boolean.class, WireFormat.WIRETYPE_VARINT),
    SINT32(Integer.class, WireFormat.WIRETYPE_VARINT),
    SINT64(Long.class, WireFormat.WIRETYPE_VARINT),
    SFIXED32(Integer.class, WireFormat.WIRETYPE_FIXED32),
    SFIXED64(Long.class, WireFormat.WIRETYPE_FIXED64);

    private final Class<?> boxedType;
    private final int wireType;

    Scalar(Class<?> boxedType, int wireType) {
        this.boxedType = boxedType;
        this.wireType = wireType;
    }

    Class<?> boxedType() {
        return boxedType;
    }

    int sizeOf(long number) {
        return switch (this) {
            case BOOL -> 1;
            case SINT32, SINT64 -> CodedOutputStream.computeSInt64SizeNoTag(number);
            case SFIXED32 -> Integer.BYTES;
            case SFIXED64 -> Long.BYTES;
        };
    }

    void writeNumber(long number, CodedOutputStream out) throws IOException {
        switch (this) {
            case BOOL -> out.writeBoolNoTag(number != 0);
            case SINT32, SINT64 -> out.writeSInt64NoTag(number);
            case SFIXED32 -> out.writeSFixed32NoTag((int) number);
            case SFIXED64 -> out.writeSFixed64NoTag(number);
        }
    }

    long readNumber(CodedInputStream in) throws IOException {
        return switch (this) {
            case BOOL -> in.readBool() ? 1 : 0;
            case SINT32 -> in.readSInt32();
            case SINT64 -> in.readSInt64();
            case SFIXED32 -> in.readSFixed32();
            case SFIXED64 -> in.readSFixed64();
        };
    }

    @Override
    public int wireType() {
        return wireType;
    }

    @Override
    public long measure(Object value, Output out) {
        return sizeOf(unbox(value));
    }

    @Override
    public void write(Object value, Output out) throws IOException {
        writeNumber(unbox(value), out.stream());
    }

    @Override
    public Object read(Input in) throws IOException {
        return box(readNumber(in.stream()));
    }

    @Override
    public Object absent() {
        return box(0);
    }

    @Override
    public boolean isImplied(Object value) {
        return unbox(value) == 0;
    }

    private static long unbox(Object value) {
        if (value instanceof Boolean flag) {
            return flag ? 1 : 0;
        }
        return ((Number) value).longValue();
    }

    private Object box(long number) {
        return switch (this) {
            case BOOL -> Boolean.valueOf(number != 0);
            case SINT32, SFIXED32 -> Integer.valueOf((int) number);
            case SINT64, SFIXED64 -> Long.valueOf(number);
        };
    }
}
