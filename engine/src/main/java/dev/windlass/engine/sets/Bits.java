package dev.windlass.engine.sets;

import java.nio.ByteBuffer;

/**
 * Packs a column of unsigned longs as its least value, a width, and that many bits of each one's excess. Buffers are little-endian, and
 * need {@link #SLACK_BYTES} after their contents, since whole words are read and written.
 */
final class Bits {
    static final int SLACK_BYTES = Long.BYTES;

    /** The most that a column takes beside its values. */
    static final int HEADER_BYTES = 2 + Long.BYTES;

    /** Wider values might not lie in the word that starts at their first byte, and take all 64 bits. */
    private static final int MAX_PACKED_WIDTH = 56;

    private Bits() {}

    static int widthOf(long unsigned) {
        return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
    }

    static void write(long[] column, int from, int to, ByteBuffer out) {
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        for (int i = from; i < to; i++) {
            least = Math.min(least, column[i]);
            most = Math.max(most, column[i]);
        }
        int needed = widthOf(most - least);
        int width = needed > MAX_PACKED_WIDTH ? Long.SIZE : needed;
        int leastBytes = Math.ceilDiv(widthOf(least), Byte.SIZE);
        out.put((byte) width).put((byte) leastBytes).putLong(out.position(), least);
        int position = out.position() + leastBytes;
        if (width == Long.SIZE) {
            for (int i = from; i < to; i++) {
                out.putLong(position + (i - from) * Long.BYTES, column[i] - least);
            }
        } else if (width > 0) {
            pack(column, from, to, least, width, out, position);
        }
        out.position(position + Math.ceilDiv((to - from) * width, Byte.SIZE));
    }

    static void read(ByteBuffer in, long[] column, int count) {
        Column.next(in, count).read(0, count, column);
    }

    /** A packed column, of which any value can be read without the others. */
    record Column(ByteBuffer in, int position, int width, long least) {
        /** Moves the buffer past it. */
        static Column next(ByteBuffer in, int count) {
            int width = in.get();
            int leastBytes = in.get();
            long least = in.getLong(in.position()) & maskOf(leastBytes * Byte.SIZE);
            int position = in.position() + leastBytes;
            in.position(position + Math.ceilDiv(count * width, Byte.SIZE));
            return new Column(in, position, width, least);
        }

        long get(int index) {
            int bit = index * width;
            return least + (in.getLong(position + (bit >>> 3)) >>> (bit & 7) & maskOf(width));
        }

        void read(int from, int count, long[] into) {
            long mask = maskOf(width);
            for (int i = 0, bit = from * width; i < count; i++, bit += width) {
                into[i] = least + (in.getLong(position + (bit >>> 3)) >>> (bit & 7) & mask);
            }
        }

        /** Returns the ones among the first values of a column of flags. */
        int countOnes(int end) {
            int ones = 0;
            for (int from = 0; from < end; from += Long.SIZE) {
                ones += Long.bitCount(flagsFrom(from) & maskOf(Math.min(Long.SIZE, end - from)));
            }
            return ones;
        }

        /** Returns where the next one is in a column of flags, or else {@code end}. */
        int nextOne(int from, int end) {
            for (int at = from; at < end; at = (at | (Long.SIZE - 1)) + 1) {
                long flags = flagsFrom(at & -Long.SIZE) >>> at;
                if (flags != 0) {
                    return Math.min(end, at + Long.numberOfTrailingZeros(flags));
                }
            }
            return end;
        }

        private long flagsFrom(int wordStart) {
            return width == 0 ? -least : in.getLong(position + wordStart / Byte.SIZE);
        }
    }

    private static void pack(long[] column, int from, int to, long least, int width, ByteBuffer out, int start) {
        int position = start;
        long word = 0;
        int filled = 0;
        for (int i = from; i < to; i++) {
            word |= (column[i] - least) << filled;
            filled += width;
            out.putLong(position, word);
            position += filled >>> 3;
            word >>>= filled & ~7;
            filled &= 7;
        }
    }

    private static long maskOf(int width) {
        return width == Long.SIZE ? -1 : (1L << width) - 1;
    }
}
