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

/**
 * The tables and archives in which each {@link Generation} stores its heights. The package {@code heights} explains those. All start
 * empty.
 */
public final class HeightParts {
    public static final int CODE_BITS = 10;
    public static final int SLOT_BITS = 28;
    public static final int ADDRESS_BITS = Short.SIZE + SLOT_BITS;

    // The fields of ROWS and SPARSE_ROWS, after the slot: the account's tree, and its level packed with its next lower
    // neighbour.
    public static final int TREE = 1;
    public static final int PLACE = 2;

    /**
     * The dense table of heights, with a row for each slot. {@link #TREE} is the account's tree or that tree's code, or 0 for none.
     * {@link #PLACE} has its level in the high bits, and the {@linkplain #shorten short address} of the next lower account in the
     * low bits.
     */
    public static final TableSpec ROWS = new TableSpec("heights", 3)
            .startingEmpty()
            .packedBy(HeightPacking::new)
            .numbered();

    /**
     * Rows like {@link #ROWS} for the slots beyond the end of that table, but only for accounts that have a height. So a few small
     * trees, or a cluster that is short of memory, need no row for every account.
     */
    public static final TableSpec SPARSE_ROWS = new TableSpec("sparse-heights", 3).startingEmpty();

    /**
     * Maps each code, a small number that stands for a large tree, to that tree and to how many rows use it. A code without users is
     * free. Code 0 is not used.
     */
    public static final TableSpec CODES = new TableSpec("tree-codes", 3).startingEmpty();

    /** Maps a root's node to the trees of heights that are valid in its ring, and their anchors. */
    public static final TableSpec PLANTINGS = new TableSpec("plantings", 7).startingEmpty();

    /**
     * The queues of accounts whose links the flood has yet to read. Small and large rings have one each, so that a small ring does
     * not wait behind a huge one. The third holds the large rings' next accounts, sorted into the link store's order. The fourth
     * holds the first accounts of a large ring's tree, which go before those of other large rings.
     */
    public static final List<ArchiveSpec> FLOOD_QUEUES = List.of(
            new ArchiveSpec("flood-of-small-rings", 8),
            new ArchiveSpec("flood-of-large-rings", 8),
            new ArchiveSpec("sorted-flood", 8),
            new ArchiveSpec("flood-of-young-trees", 8));

    /** Maps the index of each of the {@link #FLOOD_QUEUES} to how many of its rows are done. */
    public static final TableSpec FLOOD_TAKEN = new TableSpec("flood-taken", 2).startingEmpty();

    /**
     * Messages to roots about their trees of heights that were still unsent when a pass ended. The next pass sends
     * them.
     */
    public static final ArchiveSpec UNSENT_NEWS = new ArchiveSpec("unsent-tree-news", 5);

    /**
     * For each tree of heights, how many links deep its flood has gone, if that is far more than a well connected ring would need.
     * It is only a hint, which makes removals there use detours.
     */
    public static final TableSpec FLOOD_DEPTHS = new TableSpec("flood-depths", 2).startingEmpty();

    static final List<TableSpec> TABLES = List.of(ROWS, SPARSE_ROWS, CODES, PLANTINGS, FLOOD_TAKEN, FLOOD_DEPTHS);
    static final List<ArchiveSpec> ARCHIVES =
            Stream.concat(FLOOD_QUEUES.stream(), Stream.of(UNSENT_NEWS)).toList();

    private HeightParts() {}

    /** Returns the address of an account's next lower neighbour, if the account has a height. That height's tree may no longer be valid. */
    public static OptionalLong downOf(PartitionView state, int slot) {
        TableView dense = state.table(ROWS);
        TableView rows = slot < dense.size() ? dense : state.table(SPARSE_ROWS);
        int row = slot < dense.size() ? slot : rows.find(slot);
        return row != KeyedRows.ABSENT && rows.get(row, TREE) != 0
                ? OptionalLong.of(lengthen(rows.get(row, PLACE)))
                : OptionalLong.empty();
    }

    /** Packs an account's address into {@link #ADDRESS_BITS} bits. */
    public static long shorten(long account) {
        return (long) Keys.addressPartition(account) << SLOT_BITS | Keys.addressIndex(account);
    }

    public static long lengthen(long packed) {
        return Keys.address(Short.toUnsignedInt((short) (packed >>> SLOT_BITS)), (int) packed & ((1 << SLOT_BITS) - 1));
    }
}
