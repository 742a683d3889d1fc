package dev.windlass.api;

import static dev.windlass.api.PackedFields.FLAG_BITS;

import java.nio.ByteBuffer;

/**
 * Stores a column of fields without the high bits of each half that are the same all the way down. Times,
 * addresses and counts lose most of theirs. The layout is part of the stored formats.
 *
 * <p>A column is its first value, a mask of the bits that vary, and then longs that hold each value's difference from the
 * first, lowest bits first. The loops over values call nothing, because a restore runs them before they are optimised.
 */
final class FixedWidthColumn {
    private static final int HEADER_WORDS = 2;

    private static final long LOW_HALF = 0xffff_ffffL;

    private FixedWidthColumn() {}

    static long bytes(long[] fields, int column, int width, int rows) {
        return (HEADER_WORDS + (long) words(rows, varyingBits(fields, column, width, rows))) * Long.BYTES;
    }

    static long maxBytes(int rows) {
        return (HEADER_WORDS + (long) rows) * Long.BYTES;
    }

    static int bitsPerField(long[] fields, int column, int width, int rows) {
        return valueBits(varyingBits(fields, column, width, rows));
    }

    static void write(long[] fields, int column, int width, int rows, ByteBuffer out) {
        long mask = varyingBits(fields, column, width, rows);
        int count = words(rows, mask);
        long[] words = newWords(count);
        pack(fields, column, width, rows, mask, words);
        out.putLong(fields[column]).putLong(mask).asLongBuffer().put(words, 0, count);
        out.position(out.position() + count * Long.BYTES);
    }

    static void read(ByteBuffer in, long[] fields, int column, int width, int rows) {
        fields[column] = in.getLong();
        long mask = in.getLong();
        int count = words(rows, mask);
        long[] words = newWords(count);
        in.asLongBuffer().get(words, 0, count);
        in.position(in.position() + count * Long.BYTES);
        unpack(words, mask, fields, column, width, rows);
    }

    private static void pack(long[] fields, int column, int width, int rows, long mask, long[] words) {
        long first = fields[column];
        int lowBits = bitLength(mask & LOW_HALF);
        int bits = valueBits(mask);
        long pending = 0;
        int pendingBits = 0;
        int word = 0;
        for (int at = column; at < rows * width; at += width) {
            long difference = first ^ fields[at];
            long rotated = difference << FLAG_BITS | difference >>> (Long.SIZE - FLAG_BITS);
            long value = (rotated >>> Integer.SIZE) << lowBits | (rotated & LOW_HALF);
            pending |= value << pendingBits;
            if (pendingBits + bits >= Long.SIZE) {
                words[word++] = pending;
                pending = (value >>> 1) >>> (Long.SIZE - 1 - pendingBits);
            }
            pendingBits = (pendingBits + bits) % Long.SIZE;
        }
        words[word] = pending;
    }

    /** The column's first field must be in place. */
    private static void unpack(long[] words, long mask, long[] fields, int column, int width, int rows) {
        long first = fields[column];
        int lowBits = bitLength(mask & LOW_HALF);
        long lowMask = (1L << lowBits) - 1;
        int bits = valueBits(mask);
        long position = 0;
        for (int at = column; at < rows * width; at += width) {
            int word = (int) (position >>> 6);
            int shift = (int) position & (Long.SIZE - 1);
            long value = words[word] >>> shift | (words[word + 1] << 1) << (Long.SIZE - 1 - shift);
            long rotated = ((value >>> lowBits) << Integer.SIZE | (value & lowMask)) & mask;
            fields[at] = first ^ (rotated >>> FLAG_BITS | rotated << (Long.SIZE - FLAG_BITS));
            position += bits;
        }
    }

    private static long varyingBits(long[] fields, int column, int width, int rows) {
        long first = fields[column];
        long varying = 0;
        for (int at = column; at < rows * width; at += width) {
            varying |= first ^ fields[at];
        }
        return Long.rotateLeft(varying, FLAG_BITS);
    }

    /** Has room for a column, and for the words after it that the loops touch. */
    private static long[] newWords(int count) {
        return new long[count + 2];
    }

    private static int words(int rows, long mask) {
        return (int) Math.ceilDiv((long) rows * valueBits(mask), Long.SIZE);
    }

    private static int valueBits(long mask) {
        return bitLength(mask & LOW_HALF) + bitLength(mask >>> Integer.SIZE);
    }

    private static int bitLength(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }
}
