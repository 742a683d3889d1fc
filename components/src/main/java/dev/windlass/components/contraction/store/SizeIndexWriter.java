package dev.windlass.components.contraction.store;

import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;

/** Gathers changes to the {@link SizeIndex}, and makes them by size. That touches each common size's row once, and its entries pack well. */
final class SizeIndexWriter {
    private static final int COMMON_SIZES = 32;

    private static final int ROOT = 0;
    private static final int GROWTH = 1;
    private static final int SIZE = 2;

    private final Table sizes;
    private final Appender entries;
    private final int[] unlisted = new int[COMMON_SIZES];
    private final Rows listed = new Rows(SIZE + 1);

    SizeIndexWriter(LoopPhase phase) {
        sizes = phase.table(SizeIndex.SIZES);
        entries = new Appender(phase, SizeIndex.ENTRIES);
    }

    /** Takes a root that an earlier writer listed out of the count for its size. */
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
        for (int next = 0; next < order.length; ) {
            next = listRun(order, next);
        }
        entries.flush();
    }

    private void subtract(long size, int roots) {
        int slot = sizes.find(size);
        sizes.set(slot, SizeIndex.ROOTS, sizes.get(slot, SizeIndex.ROOTS) - roots);
    }

    /** Lists the next roots as far as they have the same size, and returns where that ends. */
    private int listRun(int[] order, int start) {
        long size = listed.get(order[start], SIZE);
        int slot = sizes.insert(size);
        long roots = sizes.get(slot, SizeIndex.ROOTS);
        int newest = roots == 0 ? Forest.NONE : (int) sizes.get(slot, SizeIndex.NEWEST);
        int end = start;
        for (; end < order.length && listed.get(order[end], SIZE) == size; end++) {
            newest = entries.add(
                    Forest.pack(listed.get(order[end], ROOT), newest), listed.get(order[end], GROWTH), size);
        }
        sizes.setPair(slot, SizeIndex.ROOTS, roots + end - start, newest);
        return end;
    }
}
