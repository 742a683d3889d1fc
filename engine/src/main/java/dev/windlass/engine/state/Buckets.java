package dev.windlass.engine.state;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.engine.page.PageArray;
import dev.windlass.engine.page.PagePool;

/**
 * A hash table of fixed size over the first rows of a table, with open addressing and linear probing.
 *
 * <p>A bucket's low bits hold its slot plus one. The bits above them hold a part of the key's hash, so that a probe rarely
 * has to load a row that does not match. Rows enter in the order of their slots, so no key probes past a later one, and
 * taking out the latest leaves no gap in any probe sequence.
 */
final class Buckets implements AutoCloseable {
    /** As many cache misses as are worth overlapping. */
    static final int PREFETCH_ROWS = 128;

    private final PagedRows rows;
    private final PageArray entries;
    private final int count;
    private final int slotBits;
    private final int slotMask;
    private final int[] prefetched = new int[PREFETCH_ROWS];
    private int indexed;

    private Buckets(PagePool pool, PagedRows rows, int count) {
        this.rows = rows;
        this.entries = new PageArray(pool);
        this.count = count;
        this.slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
        this.slotMask = (1 << slotBits) - 1;
    }

    static Buckets empty(PagePool pool, PagedRows rows, int count) {
        Buckets buckets = new Buckets(pool, rows, count);
        buckets.entries.reserve((long) count * Integer.BYTES);
        return buckets;
    }

    int count() {
        return count;
    }

    /** Returns how many rows have entered. */
    int indexed() {
        return indexed;
    }

    /** Returns the key's slot, or if it is absent the complement of the bucket where it belongs. */
    int probe(long key, byte[] bytes, int offset, int length) {
        int hash = hash(key);
        for (int bucket = home(hash); ; bucket = after(bucket)) {
            int entry = entries.getInt(bucket);
            if (entry == 0) {
                return ~bucket;
            }
            if (mayMatch(entry, hash) && rows.hasKey(slotIn(entry), key, bytes, offset, length)) {
                return slotIn(entry);
            }
        }
    }

    /** Enters the next row, whose key {@link #probe} has just missed. */
    void addAt(int bucket, long key) {
        entries.setInt(bucket, (hash(key) << slotBits) | (indexed + 1));
        indexed++;
    }

    /** Enters the rows before a slot. */
    void addUpTo(int end) {
        while (indexed < end) {
            int rowsNow = Math.min(PREFETCH_ROWS, end - indexed);
            for (int row = 0; row < rowsNow; row++) {
                prefetched[row] = homeEntry(rows.get(indexed + row, 0));
            }
            for (int row = 0; row < rowsNow; row++) {
                long key = rows.get(indexed, 0);
                int bucket = home(hash(key));
                while (entries.getInt(bucket) != 0) {
                    bucket = after(bucket);
                }
                addAt(bucket, key);
            }
        }
    }

    /** Takes out the rows from a slot on. */
    void truncate(int newSize) {
        for (; indexed > newSize; indexed--) {
            int bucket = home(hash(rows.get(indexed - 1, 0)));
            while (slotIn(entries.getInt(bucket)) != indexed - 1) {
                bucket = after(bucket);
            }
            entries.setInt(bucket, 0);
        }
    }

    /** Returns the entry in a key's own bucket. It decides no branch, so the cache misses of many calls overlap. */
    int homeEntry(long key) {
        return entries.getInt(home(hash(key)));
    }

    /** Returns the first slot whose hash matches, or {@link KeyedRows#ABSENT}, given {@link #homeEntry}. Reads no row. */
    int likelySlot(long key, int homeEntry) {
        int hash = hash(key);
        int entry = homeEntry;
        for (int bucket = home(hash); entry != 0 && !mayMatch(entry, hash); ) {
            bucket = after(bucket);
            entry = entries.getInt(bucket);
        }
        return slotIn(entry);
    }

    @Override
    public void close() {
        entries.close();
    }

    /** The hash's high bits pick the bucket, which leaves its low bits to tell the keys in one apart. */
    private int home(int hash) {
        return (int) ((Integer.toUnsignedLong(hash) * count) >>> Integer.SIZE);
    }

    private int after(int bucket) {
        return bucket + 1 == count ? 0 : bucket + 1;
    }

    private boolean mayMatch(int entry, int hash) {
        return (entry & ~slotMask) == (hash << slotBits);
    }

    private int slotIn(int entry) {
        return (entry & slotMask) - 1;
    }

    private static int hash(long key) {
        return (int) Keys.mix(key);
    }
}
