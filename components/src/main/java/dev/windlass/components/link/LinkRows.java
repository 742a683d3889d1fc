package dev.windlass.components.link;

import dev.windlass.api.Keys;
import dev.windlass.api.Outbox;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;

/**
 * Writes and reads links as rows, with no object for each link. {@link LinkEnd} reads the accounts.
 *
 * <p>The fields are the time and the keys of the two accounts. A link between integers with no kind has no bytes. Any
 * other has one byte for the length of each id's text (0 for an integer), then those texts, then the kind.
 */
public final class LinkRows {
    public static final int WIDTH = 3;
    public static final int MAX_KIND_BYTES = 64;

    static final int HEADER_BYTES = 2;

    /**
     * The bits of a {@link #tieBreaker}. One is stored for each link that joins, so each bit costs disk. Two links share one with a
     * chance of 1 in 2^48.
     */
    private static final int TIE_BREAKER_BITS = 48;

    /** Element n is n, so that a length can be appended without allocating. */
    private static final byte[] LENGTHS = new byte[AccountId.MAX_BYTES + 1];

    static {
        for (int length = 0; length < LENGTHS.length; length++) {
            LENGTHS[length] = (byte) length;
        }
    }

    private LinkRows() {}

    /** Adds a link between two integers, with no kind. */
    public static void add(Rows out, long src, long dst, long time) {
        out.add(time, src, dst);
    }

    /**
     * Adds a link whose ids and kind are ranges of UTF-8 in one array. An id that spells an integer becomes that integer.
     *
     * @throws IllegalArgumentException if an id or the kind is not valid, in which case nothing is added
     */
    public static void add(
            Rows out,
            byte[] utf8,
            int srcOffset,
            int srcLength,
            int dstOffset,
            int dstLength,
            long time,
            int kindOffset,
            int kindLength) {
        int srcStored = Spelling.storedLength("src", utf8, srcOffset, srcLength);
        int dstStored = Spelling.storedLength("dst", utf8, dstOffset, dstLength);
        Spelling.checkText("kind", utf8, kindOffset, kindLength, MAX_KIND_BYTES);
        out.add(
                time,
                Spelling.key(utf8, srcOffset, srcLength, srcStored),
                Spelling.key(utf8, dstOffset, dstLength, dstStored));
        appendTexts(out, utf8, srcOffset, srcStored, utf8, dstOffset, dstStored, utf8, kindOffset, kindLength);
    }

    /** Returns a kind's UTF-8, or throws {@link IllegalArgumentException} if no link can have it. */
    public static byte[] kindOf(String text) {
        byte[] bytes = Spelling.encode("kind", text);
        Spelling.checkText("kind", bytes, 0, bytes.length, MAX_KIND_BYTES);
        return bytes;
    }

    public static long time(RowView links, int row) {
        return links.get(row, 0);
    }

    /** Returns a hash of a link's accounts and kind, which orders links of the same time. Stored state depends on it. */
    public static long tieBreaker(RowView links, int row) {
        return tieBreaker(LinkEnd.SRC.key(links, row), LinkEnd.DST.key(links, row), links, row);
    }

    public static long tieBreaker(Link link) {
        Rows row = new Rows(WIDTH, 1);
        Link.FORMAT.write(link, row);
        return tieBreaker(row, 0);
    }

    /**
     * Returns a link's {@linkplain #tieBreaker(RowView, int) tie-breaker}, given the keys of its accounts and any row
     * that has the link's bytes.
     */
    public static long tieBreaker(long src, long dst, RowView links, int row) {
        int length = links.bytesLength(row);
        long texts = length == 0 ? 0 : Keys.hash(links.bytes(), links.bytesOffset(row), length);
        return Keys.mix(Keys.mix(src + Keys.mix(~texts)) + dst) >>> (Long.SIZE - TIE_BREAKER_BITS);
    }

    /**
     * Returns rows whose keys are the ids of some links' {@code src}. Each given row must have that id's key in field
     * 0, and a link's bytes.
     */
    public static Rows srcIds(Rows links) {
        if (!links.hasBytes()) {
            return links;
        }
        Rows ids = new Rows(1, links.size());
        ids.reserveBytes(links.size() * LinkEnd.SRC.textLength(links, 0));
        for (int row = 0; row < links.size(); row++) {
            ids.add(links.get(row, 0));
            ids.appendBytes(links.bytes(), LinkEnd.SRC.textOffset(links, row), LinkEnd.SRC.textLength(links, row));
        }
        return ids;
    }

    /**
     * Appends the text of one of a link's ids, and the link's kind, to the last message in {@code out}. They are laid
     * out as a link's bytes, with that id as the {@code src} and no text for the {@code dst}.
     */
    public static void appendEndAndKind(Rows links, int row, LinkEnd end, Outbox out) {
        int textLength = end.textLength(links, row);
        int kindLength = kindLength(links, row);
        if (textLength + kindLength > 0) {
            out.appendBytes(LENGTHS, textLength, 1);
            out.appendBytes(LENGTHS, 0, 1);
            out.appendBytes(links.bytes(), end.textOffset(links, row), textLength);
            out.appendBytes(links.bytes(), kindOffset(links, row), kindLength);
        }
    }

    /** Returns where the kind starts in {@link RowView#bytes()}. */
    public static int kindOffset(RowView links, int row) {
        return links.bytesLength(row) == 0 ? 0 : links.bytesOffset(row) + bytesBeforeKind(links, row);
    }

    public static int kindLength(RowView links, int row) {
        int length = links.bytesLength(row);
        return length == 0 ? 0 : length - bytesBeforeKind(links, row);
    }

    private static int bytesBeforeKind(RowView links, int row) {
        byte[] bytes = links.bytes();
        int start = links.bytesOffset(row);
        return HEADER_BYTES + Byte.toUnsignedInt(bytes[start]) + Byte.toUnsignedInt(bytes[start + 1]);
    }

    static void appendTexts(
            Rows out,
            byte[] src,
            int srcOffset,
            int srcLength,
            byte[] dst,
            int dstOffset,
            int dstLength,
            byte[] kind,
            int kindOffset,
            int kindLength) {
        if (srcLength + dstLength + kindLength > 0) {
            out.appendBytes(LENGTHS, srcLength, 1);
            out.appendBytes(LENGTHS, dstLength, 1);
            out.appendBytes(src, srcOffset, srcLength);
            out.appendBytes(dst, dstOffset, dstLength);
            out.appendBytes(kind, kindOffset, kindLength);
        }
    }
}
