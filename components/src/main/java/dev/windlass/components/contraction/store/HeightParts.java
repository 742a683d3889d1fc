package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Where each {@link Generation} keeps its heights. The package {@code heights} says what they mean. All start empty. */
public final class HeightParts {
    public static final int CODE_BITS = 10;
    public static final int SLOT_BITS = 28;
    public static final int ADDRESS_BITS = Short.SIZE + SLOT_BITS;

    // The fields of the rows.
    public static final int TREE = 1;
    public static final int PLACE = 2;

    /** By slot: a tree, its code or 0, and then the level above the {@linkplain #shorten short address} of the down. */
    public static final TableSpec ROWS = new TableSpec("heights", 3)
            .startingEmpty()
            .packedBy(HeightPacking::new)
            .numbered();

    /** The same for the slots beyond those, as far as they have a height. So a few small trees, or a cluster that is short of memory, need no row for every account. */
    public static final TableSpec SPARSE_ROWS = new TableSpec("sparse-heights", 3).startingEmpty();

    /** By code: its tree, and how many rows have it. A code is free again once none has. Code 0 is not used. */
    public static final TableSpec CODES = new TableSpec("tree-codes", 3).startingEmpty();

    /** By a root's node: the trees that count in its ring. */
    public static final TableSpec PLANTINGS = new TableSpec("plantings", 7).startingEmpty();

    /** The turns that floods have left. A small ring does not wait behind a giant. The third has the second's next turns, in the link store's order. */
    public static final List<ArchiveSpec> FLOOD_QUEUES = List.of(
            new ArchiveSpec("flood-of-small-rings", 8),
            new ArchiveSpec("flood-of-large-rings", 8),
            new ArchiveSpec("sorted-flood", 8));

    /** By the number of such a queue, how many of its turns have been taken. */
    public static final TableSpec FLOOD_TAKEN = new TableSpec("flood-taken", 2).startingEmpty();

    /** The news for roots that the finish of a pass could not send or act on. The next pass sends it. */
    public static final ArchiveSpec UNSENT_NEWS = new ArchiveSpec("unsent-tree-news", 5);

    static final List<TableSpec> TABLES = List.of(ROWS, SPARSE_ROWS, CODES, PLANTINGS, FLOOD_TAKEN);
    static final List<ArchiveSpec> ARCHIVES =
            Stream.concat(FLOOD_QUEUES.stream(), Stream.of(UNSENT_NEWS)).toList();

    private HeightParts() {}

    /** Returns the account that is down from one, if it has a row. That row's tree may count no more. */
    public static OptionalLong downOf(PartitionView state, int slot) {
        TableView dense = state.table(ROWS);
        TableView rows = slot < dense.size() ? dense : state.table(SPARSE_ROWS);
        int row = slot < dense.size() ? slot : rows.find(slot);
        return row != KeyedRows.ABSENT && rows.get(row, TREE) != 0
                ? OptionalLong.of(lengthen(rows.get(row, PLACE)))
                : OptionalLong.empty();
    }

    /** Returns an account's address in {@link #ADDRESS_BITS}. */
    public static long shorten(long account) {
        return (long) Keys.addressPartition(account) << SLOT_BITS | Keys.addressIndex(account);
    }

    public static long lengthen(long packed) {
        return Keys.address(Short.toUnsignedInt((short) (packed >>> SLOT_BITS)), (int) packed & ((1 << SLOT_BITS) - 1));
    }
}
