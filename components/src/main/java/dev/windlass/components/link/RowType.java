package dev.windlass.components.link;

import dev.windlass.api.RowView;
import dev.windlass.api.Rows;

/**
 * The type of a row of the input. Every row but a link starts its bytes with 0xFF, which no link does, and then its
 * type's code. It has a link's width and a time in field 0, and the rest depends on the type. The codes are part of the
 * stored format.
 */
public enum RowType {
    LINK(0),
    TAG_ADDED(1),
    TAG_REMOVED(2),
    RETRACTION(3),
    RETRACTED_ACCOUNT(4),
    RETRACTED_PAIR(5),
    RETRACTED_LINK(6),
    ACCOUNT(7),
    FULL_ACCOUNT(8),
    EXPIRY_HELD(9),
    ONCE_RETRACTED(10),
    TAG_STAMP(11);

    public static final int HEADER_BYTES = 2;

    private static final byte NOT_A_LINK = (byte) 0xFF;
    private static final RowType[] ALL = values();

    private final byte code;

    RowType(int code) {
        this.code = (byte) code;
    }

    public static RowType of(RowView rows, int row) {
        if (isLink(rows, row)) {
            return LINK;
        }
        byte found = rows.bytes()[rows.bytesOffset(row) + 1];
        for (RowType type : ALL) {
            if (type.code == found) {
                return type;
            }
        }
        throw new IllegalStateException("The input has a row of type " + found + ", which a later release has written");
    }

    /** Returns the links in a batch. If it has no other rows, as is usual, that is the batch itself. */
    public static Rows linksOf(Rows batch) {
        int first = batch.hasBytes() ? 0 : batch.size();
        while (first < batch.size() && isLink(batch, first)) {
            first++;
        }
        if (first == batch.size()) {
            return batch;
        }
        Rows links = new Rows(batch.width());
        for (int row = 0; row < batch.size(); row++) {
            if (isLink(batch, row)) {
                links.addCopy(batch, row);
            }
        }
        return links;
    }

    /** Appends the two bytes that mark the last row of {@code out} as being of this type, which must not be LINK. */
    public void appendHeader(Rows out) {
        out.appendBytes(new byte[] {NOT_A_LINK, code}, 0, HEADER_BYTES);
    }

    private static boolean isLink(RowView rows, int row) {
        return rows.bytesLength(row) == 0 || rows.bytes()[rows.bytesOffset(row)] != NOT_A_LINK;
    }
}
