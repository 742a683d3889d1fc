package dev.windlass.components.link;

import dev.windlass.api.RowView;
import java.util.Arrays;

/** Reads one of the two accounts of a {@linkplain LinkRows link's row}. */
public enum LinkEnd {
    SRC(0),
    DST(1);

    private final int position;

    LinkEnd(int position) {
        this.position = position;
    }

    /** Returns the account's 64-bit key: the integer itself, or the hash of a text. */
    public long key(RowView links, int row) {
        return links.get(row, 1 + position);
    }

    /** Returns the length of a text id in bytes, or 0 for an integer. */
    public int textLength(RowView links, int row) {
        return links.bytesLength(row) == 0 ? 0 : Byte.toUnsignedInt(links.bytes()[links.bytesOffset(row) + position]);
    }

    /** Returns where a text id starts in {@link RowView#bytes()}. */
    public int textOffset(RowView links, int row) {
        if (links.bytesLength(row) == 0) {
            return 0;
        }
        return links.bytesOffset(row) + LinkRows.HEADER_BYTES + (this == DST ? SRC.textLength(links, row) : 0);
    }

    public AccountId id(RowView links, int row) {
        int offset = textOffset(links, row);
        return new AccountId(
                key(links, row), Arrays.copyOfRange(links.bytes(), offset, offset + textLength(links, row)));
    }
}
