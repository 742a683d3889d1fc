package dev.windlass.api;

import java.nio.ByteBuffer;

/**
 * Stores the fields of rows by column, each after a byte that says how: as a {@link FixedWidthColumn} or a {@link DeltaColumn},
 * whichever is shorter. The layout is part of the stored formats.
 */
final class PackedFields {
    /** Flags often live in a field's top bits, so both kinds of column rotate those to the bottom. */
    static final int FLAG_BITS = 2;

    private static final byte FIXED_WIDTH = 0;
    private static final byte DELTA = 1;

    private PackedFields() {}

    static long bytes(long[] fields, int width, int rows) {
        long bytes = 0;
        for (int column = 0; column < width; column++) {
            bytes += 1
                    + Math.min(
                            FixedWidthColumn.bytes(fields, column, width, rows),
                            DeltaColumn.bytes(fields, column, width, rows));
        }
        return bytes;
    }

    static void write(long[] fields, int width, int rows, ByteBuffer out) {
        for (int column = 0; column < width; column++) {
            long deltaBytes = DeltaColumn.bytes(fields, column, width, rows);
            if (deltaBytes < FixedWidthColumn.bytes(fields, column, width, rows)) {
                DeltaColumn.write(fields, column, width, rows, deltaBytes, out.put(DELTA));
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
}
