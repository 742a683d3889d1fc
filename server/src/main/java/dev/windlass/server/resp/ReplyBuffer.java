package dev.windlass.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.io.NumberOutput;
import tools.jackson.core.json.JsonFactory;

/** Collects replies into one <em>piece</em> to write to a socket. Each thread has one buffer, which serves all its connections. */
final class ReplyBuffer {
    /** A piece ends with the first value that takes it past this size, which is that of a TLS record. */
    static final int PIECE_BYTES = 16 << 10;

    private static final int MAX_HEAD_BYTES = 16;
    private static final JsonFactory JSON =
            JsonFactory.builder().rootValueSeparator((String) null).build();

    private final Value value = new Value();
    private final JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), value);
    private byte[] bytes = new byte[2 * PIECE_BYTES];
    private int size;

    /**
     * A scratch buffer for one value. The protocol puts a string's length before it, so the value is written here first and then
     * copied.
     */
    private final class Value extends ByteArrayOutputStream {
        void moveToPiece() {
            addHead('$', count);
            add(buf, count);
            addLineEnd();
            reset();
        }
    }

    boolean isFull() {
        return size >= PIECE_BYTES;
    }

    void add(byte[] reply) {
        add(reply, reply.length);
    }

    void addArrayHead(int items) {
        addHead('*', items);
    }

    void addValue(Keyspace.Values values, int key) {
        values.write(key, json);
        json.flush();
        value.moveToPiece();
    }

    /** Returns the collected bytes in a new network buffer, and empties this one. */
    ByteBuf take(ByteBufAllocator allocator) {
        ByteBuf piece = allocator.directBuffer(size).writeBytes(bytes, 0, size);
        size = 0;
        if (bytes.length > 2 * PIECE_BYTES) {
            bytes = new byte[2 * PIECE_BYTES];
        }
        return piece;
    }

    private void addHead(char sign, int number) {
        makeRoom(MAX_HEAD_BYTES);
        bytes[size++] = (byte) sign;
        size = NumberOutput.outputInt(number, bytes, size);
        addLineEnd();
    }

    private void addLineEnd() {
        makeRoom(2);
        bytes[size++] = '\r';
        bytes[size++] = '\n';
    }

    private void add(byte[] more, int length) {
        makeRoom(length);
        System.arraycopy(more, 0, bytes, size, length);
        size += length;
    }

    private void makeRoom(int length) {
        if (length > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, size + length + PIECE_BYTES);
        }
    }
}
