package dev.windlass.api;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * A growable batch of rows in flat arrays. Not safe for use by several threads at once.
 *
 * <p>For speed, row and field numbers are not checked beyond the bounds of the arrays.
 */
public final class Rows implements RowView {
    private static final int MIN_CAPACITY = 8;
    private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 16;

    /** Larger arrays grow by a quarter instead of doubling, because they are what fills a node's memory. */
    private static final int DOUBLING_LIMIT = 1 << 17;

    /** The marker that {@link PackedRows} start with, where unpacked rows have their width. */
    private static final int PACKED = 0;

    private static final long[] NO_FIELDS = {};
    private static final int[] NO_ENDS = {};
    private static final byte[] NO_BYTES = {};

    private final int width;
    private long[] fields = NO_FIELDS;
    private int size;

    /** Where each row's bytes end. Only rows up to the last one with bytes have an element. */
    private int[] ends = NO_ENDS;

    private int endCount;
    private byte[] bytes = NO_BYTES;
    private int byteCount;

    /** Receives the prefetched values, only so that the compiler does not drop those loads. */
    @SuppressWarnings("unused")
    private int prefetched;

    public Rows(int width) {
        if (width < 1) {
            throw new IllegalArgumentException("A row needs at least one field, not " + width);
        }
        this.width = width;
    }

    /** Creates an empty batch with room for {@code capacity} rows. */
    public Rows(int width, int capacity) {
        this(width);
        fields = HeapGate.copyOf(NO_FIELDS, Math.multiplyExact(width, capacity));
    }

    /** Uses the given arrays without copying them. They must hold whole rows and no spare room. */
    Rows(int width, long[] fields, int[] ends, byte[] bytes) {
        this(width);
        this.fields = fields;
        this.size = fields.length / width;
        this.ends = ends;
        this.endCount = ends.length;
        this.bytes = bytes;
        this.byteCount = bytes.length;
    }

    /**
     * Returns rows that take over some arrays.
     *
     * @param fields those of one row after the other
     * @param ends where each row's bytes end, or nothing if no row has any
     */
    public static Rows wrap(int width, long[] fields, int[] ends, byte[] bytes) {
        Rows rows = new Rows(width, fields, ends, bytes);
        boolean bytesFit = ends.length == 0
                ? bytes.length == 0
                : ends.length == rows.size && ends[ends.length - 1] == bytes.length;
        if (fields.length % width != 0 || !bytesFit) {
            throw new IllegalArgumentException("The arrays must hold whole rows, and no spare room");
        }
        return rows;
    }

    @Override
    public int width() {
        return width;
    }

    @Override
    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    @Override
    public long get(int row, int field) {
        return fields[row * width + field];
    }

    public void set(int row, int field, long value) {
        fields[row * width + field] = value;
    }

    /** Adds a row of zeros, and returns its number. */
    public int add() {
        int _ = startOfNext();
        return size++;
    }

    /** Adds a row that starts with the given field, and returns its number. */
    public int add(long first) {
        int start = startOfNext();
        fields[start] = first;
        return size++;
    }

    /** Adds a row that starts with the given fields, and returns its number. */
    public int add(long first, long second) {
        int start = startOfNext();
        fields[start] = first;
        fields[start + 1] = second;
        return size++;
    }

    /** Adds a row that starts with the given fields, and returns its number. */
    public int add(long first, long second, long third) {
        int start = startOfNext();
        fields[start] = first;
        fields[start + 1] = second;
        fields[start + 2] = third;
        return size++;
    }

    /** Adds a row that starts with the given fields, and returns its number. */
    public int add(long first, long second, long third, long fourth) {
        int start = startOfNext();
        fields[start] = first;
        fields[start + 1] = second;
        fields[start + 2] = third;
        fields[start + 3] = fourth;
        return size++;
    }

    /** Adds a row that starts with the given fields, and returns its number. */
    public int add(long first, long second, long third, long fourth, long fifth) {
        int start = startOfNext();
        fields[start] = first;
        fields[start + 1] = second;
        fields[start + 2] = third;
        fields[start + 3] = fourth;
        fields[start + 4] = fifth;
        return size++;
    }

    /** Adds a row that starts with the given fields, and returns its number. */
    public int add(long first, long second, long third, long fourth, long fifth, long sixth) {
        int start = startOfNext();
        fields[start] = first;
        fields[start + 1] = second;
        fields[start + 2] = third;
        fields[start + 3] = fourth;
        fields[start + 4] = fifth;
        fields[start + 5] = sixth;
        return size++;
    }

    /** Adds a copy of a row that is no wider than these, with its bytes, and returns its number. */
    public int addCopy(RowView source, int sourceRow) {
        int row = add();
        if (source instanceof Rows other) {
            System.arraycopy(other.fields, sourceRow * other.width, fields, row * width, other.width);
            if (other.hasBytes()) {
                appendBytes(other.bytes, other.bytesOffset(sourceRow), other.bytesLength(sourceRow));
            }
            return row;
        }
        for (int field = 0; field < source.width(); field++) {
            set(row, field, source.get(sourceRow, field));
        }
        appendBytesOf(source, sourceRow);
        return row;
    }

    /** Returns a new batch with a copy of one row. */
    public Rows copyOf(int row) {
        Rows copy = new Rows(width, 1);
        copy.addCopy(this, row);
        return copy;
    }

    /** Adds copies of the rows from {@code from} up to {@code to} of another batch of the same width. */
    public void addRange(Rows source, int from, int to) {
        if (source.width != width) {
            throw new IllegalArgumentException("Rows of " + source.width + " fields cannot join rows of " + width);
        }
        reserve(to - from);
        int start = source.bytesOffset(from);
        int length = source.bytesOffset(to) - start;
        makeRoomForBytes(length, size + to - from);
        System.arraycopy(source.fields, from * width, fields, size * width, (to - from) * width);
        if (length > 0) {
            System.arraycopy(source.bytes, start, bytes, byteCount, length);
            Arrays.fill(ends, endCount, size, byteCount);
            for (int row = from; row < to; row++) {
                ends[size + row - from] = byteCount + source.bytesEnd(row) - start;
            }
            endCount = size + to - from;
            byteCount += length;
        }
        size += to - from;
    }

    /** Appends to the bytes of the last row. */
    public void appendBytes(byte[] source, int offset, int length) {
        if (length > 0) {
            makeRoomForBytes(length, size);
            System.arraycopy(source, offset, bytes, byteCount, length);
            extendLastRow(length);
        }
    }

    /** Appends another row's bytes to those of the last row. */
    public void appendBytesOf(RowView source, int sourceRow) {
        int length = source.bytesLength(sourceRow);
        if (length > 0) {
            makeRoomForBytes(length, size);
            source.copyBytes(sourceRow, bytes, byteCount);
            extendLastRow(length);
        }
    }

    @Override
    public byte[] bytes() {
        return bytes;
    }

    @Override
    public int bytesOffset(int row) {
        return row == 0 ? 0 : bytesEnd(row - 1);
    }

    @Override
    public int bytesLength(int row) {
        return byteCount == 0 ? 0 : bytesEnd(row) - bytesOffset(row);
    }

    /** Tells whether any row has bytes. */
    public boolean hasBytes() {
        return byteCount > 0;
    }

    /** Drops all but the first {@code newSize} rows. */
    public void truncate(int newSize) {
        Arrays.fill(fields, newSize * width, size * width, 0);
        byteCount = bytesOffset(newSize);
        endCount = Math.min(endCount, newSize);
        size = newSize;
    }

    /** Drops all rows and frees their memory. */
    public void clear() {
        fields = NO_FIELDS;
        ends = NO_ENDS;
        bytes = NO_BYTES;
        size = 0;
        endCount = 0;
        byteCount = 0;
    }

    /** Replaces these rows with those of {@code source}, which must have the same width, and empties {@code source}. Nothing is copied. */
    public void takeOver(Rows source) {
        if (source.width != width) {
            throw new IllegalArgumentException("Rows of " + source.width + " fields cannot replace rows of " + width);
        }
        fields = source.fields;
        ends = source.ends;
        bytes = source.bytes;
        size = source.size;
        endCount = source.endCount;
        byteCount = source.byteCount;
        source.clear();
    }

    /** Makes room for {@code moreRows} further rows. */
    public void reserve(int moreRows) {
        long needed = ((long) size + moreRows) * width;
        if (needed > fields.length) {
            fields = HeapGate.copyOf(fields, grown(fields.length, Math.max(needed, (long) MIN_CAPACITY * width)));
        }
    }

    /** Makes room for that many further bytes, in as many rows as there is room for. */
    public void reserveBytes(int length) {
        makeRoomForBytes(length, fields.length / width);
    }

    /** Loads the rows {@code rows[from]} up to {@code rows[to]} into the processor's cache, all at once. That is far faster than missing each. */
    public void prefetch(int[] rows, int from, int to) {
        long sum = 0;
        for (int index = from; index < to; index++) {
            sum += fields[rows[index] * width] + fields[rows[index] * width + width - 1];
        }
        prefetched = (int) sum;
    }

    /** Returns how many bytes {@link #writeTo} writes, which is also about the memory that the rows need. */
    public long encodedBytes() {
        return (4L + endCount) * Integer.BYTES + (long) size * width * Long.BYTES + byteCount;
    }

    /**
     * Returns the heap that the rows hold, spare room included. {@code sizeOfArray} gives the heap that an array of so many bytes
     * takes.
     */
    public long heapBytes(LongUnaryOperator sizeOfArray) {
        return sizeOfArray.applyAsLong((long) fields.length * Long.BYTES)
                + sizeOfArray.applyAsLong((long) ends.length * Integer.BYTES)
                + sizeOfArray.applyAsLong(bytes.length);
    }

    /** Writes the rows in the buffer's byte order. The layout is part of the stored formats. */
    public void writeTo(ByteBuffer out) {
        out.putInt(width).putInt(size).putInt(endCount).putInt(byteCount);
        out.asLongBuffer().put(fields, 0, size * width);
        out.position(out.position() + size * width * Long.BYTES);
        if (endCount > 0) {
            out.asIntBuffer().put(ends, 0, endCount);
            out.position(out.position() + endCount * Integer.BYTES).put(bytes, 0, byteCount);
        }
    }

    /** Returns a bound on how many bytes {@link #writePackedTo} writes. */
    public long maxPackedBytes() {
        return FewRows.fits(this) ? FewRows.maxBytes(this) : Integer.BYTES + PackedRows.maxBytes(this);
    }

    /** Like {@link #writeTo}, but leaves out the bits that each field shares with other rows, or among few rows its zeros. */
    public void writePackedTo(ByteBuffer out) {
        writePackedTo(out, /* tightly= */ false);
    }

    private void writePackedTo(ByteBuffer out, boolean tightly) {
        if (FewRows.fits(this)) {
            FewRows.write(this, out);
        } else {
            PackedRows.write(this, tightly, out.putInt(PACKED));
        }
    }

    /** Returns what {@link #writePackedTo} writes in little-endian order, from the start of a new array up to the buffer's limit. */
    public ByteBuffer packed() {
        return pack(/* tightly= */ false);
    }

    /** Like {@link #packed}, but also stores UUIDs in half the space. Use it for rows that are read whole. */
    public ByteBuffer packedTightly() {
        return pack(/* tightly= */ true);
    }

    private ByteBuffer pack(boolean tightly) {
        ByteBuffer out = ByteBuffer.wrap(HeapGate.newBytes(Math.toIntExact(maxPackedBytes())))
                .order(ByteOrder.LITTLE_ENDIAN);
        writePackedTo(out, tightly);
        return out.flip();
    }

    /** Reads what {@link #writeTo} or {@link #writePackedTo} wrote. */
    public static Rows readFrom(ByteBuffer in) {
        int signedWidth = in.getInt();
        if (signedWidth == PACKED) {
            return PackedRows.read(in);
        }
        if (FewRows.isHeader(signedWidth)) {
            return FewRows.read(signedWidth, in);
        }
        int signedSize = in.getInt();
        int width = Math.abs(signedWidth);
        long[] fields = HeapGate.newLongs(Math.abs(signedSize) * width);
        int[] ends = new int[in.getInt()];
        byte[] bytes = HeapGate.newBytes(in.getInt());
        if (signedWidth < 0) {
            OldColumns.read(in, fields, width, signedSize < 0);
        } else {
            in.asLongBuffer().get(fields);
            in.position(in.position() + fields.length * Long.BYTES);
        }
        if (ends.length > 0) {
            in.asIntBuffer().get(ends);
            in.position(in.position() + ends.length * Integer.BYTES).get(bytes);
        }
        return new Rows(width, fields, ends, bytes);
    }

    /** Like {@link #readFrom}, but may unpack each field only when it is asked for. So the buffer's bytes must not change. */
    public static RowView viewOf(ByteBuffer in) {
        return in.getInt(in.position()) == PACKED
                ? PackedRows.view(in.position(in.position() + Integer.BYTES))
                : readFrom(in);
    }

    private void makeRoomForBytes(int length, int rows) {
        if (length > bytes.length - byteCount) {
            bytes = HeapGate.copyOf(bytes, grown(bytes.length, (long) byteCount + length));
        }
        if (length > 0 && ends.length < rows) {
            ends = HeapGate.copyOf(ends, fields.length / width);
        }
    }

    private int startOfNext() {
        int start = size * width;
        if (start + width > fields.length) {
            reserve(1);
        }
        return start;
    }

    private void extendLastRow(int length) {
        if (endCount < size - 1) {
            Arrays.fill(ends, endCount, size - 1, byteCount);
        }
        endCount = size;
        byteCount += length;
        ends[size - 1] = byteCount;
    }

    private int bytesEnd(int row) {
        return row < endCount ? ends[row] : byteCount;
    }

    private static int grown(int length, long needed) {
        if (needed > MAX_ARRAY_LENGTH) {
            throw new IllegalStateException("One batch of rows holds at most 2^31 fields and 2 GiB of bytes");
        }
        long preferred = length < DOUBLING_LIMIT ? 2L * length : (long) length + length / 4;
        return Math.clamp(preferred, (int) needed, MAX_ARRAY_LENGTH);
    }
}
