package dev.windlass.api;

import java.nio.ByteBuffer;

/**
 * Rows that are too few to pay for the headers of {@link PackedRows}, as all of a short window's are. The layout is part of the
 * stored formats.
 *
 * <p>One int has a tag, the width and the size. Each field is then a byte that says which of its own bytes are not zero, and those,
 * lowest first. If any row has bytes, each row ends with their length and them.
 */
final class FewRows {
    static final int MAX_ROWS = 7;

    /** No width is that large, so this tells the int from the first of any other layout. */
    private static final int TAG = 1 << 30;

    private static final int HAS_BYTES = MAX_ROWS + 1;
    private static final int WIDTH_SHIFT = 4;

    private FewRows() {}

    static boolean fits(Rows rows) {
        return rows.size() <= MAX_ROWS;
    }

    static boolean isHeader(int first) {
        return first >= TAG;
    }

    static long maxBytes(Rows rows) {
        long rowBytes = rows.width() * (1L + Long.BYTES) + Varints.MAX_BYTES;
        return Integer.BYTES + rows.size() * rowBytes + rows.bytesOffset(rows.size());
    }

    static void write(Rows rows, ByteBuffer out) {
        out.putInt(TAG | rows.width() << WIDTH_SHIFT | (rows.hasBytes() ? HAS_BYTES : 0) | rows.size());
        for (int row = 0; row < rows.size(); row++) {
            for (int field = 0; field < rows.width(); field++) {
                writeField(rows.get(row, field), out);
            }
            if (rows.hasBytes()) {
                Varints.write(rows.bytesLength(row), out);
                out.put(rows.bytes(), rows.bytesOffset(row), rows.bytesLength(row));
            }
        }
    }

    static Rows read(int header, ByteBuffer in) {
        int size = header & MAX_ROWS;
        Rows rows = new Rows((header - TAG) >> WIDTH_SHIFT, size);
        for (int row = 0; row < size; row++) {
            rows.add();
            for (int field = 0; field < rows.width(); field++) {
                rows.set(row, field, readField(in));
            }
            if ((header & HAS_BYTES) != 0) {
                byte[] bytes = HeapGate.newBytes(Math.toIntExact(Varints.read(in)));
                in.get(bytes);
                rows.appendBytes(bytes, 0, bytes.length);
            }
        }
        return rows;
    }

    private static void writeField(long value, ByteBuffer out) {
        int maskAt = out.position();
        out.put((byte) 0);
        int mask = 0;
        for (int place = 0; place < Long.BYTES; place++) {
            byte part = (byte) (value >>> (place * Byte.SIZE));
            if (part != 0) {
                mask |= 1 << place;
                out.put(part);
            }
        }
        out.put(maskAt, (byte) mask);
    }

    private static long readField(ByteBuffer in) {
        long value = 0;
        for (int mask = Byte.toUnsignedInt(in.get()); mask != 0; mask &= mask - 1) {
            value |= Byte.toUnsignedLong(in.get()) << (Integer.numberOfTrailingZeros(mask) * Byte.SIZE);
        }
        return value;
    }
}
