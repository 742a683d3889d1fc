package dev.windlass.api;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Stores the fields of rows by column, without the high bits of each half that are the same all the way down. Times,
 * addresses and counts lose most of theirs. The layout is part of the stored formats.
 *
 * <p>A column is its first value, a mask of the bits that vary, and then each value's difference from the first in as few
 * whole bytes as hold it, all little-endian. Values are moved as whole longs, so eight spare bytes follow the last column.
 */
final class PackedFields {
    private static final int COLUMN_HEADER_BYTES = 2 * Long.BYTES;

    /** Flags often live in a field's top bits, so those are rotated to the bottom. */
    private static final int FLAG_BITS = 2;

    private PackedFields() {}

    static long bytes(long[] fields, int width, int rows) {
        long bytes = Long.BYTES;
        for (int column = 0; column < width; column++) {
            bytes += COLUMN_HEADER_BYTES + (long) rows * valueBytes(varyingBits(fields, column, width, rows));
        }
        return bytes;
    }

    static void write(long[] fields, int width, int rows, ByteBuffer out) {
        ByteBuffer columns = out.slice().order(ByteOrder.LITTLE_ENDIAN);
        for (int column = 0; column < width; column++) {
            writeColumn(fields, column, width, rows, columns);
        }
        out.position(out.position() + columns.putLong(0).position());
    }

    static void read(ByteBuffer in, long[] fields, int width, int rows) {
        ByteBuffer columns = in.slice().order(ByteOrder.LITTLE_ENDIAN);
        for (int column = 0; column < width; column++) {
            readColumn(columns, fields, column, width, rows);
        }
        in.position(in.position() + columns.position() + Long.BYTES);
    }

    private static void writeColumn(long[] fields, int column, int width, int rows, ByteBuffer out) {
        long mask = varyingBits(fields, column, width, rows);
        int step = valueBytes(mask);
        int lowBits = bitLength((int) mask);
        long first = fields[column];
        int start = out.putLong(first).putLong(mask).position();
        for (int row = 0; row < rows; row++) {
            long difference = Long.rotateLeft(first ^ fields[row * width + column], FLAG_BITS);
            out.putLong(
                    start + row * step,
                    (difference >>> Integer.SIZE) << lowBits | Integer.toUnsignedLong((int) difference));
        }
        out.position(start + rows * step);
    }

    private static void readColumn(ByteBuffer in, long[] fields, int column, int width, int rows) {
        long first = in.getLong();
        long mask = in.getLong();
        int step = valueBytes(mask);
        int lowBits = bitLength((int) mask);
        long lowMask = (1L << lowBits) - 1;
        int start = in.position();
        for (int row = 0; row < rows; row++) {
            long packed = in.getLong(start + row * step);
            long difference = ((packed >>> lowBits) << Integer.SIZE | (packed & lowMask)) & mask;
            fields[row * width + column] = first ^ Long.rotateRight(difference, FLAG_BITS);
        }
        in.position(start + rows * step);
    }

    private static long varyingBits(long[] fields, int column, int width, int rows) {
        long first = fields[column];
        long varying = 0;
        for (int row = 1; row < rows; row++) {
            varying |= first ^ fields[row * width + column];
        }
        return Long.rotateLeft(varying, FLAG_BITS);
    }

    private static int valueBytes(long mask) {
        return Math.ceilDiv(bitLength((int) mask) + bitLength((int) (mask >>> Integer.SIZE)), Byte.SIZE);
    }

    private static int bitLength(int half) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(half);
    }
}
