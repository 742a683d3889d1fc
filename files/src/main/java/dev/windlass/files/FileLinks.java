package dev.windlass.files;

import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;

/** The layout of links read from a file: that of {@link LinkRows}, followed by the {@linkplain Tally#startOfFile place} of its row. */
public final class FileLinks {
    public static final int WIDTH = LinkRows.WIDTH + 1;

    static final int PLACE = LinkRows.WIDTH;

    // Above the place, there is a bit for each end that is vouched for.
    private static final long SRC_BIT = 1L << 62;
    private static final long DST_BIT = 1L << 61;

    private FileLinks() {}

    public static long place(RowView links, int row) {
        return links.get(row, PLACE) & ~(SRC_BIT | DST_BIT);
    }

    /** Tells whether a link is there only thanks to {@link LiteralIds}, so that another run of the same file may lack it. */
    public static boolean isVouchedFor(Rows links, int row) {
        return isVouchedFor(links, row, LinkEnd.SRC) || isVouchedFor(links, row, LinkEnd.DST);
    }

    /** The same for one end. Its id cannot tell, since a prefix may hide the doubt. */
    public static boolean isVouchedFor(Rows links, int row, LinkEnd end) {
        return (links.get(row, PLACE) & (end == LinkEnd.SRC ? SRC_BIT : DST_BIT)) != 0;
    }

    static void setPlace(Rows links, int row, long place, boolean isSrcVouchedFor, boolean isDstVouchedFor) {
        links.set(row, PLACE, place | (isSrcVouchedFor ? SRC_BIT : 0) | (isDstVouchedFor ? DST_BIT : 0));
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
