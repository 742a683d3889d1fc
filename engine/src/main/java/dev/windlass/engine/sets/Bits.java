package dev.windlass.engine.sets;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs a column of unsigned longs as its least value, a width, and that many bits of each one's excess. Buffers are little-endian, and
 * need {@link #SLACK_BYTES} after their contents, since whole words are read and written.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
final class Bits {
    static final int SLACK_BYTES = Long.BYTES;

    /** The most that a column takes beside its values. */
    static final int HEADER_BYTES = 2 + Long.BYTES;

    /**
     * The widest values that are bit-packed. A wider one might not fit in the 64-bit word that starts at its first byte, so those
     * take all 64 bits.
     */
    private static final int MAX_PACKED_WIDTH = 56;

    /** Reads and writes longs in a byte array. ByteBuffer's methods check more, and take twice as long in a loop. */
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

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
            pack(column, from, to, least, width, out.array(), position);
        }
        out.position(position + Math.ceilDiv((to - from) * width, Byte.SIZE));
    }

    /** Writes a column that tells which values are not zero, and then a column of those. Zeros come at random, so it does not branch on them. */
    static void writeSparse(long[] column, int count, ByteBuffer out) {
        int start = out.position();
        out.put((byte) 1).put((byte) 0);
        int present = 0;
        for (int from = 0; from < count; from += Long.SIZE) {
            long flags = 0;
            for (int i = from, end = Math.min(count, from + Long.SIZE); i < end; i++) {
                long value = column[i];
                long flag = (value | -value) >>> (Long.SIZE - 1);
                flags |= flag << i;
                column[present] = value;
                present += (int) flag;
            }
            out.putLong(out.position() + from / Byte.SIZE, flags);
        }
        if (present == 0) {
            out.put(start, (byte) 0);
        } else {
            write(column, 0, present, out.position(out.position() + Math.ceilDiv(count, Byte.SIZE)));
        }
    }

    static void readSparse(ByteBuffer in, long[] column, int count) {
        Column flags = Column.next(in, count);
        Column present = flags.nextFlagged(in, count);
        Arrays.fill(column, 0, count, 0);
        for (int from = 0, next = 0; from < count; from += Long.SIZE) {
            for (long left = flags.flagsFrom(from) & maskOf(Math.min(Long.SIZE, count - from));
                    left != 0;
                    left &= left - 1) {
                column[from + Long.numberOfTrailingZeros(left)] = present.get(next++);
            }
        }
    }

    static void read(ByteBuffer in, long[] column, int count) {
        Column.next(in, count).read(count, column);
    }

    /** A packed column, of which any value can be read without the others. */
    record Column(byte[] bytes, int position, int width, long mask, long least) {
        /** Returns the column at the buffer's position, and moves the buffer past it. */
        static Column next(ByteBuffer in, int count) {
            int width = in.get();
            int leastBytes = in.get();
            long least = in.getLong(in.position()) & maskOf(leastBytes * Byte.SIZE);
            int position = in.position() + leastBytes;
            in.position(position + Math.ceilDiv(count * width, Byte.SIZE));
            return new Column(in.array(), position, width, maskOf(width), least);
        }

        /**
         * Returns the column of the values whose flags are set in this one. If no flag is set, there is no such column,
         * and the result must not be read.
         */
        Column nextFlagged(ByteBuffer in, int count) {
            int present = countOnes(count);
            return present == 0 ? this : next(in, present);
        }

        long get(int index) {
            int bit = index * width;
            return least + (bitsFrom(bit) & mask);
        }

        void read(int count, long[] into) {
            int i = 0;
            if (2 * width <= MAX_PACKED_WIDTH) {
                for (; i < count - 1; i += 2) {
                    long pair = bitsFrom(i * width);
                    into[i] = least + (pair & mask);
                    into[i + 1] = least + (pair >>> width & mask);
                }
            }
            for (; i < count; i++) {
                into[i] = get(i);
            }
        }

        /** Counts the set flags among the first {@code end} of this column. */
        int countOnes(int end) {
            int ones = 0;
            for (int from = 0; from < end; from += Long.SIZE) {
                ones += Long.bitCount(flagsFrom(from) & maskOf(Math.min(Long.SIZE, end - from)));
            }
            return ones;
        }

        /** Returns where the next set flag is in a column of flags, or else {@code end}. */
        int nextOne(int from, int end) {
            for (int at = from; at < end; at = (at | (Long.SIZE - 1)) + 1) {
                long flags = flagsFrom(at & -Long.SIZE) >>> at;
                if (flags != 0) {
                    return Math.min(end, at + Long.numberOfTrailingZeros(flags));
                }
            }
            return end;
        }

        /** Returns the index of the set flag that has {@code earlier} set flags before it. The column must have that many. */
        int placeOfOne(int earlier) {
            int from = 0;
            int left = earlier;
            for (; Long.bitCount(flagsFrom(from)) <= left; from += Long.SIZE) {
                left -= Long.bitCount(flagsFrom(from));
            }
            return from + Long.numberOfTrailingZeros(Long.expand(1L << left, flagsFrom(from)));
        }

        private long flagsFrom(int wordStart) {
            return width == 0 ? -least : bitsFrom(wordStart);
        }

        private long bitsFrom(int bit) {
            return (long) WORDS.get(bytes, position + (bit >>> 3)) >>> (bit & 7);
        }
    }

    private static void pack(long[] column, int from, int to, long least, int width, byte[] out, int start) {
        int position = start;
        long word = 0;
        int filled = 0;
        boolean inPairs = 2 * width <= MAX_PACKED_WIDTH;
        for (int i = from; i < to; ) {
            long bits = column[i++] - least;
            int length = width;
            if (inPairs && i < to) {
                bits |= (column[i++] - least) << width;
                length += width;
            }
            word |= bits << filled;
            filled += length;
            WORDS.set(out, position, word);
            position += filled >>> 3;
            word >>>= filled & ~7;
            filled &= 7;
        }
    }

    private static long maskOf(int width) {
        return width == Long.SIZE ? -1 : (1L << width) - 1;
    }
}
