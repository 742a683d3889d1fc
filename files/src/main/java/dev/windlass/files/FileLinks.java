package dev.windlass.files;

import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkRows;

/** The layout of links read from a file: that of {@link LinkRows}, followed by the {@linkplain Tally#startOfFile place} of its row. */
public final class FileLinks {
    public static final int WIDTH = LinkRows.WIDTH + 1;

    static final int PLACE = LinkRows.WIDTH;

    private FileLinks() {}

    public static long place(RowView links, int row) {
        return Math.abs(links.get(row, PLACE));
    }

    /** Tells whether a link is there only thanks to {@link LiteralIds}, so that another run of the same file may lack it. */
    public static boolean isVouchedFor(Rows links, int row) {
        return links.get(row, PLACE) < 0;
    }

    static void setPlace(Rows links, int row, long place, boolean isVouchedFor) {
        links.set(row, PLACE, isVouchedFor ? -place : place);
    }

    /** Returns a copy in the layout of {@link LinkRows} alone. */
    public static Rows plain(RowView links) {
        Rows plain = new Rows(LinkRows.WIDTH, links.size());
        for (int row = 0; row < links.size(); row++) {
            plain.add(links.get(row, 0), links.get(row, 1), links.get(row, 2));
            plain.appendBytes(links.bytes(), links.bytesOffset(row), links.bytesLength(row));
        }
        return plain;
    }
}
