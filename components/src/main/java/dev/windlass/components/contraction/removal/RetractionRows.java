package dev.windlass.components.contraction.removal;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.RowType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A retraction as rows of the input, which may reach partition 0 in several passes. The first has its serial in field 1, its fingerprint or 0 in field 2, and its {@link Summary}
 * after the {@link RowType}'s header. Each further one has the keys of an account or a pair, and after the header the lengths of their
 * two texts, the lane, those texts, and any kind.
 */
public final class RetractionRows {
    static final int SERIAL = 1;
    static final int FINGERPRINT = 2;
    static final int SRC = 1;
    static final int DST = 2;
    private static final int LANE = RowType.HEADER_BYTES + 2;
    private static final int TEXTS = LANE + 1;
    private static final AccountId NOBODY = AccountId.of(0);

    private final Rows names = new Rows(LinkRows.WIDTH);
    private int accounts;

    public void addAccount(AccountId account) {
        add(RowType.RETRACTED_ACCOUNT, account, NOBODY, "");
        accounts++;
    }

    /**
     * Marks the accounts added so far as also being denied, in their unused second key. Only the fingerprint reads that, so a
     * request with {@code deny} differs from one without.
     */
    public void markAsDenied() {
        for (int row = 0; row < names.size(); row++) {
            if (RowType.of(names, row) == RowType.RETRACTED_ACCOUNT) {
                names.set(row, DST, AccountId.of(1).key());
            }
        }
    }

    /** Adds a pair to retract. A null kind stands for all kinds. A kind that no link can have is an {@link IllegalArgumentException}. */
    public void addPair(AccountId src, AccountId dst, @Nullable String kind) {
        add(kind == null ? RowType.RETRACTED_PAIR : RowType.RETRACTED_LINK, src, dst, kind == null ? "" : kind);
    }

    public int size() {
        return names.size();
    }

    public long bytes() {
        return names.encodedBytes();
    }

    public Summary summary(@Nullable Seen seen, String reason) {
        return new Summary(accounts, names.size() - accounts, seen, reason, Summary.Origin.REQUEST);
    }

    /** Returns the retraction as rows of input, all with the given time: one with its summary, and then one for each account and pair. */
    public Rows toRows(long time, long serial, Summary summary) {
        Rows rows = new Rows(LinkRows.WIDTH, 1 + names.size());
        byte[] bytes = summary.encode();
        rows.add(time, serial);
        RowType.RETRACTION.appendHeader(rows);
        rows.appendBytes(bytes, 0, bytes.length);
        rows.addRange(names, 0, names.size());
        for (int row = 1; row < rows.size(); row++) {
            rows.set(row, 0, time);
            rows.bytes()[rows.bytesOffset(row) + LANE] = (byte) summary.lane().number;
        }
        rows.set(0, FINGERPRINT, fingerprintOf(rows));
        return rows;
    }

    /** Returns those rows of a batch that belong to retractions. */
    public static Rows among(Rows batch) {
        Rows found = new Rows(batch.width());
        for (int row = 0; batch.hasBytes() && row < batch.size(); row++) {
            switch (RowType.of(batch, row)) {
                case RETRACTION, RETRACTED_ACCOUNT, RETRACTED_PAIR, RETRACTED_LINK -> found.addCopy(batch, row);
                case LINK, TAG_ADDED, TAG_REMOVED, ACCOUNT, FULL_ACCOUNT, EXPIRY_HELD, ONCE_RETRACTED, TAG_STAMP -> {}
            }
        }
        return found;
    }

    /**
     * Returns a hash of a retraction's rows, without their times and the fingerprint itself. Stored verdicts depend on it, so it
     * must not change.
     */
    public static long fingerprintOf(Rows rows) {
        long hash = Keys.hash(rows.bytes(), 0, rows.bytesOffset(rows.size()));
        for (int row = 0; row < rows.size(); row++) {
            hash = Keys.mix(Keys.mix(hash + rows.get(row, 1)) + (row == 0 ? 0 : rows.get(row, 2)));
        }
        return hash;
    }

    public static Summary summaryIn(RowView rows, int row) {
        return Summary.decode(ByteBuffer.wrap(rows.copyBytes(row)).position(RowType.HEADER_BYTES));
    }

    /** Returns one of a row's ids. {@code field} is 1 for the account or the {@code src}, and 2 for the {@code dst}. */
    public static AccountId account(RowView rows, int row, int field) {
        Rows one = new Rows(1);
        one.add(rows.get(row, field));
        one.appendBytes(rows.bytes(), textOffset(rows, row, field), textLength(rows, row, field));
        return AccountId.read(one, 0, 0);
    }

    static int lane(RowView rows, int row) {
        return rows.bytes()[rows.bytesOffset(row) + LANE];
    }

    public static byte[] kind(RowView rows, int row) {
        int start = textOffset(rows, row, DST) + textLength(rows, row, DST);
        return Arrays.copyOfRange(rows.bytes(), start, rows.bytesOffset(row) + rows.bytesLength(row));
    }

    /** Returns the slot of one of a row's accounts, or {@link KeyedRows#ABSENT}. */
    static int find(TableView accounts, RowView rows, int row, int field) {
        return accounts.find(
                rows.get(row, field), rows.bytes(), textOffset(rows, row, field), textLength(rows, row, field));
    }

    private static int textOffset(RowView rows, int row, int field) {
        return rows.bytesOffset(row) + TEXTS + (field == SRC ? 0 : textLength(rows, row, SRC));
    }

    private static int textLength(RowView rows, int row, int field) {
        return Byte.toUnsignedInt(rows.bytes()[rows.bytesOffset(row) + RowType.HEADER_BYTES + field - SRC]);
    }

    private void add(RowType type, AccountId src, AccountId dst, String kind) {
        byte[] kindBytes = LinkRows.kindOf(kind);
        RowView ids = AccountIds.of(src, dst).rows();
        names.add(0, src.key(), dst.key());
        type.appendHeader(names);
        names.appendBytes(
                new byte[] {(byte) ids.bytesLength(0), (byte) ids.bytesLength(1), 0}, 0, TEXTS - RowType.HEADER_BYTES);
        names.appendBytesOf(ids, 0);
        names.appendBytesOf(ids, 1);
        names.appendBytes(kindBytes, 0, kindBytes.length);
    }
}
