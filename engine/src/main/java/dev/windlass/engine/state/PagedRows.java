package dev.windlass.engine.state;

import dev.windlass.api.HeapGate;
import dev.windlass.api.RowPacking;
import dev.windlass.api.Rows;
import dev.windlass.engine.page.PageArray;
import dev.windlass.engine.page.PagePool;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A table's rows in pages: their fields, and the text of their keys. Other threads may read earlier rows while one adds more. */
final class PagedRows implements AutoCloseable {
    /** How many rows are copied at a time: few enough for the processor's first-level cache. */
    private static final int ROWS_PER_COPY = 512;

    private final int width;

    /**
     * The packing of the values, or null if they are not packed. A packed row is its key and one long, or just that long in a
     * numbered table.
     */
    private final @Nullable PackedValues packed;

    private final boolean isNumbered;
    private final int longsPerRow;
    private final PageArray fields;
    private final PageArray text;

    private final TextEnds textEnds;

    private int size;
    private long textBytes;

    PagedRows(PagePool pool, int width, @Nullable RowPacking packing) {
        this(pool, width, packing, /* isNumbered= */ false);
    }

    PagedRows(PagePool pool, int width, @Nullable RowPacking packing, boolean isNumbered) {
        this.isNumbered = isNumbered;
        this.width = width;
        this.packed = packing == null ? null : new PackedValues(pool, packing);
        this.longsPerRow = (packing == null ? width : 2) - (isNumbered ? 1 : 0);
        this.fields = PageArray.startingSmall(pool);
        this.text = PageArray.startingSmall(pool);
        this.textEnds = new TextEnds(pool);
    }

    int width() {
        return width;
    }

    boolean isNumbered() {
        return isNumbered;
    }

    int size() {
        return size;
    }

    /** Returns how much the rows hold, without the unused ends of pages. */
    long contentBytes() {
        return (long) size * width * Long.BYTES + textBytes;
    }

    long key(int slot) {
        return isNumbered ? slot : fields.getLong((long) slot * longsPerRow);
    }

    /** Copies the keys of some rows to the start of an array. */
    void copyKeys(int from, int count, long[] keys) {
        fields.getEvery(longsPerRow, (long) from * longsPerRow, keys, count);
    }

    long get(int slot, int field) {
        if (field == 0) {
            return key(slot);
        }
        return packed == null ? fields.getLong(placeOf(slot, field)) : packed.get(word(slot), field);
    }

    void set(int slot, int field, long value) {
        if (packed == null) {
            fields.setLong(placeOf(slot, field), value);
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
        fields.setLong(placeOfWord(slot), packed.wordFor(value, nextValue));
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
        fields.setLong(start, isNumbered ? 0 : key);
        for (int field = 1; field < longsPerRow; field++) {
            fields.setLong(start + field, 0);
        }
        if (length > 0) {
            addText(size, bytes, offset, length);
        }
        return size++;
    }

    /**
     * Adds rows. It lays them out in the heap and copies them in bulk, because a restore runs this before the JIT has
     * made single stores fast.
     */
    void addAll(Rows source) {
        fields.reserve(((long) size + source.size()) * longsPerRow * Long.BYTES);
        long[] laidOut = new long[Math.min(source.size(), ROWS_PER_COPY) * longsPerRow];
        for (int from = 0; from < source.size(); from += ROWS_PER_COPY) {
            int to = Math.min(from + ROWS_PER_COPY, source.size());
            layOut(source, from, to, laidOut);
            fields.setLongs(((long) size + from) * longsPerRow, laidOut, (to - from) * longsPerRow);
        }
        if (source.hasBytes()) {
            int length = source.bytesOffset(source.size());
            text.reserve(textBytes + length);
            text.setBytes(textBytes, source.bytes(), 0, length);
            for (int row = 0; row < source.size(); row++) {
                noteText(size + row, source.bytesLength(row));
            }
        }

        size += source.size();
    }

    /** Overwrites a row's key with another that has the same number of bytes. */
    void replaceKey(int slot, long key, byte[] bytes, int offset, int length) {
        if (length != textLength(slot)) {
            throw new IllegalStateException("Slot " + slot + " has no room for a key of " + length + " bytes");
        }
        fields.setLong((long) slot * longsPerRow, key);
        text.setBytes(textOffset(slot), bytes, offset, length);
    }

    /** Returns the bytes of memory that a row takes if its key has {@code length} bytes of text, without its entry in the index. */
    long bytesOfRow(int length) {
        return (long) longsPerRow * Long.BYTES + length + (textBytes == 0 ? 0 : Integer.BYTES);
    }

    boolean hasKey(int slot, long key, byte[] bytes, int offset, int length) {
        if (key(slot) != key || textLength(slot) != length) {
            return false;
        }
        return length == 0 || text.matches(textOffset(slot), bytes, offset, length);
    }

    /**
     * Loads the values of some rows into the processor's cache, in loops where no load decides a branch. So their cache
     * misses overlap. Negative slots are passed over.
     */
    void prefetch(int[] slots, int from, int to, long[] scratch) {
        for (int index = from; index < to; index++) {
            scratch[index - from] = (atLeastZero(slots[index]) + 1L) * longsPerRow - 1;
        }
        fields.gather(scratch, to - from);
        if (packed != null) {
            packed.prefetch(scratch, to - from);
        }
    }

    /** Like {@link #prefetch}, for a thread that only reads. The slots must exist, and the array is overwritten. */
    void prefetchFields(long[] slots, int count) {
        for (int index = 0; index < count; index++) {
            slots[index] *= longsPerRow;
        }
        fields.gather(slots, count);
    }

    /** Lists the rows in a range of {@code keys} whose key is not the one in the slot beside them, and returns how many there are. It loads the values too. */
    int listWithOtherKeys(Rows keys, int from, int to, int[] slots, int[] listed, long[] scratch) {
        prefetch(slots, from, to, scratch);
        if (textBytes > 0 || keys.hasBytes()) {
            return listWithOtherTexts(keys, from, to, slots, listed);
        }
        int count = 0;
        for (int row = from; row < to; row++) {
            long difference = key(slots[row]) ^ keys.get(row, 0);
            listed[count] = row;
            count += (int) ((difference | -difference) >>> (Long.SIZE - 1));
        }
        return count;
    }

    private int listWithOtherTexts(Rows keys, int from, int to, int[] slots, int[] listed) {
        prefetchTexts(slots, from, to);
        int count = 0;
        for (int row = from; row < to; row++) {
            if (!hasKey(slots[row], keys.get(row, 0), keys.bytes(), keys.bytesOffset(row), keys.bytesLength(row))) {
                listed[count++] = row;
            }
        }
        return count;
    }

    /** Loads both ends of each key's text into the processor's cache, since many lie in two cache lines. */
    void prefetchTexts(int[] slots, int from, int to) {
        if (textBytes == 0) {
            return;
        }
        long[] ends = new long[2 * (to - from)];
        textEnds.prefetch(slots, from, to, ends);
        for (int index = from, next = 0; index < to; index++) {
            ends[next++] = Math.min(textOffset(atLeastZero(slots[index])), textBytes - 1) / Long.BYTES;
            ends[next++] = Math.max(0, textEnds.get(atLeastZero(slots[index])) - 1) / Long.BYTES;
        }
        text.gather(ends, ends.length);
    }

    /** Returns a range of the rows. For the thread that changes them. */
    Rows copy(int from, int to) {
        long[] values = HeapGate.newLongs(Math.multiplyExact(to - from, width));
        if (packed == null && isNumbered) {
            Arrays.setAll(values, at -> get(from + at / width, at % width));
        } else if (packed == null) {
            fields.getLongs((long) from * width, values, values.length);
        } else {
            long[] laidOut = new long[2 * Math.min(to - from, ROWS_PER_COPY)];
            for (int first = from; first < to; first += ROWS_PER_COPY) {
                unpack(packed, first, Math.min(ROWS_PER_COPY, to - first), laidOut, values, (first - from) * width);
            }
        }
        long textStart = textOffset(from);
        byte[] bytes = HeapGate.newBytes(Math.toIntExact(textOffset(to) - textStart));
        text.getBytes(textStart, bytes, 0, bytes.length);
        int[] ends = HeapGate.newInts(bytes.length == 0 ? 0 : to - from);
        for (int row = 0; row < ends.length; row++) {
            ends[row] = (int) (textEnds.get(from + row) - textStart);
        }
        return Rows.wrap(width, values, ends, bytes);
    }

    private void unpack(PackedValues words, int first, int count, long[] laidOut, long[] out, int start) {
        fields.getLongs((long) first * longsPerRow, laidOut, count * longsPerRow);
        for (int row = 0; row < count; row++) {
            long word = laidOut[(row + 1) * longsPerRow - 1];
            out[start + 3 * row] = isNumbered ? first + row : laidOut[2 * row];
            out[start + 3 * row + 1] = word;
            laidOut[row] = word;
        }
        words.prefetch(laidOut, count);
        for (int at = start + 1; at < start + 3 * count; at += 3) {
            long word = out[at];
            out[at] = words.get(word, 1);
            out[at + 1] = words.get(word, 2);
        }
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

    /**
     * Drops all but the first rows. Their pages are freed, or a job that asks for the room to add them again would
     * count it twice.
     */
    void truncate(int newSize) {
        for (int slot = newSize; packed != null && slot < size; slot++) {
            setPair(slot, 1, 0, 0);
        }
        textBytes = textOffset(newSize);
        textEnds.truncate(newSize);
        size = newSize;
        fields.shrink((long) size * longsPerRow * Long.BYTES);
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
        return fields.getLong(placeOfWord(slot));
    }

    /** Returns the index of a row's field among the stored longs. It is valid only for rows that are not packed. */
    private long placeOf(int slot, int field) {
        return (slot + 1L) * longsPerRow - width + field;
    }

    private long placeOfWord(int slot) {
        return (slot + 1L) * longsPerRow - 1;
    }

    private static int atLeastZero(int slot) {
        return slot & ~(slot >> (Integer.SIZE - 1));
    }

    private void layOut(Rows source, int from, int to, long[] out) {
        int next = 0;
        for (int row = from; row < to; row++) {
            if (!isNumbered) {
                out[next++] = source.get(row, 0);
            }
            if (packed != null) {
                out[next++] = packed.wordFor(source.get(row, 1), source.get(row, 2));
            } else {
                for (int field = 1; field < width; field++) {
                    out[next++] = source.get(row, field);
                }
            }
        }
    }

    /** Appends the text of a slot. No later slot may have text yet. */
    private void addText(int slot, byte[] bytes, int offset, int length) {
        text.reserve(textBytes + length);
        text.setBytes(textBytes, bytes, offset, length);
        noteText(slot, length);
    }

    private void noteText(int slot, int length) {
        textEnds.add(slot, textBytes, textBytes + length);
        textBytes += length;
    }
}
