package dev.windlass.components.contraction.tags;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.RowType;
import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * Changes of tags as rows of the input. Field 1 is the account's key. After the {@link RowType}'s header come the length of the
 * tag's name, that name, and the account's text.
 */
public final class TagRows {
    /** The most tags in a cluster, since an account's tags are the bits of one long. */
    public static final int MAX_TAGS = Long.SIZE;

    /** The field with the time at which a change of a tag counts, or 0 if it counts as soon as possible. */
    public static final int TIME = 0;

    public static final int ACCOUNT = 1;

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_-]{1,64}");

    private TagRows() {}

    /** Returns a tag's name if it is valid, and otherwise throws {@link IllegalArgumentException}. */
    public static String checkName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("a tag's name has 1 to 64 ASCII letters, digits, - and _");
        }
        return name;
    }

    /** Returns rows that give accounts a tag or take it away. They must reach partition 0, in the order of their effects. */
    public static Rows of(String tag, boolean added, AccountIds... lists) {
        byte[] name = checkName(tag).getBytes(US_ASCII);
        byte[] length = {(byte) name.length};
        Rows rows = new Rows(
                LinkRows.WIDTH, Arrays.stream(lists).mapToInt(AccountIds::size).sum());
        for (AccountIds accounts : lists) {
            for (int index = 0; index < accounts.size(); index++) {
                rows.add(0, accounts.rows().get(index, 0));
                (added ? RowType.TAG_ADDED : RowType.TAG_REMOVED).appendHeader(rows);
                rows.appendBytes(length, 0, 1);
                rows.appendBytes(name, 0, name.length);
                rows.appendBytesOf(accounts.rows(), index);
            }
        }
        return rows;
    }

    public static String name(RowView rows, int row) {
        int start = nameOffset(rows, row);
        return new String(rows.bytes(), start, rows.bytes()[start - 1], US_ASCII);
    }

    public static AccountId account(RowView rows, int row) {
        KeyedRows one = new KeyedRows(1);
        return AccountId.read(one, insertAccount(rows, row, one), 0);
    }

    /** Adds a row's account to {@code accounts} unless it is there, and returns its slot. */
    static int insertAccount(RowView rows, int row, KeyedRows accounts) {
        int start = nameOffset(rows, row) + rows.bytes()[nameOffset(rows, row) - 1];
        return accounts.insert(
                rows.get(row, ACCOUNT), rows.bytes(), start, rows.bytesOffset(row) + rows.bytesLength(row) - start);
    }

    private static int nameOffset(RowView rows, int row) {
        return rows.bytesOffset(row) + RowType.HEADER_BYTES + 1;
    }
}
