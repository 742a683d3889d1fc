package dev.windlass.api;

import java.nio.ByteBuffer;

/**
 * Stores the fields of rows by column, each after a byte that says how: as a {@link FixedWidthColumn} or a {@link DeltaColumn},
 * whichever is shorter for its first rows. The layout is part of the stored formats.
 */
final class PackedFields {
    /** Flags often live in a field's top bits, so both kinds of column rotate those to the bottom. */
    static final int FLAG_BITS = 2;

    private static final byte FIXED_WIDTH = 0;
    private static final byte DELTA = 1;

    private static final int ROWS_PER_SAMPLED_ROW = 16;
    private static final int MIN_SAMPLE_ROWS = 48;
    private static final int MAX_SAMPLE_ROWS = 1_024;

    private PackedFields() {}

    static long bytes(long[] fields, int width, int rows) {
        long bytes = width;
        for (int column = 0; column < width; column++) {
            bytes += suitsDeltas(fields, column, width, rows)
                    ? DeltaColumn.bytes(fields, column, width, rows)
                    : FixedWidthColumn.bytes(fields, column, width, rows);
        }
        return bytes;
    }

    /** Returns a bound on {@link #bytes} that reads no field. */
    static long maxBytes(int width, int rows) {
        return width * (1 + Math.max(DeltaColumn.maxBytes(rows), FixedWidthColumn.maxBytes(rows)));
    }

    static void write(long[] fields, int width, int rows, ByteBuffer out) {
        for (int column = 0; column < width; column++) {
            if (suitsDeltas(fields, column, width, rows)) {
                DeltaColumn.write(fields, column, width, rows, out.put(DELTA));
            } else {
                FixedWidthColumn.write(fields, column, width, rows, out.put(FIXED_WIDTH));
            }
        }
    }

    /** Without {@code kindsGiven}, it reads what release 0.2.0 stored: columns of fixed width, with nothing between them. */
    static void read(ByteBuffer in, long[] fields, int width, int rows, boolean kindsGiven) {
        for (int column = 0; column < width; column++) {
            if (kindsGiven && in.get() == DELTA) {
                DeltaColumn.read(in, fields, column, width, rows);
            } else {
                FixedWidthColumn.read(in, fields, column, width, rows);
            }
        }
    }

    /** Deltas take longer to write and to read, so they must save a tenth on the sample. */
    private static boolean suitsDeltas(long[] fields, int column, int width, int rows) {
        int sample = Math.min(rows, Math.clamp(rows / ROWS_PER_SAMPLED_ROW, MIN_SAMPLE_ROWS, MAX_SAMPLE_ROWS));
        long fixedBits = (long) sample * FixedWidthColumn.bitsPerField(fields, column, width, sample);
        return 10 * Byte.SIZE * DeltaColumn.bytes(fields, column, width, sample) < 9 * fixedBits;
    }
}
