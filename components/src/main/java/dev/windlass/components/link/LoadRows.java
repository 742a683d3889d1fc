package dev.windlass.components.link;

import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows of input that carry what an export knows beside its links and tags. Field 0 is the time from which a row counts.
 *
 * <pre>
 * type              field 1                  after the header
 * ACCOUNT           the account's key        its text           The account exists.
 * FULL_ACCOUNT      the account's key        its text           It exists, and has passed its cap.
 * EXPIRY_HELD       the export's last time                      No window before that time's makes an expiry.
 * ONCE_RETRACTED    the id's key             its second hash    The id exists only while it has a link.
 * TAG_STAMP         the account's key        the change's hash  That stamped change of a tag has come before.
 * </pre>
 *
 * <p>A pass looks an account's row up as a <i>stand-in</i>: a link from the account to itself, with a kind that no real link can
 * have. So the account arrives by the same steps as any other. A stand-in is never stored as a link.
 */
public final class LoadRows {
    private static final int VALUE = 1;

    // No text in UTF-8 has these bytes.
    private static final byte[] KIND_OF_ACCOUNT = {(byte) 0xFE};
    private static final byte[] KIND_OF_FULL = {(byte) 0xFF};

    private LoadRows() {}

    /** Adds the row for the account that is the key of a row of {@code ids}. */
    public static void addAccount(Rows out, RowView ids, int row, long time, boolean isFull) {
        out.add(time, ids.get(row, 0));
        (isFull ? RowType.FULL_ACCOUNT : RowType.ACCOUNT).appendHeader(out);
        out.appendBytesOf(ids, row);
    }

    public static void addExpiryHold(Rows out, long time, long lastTime) {
        out.add(time, lastTime);
        RowType.EXPIRY_HELD.appendHeader(out);
    }

    /** Adds a row of the type ONCE_RETRACTED or TAG_STAMP. */
    public static void addDigest(Rows out, RowType type, long time, IdDigest id) {
        out.add(time, id.key());
        type.appendHeader(out);
        out.appendBytes(ByteBuffer.allocate(Long.BYTES).putLong(id.secondHash()).array(), 0, Long.BYTES);
    }

    /** Returns the digests in some input's rows of one type. */
    public static Stream<IdDigest> digests(List<Rows> input, RowType type) {
        return input.stream()
                .filter(Rows::hasBytes)
                .flatMap(batch -> IntStream.range(0, batch.size())
                        .filter(row -> RowType.of(batch, row) == type)
                        .mapToObj(row -> new IdDigest(
                                batch.get(row, VALUE),
                                ByteBuffer.wrap(batch.bytes())
                                        .getLong(batch.bytesOffset(row) + RowType.HEADER_BYTES))));
    }

    /** Returns the latest time up to which some input holds expiries back, or 0 if it holds none back. */
    public static long expiryHeldUntil(List<Rows> input) {
        long until = 0;
        for (Rows batch : input) {
            for (int row = 0; batch.hasBytes() && row < batch.size(); row++) {
                if (RowType.of(batch, row) == RowType.EXPIRY_HELD) {
                    until = Math.max(until, batch.get(row, VALUE));
                }
            }
        }
        return until;
    }

    /** Adds a stand-in to {@code links} for each account's row in a batch. */
    public static void addStandIns(Rows batch, Rows links) {
        for (int row = 0; row < batch.size(); row++) {
            RowType type = RowType.of(batch, row);
            if (type == RowType.ACCOUNT || type == RowType.FULL_ACCOUNT) {
                byte[] kind = type == RowType.ACCOUNT ? KIND_OF_ACCOUNT : KIND_OF_FULL;
                int text = batch.bytesOffset(row) + RowType.HEADER_BYTES;
                int length = batch.bytesLength(row) - RowType.HEADER_BYTES;
                links.add(batch.get(row, 0), batch.get(row, VALUE), batch.get(row, VALUE));
                LinkRows.appendTexts(
                        links, batch.bytes(), text, length, batch.bytes(), text, length, kind, 0, kind.length);
            }
        }
    }

    /** Tells whether a row with a link's bytes is a stand-in. */
    public static boolean isStandIn(RowView links, int row) {
        return hasKind(links, row, KIND_OF_ACCOUNT) || isStandInOfFull(links, row);
    }

    public static boolean isStandInOfFull(RowView links, int row) {
        return hasKind(links, row, KIND_OF_FULL);
    }

    private static boolean hasKind(RowView links, int row, byte[] kind) {
        return LinkRows.kindLength(links, row) == 1 && links.bytes()[LinkRows.kindOffset(links, row)] == kind[0];
    }
}
