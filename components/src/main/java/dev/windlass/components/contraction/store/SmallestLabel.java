package dev.windlass.components.contraction.store;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.components.link.AccountId;
import java.util.Arrays;

/** Keeps the smallest of some {@linkplain AccountId ids}, without creating an object for each. */
final class SmallestLabel {
    private static final int NONE = -1;

    private long key;

    /** The length of the smallest id's text. It is 0 for an integer, and {@link #NONE} before the first id. */
    private int length = NONE;

    private byte[] text = new byte[AccountId.MAX_BYTES];
    private byte[] candidate = new byte[AccountId.MAX_BYTES];

    void clear() {
        length = NONE;
    }

    long key() {
        return key;
    }

    boolean isText() {
        return length > 0;
    }

    /** Offers an integer id, and tells whether it is the smallest so far. */
    boolean consider(long integer) {
        boolean isSmallest = length != 0 || integer < key;
        key = isSmallest ? integer : key;
        length = 0;
        return isSmallest;
    }

    /** Offers the id that a row holds in one of its fields and its bytes, and tells whether it is the smallest so far. */
    boolean consider(RowView rows, int row, int field) {
        int otherLength = rows.bytesLength(row);
        if (otherLength == 0) {
            return consider(rows.get(row, field));
        }
        rows.copyBytes(row, candidate, 0);
        if (length != NONE && Arrays.compareUnsigned(candidate, 0, otherLength, text, 0, length) >= 0) {
            return false;
        }
        byte[] larger = text;
        text = candidate;
        candidate = larger;
        length = otherLength;
        key = rows.get(row, field);
        return true;
    }

    void appendTextTo(Rows out) {
        out.appendBytes(text, 0, length);
    }

    /** Stores the label's text in a table of texts, unless it is there already, and returns its slot. */
    int insertInto(Table texts) {
        int slot = texts.reuse(key, text, 0, length);
        return slot == KeyedRows.ABSENT ? texts.insert(key, text, 0, length) : slot;
    }
}
