package dev.windlass.components.contraction.heights;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Table;
import dev.windlass.components.contraction.store.HeightParts;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One partition's table of heights. An account's row has a {@link Tree}, a level in that tree, and the address of its <em>down</em>:
 * the neighbour that is one link nearer to the tree's <em>anchor</em>. The anchor has the level 0, and is its own down. An instance
 * is valid for one call of a loop.
 *
 * <p><b>The invariant.</b> In a ring's valid {@link Trees}, each account but the anchor has a binding link to its down, which is
 * strictly lower. An account's height only ever falls, until it leaves the ring. So writers need no locks and no fresh knowledge:
 * the lowest offer wins. New links cannot break this, so ordinary windows never touch the table.
 *
 * <p>The rows of a large tree hold a small <em>code</em> in place of the tree's id. That lets a row fit 8 bytes, and lets the whole
 * tree be dropped by clearing its code.
 */
public final class Heights {
    static final int LEVEL_BITS = 20;
    static final long LEVELS = 1L << LEVEL_BITS;

    /** The distance between a flood's levels. The levels in between stay free for paths that searches store later. */
    static final long GAP = 64;

    private static final int TREE = HeightParts.TREE;
    private static final int PLACE = HeightParts.PLACE;
    private static final int USERS = 2;

    /**
     * Only trees of at least this {@linkplain Tree#sizeClass size class} get a code, a small number that stands for the
     * tree in its accounts' rows. The lowest codes are kept for the largest classes, so that a huge tree always finds a
     * free one.
     */
    private static final int LEAST_CODED_CLASS = 13;

    private static final int LARGEST_CLASS = 35;
    private static final int CODES_PER_CLASS = 16;

    /** Looking up one key in the sparse table takes about as long as scanning this many of its rows. */
    private static final int ROWS_READ_PER_FIND = 16;

    private final int partition;
    private final Table rows;
    private final Table sparse;
    private final Table codes;
    private long lastTree = Tree.NONE;
    private long lastCode;
    private long countedTree = Tree.NONE;
    private long counted;

    // The last slot that was looked up among the sparse rows, and its row. Callers mostly ask about one slot several
    // times in a row.
    private int foundSlot = -1;
    private int foundRow;

    Heights(LoopPhase phase, int partition) {
        this.partition = partition;
        rows = phase.table(HeightParts.ROWS);
        sparse = phase.table(HeightParts.SPARSE_ROWS);
        codes = phase.table(HeightParts.CODES);
    }

    /**
     * Erases a range of rows in the tables of a forest that is built anew. Its next trees may then have the ids of earlier ones. A row
     * with a code can stay, since {@link #dropAll} clears the code.
     */
    public static void reset(LoopPhase phase, int from, int to) {
        for (Table table : List.of(phase.table(HeightParts.ROWS), phase.table(HeightParts.SPARSE_ROWS))) {
            for (int row = from; row < Math.min(to, table.size()); row++) {
                if (table.get(row, TREE) != Tree.NONE && !isCode(table.get(row, TREE))) {
                    table.setPair(row, TREE, Tree.NONE, 0);
                }
            }
        }
        new Plantings(phase).reset(from, to);
    }

    /** Forgets all trees of a forest that is built anew, once all its rows have been {@linkplain #reset reset}. */
    public static void dropAll(LoopPhase phase) {
        Table codes = phase.table(HeightParts.CODES);
        for (int code = 0; code < codes.size(); code++) {
            codes.set(code, TREE, Tree.NONE);
        }
        Flood.dropAll(phase);
        HeightKeeper.dropUnsent(phase);
    }

    /** Erases the heights of the given accounts, which leave their rings. */
    public static void clear(LoopPhase phase, int partition, IntStream slots) {
        slots.forEach(new Heights(phase, partition)::clear);
    }

    long treeOf(int slot) {
        long stored = get(slot, TREE);
        return isCode(stored) ? codes.get((int) stored, TREE) : stored;
    }

    /** Returns an account's level in its tree. The result is meaningless if the account has no tree. */
    long levelOf(int slot) {
        return get(slot, PLACE) >>> HeightParts.ADDRESS_BITS;
    }

    long downOf(int slot) {
        return HeightParts.lengthen(get(slot, PLACE));
    }

    long heightIn(Trees trees, int slot) {
        return trees.heightOf(treeOf(slot), levelOf(slot));
    }

    boolean isAnchorOf(long tree, int slot) {
        return tree != Tree.NONE && treeOf(slot) == tree && levelOf(slot) == 0;
    }

    /** Gives an account a height, unless it is already in a stronger tree or lower in the same tree. Tells whether the row was set. */
    boolean lower(int slot, long tree, long level, long down) {
        if ((level == 0) != (down == Keys.address(partition, slot)) || level < 0 || level >= LEVELS) {
            throw new IllegalArgumentException("The account in slot " + slot + " cannot have the level " + level);
        }
        long before = treeOf(slot);
        if (before > tree || (before == tree && levelOf(slot) < level)) {
            return false;
        }
        long stored = get(slot, TREE);
        if (before != tree) {
            count(stored, -1);
            stored = codeOf(tree);
            count(stored, 1);
        }
        set(slot, stored, level << HeightParts.ADDRESS_BITS | HeightParts.shorten(down));
        return true;
    }

    void clear(int slot) {
        if (get(slot, TREE) != Tree.NONE) {
            count(get(slot, TREE), -1);
            set(slot, Tree.NONE, 0);
        }
    }

    /**
     * Counts this partition's accounts in a tree, or returns 0 for a tree without a code. The count is cached, and so may miss later
     * changes.
     */
    long accountsIn(long tree) {
        if (Tree.sizeClass(tree) < LEAST_CODED_CLASS) {
            return 0;
        }
        if (tree != countedTree) {
            countedTree = tree;
            counted = 0;
            for (int code = firstCodeOf(tree); code < codes.size(); code++) {
                counted += codes.get(code, TREE) == tree ? codes.get(code, USERS) : 0;
            }
        }
        return counted;
    }

    /** Returns the number of rows in the dense table, which has one for each slot below that number, with or without a height. */
    int size() {
        return rows.size();
    }

    int sparseRows() {
        return sparse.size();
    }

    /**
     * Extends the dense table to {@code size} slots, and copies in their heights from the sparse table, whose rows for them are
     * never read again.
     */
    void growTo(int size) {
        int from = rows.size();
        if (size <= from) {
            return;
        }
        IntStream.range(from, size).forEach(rows::insert);
        IntStream candidates = (long) (size - from) * ROWS_READ_PER_FIND < sparse.size()
                ? IntStream.range(from, size).map(sparse::find).filter(row -> row != KeyedRows.ABSENT)
                : IntStream.range(0, sparse.size());
        candidates.forEach(row -> {
            long slot = sparse.get(row, 0);
            if (slot >= from && slot < size && sparse.get(row, TREE) != Tree.NONE) {
                set((int) slot, sparse.get(row, TREE), sparse.get(row, PLACE));
            }
        });
    }

    private long get(int slot, int field) {
        if (slot < rows.size()) {
            return rows.get(slot, field);
        }
        if (slot != foundSlot) {
            foundSlot = slot;
            foundRow = sparse.size() == 0 ? KeyedRows.ABSENT : sparse.find(slot);
        }
        return foundRow == KeyedRows.ABSENT ? 0 : sparse.get(foundRow, field);
    }

    private void set(int slot, long tree, long place) {
        if (slot < rows.size()) {
            rows.setPair(slot, TREE, tree, place);
        } else {
            foundSlot = slot;
            foundRow = sparse.insert(slot);
            sparse.setPair(foundRow, TREE, tree, place);
        }
    }

    private static boolean isCode(long stored) {
        return stored != Tree.NONE && stored < 1 << HeightParts.CODE_BITS;
    }

    private void count(long stored, long change) {
        if (isCode(stored)) {
            codes.set((int) stored, USERS, codes.get((int) stored, USERS) + change);
        }
    }

    /** Returns the value that stands for a tree in its accounts' rows: its code, or its id if it is small or no code is free. */
    private long codeOf(long tree) {
        if (Tree.sizeClass(tree) < LEAST_CODED_CLASS) {
            return tree;
        }
        if (tree != lastTree) {
            lastTree = tree;
            lastCode = findCode(tree);
        }
        return lastCode;
    }

    private static int firstCodeOf(long tree) {
        return 1 + Math.max(0, LARGEST_CLASS - Tree.sizeClass(tree)) * CODES_PER_CLASS;
    }

    private long findCode(long tree) {
        int first = firstCodeOf(tree);
        int free = Math.max(first, codes.size());
        for (int code = codes.size() - 1; code >= first; code--) {
            if (codes.get(code, TREE) == tree) {
                return code;
            }
            free = codes.get(code, USERS) == 0 ? code : free;
        }
        if (!isCode(free)) {
            return tree;
        }
        while (codes.size() <= free) {
            codes.insert(codes.size());
        }
        codes.set(free, TREE, tree);
        return free;
    }
}
