package dev.windlass.components.contraction.store;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.components.link.AccountId;
import java.util.Arrays;

/** Keeps the smallest of some {@linkplain AccountId ids}, with no object for each. */
final class SmallestLabel {
    private static final int NONE = -1;

    private long key;

    /** Of the text, which for an integer is 0. */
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

    /** Tells whether an integer is the smallest so far. */
    boolean consider(long integer) {
        boolean isSmallest = length != 0 || integer < key;
        key = isSmallest ? integer : key;
        length = 0;
        return isSmallest;
    }

    /** Does the same for the id that a row holds in one of its fields and its bytes. */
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

    /** Returns the label's slot in a table of texts. */
    int insertInto(Table texts) {
        int slot = texts.reuse(key, text, 0, length);
        return slot == KeyedRows.ABSENT ? texts.insert(key, text, 0, length) : slot;
    }
}
