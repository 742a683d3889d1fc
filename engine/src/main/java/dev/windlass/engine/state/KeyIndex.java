package dev.windlass.engine.state;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.engine.page.PagePool;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * The hash index of a table's keys.
 *
 * <p>It grows without a pause. Once its {@link Buckets} are nearly full, each new row also enters a few old ones in larger
 * buckets, which take over when they have all. Partitions start at different sizes, so that they do not all hold two sets
 * of buckets at the same time.
 */
final class KeyIndex implements RowIndex {
    private static final int MIN_BUCKETS = 64;
    private static final int MAX_BUCKETS = 1 << 30;
    private static final double GROWTH = 1.4;
    private static final double LOAD_TO_GROW = 0.83;
    private static final double MAX_LOAD = 0.85;

    static final int MAX_ROWS = rowsAt(LOAD_TO_GROW, MAX_BUCKETS);

    /** Growing goes on each time that this many rows have been added. */
    private static final int ROWS_PER_STEP = 64;

    private final PagePool pool;
    private final PagedRows rows;
    private final Lock withoutQueries;

    private Buckets buckets;
    private @Nullable Buckets larger;
    private int nextStepAt;

    KeyIndex(PagePool pool, PagedRows rows, int partition, Lock withoutQueries) {
        this.withoutQueries = withoutQueries;
        this.pool = pool;
        this.rows = rows;
        int stagger = Keys.partitionOf(partition, (int) (MIN_BUCKETS * (GROWTH - 1)));
        this.buckets = new Buckets(pool, rows, MIN_BUCKETS + stagger);
    }

    @Override
    public int find(long key, byte[] bytes, int offset, int length, int end) {
        return end == 0 || rows.size() == 0
                ? KeyedRows.ABSENT
                : Math.max(KeyedRows.ABSENT, buckets.probe(key, bytes, offset, length, end));
    }

    @Override
    public int insert(long key, byte[] bytes, int offset, int length) {
        buckets.reserve();
        int found = buckets.probe(key, bytes, offset, length, Integer.MAX_VALUE);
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

    /** Most keys are where the buckets guess. Only the others are probed for, one by one. */
    @Override
    public int[] insertKeysOf(Rows source) {
        int[] slots = new int[source.size()];
        int[] missed = new int[Math.min(Buckets.PREFETCH_ROWS, slots.length)];
        long[] scratch = new long[missed.length];
        // A guess needs a row to point at.
        int first = rows.size() == 0 ? Math.min(1, slots.length) : 0;
        insertEach(source, missed, first, slots);
        for (int from = first; from < slots.length; from += Buckets.PREFETCH_ROWS) {
            int to = Math.min(from + Buckets.PREFETCH_ROWS, slots.length);
            buckets.guessSlots(source, from, to, slots, scratch);
            insertEach(source, missed, rows.listWithOtherKeys(source, from, to, slots, missed, scratch), slots);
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

    private void insertEach(Rows source, int[] listed, int count, int[] slots) {
        for (int index = 0; index < count; index++) {
            int row = listed[index];
            slots[row] = insert(source.get(row, 0), source.bytes(), source.bytesOffset(row), source.bytesLength(row));
        }
    }

    /** It also takes the growth as far as that must be by now to end before the buckets are full. */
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
