package dev.windlass.components.contraction;

import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.RowSearch;
import java.util.List;

/**
 * The accounts that later windows which share this pass will bring to one partition, or bring back after a retraction.
 * None may be in the forest before its window. But nodes are numbered in the order in which they are added, so each
 * one's future address can be worked out at once.
 */
final class Newcomers {
    private static final int WINDOW = 1;
    private static final int NODE = 2;

    /**
     * The expected accounts by id, in the order of their windows. The unseen ones need a slot. The returning ones have
     * a slot but are gone, and need an extra node.
     */
    private final KeyedRows unseen;

    private final KeyedRows returning;
    private int unseenAdded;
    private int returningAdded;

    Newcomers(LoopContext context) {
        unseen = context.keyedRows("unseen-accounts", NODE + 1);
        returning = context.keyedRows("returning-accounts", NODE + 1);
    }

    /**
     * Returns the node that an id without a node will get in {@code window}. Call it for the windows in order, and only
     * after the pass's own window has added its accounts.
     */
    int expect(TableView accounts, Rows ids, int row, boolean hasSlot, long window) {
        KeyedRows list = hasSlot ? returning : unseen;
        int known = list.size();
        int place = list.insertKeyOf(ids, row);
        if (place == known) {
            list.set(place, WINDOW, window);
            list.set(place, NODE, (long) (hasSlot ? Nodes.nextExtra(accounts) : accounts.size()) + place);
        }
        return (int) list.get(place, NODE);
    }

    /** Returns the node that an id will get, or {@link KeyedRows#ABSENT}. */
    int find(Rows ids, int row) {
        for (KeyedRows list : List.of(unseen, returning)) {
            int place = list.find(ids.get(row, 0), ids.bytes(), ids.bytesOffset(row), ids.bytesLength(row));
            if (place != KeyedRows.ABSENT) {
                return (int) list.get(place, NODE);
            }
        }
        return KeyedRows.ABSENT;
    }

    boolean has(int node) {
        KeyedRows list = listOf(node);
        return list.size() > 0 && node >= list.get(0, NODE);
    }

    KeyedRows listOf(int node) {
        return Nodes.isExtra(node) ? returning : unseen;
    }

    /** Returns the row that has an expected account's id, in the {@linkplain #listOf list} for its node. */
    int placeOf(int node) {
        return node - (int) listOf(node).get(0, NODE);
    }

    long windowOf(int node) {
        return listOf(node).get(placeOf(node), WINDOW);
    }

    /** Adds the accounts that are expected in {@code window} to the forest, and returns how many those are. */
    int arrive(Finish finish, long window) {
        int before = unseenAdded + returningAdded;
        unseenAdded = add(finish, unseen, unseenAdded, window);
        returningAdded = add(finish, returning, returningAdded, window);
        return unseenAdded + returningAdded - before;
    }

    private static int add(Finish finish, KeyedRows list, int from, long window) {
        int to = RowSearch.firstMatch(from, list.size(), row -> list.get(row, WINDOW) > window);
        if (to > from) {
            Rows ids = new Rows(list.width());
            ids.addRange(list.rows(), from, to);
            Table accounts = finish.table(Forest.ACCOUNTS);
            int[] slots = accounts.insertKeysOf(ids);
            for (int row = 0; row < slots.length; row++) {
                if (Nodes.of(accounts, slots[row]) != ids.get(row, NODE)) {
                    throw new IllegalStateException(
                            "The forest has gained nodes since window " + window + " was looked up");
                }
            }
        }
        return to;
    }
}
