package dev.windlass.engine.schema;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Where one message is written. It is measured first, so that it goes straight into an array of its size. The lengths of
 * its parts are kept in the order in which they will be written, so that none is worked out twice.
 */
final class Output {
    private int[] lengths = new int[16];
    private int reserved;
    private int written;
    private @Nullable Queue<ByteBuffer> encodedParts;
    private byte @Nullable [] bytes;
    private @Nullable CodedOutputStream stream;

    int reserveLength() {
        if (reserved == lengths.length) {
            lengths = Arrays.copyOf(lengths, 2 * reserved);
        }
        return reserved++;
    }

    /**
     * Stores the length of some content in its slot, and returns the content's size together with its length prefix.
     */
    long noteLength(int slot, long length) {
        lengths[slot] = Math.toIntExact(length);
        return CodedOutputStream.computeUInt32SizeNoTag(lengths[slot]) + length;
    }

    /** Returns the parts that had to be encoded to be measured, in the order in which they will be written. */
    Queue<ByteBuffer> encodedParts() {
        if (encodedParts == null) {
            encodedParts = new ArrayDeque<>();
        }
        return encodedParts;
    }

    /** Ends the measuring. The message is to fill {@code target} from {@code offset} on. */
    void open(byte[] target, int offset) {
        bytes = target;
        stream = CodedOutputStream.newInstance(target, offset, target.length - offset);
    }

    CodedOutputStream stream() {
        return Objects.requireNonNull(stream);
    }

    void writeNextLength() throws IOException {
        stream().writeUInt32NoTag(lengths[written++]);
    }

    /** Passes over the content whose length was written last, and returns its place for the caller to fill. */
    ByteBuffer takeContent() {
        byte[] target = Objects.requireNonNull(bytes);
        int start = target.length - stream().spaceLeft();
        int length = lengths[written - 1];
        open(target, start + length);
        return ByteBuffer.wrap(target, start, length).order(ByteOrder.LITTLE_ENDIAN);
    }
}
