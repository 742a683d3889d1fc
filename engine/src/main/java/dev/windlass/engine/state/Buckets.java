package dev.windlass.engine.state;

import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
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

    /** Sorting this share of the rows at a time takes 1.5 bytes of heap for each row of the table. */
    private static final int SWEEPS = 8;

    private final PagedRows rows;
    private final PageArray entries;
    private final int count;
    private final int slotBits;
    private final int slotMask;

    /** Of the keys that are being prefetched. Only the writer uses it. */
    private final int[] hashes = new int[PREFETCH_ROWS];

    private final long[] offsets = new long[PREFETCH_ROWS];

    /** Only keeps the compiler from dropping loads. */
    @SuppressWarnings("unused")
    private long prefetched;

    private int indexed;

    /** The rows before this slot may probe past later ones among themselves, so taking any out means entering the rest again. */
    private int unordered;

    /** Creates buckets that take no page until they are {@linkplain #reserve reserved}. */
    Buckets(PagePool pool, PagedRows rows, int count) {
        this.rows = rows;
        this.entries = new PageArray(pool);
        this.count = count;
        this.slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
        this.slotMask = (1 << slotBits) - 1;
    }

    static Buckets empty(PagePool pool, PagedRows rows, int count) {
        Buckets buckets = new Buckets(pool, rows, count);
        buckets.entries.reserveOrClose((long) count * Integer.BYTES);
        return buckets;
    }

    void reserve() {
        entries.reserve((long) count * Integer.BYTES);
    }

    int count() {
        return count;
    }

    /** Returns how many rows have entered. */
    int indexed() {
        return indexed;
    }

    /**
     * Returns the key's slot, or if it is absent the complement of the bucket where it belongs. It looks at no row from {@code end}
     * on, so another thread may be adding those.
     */
    int probe(long key, byte[] bytes, int offset, int length, int end) {
        return probeFrom(home(hash(key)), key, bytes, offset, length, end);
    }

    /** Like {@link #probe}, for a key that is not in any bucket before the given one. */
    int probeFrom(int start, long key, byte[] bytes, int offset, int length, int end) {
        int hash = hash(key);
        for (int bucket = start; ; bucket = after(bucket)) {
            int entry = entries.getInt(bucket);
            if (entry == 0) {
                return ~bucket;
            }
            if (mayMatch(entry, hash)
                    && slotIn(entry) < end
                    && rows.hasKey(slotIn(entry), key, bytes, offset, length)) {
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
                hashes[row] = hash(rows.key(indexed + row));
            }
            prefetchHomes(rowsNow);
            for (int row = 0; row < rowsNow; row++) {
                entries.setInt(firstFreeFrom(home(hashes[row])), (hashes[row] << slotBits) | (indexed + 1));
                indexed++;
            }
        }
    }

    /**
     * Enters rows into empty buckets, several times faster than {@link #addUpTo}. It sorts a share of them by their page of buckets, and
     * then fills one page at a time, in the heap. So they do not enter in the order of their slots.
     */
    void addSorted(int end) {
        int pageShift = Integer.numberOfTrailingZeros(entries.pageBytes() / Integer.BYTES);
        int[] page = new int[1 << pageShift];
        int[] shareHashes = new int[Math.ceilDiv(end, SWEEPS)];
        long[] sorted = new long[shareHashes.length];
        while (indexed < end) {
            int rowsNow = Math.min(shareHashes.length, end - indexed);
            int[] ends = sortByPage(rowsNow, pageShift, shareHashes, sorted);
            for (int number = 0; number < ends.length; number++) {
                fillPage(number << pageShift, page, sorted, number == 0 ? 0 : ends[number - 1], ends[number]);
            }
            indexed += rowsNow;
        }
        unordered = end;
    }

    /** Returns where each page's rows end in {@code sorted}, which gets a row's home in the upper half and its entry in the lower. */
    private int[] sortByPage(int rowsNow, int pageShift, int[] shareHashes, long[] sorted) {
        int[] next = new int[((count - 1) >>> pageShift) + 1];
        for (int row = 0; row < rowsNow; row++) {
            shareHashes[row] = hash(rows.key(indexed + row));
            next[home(shareHashes[row]) >>> pageShift]++;
        }
        for (int page = 0, start = 0; page < next.length; page++) {
            start += next[page];
            next[page] = start - next[page];
        }
        for (int row = 0; row < rowsNow; row++) {
            int home = home(shareHashes[row]);
            int entry = (shareHashes[row] << slotBits) | (indexed + row + 1);
            sorted[next[home >>> pageShift]++] = ((long) home << Integer.SIZE) | Integer.toUnsignedLong(entry);
        }
        return next;
    }

    private void fillPage(int firstBucket, int[] page, long[] sorted, int from, int to) {
        int size = Math.min(page.length, count - firstBucket);
        int leftOver = from;
        entries.getInts(firstBucket, page);
        for (int at = from; at < to; at++) {
            int place = (int) (sorted[at] >>> Integer.SIZE) - firstBucket;
            while (place < size && page[place] != 0) {
                place++;
            }
            if (place < size) {
                page[place] = (int) sorted[at];
            } else {
                sorted[leftOver++] = sorted[at];
            }
        }
        entries.setInts(firstBucket, page);
        for (int at = from; at < leftOver; at++) {
            entries.setInt(firstFreeFrom(firstBucket + size - 1), (int) sorted[at]);
        }
    }

    private int firstFreeFrom(int start) {
        int bucket = start;
        while (entries.getInt(bucket) != 0) {
            bucket = after(bucket);
        }
        return bucket;
    }

    /** Takes out the rows from a slot on. */
    void truncate(int newSize) {
        if (newSize < unordered) {
            entries.close();
            entries.reserve((long) count * Integer.BYTES);
            indexed = 0;
            addSorted(newSize);
        }
        for (; indexed > newSize; indexed--) {
            int bucket = home(hash(rows.key(indexed - 1)));
            while (slotIn(entries.getInt(bucket)) != indexed - 1) {
                bucket = after(bucket);
            }
            entries.setInt(bucket, 0);
        }
    }

    /**
     * Guesses the slots of up to {@link #PREFETCH_ROWS} keys from their hashes alone. A guess is the first slot whose hash matches, or if
     * there is none the complement of the empty bucket that ended the search.
     */
    void guessSlots(Rows keys, int from, int to, int[] guesses) {
        for (int row = from; row < to; row++) {
            hashes[row - from] = hash(keys.get(row, 0));
        }
        prefetchHomes(to - from);
        for (int row = from; row < to; row++) {
            guesses[row] = guessSlot(hashes[row - from]);
        }
    }

    private int guessSlot(int hash) {
        for (int bucket = home(hash); ; bucket = after(bucket)) {
            int entry = entries.getInt(bucket);
            if (entry == 0 || mayMatch(entry, hash)) {
                return entry == 0 ? ~bucket : slotIn(entry);
            }
        }
    }

    /** No load here decides a branch, so their cache misses overlap. */
    private void prefetchHomes(int keys) {
        for (int key = 0; key < keys; key++) {
            offsets[key] = (long) home(hashes[key]) * Integer.BYTES;
        }
        prefetched = entries.touch(offsets, keys);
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
