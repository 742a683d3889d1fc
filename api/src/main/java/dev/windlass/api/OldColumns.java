package dev.windlass.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads the fields of rows as releases before 0.3.0 packed them: by column, with each field's top two bits rotated to the bottom. */
final class OldColumns {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int FLAG_BITS = 2;
    private static final byte DELTA = 1;
    private static final long LOW_HALF = 0xffff_ffffL;

    private static final int LENGTH_BITS = 3;
    private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;
    private static final int FROM_OLDER = 1 << (2 * LENGTH_BITS);
    private static final int NEAR_BYTES = 3;

    private OldColumns() {}

    /** With {@code kindsGiven}, a byte before each column says how it is stored. In 0.2.0 all had a fixed width. */
    static void read(ByteBuffer in, long[] fields, int width, boolean kindsGiven) {
        for (int column = 0; column < width; column++) {
            if (kindsGiven && in.get() == DELTA) {
                readDeltas(in, fields, column, width);
            } else {
                readFixedWidth(in, fields, column, width);
            }
        }
    }

    /**
     * The column is its first value, a mask of the bits that vary, and then longs that hold each value's difference from the first,
     * without the high bits of each half that never vary.
     */
    private static void readFixedWidth(ByteBuffer in, long[] fields, int column, int width) {
        long first = in.getLong();
        long mask = in.getLong();
        int lowBits = bitLength(mask & LOW_HALF);
        int bits = lowBits + bitLength(mask >>> Integer.SIZE);
        int count = (int) Math.ceilDiv((long) (fields.length / width) * bits, Long.SIZE);
        long[] words = new long[count + 2];
        in.asLongBuffer().get(words, 0, count);
        in.position(in.position() + count * Long.BYTES);
        long position = 0;
        for (int at = column; at < fields.length; at += width) {
            int word = (int) (position >>> 6);
            int shift = (int) position & (Long.SIZE - 1);
            long value = words[word] >>> shift | (words[word + 1] << 1) << (Long.SIZE - 1 - shift);
            long rotated = ((value >>> lowBits) << Integer.SIZE | (value & ((1L << lowBits) - 1))) & mask;
            fields[at] = first ^ Long.rotateRight(rotated, FLAG_BITS);
            position += bits;
        }
    }

    /**
     * The column is its length in bytes, and then for each field a tag and the two halves of its difference from one of the two fields
     * before it. The tag holds the halves' lengths, and which of the two that is.
     */
    private static void readDeltas(ByteBuffer in, long[] fields, int column, int width) {
        int bytes = in.getInt();
        byte[] packed = new byte[bytes + Integer.BYTES];
        in.get(packed, 0, bytes);
        int position = 0;
        long newer = 0;
        long older = 0;
        for (int at = column; at < fields.length; at += width) {
            int tag = packed[position];
            int lowLength = tag & LENGTH_MASK;
            int highLength = (tag >>> LENGTH_BITS) & LENGTH_MASK;
            boolean fromOlder = (tag & FROM_OLDER) != 0;
            long difference = half(packed, position + 1, lowLength)
                    | (half(packed, position + 1 + lowLength, highLength) << Integer.SIZE);
            long value = difference ^ (fromOlder ? older : newer);
            fields[at] = Long.rotateRight(value, FLAG_BITS);
            position += 1 + lowLength + highLength;
            older = fromOlder || lowLength + highLength > NEAR_BYTES ? newer : older;
            newer = value;
        }
    }

    private static long half(byte[] packed, int position, int length) {
        return (int) INTS.get(packed, position) & ((1L << (length * Byte.SIZE)) - 1);
    }

    private static int bitLength(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }
}
