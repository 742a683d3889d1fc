package dev.windlass.engine.state;

import dev.windlass.api.Rows;
import dev.windlass.engine.page.PageArray;
import dev.windlass.engine.page.PagePool;
import java.lang.invoke.VarHandle;

/** A table's rows in pages: their fields, and the text of their keys. Other threads may read earlier rows while one adds more. */
final class PagedRows implements AutoCloseable {
    private final int width;
    private final PageArray fields;
    private final PageArray text;

    /** Where each row's text ends. Only rows up to the last one with text have an element. */
    private final PageArray textEnds;

    private int size;
    private int endCount;
    private int textBytes;

    PagedRows(PagePool pool, int width) {
        this.width = width;
        this.fields = new PageArray(pool);
        this.text = new PageArray(pool);
        this.textEnds = new PageArray(pool);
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

    long get(int slot, int field) {
        return fields.getLong((long) slot * width + field);
    }

    void set(int slot, int field, long value) {
        fields.setLong((long) slot * width + field, value);
    }

    /** Adds a row that has a key and is otherwise zeros, and returns its slot. If it throws, it has added nothing. */
    int add(long key, byte[] bytes, int offset, int length) {
        fields.reserve((size + 1L) * width * Long.BYTES);
        set(size, 0, key);
        for (int field = 1; field < width; field++) {
            set(size, field, 0);
        }
        if (length > 0) {
            addText(bytes, offset, length);
        }
        return size++;
    }

    void addAll(Rows source) {
        if (!source.hasBytes() && source.width() == width) {
            fields.reserve(((long) size + source.size()) * width * Long.BYTES);
            fields.setLongs((long) size * width, source);
            size += source.size();
            return;
        }
        for (int row = 0; row < source.size(); row++) {
            int slot = add(source.get(row, 0), source.bytes(), source.bytesOffset(row), source.bytesLength(row));
            for (int field = 1; field < width; field++) {
                set(slot, field, source.get(row, field));
            }
        }
    }

    boolean hasKey(int slot, long key, byte[] bytes, int offset, int length) {
        if (get(slot, 0) != key || textLength(slot) != length) {
            return false;
        }
        return length == 0 || text.matches(textOffset(slot), bytes, offset, length);
    }

    /** Loads all that {@link #hasKey} would, and returns a value that depends on it. */
    int touch(int slot) {
        int fieldBits = (int) (get(slot, 0) + get(slot, width - 1));
        return textBytes == 0 ? fieldBits : fieldBits + text.getByte(Math.min(textOffset(slot), textBytes - 1));
    }

    int textOffset(int slot) {
        return slot == 0 ? 0 : textEnd(slot - 1);
    }

    int textLength(int slot) {
        return textBytes == 0 ? 0 : textEnd(slot) - textOffset(slot);
    }

    void copyText(int from, byte[] target, int offset, int length) {
        text.getBytes(from, target, offset, length);
    }

    /** Drops all but the first rows, and keeps the pages for those that will take their place. */
    void truncate(int newSize) {
        textBytes = textOffset(newSize);
        endCount = Math.min(endCount, newSize);
        size = newSize;
    }

    @Override
    public void close() {
        fields.close();
        text.close();
        textEnds.close();
    }

    private void addText(byte[] bytes, int offset, int length) {
        if (length > Integer.MAX_VALUE - textBytes) {
            throw new IllegalStateException("The keys of one table hold at most 2 GiB of text in each partition");
        }
        text.reserve((long) textBytes + length);
        text.setBytes(textBytes, bytes, offset, length);
        textEnds.reserve((size + 1L) * Integer.BYTES);
        for (int slot = endCount; slot < size; slot++) {
            textEnds.setInt(slot, textBytes);
        }
        textEnds.setInt(size, textBytes + length);
        textBytes += length;
        VarHandle.releaseFence();
        endCount = size + 1;
    }

    private int textEnd(int slot) {
        int count = endCount;
        if (count == 0) {
            return 0;
        }
        // Rows after the last with text end where that does. A row that is being added may have raised the count just
        // now.
        VarHandle.acquireFence();
        return textEnds.getInt(Math.min(slot, count - 1));
    }
}
