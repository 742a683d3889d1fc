package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;

/**
 * Finds one partition's roots by size, without a scan of its accounts. Each size has a linked list of the roots that
 * reached it. An entry goes stale when its root grows or is attached, which a reader sees in the {@link Forest}.
 */
public final class SizeIndex {
    /**
     * A row for each size of ring: the size, how many roots have it now, and the head of its {@link SizeList}. Rows without a root
     * are removed now and then, since a growing ring has a new size in every pass.
     */
    public static final TableSpec SIZES = new TableSpec("sizes", 3).withRemoval();

    /**
     * The entries of all sizes' lists. A row has a root's slot packed with the previous entry of the same size, how
     * much the root had grown in the entry's window, and the size.
     */
    public static final ArchiveSpec ENTRIES = new ArchiveSpec("size-entries", 3);

    public static final int ROOTS = 1;
    public static final int HEAD = 2;

    private SizeIndex() {}

    public static long countRoots(TableView sizes) {
        long roots = 0;
        for (int slot = 0; slot < sizes.size(); slot++) {
            roots += sizes.get(slot, ROOTS);
        }
        return roots;
    }

    /** Returns the sum of the sizes of a partition's roots, less the number of its accounts. Over all partitions that is 0. */
    public static long surplusIn(ForestPhase forest) {
        TableView sizes = forest.table(SIZES);
        long members = 0;
        for (int slot = 0; slot < sizes.size(); slot++) {
            members += sizes.get(slot, 0) * sizes.get(slot, ROOTS);
        }
        return members - Nodes.countAccounts(forest.table(Forest.ACCOUNTS));
    }

    public static boolean isCurrent(TableView accounts, ArchiveView entries, int entry) {
        int root = rootOf(entries, entry);
        return Forest.isRoot(accounts, root) && Forest.size(accounts, root) == entries.get(entry, 2);
    }

    public static int rootOf(ArchiveView entries, int entry) {
        return (int) Forest.number(entries.get(entry, 0));
    }
}
