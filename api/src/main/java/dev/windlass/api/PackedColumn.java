package dev.windlass.api;

import java.nio.ByteBuffer;

/**
 * One field of some rows, packed so that any value can be read without the others. The layout is part of the stored formats.
 *
 * <p>Many columns have a <em>common</em> value, such as zero or a giant's root. Such a column starts with that value and a bitmap of
 * the rows that differ. The values of those rows, or else of all, follow in one {@link Frame}.
 */
final class PackedColumn {
    /** With the unused ends of the last words of the bitmap and of the values. */
    static final int MAX_HEADER_BYTES = 1 + Varints.MAX_BYTES + Frame.MAX_HEADER_BYTES + 2 * Long.BYTES;

    private static final byte WITHOUT_COMMON = 0;
    private static final byte WITH_COMMON = 1;
    private static final int NO_BITMAP = -1;

    /** The common value is the most frequent of this many, which are spread evenly. */
    private static final int SAMPLES = 12;

    private final ByteBuffer in;
    private final int rows;
    private final long common;
    private final int bitmapOffset;
    private final Frame frame;
    private final int framedRows;
    private final int valuesOffset;

    /** Finds the column of that many rows at the buffer's position, and moves that to its end. */
    PackedColumn(ByteBuffer in, int rows) {
        this.in = in;
        this.rows = rows;
        boolean hasCommon = in.get() == WITH_COMMON;
        common = hasCommon ? Varints.read(in) : 0;
        bitmapOffset = hasCommon ? in.position() : NO_BITMAP;
        framedRows = hasCommon ? framedInFirstWords(bitmapWords(rows)) : rows;
        in.position(in.position() + (hasCommon ? bitmapWords(rows) * Long.BYTES : 0));
        frame = Frame.readFrom(in);
        valuesOffset = in.position();
        in.position(valuesOffset + (int) frame.valueBytes(framedRows));
    }

    /** Writes the first {@code rows} values, which is at least one. It may change them. */
    static void write(long[] values, int rows, ByteBuffer out) {
        Frame all = Frame.of(values, rows);
        long common = all.bits() > 2 ? likelyCommon(values, rows) : values[0];
        int matches = all.bits() > 2 ? count(common, values, rows) : 0;
        if ((long) matches * all.bits() <= rows + 2L * Long.SIZE) {
            all.writeTo(out.put(WITHOUT_COMMON), values, rows);
            return;
        }
        Varints.write(common, out.put(WITH_COMMON));
        int framed = 0;
        for (int first = 0; first < rows; first += Long.SIZE) {
            long word = 0;
            for (int row = first; row < Math.min(rows, first + Long.SIZE); row++) {
                long value = values[row];
                long differs = isNotZero(value ^ common);
                values[framed] = value;
                framed += (int) differs;
                word |= differs << row;
            }
            out.putLong(word);
        }
        Frame.of(values, framed).writeTo(out, values, framed);
    }

    long get(int row) {
        if (bitmapOffset == NO_BITMAP) {
            return frame.get(in, valuesOffset, row);
        }
        long word = bitmapWord(row / Long.SIZE);
        if ((word >>> row & 1) == 0) {
            return common;
        }
        return frame.get(in, valuesOffset, framedInFirstWords(row / Long.SIZE) + Long.bitCount(word & ~(-1L << row)));
    }

    /** Puts all values into every {@code stride}th element of an array. */
    void getAll(long[] out, int start, int stride) {
        if (bitmapOffset == NO_BITMAP) {
            frame.getAll(in, valuesOffset, rows, out, start, stride);
            return;
        }
        long[] framed = new long[framedRows + 1];
        frame.getAll(in, valuesOffset, framedRows, framed, 0, 1);
        int next = 0;
        for (int first = 0; first < rows; first += Long.SIZE) {
            long word = bitmapWord(first / Long.SIZE);
            for (int row = first; row < Math.min(rows, first + Long.SIZE); row++) {
                long differs = word >>> row & 1;
                out[start + row * stride] = common ^ ((common ^ framed[next]) & -differs);
                next += (int) differs;
            }
        }
    }

    private int framedInFirstWords(int words) {
        int count = 0;
        for (int word = 0; word < words; word++) {
            count += Long.bitCount(bitmapWord(word));
        }
        return count;
    }

    private long bitmapWord(int word) {
        return in.getLong(bitmapOffset + word * Long.BYTES);
    }

    private static int bitmapWords(int rows) {
        return Math.ceilDiv(rows, Long.SIZE);
    }

    /** Returns zero if no sample repeats. */
    private static long likelyCommon(long[] values, int rows) {
        long[] samples = new long[SAMPLES];
        long best = 0;
        int mostRepeats = 0;
        for (int sample = 0; sample < Math.min(SAMPLES, rows); sample++) {
            samples[sample] = values[sample * Math.max(1, rows / SAMPLES)];
            int repeats = count(samples[sample], samples, sample);
            if (repeats > mostRepeats) {
                mostRepeats = repeats;
                best = samples[sample];
            }
        }
        return best;
    }

    private static int count(long wanted, long[] values, int rows) {
        long others = 0;
        for (int row = 0; row < rows; row++) {
            others += isNotZero(values[row] ^ wanted);
        }
        return rows - (int) others;
    }

    /** Returns 1 or 0 with no branch, which would often be mispredicted. */
    private static long isNotZero(long value) {
        return (value | -value) >>> (Long.SIZE - 1);
    }
}
