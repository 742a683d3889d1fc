package dev.windlass.components.contraction.store;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;

/**
 * Gathers changes to the {@link SizeIndex}, and writes them in the order of their sizes. That touches each common
 * size's row once, and makes its entries pack well.
 */
final class SizeIndexWriter {
    private static final int COMMON_SIZES = 32;

    /**
     * A size's list is searched for runs of stale entries, which readers can then skip, whenever about this many of its
     * entries have gone stale. With more, readers might get beyond where the last search stopped.
     */
    private static final int STALE_PER_SEARCH = SizeList.RANKED_ROOTS;

    /**
     * The most steps that a search for stale entries takes beyond those for the newly stale ones. It may come upon many
     * that went stale long ago, and must not hold up a small window.
     */
    private static final int MOST_EARLIER_STALE = 1 << 19;

    /** The rows of sizes that no root has are removed each time that this many sizes have been added. */
    private static final int SIZES_PER_SWEEP = 64;

    private static final byte[] NO_BYTES = {};

    private static final int ROOT = 0;
    private static final int GROWTH = 1;
    private static final int SIZE = 2;

    private final LoopPhase phase;
    private final Table sizes;
    private final Appender entries;
    private final int[] unlisted = new int[COMMON_SIZES];
    private final Rows listed = new Rows(SIZE + 1);

    /**
     * For each size whose list is to be searched for stale entries: its slot in {@link SizeIndex#SIZES}, and how many
     * roots it has lost.
     */
    private final Rows searched = new Rows(2);

    SizeIndexWriter(LoopPhase phase) {
        this.phase = phase;
        sizes = phase.table(SizeIndex.SIZES);
        entries = new Appender(phase, SizeIndex.ENTRIES);
    }

    /**
     * Subtracts one from the count of roots that have {@code size}. The root must have been listed by an earlier
     * writer.
     */
    void unlist(long size) {
        if (size < COMMON_SIZES) {
            unlisted[(int) size]++;
        } else {
            subtract(size, 1);
        }
    }

    void list(int root, long size, long growth) {
        listed.add(root, growth, size);
    }

    void flush() {
        for (int size = 1; size < COMMON_SIZES; size++) {
            if (unlisted[size] > 0) {
                subtract(size, unlisted[size]);
            }
        }
        int[] keys = new int[listed.size()];
        for (int row = 0; row < keys.length; row++) {
            keys[row] = (int) Math.min(listed.get(row, SIZE), COMMON_SIZES);
        }
        int[] order = CountingSort.order(keys, COMMON_SIZES + 1);
        entries.reserve(order.length);
        int sizesBefore = sizesInTable();
        for (int next = 0; next < order.length; ) {
            next = listRun(order, next);
        }
        entries.flush();
        for (int row = 0; row < searched.size(); row++) {
            noteGaps((int) searched.get(row, 0), searched.get(row, 1));
        }
        if (sizesInTable() / SIZES_PER_SWEEP > sizesBefore / SIZES_PER_SWEEP) {
            removeUnusedSizes();
        }
    }

    private int sizesInTable() {
        return sizes.size() - sizes.vacancies();
    }

    private void removeUnusedSizes() {
        for (int slot = 0; slot < sizes.size(); slot++) {
            if (sizes.get(slot, SizeIndex.ROOTS) == 0 && !sizes.isVacant(slot)) {
                sizes.remove(slot);
            }
        }
    }

    private void subtract(long size, int roots) {
        int slot = sizes.find(size);
        long left = (slot == KeyedRows.ABSENT ? 0 : sizes.get(slot, SizeIndex.ROOTS)) - roots;
        if (left < 0) {
            throw new IllegalStateException(
                    "A check has failed: more rings of size " + size + " have ended than there were");
        }
        sizes.set(slot, SizeIndex.ROOTS, left);
        // Decide by a hash whether to search the list, on average once for every STALE_PER_SEARCH roots that it loses.
        // An exact count would have to be stored.
        long draw = Math.floorMod(Keys.mix(Keys.mix(left) + sizes.get(slot, SizeIndex.HEAD)), STALE_PER_SEARCH);
        if (left > 0 && draw < roots) {
            searched.add(slot, roots);
        }
    }

    private void noteGaps(int slot, long unlistedRoots) {
        long head = SizeList.noteGaps(
                phase.table(Forest.ACCOUNTS),
                phase.archive(SizeIndex.ENTRIES),
                phase.archive(SizeList.GAPS),
                sizes.get(slot, SizeIndex.HEAD),
                unlistedRoots + MOST_EARLIER_STALE);
        sizes.set(slot, SizeIndex.HEAD, head);
    }

    /**
     * Adds entries for the roots from {@code start} on that have the same size, and returns the index of the first with
     * another size.
     */
    private int listRun(int[] order, int start) {
        long size = listed.get(order[start], SIZE);
        int found = sizes.reuse(size, NO_BYTES, 0, 0);
        int slot = found == KeyedRows.ABSENT ? sizes.insert(size) : found;
        long roots = sizes.get(slot, SizeIndex.ROOTS);
        long head = roots == 0 ? SizeList.head(Forest.NONE, Forest.NONE) : sizes.get(slot, SizeIndex.HEAD);
        int newest = SizeList.newestIn(head);
        int end = start;
        for (; end < order.length && listed.get(order[end], SIZE) == size; end++) {
            newest = entries.add(
                    Forest.pack(listed.get(order[end], ROOT), newest), listed.get(order[end], GROWTH), size);
        }
        sizes.setPair(slot, SizeIndex.ROOTS, roots + end - start, SizeList.head(newest, SizeList.gapIn(head)));
        return end;
    }
}
