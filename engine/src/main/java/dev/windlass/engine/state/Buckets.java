package dev.windlass.engine.state;

import static dev.windlass.engine.state.BucketLine.ENTRIES;
import static dev.windlass.engine.state.BucketLine.LONGS;

import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.engine.page.PageArray;
import dev.windlass.engine.page.PagePool;

/**
 * A hash table of fixed size over the first rows of a table. A key is in the {@linkplain BucketLine line} that its hash picks, or if that was
 * full in the next that was not. Rows enter in the order of their slots, so no key probes past a later one, and taking out the latest leaves
 * no gap in any probe sequence. Taking out any other row may, and a key that probed past it then moves up.
 */
final class Buckets implements AutoCloseable {
    /** How many rows are looked up together, so that their cache misses overlap. */
    static final int PREFETCH_ROWS = 256;

    /** Rows are sorted in this many parts, which takes 1.5 bytes of heap for each row of the table. */
    private static final int SWEEPS = 8;

    private static final int NO_BUCKET = -1;

    private final PagedRows rows;
    private final PageArray longs;
    private final int count;
    private final int lines;

    private final int slotBits;

    /** Receives the prefetched values, only so that the compiler does not drop those loads. */
    @SuppressWarnings("unused")
    private long prefetched;

    private int indexed;

    /**
     * Among the rows before this slot, a key may probe past a row with a later slot, since they were entered in sorted order or have
     * changed their keys.
     */
    private int unordered;

    /** Creates buckets that take no page until they are {@linkplain #reserve reserved}. */
    Buckets(PagePool pool, PagedRows rows, int count) {
        this.rows = rows;

        this.count = count;
        this.lines = Math.ceilDiv(count, ENTRIES);
        this.longs = new PageArray((long) lines * BucketLine.BYTES < pool.pageBytes() / 2 ? pool.scraps() : pool);
        this.slotBits = Math.max(Short.SIZE, Integer.SIZE - Integer.numberOfLeadingZeros(count - 1));
    }

    /** Allocates the buckets. Call it before the first probe. */
    void reserve() {
        if (indexed == 0) {
            if (longs.pageBytes() < BucketLine.BYTES) {
                throw new IllegalArgumentException("A table needs pages of " + BucketLine.BYTES + " bytes or more");
            }
            longs.reserveOrClose((long) lines * BucketLine.BYTES);
        }
    }

    int count() {
        return count;
    }

    /** Returns how many rows are in the index. */
    int indexed() {
        return indexed;
    }

    /**
     * Returns the key's slot, or if it is absent the complement of the bucket where it belongs. It looks at no row from {@code end}
     * on, so another thread may be adding those.
     */
    int probe(long key, byte[] bytes, int offset, int length, int end, Vacancies.View vacant) {
        int hash = hash(key);
        for (int line = home(hash); ; line = after(line)) {
            long place = placeOf(line);
            for (long matches = matches(place, hash); matches != 0; matches &= matches - 1) {
                int slot = slotAt(place, BucketLine.entryOf(matches));
                if (slot < end && rows.hasKey(slot, key, bytes, offset, length) && !vacant.has(slot)) {
                    return slot;
                }
            }
            int taken = BucketLine.taken(longs, place);
            if (taken < ENTRIES) {
                return ~(line * ENTRIES + taken);
            }
        }
    }

    /** Indexes the next row, whose key {@link #probe} has just missed. */
    void addAt(int bucket, long key) {
        add(placeOf(bucket / ENTRIES), bucket % ENTRIES, hash(key));
    }

    /** Indexes the rows before a slot. */
    void addUpTo(int end) {
        if (indexed >= end) {
            return;
        }
        reserve();
        int[] hashes = new int[Math.min(PREFETCH_ROWS, end - indexed)];
        long[] scratch = new long[hashes.length];
        while (indexed < end) {
            addNext(Math.min(PREFETCH_ROWS, end - indexed), hashes, scratch);
        }
    }

    private void addNext(int count, int[] hashes, long[] places) {
        rows.copyKeys(indexed, count, places);
        for (int row = 0; row < count; row++) {
            hashes[row] = hash(places[row]);
            places[row] = placeOf(home(hashes[row]));
        }
        prefetched = longs.touch(places, count);
        for (int row = 0; row < count; row++) {
            long place = BucketLine.allIfFull(longs, places[row]) == 0 ? places[row] : firstWithRoom(home(hashes[row]));
            add(place, BucketLine.taken(longs, place), hashes[row]);
        }
    }

    /**
     * Indexes rows, starting from empty buckets. It sorts a share of them by their page of buckets, and then fills one
     * page at a time, in the heap. That is quick even before the code is optimised, as in a restore. But the rows do
     * not enter in the order of their slots.
     */
    void addSorted(int end) {
        if (end == 0) {
            unordered = 0;
            return;
        }
        reserve();
        long[] page = new long[longs.pageBytes() / Long.BYTES];
        int pageShift = Integer.numberOfTrailingZeros(page.length / LONGS);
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

    /** Returns where each page's rows end in {@code sorted}, which gets a row's hash in the upper half and its slot in the lower. */
    private int[] sortByPage(int rowsNow, int pageShift, int[] shareHashes, long[] sorted) {
        int[] next = new int[((lines - 1) >>> pageShift) + 1];
        for (int row = 0; row < rowsNow; row++) {
            shareHashes[row] = hash(rows.key(indexed + row));
            next[home(shareHashes[row]) >>> pageShift]++;
        }
        for (int page = 0, start = 0; page < next.length; page++) {
            start += next[page];
            next[page] = start - next[page];
        }
        for (int row = 0; row < rowsNow; row++) {
            int hash = shareHashes[row];
            sorted[next[home(hash) >>> pageShift]++] = (long) hash << Integer.SIZE | (indexed + row);
        }
        return next;
    }

    private void fillPage(int firstLine, long[] page, long[] sorted, int from, int to) {
        int pageLines = Math.min(page.length / LONGS, lines - firstLine);
        int leftOver = from;
        longs.getLongs(startOf(firstLine), page, page.length);
        for (int at = from; at < to; at++) {
            int hash = (int) (sorted[at] >>> Integer.SIZE);
            int start = (home(hash) - firstLine) * LONGS;
            while (start < pageLines * LONGS && !BucketLine.tryAdd(page, start, entryFor(hash, (int) sorted[at]))) {
                start += LONGS;
            }
            if (start == pageLines * LONGS) {
                sorted[leftOver++] = sorted[at];
            }
        }
        longs.setLongs(startOf(firstLine), page, page.length);
        for (int at = from; at < leftOver; at++) {
            long place = firstWithRoom(firstLine + pageLines - 1);
            int entry = entryFor((int) (sorted[at] >>> Integer.SIZE), (int) sorted[at]);
            BucketLine.set(longs, place, BucketLine.taken(longs, place), entry);
        }
    }

    /** Removes the rows from slot {@code newSize} on. */
    void truncate(int newSize) {
        for (; indexed > newSize; indexed--) {
            takeOut(indexed - 1, /* mayBeProbedPast= */ indexed <= unordered);
        }
        unordered = Math.min(unordered, newSize);
    }

    /**
     * Takes a row out of the index before it gets another key. Call {@link #enterAgain} afterwards. A lookup that runs in between
     * may miss any key.
     */
    void leave(int slot) {
        if (slot < indexed) {
            takeOut(slot, /* mayBeProbedPast= */ true);
        }
    }

    void enterAgain(int slot) {
        if (slot < indexed) {
            int hash = hash(rows.key(slot));
            long place = firstWithRoom(home(hash));
            BucketLine.set(longs, place, BucketLine.taken(longs, place), entryFor(hash, slot));
            unordered = indexed;
        }
    }

    private void takeOut(int slot, boolean mayBeProbedPast) {
        int gap = bucketOf(slot);
        for (int filler = mayBeProbedPast ? probingPast(gap / ENTRIES) : NO_BUCKET;
                filler != NO_BUCKET;
                filler = probingPast(gap / ENTRIES)) {
            copy(filler, gap);
            gap = filler;
        }
        int line = gap / ENTRIES;
        int last = lastIn(line);
        copy(line * ENTRIES + last, gap);
        BucketLine.set(longs, placeOf(line), last, 0);
    }

    private int bucketOf(int slot) {
        int hash = hash(rows.key(slot));
        for (int line = home(hash); ; line = after(line)) {
            long place = placeOf(line);
            for (long matches = matches(place, hash); matches != 0; matches &= matches - 1) {
                if (slotAt(place, BucketLine.entryOf(matches)) == slot) {
                    return line * ENTRIES + BucketLine.entryOf(matches);
                }
            }
            if (BucketLine.allIfFull(longs, place) == 0) {
                throw new IllegalStateException("Slot " + slot + " is missing from the index");
            }
        }
    }

    /**
     * Returns the bucket of a key that had to skip the line {@code full}, and so would no longer be found if that line got a gap.
     * Returns a negative number if there is none.
     */
    private int probingPast(int full) {
        for (int line = full; BucketLine.allIfFull(longs, placeOf(line)) != 0; ) {
            line = after(line);
            for (int entry = lastIn(line); entry >= 0; entry--) {
                int home = home(hash(rows.key(slotAt(placeOf(line), entry))));
                if (Math.floorMod(line - home, lines) >= Math.floorMod(line - full, lines)) {
                    return line * ENTRIES + entry;
                }
            }
        }
        return NO_BUCKET;
    }

    private void copy(int from, int to) {
        int value = BucketLine.get(longs, placeOf(from / ENTRIES), from % ENTRIES);
        BucketLine.set(longs, placeOf(to / ENTRIES), to % ENTRIES, value);
    }

    /**
     * Guesses the slots of up to {@link #PREFETCH_ROWS} keys from their hashes and their own lines alone, and guesses slot 0 where nothing
     * matches. No load here decides a branch, so the cache misses overlap.
     */
    void guessSlots(Rows keys, int from, int to, int[] guesses, long[] places) {
        for (int row = from; row < to; row++) {
            guesses[row] = hash(keys.get(row, 0));
            places[row - from] = placeOf(home(guesses[row]));
        }
        prefetched = longs.touch(places, to - from);
        int further = 0;
        for (int row = from; row < to; row++) {
            int hash = guesses[row];
            long place = places[row - from];
            long matches = matches(place, hash);
            int allIfFound = (int) ((matches | -matches) >> (Long.SIZE - 1));
            guesses[row] = slotAt(place, BucketLine.entryOf(matches)) & allIfFound;
            places[further] = hash;
            further -= BucketLine.allIfFull(longs, place) & ~allIfFound;
        }
        for (int index = 0; index < further; index++) {
            places[index] = placeOf(after(home((int) places[index])));
        }
        prefetched += longs.touch(places, further);
    }

    /**
     * Replaces the first {@code count} keys by the slots that they most likely have. Another thread may be changing the buckets, so
     * a guess may be wrong.
     */
    void guessSlots(long[] keys, int count) {
        long[] places = new long[count];
        for (int index = 0; index < count; index++) {
            keys[index] = hash(keys[index]);
            places[index] = placeOf(home((int) keys[index]));
        }
        prefetched = longs.touch(places, count);
        for (int index = 0; index < count; index++) {
            keys[index] = slotAt(places[index], BucketLine.entryOf(matches(places[index], (int) keys[index])));
        }
    }

    @Override
    public void close() {
        longs.close();
    }

    private void add(long place, int entry, int hash) {
        BucketLine.set(longs, place, entry, entryFor(hash, indexed));
        indexed++;
    }

    private long matches(long place, int hash) {
        return BucketLine.matches(longs, place, entryFor(hash, 0) >>> Short.SIZE, -1 << slotBits >>> Short.SIZE);
    }

    private int slotAt(long place, int entry) {
        return BucketLine.get(longs, place, entry) & ~(-1 << slotBits);
    }

    private int lastIn(int line) {
        return BucketLine.taken(longs, placeOf(line)) - 1;
    }

    /** Returns the place of the first line, from {@code first} on, that is not full. */
    private long firstWithRoom(int first) {
        int line = first;
        while (BucketLine.allIfFull(longs, placeOf(line)) != 0) {
            line = after(line);
        }
        return placeOf(line);
    }

    private int entryFor(int hash, int slot) {
        return BucketLine.TAKEN | hash << slotBits | slot;
    }

    private long placeOf(int line) {
        return longs.place((long) line * BucketLine.BYTES);
    }

    /**
     * Returns the line at which a key's probe starts. The hash's high bits pick it, which leaves the low bits to tell apart the keys
     * within a line.
     */
    private int home(int hash) {
        return (int) ((Integer.toUnsignedLong(hash) * lines) >>> Integer.SIZE);
    }

    private int after(int line) {
        return line + 1 == lines ? 0 : line + 1;
    }

    private static long startOf(int line) {
        return (long) line * LONGS;
    }

    private static int hash(long key) {
        return (int) Keys.mix(key);
    }
}
