package dev.windlass.engine.state;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.engine.page.PagePool;
import java.util.Arrays;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * The hash index of a table's keys.
 *
 * <p>It grows without a pause. Once its {@link Buckets} are nearly full, each new row also copies a few old rows into
 * larger buckets, which take over when they have all rows. Partitions start at different sizes, so that they do not all
 * hold two sets of buckets at the same time.
 */
final class KeyIndex implements RowIndex {
    private static final int MIN_BUCKETS = 64;
    private static final int MAX_BUCKETS = 1 << 30;
    private static final double GROWTH = 1.4;
    private static final double LOAD_TO_GROW = 0.83;
    private static final double MAX_LOAD = 0.85;

    static final int MAX_ROWS = rowsAt(LOAD_TO_GROW, MAX_BUCKETS);

    /** The index does one step of growing each time that this many rows have been added. */
    private static final int ROWS_PER_STEP = 64;

    private final PagePool pool;
    private final PagedRows rows;
    private final Lock withoutQueries;

    private final Vacancies vacancies;

    /** Is held for writing while entries move within the index. A query that fails to find a key meanwhile looks again. */
    private final StampedLock moving = new StampedLock();

    private Buckets buckets;
    private @Nullable Buckets larger;
    private int nextStepAt;

    KeyIndex(PagePool pool, PagedRows rows, int partition, Lock withoutQueries) {
        this(pool, rows, partition, withoutQueries, new Vacancies(rows, null));
    }

    KeyIndex(PagePool pool, PagedRows rows, int partition, Lock withoutQueries, Vacancies vacancies) {
        this.vacancies = vacancies;
        this.withoutQueries = withoutQueries;
        this.pool = pool;
        this.rows = rows;
        int stagger = Keys.partitionOf(partition, (int) (MIN_BUCKETS * (GROWTH - 1)));
        this.buckets = new Buckets(pool, rows, MIN_BUCKETS + stagger);
    }

    @Override
    public int find(long key, byte[] bytes, int offset, int length, int end, Vacancies.View vacant) {
        if (end == 0 || rows.size() == 0) {
            return KeyedRows.ABSENT;
        }
        long stamp = moving.tryOptimisticRead();
        int found = buckets.probe(key, bytes, offset, length, end, vacant);
        if (found < 0 && !moving.validate(stamp)) {
            stamp = moving.readLock();
            try {
                found = buckets.probe(key, bytes, offset, length, end, vacant);
            } finally {
                moving.unlockRead(stamp);
            }
        }
        return Math.max(KeyedRows.ABSENT, found);
    }

    /** Gives a vacant row a new key, which must have as many bytes as the old one, and updates the index. */
    void replaceKey(int slot, long key, byte[] bytes, int offset, int length) {
        long stamp = moving.writeLock();
        try {
            buckets.leave(slot);
            if (larger != null) {
                larger.leave(slot);
            }
            rows.replaceKey(slot, key, bytes, offset, length);
            buckets.enterAgain(slot);
            if (larger != null) {
                larger.enterAgain(slot);
            }
        } finally {
            moving.unlockWrite(stamp);
        }
    }

    @Override
    public void guessSlots(long[] keys, int count) {
        buckets.guessSlots(keys, count);
    }

    @Override
    public int insert(long key, byte[] bytes, int offset, int length) {
        buckets.reserve();
        int found = buckets.probe(key, bytes, offset, length, Integer.MAX_VALUE, vacancies.now());
        if (found >= 0) {
            return found;
        }
        int slot = rows.add(key, bytes, offset, length);
        buckets.addAt(~found, key);
        if (slot >= nextStepAt) {
            catchUp();
        }
        return slot;
    }

    @Override
    public int[] insertKeysOf(Rows source) {
        return slotsOf(source, this::insert);
    }

    /** Finds or creates the slot for a key that the quick lookup has missed. */
    interface Placing {
        int slotOf(long key, byte[] bytes, int offset, int length);
    }

    /**
     * Returns the slot of each row's key. Most are found by a quick lookup in bulk. The others are passed to {@code placing}, one by
     * one and in order.
     */
    int[] slotsOf(Rows source, Placing placing) {
        int[] slots = new int[source.size()];
        int[] missed = new int[Math.min(Buckets.PREFETCH_ROWS, slots.length)];
        long[] scratch = new long[missed.length];
        // A guessed slot must point at an existing row, so in an empty table the first row is placed by itself.
        int first = rows.size() == 0 ? Math.min(1, slots.length) : 0;
        placeEach(source, missed, first, slots, placing);
        for (int from = first; from < slots.length; from += Buckets.PREFETCH_ROWS) {
            int to = Math.min(from + Buckets.PREFETCH_ROWS, slots.length);
            buckets.guessSlots(source, from, to, slots, scratch);
            int count = rows.listWithOtherKeys(source, from, to, slots, missed, scratch);
            if (vacancies.now().count() > 0) {
                count = listAlsoVacant(from, to, slots, missed, count);
            }
            placeEach(source, missed, count, slots, placing);
        }
        return slots;
    }

    @Override
    public void expect(int size) {
        int count = (int) (size / LOAD_TO_GROW);
        if (count > buckets.count()) {
            Buckets small = buckets;
            buckets = new Buckets(pool, rows, count);
            small.close();
        }
    }

    @Override
    public void build() {
        if (rows.size() >= rowsAt(LOAD_TO_GROW, buckets.count())) {
            switchTo(largerFor(rows.size()));
        }
        buckets.addSorted(rows.size());
        catchUp();
    }

    @Override
    public void truncate(int newSize) {
        buckets.truncate(newSize);
        if (larger != null) {
            larger.truncate(newSize);
        }
        rows.truncate(newSize);
    }

    @Override
    public void close() {
        buckets.close();
        if (larger != null) {
            larger.close();
        }
    }

    /**
     * Merges the rows of a range whose slots are vacant into the sorted list {@code listed}, which has {@code count} rows so far.
     * Returns its new length.
     */
    private int listAlsoVacant(int from, int to, int[] slots, int[] listed, int count) {
        int[] others = Arrays.copyOf(listed, count);
        int length = 0;
        for (int row = from, next = 0; row < to; row++) {
            boolean isListed = next < count && others[next] == row;
            next += isListed ? 1 : 0;
            if (isListed || vacancies.now().has(slots[row])) {
                listed[length++] = row;
            }
        }
        return length;
    }

    private static void placeEach(Rows source, int[] listed, int count, int[] slots, Placing placing) {
        for (int index = 0; index < count; index++) {
            int row = listed[index];
            slots[row] = placing.slotOf(
                    source.get(row, 0), source.bytes(), source.bytesOffset(row), source.bytesLength(row));
        }
    }

    /**
     * Indexes the rows that were added. It also advances the move to larger buckets far enough that the move ends before the current
     * ones are full.
     */
    @Override
    public void catchUp() {
        int size = rows.size();
        if (size >= rowsAt(LOAD_TO_GROW, buckets.count())) {
            Buckets next = largerFor(size);
            int room = rowsAt(MAX_LOAD, buckets.count()) - size;
            long added = Math.max(ROWS_PER_STEP, size - buckets.indexed());
            next.addUpTo(room <= added ? size : (int) (next.indexed() + (size - next.indexed()) * added / room));
            if (next.indexed() == size) {
                switchTo(next);
            }
        }
        buckets.addUpTo(size);
        nextStepAt = Math.max(rowsAt(LOAD_TO_GROW, buckets.count()), larger == null ? 0 : size + ROWS_PER_STEP - 1);
    }

    private void switchTo(Buckets next) {
        Buckets outgrown = buckets;
        withoutQueries.lock();
        try {
            buckets = next;
        } finally {
            withoutQueries.unlock();
        }
        larger = null;
        outgrown.close();
    }

    private Buckets largerFor(int size) {
        if (larger != null && size < rowsAt(LOAD_TO_GROW, larger.count())) {
            return larger;
        }
        int count = buckets.count();
        while (size >= rowsAt(LOAD_TO_GROW, count)) {
            if (count == MAX_BUCKETS) {
                throw new IllegalStateException("One partition holds at most " + rowsAt(LOAD_TO_GROW, count) + " keys");
            }
            count = (int) Math.min(count * GROWTH, MAX_BUCKETS);
        }
        Buckets tooSmall = larger;
        Buckets next = new Buckets(pool, rows, count);
        larger = next;
        if (tooSmall != null) {
            tooSmall.close();
        }
        return next;
    }

    private static int rowsAt(double load, int bucketCount) {
        return (int) (load * bucketCount);
    }
}
