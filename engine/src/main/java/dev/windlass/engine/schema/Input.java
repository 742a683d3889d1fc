package dev.windlass.engine.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Where one message is read from. It is always one tag ahead, and its fields must be in the order of their numbers. */
final class Input {
    private final CodedInputStream stream;
    private final byte[] bytes;
    private final int offset;
    private int tag;

    private Input(byte[] bytes, int offset) {
        this.stream = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
        this.bytes = bytes;
        this.offset = offset;
    }

    static Object readAll(Delimited codec, byte[] bytes, int offset) {
        try {
            return codec.readContent(new Input(bytes, offset));
        } catch (IOException e) {
            throw new IllegalArgumentException("The bytes do not follow the schema. " + e.getMessage(), e);
        }
    }

    CodedInputStream stream() {
        return stream;
    }

    /** Returns the tag of the field that comes next, or 0 at the end of its message. */
    int tag() {
        return tag;
    }

    int number() {
        return WireFormat.getTagFieldNumber(tag);
    }

    /** Reads the next tag. Call it at the start of a message, and after each field. */
    void advance() throws IOException {
        tag = stream.readTag();
    }

    /** Passes over the fields that lie between two known ones. */
    void skipBetween(int previous, int next) throws IOException {
        while (tag != 0 && number() < next) {
            if (number() <= previous) {
                throw new InvalidProtocolBufferException(
                        "Field " + number() + " is out of order, or has another type.");
            }
            skipField();
        }
    }

    void skipField() throws IOException {
        stream.skipField(tag);
        advance();
    }

    /** Passes over all up to the current limit, and returns a view of it. */
    ByteBuffer takeContent() throws IOException {
        int start = offset + stream.getTotalBytesRead();
        int length = stream.getBytesUntilLimit();
        stream.skipRawBytes(length);
        return ByteBuffer.wrap(bytes, start, length).order(ByteOrder.LITTLE_ENDIAN);
    }
}
