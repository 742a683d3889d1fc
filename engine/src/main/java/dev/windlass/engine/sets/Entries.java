package dev.windlass.engine.sets;

import dev.windlass.api.HeapGate;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import java.util.Arrays;

/**
 * Unpacked entries, as columns.
 *
 * <p>An entry's <em>end</em> is twice its last time, unsigned. It is one more if that time is only a bound, because a later sighting had
 * replaced the true one when a backup was taken. So the greater of two ends is the right one for both.
 */
public final class Entries {
    public static final byte[] NO_BYTES = {};

    private static final int LEAST_CAPACITY = 16;

    long[] keys = {};
    long[] values = {};
    long[] firsts = {};
    long[] ends = {};

    /** Equal ones are mostly the same array. */
    byte[][] texts = {};

    int size;

    public int size() {
        return size;
    }

    /** Adds an entry, which keeps the array. */
    public void add(long key, long value, long firstTime, long lastTime, byte[] text) {
        if (size == keys.length) {
            reserve(1);
        }
        keys[size] = key;
        values[size] = value;
        firsts[size] = firstTime;
        ends[size] = lastTime << 1;
        texts[size++] = text;
    }

    /** Returns the entries as {@link SetsView} describes them. */
    public Rows toRows() {
        Rows rows = new Rows(SetsView.WIDTH, size);
        for (int i = 0; i < size; i++) {
            rows.add(keys[i], values[i], firsts[i], (ends[i] & 1) == 0 ? ends[i] >>> 1 : SetsView.UNKNOWN);
            rows.appendBytes(texts[i], 0, texts[i].length);
        }
        return rows;
    }

    /** Returns the first position after the last entry. */
    public SetsView.Position positionAfter() {
        byte[] text = texts[size - 1];
        return new SetsView.Position(keys[size - 1], values[size - 1], Arrays.copyOf(text, text.length + 1));
    }

    void addRange(Entries source, int from, int to) {
        int count = to - from;
        reserve(count);
        System.arraycopy(source.keys, from, keys, size, count);
        System.arraycopy(source.values, from, values, size, count);
        System.arraycopy(source.firsts, from, firsts, size, count);
        System.arraycopy(source.ends, from, ends, size, count);
        System.arraycopy(source.texts, from, texts, size, count);
        size += count;
    }

    /** Adds another's entries in an order that sorts them, and makes one of those that are for the same value. */
    void addFolded(Entries source, int[] order) {
        reserve(source.size);
        int last = size - 1;
        for (int rank = 0; rank < source.size; rank++) {
            int i = order[rank];
            if (last >= 0
                    && values[last] == source.values[i]
                    && keys[last] == source.keys[i]
                    && Arrays.equals(texts[last], source.texts[i])) {
                firsts[last] = Math.min(firsts[last], source.firsts[i]);
                ends[last] = Long.compareUnsigned(ends[last], source.ends[i]) < 0 ? source.ends[i] : ends[last];
            } else {
                last++;
                keys[last] = source.keys[i];
                values[last] = source.values[i];
                firsts[last] = source.firsts[i];
                ends[last] = source.ends[i];
                texts[last] = source.texts[i];
            }
        }
        size = last + 1;
    }

    /** Returns these entries in order, with one for each value. */
    Entries folded() {
        Entries folded = new Entries();
        folded.addFolded(this, new EntrySort().orderOf(this));
        return folded;
    }

    /** Leaves out whatever was added after a time. */
    void endAt(long time) {
        int kept = 0;
        for (int i = 0; i < size; i++) {
            if (firsts[i] <= time) {
                keys[kept] = keys[i];
                values[kept] = values[i];
                firsts[kept] = firsts[i];
                ends[kept] = ends[i] >>> 1 > time ? time << 1 | 1 : ends[i];
                texts[kept++] = texts[i];
            }
        }
        size = kept;
    }

    void dropFirst(int count) {
        int end = size;
        size = 0;
        addRange(this, count, end);
    }

    int compare(int index, Entries other, int otherIndex) {
        return compare(index, other.keys[otherIndex], other.values[otherIndex], other.texts[otherIndex]);
    }

    int compare(int index, long key, long value, byte[] text) {
        if (keys[index] != key) {
            return Long.compare(keys[index], key);
        }
        return values[index] != value ? Long.compare(values[index], value) : Arrays.compareUnsigned(texts[index], text);
    }

    void reserve(int more) {
        if (size + more > keys.length) {
            int capacity = Math.max(size + more, Math.max(LEAST_CAPACITY, 2 * keys.length));
            values = HeapGate.copyOf(values, capacity);
            firsts = HeapGate.copyOf(firsts, capacity);
            ends = HeapGate.copyOf(ends, capacity);
            texts = HeapGate.make((long) capacity * Integer.BYTES, () -> Arrays.copyOf(texts, capacity));
            keys = HeapGate.copyOf(keys, capacity);
        }
    }
}
