package dev.windlass.api;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * Rows with distinct {@linkplain Keys keys}, numbered densely in the order of insertion. A row's number is its
 * <em>slot</em>. Not safe for use by several threads at once.
 */
public final class KeyedRows implements RowView {
    /** The slot of a key that is not there. */
    public static final int ABSENT = -1;

    private static final int PREFETCH_ROWS = 128;
    private static final int MIN_BUCKETS = 16;
    private static final int MAX_BUCKETS = 1 << 30;
    private static final byte[] NO_BYTES = {};

    private final Rows rows;

    /**
     * An open-addressing index with linear probing. A bucket's low bits hold its slot plus one. The bits above them hold
     * the rest of the key's hash, so that a probe rarely has to load a row that does not match.
     */
    private int[] buckets = new int[MIN_BUCKETS];

    public KeyedRows(int width) {
        rows = new Rows(width);
    }

    /** Returns the slot of a number, or {@link #ABSENT}. */
    public int find(long key) {
        return find(key, NO_BYTES, 0, 0);
    }

    /** Returns the slot of a key, or {@link #ABSENT}. */
    public int find(long key, byte[] bytes, int offset, int length) {
        return slotIn(buckets[probe(key, bytes, offset, length)]);
    }

    /** Returns the slot of a number, after adding a row of zeros for it if it had none. */
    public int insert(long key) {
        if (rows.hasBytes()) {
            return insert(key, NO_BYTES, 0, 0);
        }
        int mask = buckets.length - 1;
        int hash = hash(key);
        int bucket = hash & mask;
        for (int entry = buckets[bucket]; entry != 0; entry = buckets[bucket]) {
            if (((entry ^ hash) & ~mask) == 0 && rows.get(slotIn(entry), 0) == key) {
                return slotIn(entry);
            }
            bucket = (bucket + 1) & mask;
        }
        return enter(rows.add(key), hash, bucket);
    }

    /** Returns the slot of a key, after adding a row of zeros for it if it had none. */
    public int insert(long key, byte[] bytes, int offset, int length) {
        int bucket = probe(key, bytes, offset, length);
        if (buckets[bucket] != 0) {
            return slotIn(buckets[bucket]);
        }
        int slot = rows.add(key);
        rows.appendBytes(bytes, offset, length);
        return enter(slot, hash(key), bucket);
    }

    /** Puts the newest row into an empty bucket, and returns its slot. */
    private int enter(int slot, int hash, int bucket) {
        buckets[bucket] = entry(hash, slot, buckets.length);
        if (rows.size() > capacity(buckets.length)) {
            reindex(rows.size());
        }
        return slot;
    }

    /** Returns the slot of another row's key, after adding a row of zeros for it if it had none. */
    public int insertKeyOf(Rows source, int row) {
        return insert(source.get(row, 0), source.bytes(), source.bytesOffset(row), source.bytesLength(row));
    }

    /** Inserts the key of each row, and returns the slots. */
    public int[] insertKeysOf(Rows source) {
        int[] slots = HeapGate.newInts(source.size());
        for (int from = 0; from < slots.length; from += PREFETCH_ROWS) {
            int to = Math.min(from + PREFETCH_ROWS, slots.length);
            prefetch(source, from, to, slots);
            for (int row = from; row < to; row++) {
                slots[row] = insertKeyOf(source, row);
            }
        }
        return slots;
    }

    /**
     * Loads the buckets and rows that some keys will probably need. The buckets are one loop and the rows another, in
     * which no load decides a branch, so their cache misses overlap.
     * The results go to {@code scratch} only so that the loads are not optimised away.
     */
    private void prefetch(Rows source, int from, int to, int[] scratch) {
        if (rows.isEmpty()) {
            return;
        }
        int mask = buckets.length - 1;
        for (int row = from; row < to; row++) {
            scratch[row] = buckets[hash(source.get(row, 0)) & mask];
        }
        for (int row = from; row < to; row++) {
            scratch[row] = likelySlot(hash(source.get(row, 0)), scratch[row]);
        }
        for (int row = from; row < to; row++) {
            int slot = scratch[row];
            scratch[row] = (int) (rows.get(slot, 0) + rows.get(slot, rows.width() - 1));
            if (rows.hasBytes()) {
                scratch[row] += rows.bytes()[Math.min(rows.bytesOffset(slot), rows.bytes().length - 1)];
            }
        }
    }

    /**
     * Loads what finding or inserting the first {@code count} of some numbers will probably need into the processor's cache, all at once. That
     * is far faster than missing each, for up to some hundred. {@code likelySlots} gets the slot of most that are here, and 0 for the others.
     */
    public void prefetch(long[] keys, int count, int[] likelySlots) {
        int mask = buckets.length - 1;
        for (int index = 0; index < count; index++) {
            likelySlots[index] = buckets[hash(keys[index]) & mask];
        }
        for (int index = 0; index < count; index++) {
            int hash = hash(keys[index]);
            int entry = Math.max(slotIfMatch(likelySlots[index], hash), slotIfMatch(buckets[(hash + 1) & mask], hash));
            likelySlots[index] = Math.max(0, entry - 1);
        }
        rows.prefetch(likelySlots, 0, rows.isEmpty() ? 0 : count);
    }

    /** Returns an entry's slot plus one if it has the hash, and otherwise 0, with no branch. */
    private int slotIfMatch(int entry, int hash) {
        int difference = (entry ^ hash) & -buckets.length;
        return entry & (buckets.length - 1) & ~((difference | -difference) >> (Integer.SIZE - 1));
    }

    /** Returns the first slot whose hash matches, or else 0, given the entry in the hash's own bucket. Reads no row. */
    private int likelySlot(int hash, int firstEntry) {
        int mask = buckets.length - 1;
        int entry = firstEntry;
        for (int bucket = hash; entry != 0 && ((entry ^ hash) & ~mask) != 0; ) {
            entry = buckets[++bucket & mask];
        }
        return Math.max(0, slotIn(entry));
    }

    /** Sets any field but field 0, which is the key. */
    public void set(int slot, int field, long value) {
        rows.set(slot, field, value);
    }

    /** Adds copies of rows whose keys are distinct and not here yet. */
    public void addAll(Rows source) {
        int first = rows.size();
        reserve(source.size());
        rows.addRange(source, 0, source.size());
        index(first, buckets);
    }

    /** Like {@link Rows#takeOver}. */
    public void takeOver(KeyedRows source) {
        rows.takeOver(source.rows);
        buckets = source.buckets;
        source.clear();
    }

    /** Makes room for {@code moreRows} further rows. */
    public void reserve(int moreRows) {
        rows.reserve(moreRows);
        if (rows.size() + moreRows > capacity(buckets.length)) {
            reindex(rows.size() + moreRows);
        }
    }

    /** Drops all but the first {@code newSize} rows. */
    public void truncate(int newSize) {
        // No earlier key probes past a later one, so emptying buckets newest first leaves no gap in a probe sequence.
        for (int slot = rows.size() - 1; slot >= newSize; slot--) {
            int bucket = probe(rows.get(slot, 0), rows.bytes(), rows.bytesOffset(slot), rows.bytesLength(slot));
            // An insert that threw may have left a row without its bytes, which then has the key of an older one.
            if (slotIn(buckets[bucket]) == slot) {
                buckets[bucket] = 0;
            }
        }
        rows.truncate(newSize);
    }

    /** Drops all rows and frees their memory. */
    public void clear() {
        rows.clear();
        buckets = new int[MIN_BUCKETS];
    }

    /** Returns the rows themselves, in slot order. The caller must not add rows, drop them or change their keys. */
    public Rows rows() {
        return rows;
    }

    /** Returns the memory that the table holds, given what an array of so many bytes takes. */
    public long heapBytes(LongUnaryOperator sizeOfArray) {
        return rows.heapBytes(sizeOfArray) + sizeOfArray.applyAsLong((long) buckets.length * Integer.BYTES);
    }

    @Override
    public int width() {
        return rows.width();
    }

    @Override
    public int size() {
        return rows.size();
    }

    @Override
    public long get(int slot, int field) {
        return rows.get(slot, field);
    }

    @Override
    public byte[] bytes() {
        return rows.bytes();
    }

    @Override
    public int bytesOffset(int slot) {
        return rows.bytesOffset(slot);
    }

    @Override
    public int bytesLength(int slot) {
        return rows.bytesLength(slot);
    }

    /** Returns the bucket that holds the key, or else the empty one where it belongs. */
    private int probe(long key, byte[] bytes, int offset, int length) {
        int mask = buckets.length - 1;
        int hash = hash(key);
        for (int bucket = hash & mask; ; bucket = (bucket + 1) & mask) {
            int entry = buckets[bucket];
            if (entry == 0 || (((entry ^ hash) & ~mask) == 0 && hasKey(slotIn(entry), key, bytes, offset, length))) {
                return bucket;
            }
        }
    }

    private boolean hasKey(int slot, long key, byte[] bytes, int offset, int length) {
        if (rows.get(slot, 0) != key || rows.bytesLength(slot) != length) {
            return false;
        }
        if (length == 0) {
            return true;
        }
        int start = rows.bytesOffset(slot);
        return Arrays.equals(rows.bytes(), start, start + length, bytes, offset, offset + length);
    }

    private void reindex(int rowCount) {
        if (rowCount > capacity(MAX_BUCKETS)) {
            throw new IllegalStateException("One partition holds at most " + capacity(MAX_BUCKETS) + " keys");
        }
        int length = buckets.length;
        while (rowCount > capacity(length)) {
            length *= 2;
        }
        // The old index stays until the new one is whole, in case the caller's stack overflows meanwhile.
        int[] larger = HeapGate.newInts(length);
        index(0, larger);
        buckets = larger;
    }

    private void index(int firstSlot, int[] into) {
        int mask = into.length - 1;
        for (int slot = firstSlot; slot < rows.size(); slot++) {
            int hash = hash(rows.get(slot, 0));
            int bucket = hash & mask;
            while (into[bucket] != 0) {
                bucket = (bucket + 1) & mask;
            }
            into[bucket] = entry(hash, slot, into.length);
        }
    }

    private static int entry(int hash, int slot, int bucketCount) {
        return (hash & -bucketCount) | (slot + 1);
    }

    private int slotIn(int entry) {
        return (entry & (buckets.length - 1)) - 1;
    }

    private static int hash(long key) {
        return (int) Keys.mix(key);
    }

    private static int capacity(int bucketCount) {
        return bucketCount / 4 * 3;
    }
}
