package dev.windlass.components.common;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Rows;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import java.util.function.IntPredicate;

/** How a job's accounts lead to their components: each points towards a root, which knows the size and the label. */
public interface AccountLayout {
    /** The texts of labels, which do not fit in a field. A root whose label is a text stores that text's slot in this table. */
    TableSpec LABEL_TEXTS = new TableSpec("label-texts", 1).withRemoval();

    /** Returns the table that has a row for each account, keyed by its id. */
    TableSpec table();

    /**
     * Returns the row at which an account's path to its root starts, or {@link KeyedRows#ABSENT} if the account is gone or
     * {@code slot} is itself ABSENT.
     */
    default int nodeOf(TableView accounts, int slot) {
        return slot;
    }

    /** Returns a test of whether the account in a slot is full, that is, has had more neighbours than its cap allows. */
    default IntPredicate fullAccounts(PartitionView state) {
        return _ -> false;
    }

    /** Returns the address that an account points to, which for a root is its own. */
    long parent(TableView accounts, int partition, int slot);

    /** Returns the size of a root's component. */
    long size(TableView accounts, int slot);

    /** Adds a row whose key is the label of a root's component, and returns its number. */
    int addLabel(TableView accounts, TableView labelTexts, int slot, Rows out);

    /** Adds a row with the same key as a table's row, and returns its number. */
    static int addKey(TableView table, int slot, Rows out) {
        int row = out.add(table.get(slot, 0));
        out.appendBytesOf(table, slot);
        return row;
    }
}
