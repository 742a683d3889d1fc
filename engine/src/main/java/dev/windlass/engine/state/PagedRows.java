package dev.windlass.engine.state;

import dev.windlass.api.RowPacking;
import dev.windlass.api.Rows;
import dev.windlass.engine.page.PageArray;
import dev.windlass.engine.page.PagePool;
import org.jspecify.annotations.Nullable;

/** A table's rows in pages: their fields, and the text of their keys. Other threads may read earlier rows while one adds more. */
final class PagedRows implements AutoCloseable {
    /** Few enough for the processor's first cache. */
    private static final int ROWS_PER_COPY = 512;

    private final int width;

    /** If there are any, a row is two longs: its key, and the word for its values. */
    private final @Nullable PackedValues packed;

    private final int longsPerRow;
    private final PageArray fields;
    private final PageArray text;

    private final TextEnds textEnds;

    private int size;
    private long textBytes;

    /** Only keeps the compiler from dropping loads. */
    @SuppressWarnings("unused")
    private long prefetched;

    PagedRows(PagePool pool, int width, @Nullable RowPacking packing) {
        this.width = width;
        this.packed = packing == null ? null : new PackedValues(pool, packing);
        this.longsPerRow = packing == null ? width : 2;
        this.fields = new PageArray(pool);
        this.text = new PageArray(pool);
        this.textEnds = new TextEnds(pool);
    }

    int width() {
        return width;
    }

    int size() {
        return size;
    }

    /** Returns how much the rows hold, without the unused ends of pages. */
    long contentBytes() {
        return (long) size * width * Long.BYTES + textBytes;
    }

    long key(int slot) {
        return fields.getLong((long) slot * longsPerRow);
    }

    long get(int slot, int field) {
        return packed == null || field == 0
                ? fields.getLong((long) slot * longsPerRow + field)
                : packed.get(word(slot), field);
    }

    void set(int slot, int field, long value) {
        if (packed == null) {
            fields.setLong((long) slot * longsPerRow + field, value);
        } else {
            setPair(slot, 1, field == 1 ? value : get(slot, 1), field == 1 ? get(slot, 2) : value);
        }
    }

    void setPair(int slot, int field, long value, long nextValue) {
        if (packed == null) {
            set(slot, field, value);
            set(slot, field + 1, nextValue);
            return;
        }
        long old = word(slot);
        fields.setLong(2L * slot + 1, packed.wordFor(value, nextValue));
        packed.free(old);
    }

    /** Gives a row all the values of another. */
    void setValues(int slot, Rows source, int row) {
        int field = 1;
        for (; field + 1 < width; field += 2) {
            setPair(slot, field, source.get(row, field), source.get(row, field + 1));
        }
        if (field < width) {
            set(slot, field, source.get(row, field));
        }
    }

    /** Adds a row that has a key and is otherwise zeros, and returns its slot. If it throws, it has added nothing. */
    int add(long key, byte[] bytes, int offset, int length) {
        long start = (long) size * longsPerRow;
        fields.reserve((start + longsPerRow) * Long.BYTES);
        fields.setLong(start, key);
        for (int field = 1; field < longsPerRow; field++) {
            fields.setLong(start + field, 0);
        }
        if (length > 0) {
            addText(size, bytes, offset, length);
        }
        return size++;
    }

    /** Lays the rows out in the heap and copies them in bulk, because a restore runs this before single stores are optimised. */
    void addAll(Rows source) {
        fields.reserve(((long) size + source.size()) * longsPerRow * Long.BYTES);
        long[] laidOut = new long[Math.min(source.size(), ROWS_PER_COPY) * longsPerRow];
        for (int from = 0; from < source.size(); from += ROWS_PER_COPY) {
            int to = Math.min(from + ROWS_PER_COPY, source.size());
            layOut(source, from, to, laidOut);
            fields.setLongs(((long) size + from) * longsPerRow, laidOut, (to - from) * longsPerRow);
        }
        for (int row = 0; source.hasBytes() && row < source.size(); row++) {
            if (source.bytesLength(row) > 0) {
                addText(size + row, source.bytes(), source.bytesOffset(row), source.bytesLength(row));
            }
        }
        size += source.size();
    }

    boolean hasKey(int slot, long key, byte[] bytes, int offset, int length) {
        if (key(slot) != key || textLength(slot) != length) {
            return false;
        }
        return length == 0 || text.matches(textOffset(slot), bytes, offset, length);
    }

    /** Loads some rows, in loops where no load decides a branch. So their cache misses overlap. Negative slots are passed over. */
    void prefetch(int[] slots, int from, int to) {
        long[] offsets = new long[to - from];
        for (int index = from; index < to; index++) {
            offsets[index - from] = (atLeastZero(slots[index]) + 1L) * longsPerRow * Long.BYTES - 1;
        }
        long sum = fields.touch(offsets, offsets.length);
        for (int index = from; packed != null && index < to; index++) {
            sum += packed.touch(word(atLeastZero(slots[index])));
        }
        prefetched = sum;
    }

    /** Does the same for the rest of the rows' keys. */
    void prefetchKeys(int[] slots, int from, int to) {
        long sum = 0;
        for (int index = from; packed == null && index < to; index++) {
            sum += key(atLeastZero(slots[index]));
        }
        for (int index = from; textBytes > 0 && index < to; index++) {
            sum += text.getByte(Math.min(textOffset(atLeastZero(slots[index])), textBytes - 1));
        }
        prefetched = sum;
    }

    long textOffset(int slot) {
        return slot == 0 ? 0 : textEnds.get(slot - 1);
    }

    int textLength(int slot) {
        return textBytes == 0 ? 0 : (int) (textEnds.get(slot) - textOffset(slot));
    }

    void copyText(long from, byte[] target, int offset, int length) {
        text.getBytes(from, target, offset, length);
    }

    /** Drops all but the first rows, and keeps the pages for those that will take their place. */
    void truncate(int newSize) {
        for (int slot = newSize; packed != null && slot < size; slot++) {
            setPair(slot, 1, 0, 0);
        }
        textBytes = textOffset(newSize);
        textEnds.truncate(newSize);
        size = newSize;
    }

    @Override
    public void close() {
        fields.close();
        text.close();
        textEnds.close();
        if (packed != null) {
            packed.close();
        }
    }

    private long word(int slot) {
        return fields.getLong(2L * slot + 1);
    }

    private static int atLeastZero(int slot) {
        return slot & ~(slot >> (Integer.SIZE - 1));
    }

    private void layOut(Rows source, int from, int to, long[] out) {
        int next = 0;
        for (int row = from; row < to; row++) {
            out[next++] = source.get(row, 0);
            if (packed != null) {
                out[next++] = packed.wordFor(source.get(row, 1), source.get(row, 2));
            } else {
                for (int field = 1; field < width; field++) {
                    out[next++] = source.get(row, field);
                }
            }
        }
    }

    /** No later slot may have text. */
    private void addText(int slot, byte[] bytes, int offset, int length) {
        text.reserve(textBytes + length);
        text.setBytes(textBytes, bytes, offset, length);
        textEnds.add(slot, textBytes, textBytes + length);
        textBytes += length;
    }
}
