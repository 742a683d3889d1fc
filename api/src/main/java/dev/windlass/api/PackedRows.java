package dev.windlass.api;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Rows that are stored as a {@link PackedColumn} for each field, and are read in place. The layout is part of the stored formats.
 *
 * <p>It has the width, the size and some flags. If any row has bytes, a column of their lengths and the bytes follow. Then come
 * the fields. Tables often mix <em>kinds</em> of row, which a job tells apart by the top two bits of the last field. Then a column of those
 * bits comes first, and each kind has its own columns.
 */
final class PackedRows implements RowView {
    private static final int HAS_BYTES = 1;
    private static final int HAS_KINDS = 2;

    /** Field 0 is stored as its difference from the hash of the row's bytes, which for a {@linkplain Keys key} is none. */
    private static final int HAS_TEXT_KEYS = 4;

    /** The bytes are stored as {@link ShortUuids}. */
    private static final int HAS_SHORT_UUIDS = 8;

    private static final int KIND_SHIFT = 62;
    private static final int KINDS = 4;

    /** A field holds a kind only if these bits below it are clear. In a field of random bits they are not. */
    private static final long GAP_BELOW_KIND = 0xfL << (KIND_SHIFT - 4);

    private static final int MIN_ROWS_WITH_KINDS = 64;
    private static final byte[] NO_BYTES = {};

    private final int width;
    private final int size;
    private final int flags;

    /** Where each row's bytes start, and where the last one's end. Empty if there are none. */
    private final int[] starts;

    private final byte[] bytes;
    private final long[] kinds;
    private final int[] kindSizes = new int[KINDS];

    /** Each field of each kind that has any rows. */
    private final PackedColumn[] columns;

    private PackedRows(ByteBuffer in) {
        width = (int) Varints.read(in);
        size = (int) Varints.read(in);
        flags = in.get();
        starts = has(HAS_BYTES) ? startsOf(unpack(new PackedColumn(in, size), size)) : new int[0];
        bytes = has(HAS_BYTES) ? HeapGate.newBytes(starts[size]) : NO_BYTES;
        if (has(HAS_SHORT_UUIDS)) {
            ShortUuids.read(in, bytes);
        } else {
            in.get(bytes);
        }
        kinds = has(HAS_KINDS) ? unpack(new PackedColumn(in, size), size) : new long[0];
        kindSizes[0] = size - kinds.length;
        for (long kind : kinds) {
            kindSizes[(int) kind]++;
        }
        columns = new PackedColumn[(has(HAS_KINDS) ? KINDS : 1) * width];
        for (int column = 0; column < columns.length; column++) {
            if (kindSizes[column / width] > 0) {
                columns[column] = new PackedColumn(in, kindSizes[column / width]);
            }
        }
    }

    /** Returns the rows at the buffer's position, which may go on reading from it. */
    static RowView view(ByteBuffer in) {
        PackedRows rows = new PackedRows(in);
        return rows.has(HAS_KINDS | HAS_TEXT_KEYS) ? rows.unpack() : rows;
    }

    static Rows read(ByteBuffer in) {
        return new PackedRows(in).unpack();
    }

    static long maxBytes(Rows rows) {
        int columns = rows.width() + (rows.hasBytes() ? 1 : 0);
        long headers = 2 * Varints.MAX_BYTES + 1 + ((long) KINDS * columns + 1) * PackedColumn.MAX_HEADER_BYTES;
        // A value takes at most a long and a bit, and a kind three bits.
        long bitsPerRow = columns * (Long.SIZE + 1L) + 3;
        return headers + rows.size() * bitsPerRow / Byte.SIZE + rows.bytesOffset(rows.size());
    }

    /** Writes rows, of which there is at least one. */
    static void write(Rows rows, boolean tightly, ByteBuffer out) {
        int textBytes = rows.bytesOffset(rows.size());
        boolean hasShortUuids = tightly && ShortUuids.pays(rows.bytes(), textBytes);
        boolean hasKinds = hasKinds(rows);
        boolean hasTextKeys = hasTextKeys(rows);
        Varints.write(rows.width(), out);
        Varints.write(rows.size(), out);
        out.put((byte) ((rows.hasBytes() ? HAS_BYTES : 0)
                | (hasKinds ? HAS_KINDS : 0)
                | (hasTextKeys ? HAS_TEXT_KEYS : 0)
                | (hasShortUuids ? HAS_SHORT_UUIDS : 0)));
        long[] values = HeapGate.newLongs(rows.size());
        if (rows.hasBytes()) {
            Arrays.setAll(values, rows::bytesLength);
            PackedColumn.write(values, rows.size(), out);
            if (hasShortUuids) {
                ShortUuids.write(rows.bytes(), textBytes, out);
            } else {
                out.put(rows.bytes(), 0, textBytes);
            }
        }
        if (!hasKinds) {
            writeFields(rows, hasTextKeys, values, out);
            return;
        }
        int[] starts = new int[KINDS + 1];
        int[] order = orderByKind(rows, values, starts);
        PackedColumn.write(values, rows.size(), out);
        for (int kind = 0; kind < KINDS; kind++) {
            int count = starts[kind + 1] - starts[kind];
            for (int field = 0; count > 0 && field < rows.width(); field++) {
                copyField(rows, field, order, starts[kind], count, values);
                for (int index = 0; hasTextKeys && field == 0 && index < count; index++) {
                    values[index] ^= textHash(rows, order[starts[kind] + index]);
                }
                PackedColumn.write(values, count, out);
            }
        }
    }

    @Override
    public int width() {
        return width;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public long get(int row, int field) {
        return columns[field].get(row);
    }

    @Override
    public byte[] bytes() {
        return bytes;
    }

    @Override
    public int bytesOffset(int row) {
        return has(HAS_BYTES) ? starts[row] : 0;
    }

    @Override
    public int bytesLength(int row) {
        return has(HAS_BYTES) ? starts[row + 1] - starts[row] : 0;
    }

    private boolean has(int anyFlag) {
        return (flags & anyFlag) != 0;
    }

    private Rows unpack() {
        long[] fields = HeapGate.newLongs(size * width);
        if (has(HAS_KINDS)) {
            unpackByKind(fields);
        } else {
            for (int field = 0; field < width; field++) {
                columns[field].getAll(fields, field, width);
            }
        }
        Rows rows = new Rows(width, fields, has(HAS_BYTES) ? Arrays.copyOfRange(starts, 1, size + 1) : starts, bytes);
        for (int row = 0; has(HAS_TEXT_KEYS) && row < size; row++) {
            fields[row * width] ^= textHash(rows, row);
        }
        return rows;
    }

    private void unpackByKind(long[] fields) {
        int[] places = placesByKind();
        long[] byKind = new long[size];
        for (int field = 0; field < width; field++) {
            for (int kind = 0, start = 0; kind < KINDS; start += kindSizes[kind++]) {
                if (kindSizes[kind] > 0) {
                    columns[kind * width + field].getAll(byKind, start, 1);
                }
            }
            gather(byKind, places, fields, field, width);
        }
    }

    /** Returns where each row is when they are ordered by kind. */
    private int[] placesByKind() {
        int[] next = new int[KINDS];
        for (int kind = 1; kind < KINDS; kind++) {
            next[kind] = next[kind - 1] + kindSizes[kind - 1];
        }
        int[] places = new int[size];
        for (int row = 0; row < size; row++) {
            places[row] = next[(int) kinds[row]]++;
        }
        return places;
    }

    private static void gather(long[] values, int[] places, long[] out, int start, int stride) {
        for (int row = 0; row < places.length; row++) {
            out[start + row * stride] = values[places[row]];
        }
    }

    private static long[] unpack(PackedColumn column, int rows) {
        long[] values = new long[rows];
        column.getAll(values, 0, 1);
        return values;
    }

    private static int[] startsOf(long[] lengths) {
        int[] starts = new int[lengths.length + 1];
        for (int row = 0; row < lengths.length; row++) {
            starts[row + 1] = starts[row] + (int) lengths[row];
        }
        return starts;
    }

    private static void writeFields(Rows rows, boolean hasTextKeys, long[] values, ByteBuffer out) {
        for (int field = 0; field < rows.width(); field++) {
            for (int row = 0; row < values.length; row++) {
                values[row] = rows.get(row, field);
            }
            for (int row = 0; hasTextKeys && field == 0 && row < values.length; row++) {
                values[row] ^= textHash(rows, row);
            }
            PackedColumn.write(values, values.length, out);
        }
    }

    private static void copyField(Rows rows, int field, int[] order, int from, int count, long[] values) {
        for (int index = 0; index < count; index++) {
            values[index] = rows.get(order[from + index], field);
        }
    }

    /** Lists the rows by their kinds. It also fills in each row's kind, and where each kind starts in the list. */
    private static int[] orderByKind(Rows rows, long[] kinds, int[] starts) {
        long odd = 0;
        long high = 0;
        long last = 0;
        for (int row = 0; row < kinds.length; row++) {
            long kind = kindOf(rows, row);
            kinds[row] = kind;
            // Counters in an array would each wait for their last store.
            odd += kind & 1;
            high += kind >>> 1;
            last += kind & kind >>> 1;
        }
        starts[4] = kinds.length;
        starts[3] = (int) (kinds.length - last);
        starts[2] = (int) (kinds.length - high);
        starts[1] = (int) (starts[2] - (odd - last));
        int[] next = starts.clone();
        int[] order = HeapGate.newInts(kinds.length);
        for (int row = 0; row < kinds.length; row++) {
            order[next[(int) kinds[row]]++] = row;
        }
        return order;
    }

    private static int kindOf(Rows rows, int row) {
        return (int) (rows.get(row, rows.width() - 1) >>> KIND_SHIFT);
    }

    private static boolean hasKinds(Rows rows) {
        int last = rows.width() - 1;
        long anySet = 0;
        long allSet = -1;
        for (int row = 0; row < rows.size() && (anySet & GAP_BELOW_KIND) == 0; row++) {
            anySet |= rows.get(row, last);
            allSet &= rows.get(row, last);
        }
        return rows.size() >= MIN_ROWS_WITH_KINDS
                && (anySet ^ allSet) >>> KIND_SHIFT != 0
                && (anySet & GAP_BELOW_KIND) == 0;
    }

    /** Goes by the first row that has bytes. A wrong guess only costs space. */
    private static boolean hasTextKeys(Rows rows) {
        for (int row = 0; rows.hasBytes() && row < rows.size(); row++) {
            if (rows.bytesLength(row) > 0) {
                return rows.get(row, 0) == textHash(rows, row);
            }
        }
        return false;
    }

    private static long textHash(Rows rows, int row) {
        return rows.bytesLength(row) == 0 ? 0 : Keys.hash(rows.bytes(), rows.bytesOffset(row), rows.bytesLength(row));
    }
}
