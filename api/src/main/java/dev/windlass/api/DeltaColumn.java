package dev.windlass.api;

import static dev.windlass.api.PackedFields.FLAG_BITS;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Stores each field of a column by how it differs from one of the two before it. That suits runs, counters, and two such kinds
 * of row mixed. The layout is part of the stored formats.
 *
 * <p>A column is its length in bytes, and then for each field a tag and the two halves of the difference, without their high
 * zero bytes. The tag holds the halves' lengths, and whether the difference is from the older of the two fields, which this one
 * then replaces.
 */
final class DeltaColumn {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int LENGTH_BITS = 3;
    private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;
    private static final int FROM_OLDER = 1 << (2 * LENGTH_BITS);

    /** A field that differs by more is taken to be of another kind, and so does not replace the one that it differs from. */
    private static final int NEAR_BYTES = 3;

    private DeltaColumn() {}

    static long bytes(long[] fields, int column, int width, int rows) {
        long bytes = Integer.BYTES + (long) rows;
        long newer = 0;
        long older = 0;
        for (int at = column; at < rows * width; at += width) {
            long value = Long.rotateLeft(fields[at], FLAG_BITS);
            int fromNewer = length(value ^ newer);
            int fromOlder = length(value ^ older);
            bytes += Math.min(fromNewer, fromOlder);
            older = fromOlder < fromNewer || fromNewer > NEAR_BYTES ? newer : older;
            newer = value;
        }
        return bytes;
    }

    static long maxBytes(int rows) {
        return Integer.BYTES + rows * (1L + Long.BYTES);
    }

    static void write(long[] fields, int column, int width, int rows, ByteBuffer out) {
        byte[] packed = new byte[Math.toIntExact(maxBytes(rows))];
        int position = 0;
        long newer = 0;
        long older = 0;
        for (int at = column; at < rows * width; at += width) {
            long value = Long.rotateLeft(fields[at], FLAG_BITS);
            int fromNewer = length(value ^ newer);
            boolean fromOlder = length(value ^ older) < fromNewer;
            long difference = value ^ (fromOlder ? older : newer);
            int low = (int) difference;
            int high = (int) (difference >>> Integer.SIZE);
            packed[position] = (byte) (length(low) | (length(high) << LENGTH_BITS) | (fromOlder ? FROM_OLDER : 0));
            INTS.set(packed, position + 1, low);
            INTS.set(packed, position + 1 + length(low), high);
            position += 1 + length(difference);
            older = fromOlder || fromNewer > NEAR_BYTES ? newer : older;
            newer = value;
        }
        out.putInt(position).put(packed, 0, position);
    }

    static void read(ByteBuffer in, long[] fields, int column, int width, int rows) {
        int bytes = in.getInt();
        byte[] packed = new byte[bytes + Integer.BYTES];
        in.get(packed, 0, bytes);
        int position = 0;
        long newer = 0;
        long older = 0;
        for (int at = column; at < rows * width; at += width) {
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

    private static int length(long difference) {
        return length((int) difference) + length((int) (difference >>> Integer.SIZE));
    }

    private static int length(int half) {
        return Integer.BYTES - Integer.numberOfLeadingZeros(half) / Byte.SIZE;
    }
}
