package dev.windlass.components.contraction.tags;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.RowType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Changes of tags as rows of the input. Field 1 is the account's key. After the {@link RowType}'s header come the length of the
 * tag's name, that name, and the account's text. If the length has its top bit set, <em>extras</em> come before the name: a byte of flags,
 * and a stamp.
 */
public final class TagRows {
    /** The most tags in a cluster, since an account's tags are the bits of one long. */
    public static final int MAX_TAGS = Long.SIZE;

    /** The field with the time at which a change of a tag counts, or 0 if it counts as soon as possible. */
    public static final int TIME = 0;

    public static final int ACCOUNT = 1;

    public static final int EXTRA_BYTES = 1 + Long.BYTES;

    private static final int HAS_EXTRAS = 0x80;
    private static final int DATED = 1;
    private static final int STAMPED = 2;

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

    /**
     * Returns a copy of plain rows with their extras.
     *
     * @param areDated whether the rows' times are their senders' own, by which they are ordered within a window
     * @param stamps a number for each row, or null. Of all changes with one account, tag and stamp, only the first counts.
     */
    public static Rows withExtras(Rows plain, boolean areDated, long @Nullable [] stamps) {
        Rows rows = new Rows(plain.width(), plain.size());
        ByteBuffer head = ByteBuffer.allocate(1 + EXTRA_BYTES);
        for (int row = 0; row < plain.size(); row++) {
            rows.add(plain.get(row, TIME), plain.get(row, ACCOUNT));
            RowType.of(plain, row).appendHeader(rows);
            head.clear()
                    .put((byte) (nameLength(plain, row) | HAS_EXTRAS))
                    .put((byte) ((areDated ? DATED : 0) | (stamps == null ? 0 : STAMPED)))
                    .putLong(stamps == null ? 0 : stamps[row]);
            rows.appendBytes(head.array(), 0, head.capacity());
            rows.appendBytes(plain.bytes(), nameOffset(plain, row), end(plain, row) - nameOffset(plain, row));
        }
        return rows;
    }

    /** Calls {@code visitor} with the batch and the row of each change of a tag in some input, in order. */
    static void forEach(List<Rows> input, ObjIntConsumer<Rows> visitor) {
        for (Rows batch : input) {
            for (int row = 0; batch.hasBytes() && row < batch.size(); row++) {
                RowType type = RowType.of(batch, row);
                if (type == RowType.TAG_ADDED || type == RowType.TAG_REMOVED) {
                    visitor.accept(batch, row);
                }
            }
        }
    }

    static boolean adds(RowView rows, int row) {
        return RowType.of(rows, row) == RowType.TAG_ADDED;
    }

    static boolean isDated(RowView rows, int row) {
        return (flags(rows, row) & DATED) != 0;
    }

    static boolean isStamped(RowView rows, int row) {
        return (flags(rows, row) & STAMPED) != 0;
    }

    static long stamp(RowView rows, int row) {
        return ByteBuffer.wrap(rows.bytes()).getLong(nameOffset(rows, row) - Long.BYTES);
    }

    public static String name(RowView rows, int row) {
        return new String(nameBytes(rows, row), US_ASCII);
    }

    static byte[] nameBytes(RowView rows, int row) {
        int start = nameOffset(rows, row);
        return Arrays.copyOfRange(rows.bytes(), start, start + nameLength(rows, row));
    }

    /** Returns the length of the tag's name, that name and the account's text. With the account's key, they say what a row changes. */
    static byte[] subject(RowView rows, int row) {
        byte[] subject = Arrays.copyOfRange(rows.bytes(), nameOffset(rows, row) - 1, end(rows, row));
        subject[0] = (byte) nameLength(rows, row);
        return subject;
    }

    /** Adds the plain row that removes the tag of a {@link #subject}. */
    static void addRemoval(Rows out, long account, byte[] subject) {
        out.add(0, account);
        RowType.TAG_REMOVED.appendHeader(out);
        out.appendBytes(subject, 0, subject.length);
    }

    public static AccountId account(RowView rows, int row) {
        KeyedRows one = new KeyedRows(1);
        return AccountId.read(one, insertAccount(rows, row, one), 0);
    }

    /** Adds a row's account to {@code accounts} unless it is there, and returns its slot. */
    static int insertAccount(RowView rows, int row, KeyedRows accounts) {
        int start = nameOffset(rows, row) + nameLength(rows, row);
        return accounts.insert(rows.get(row, ACCOUNT), rows.bytes(), start, end(rows, row) - start);
    }

    private static int nameLength(RowView rows, int row) {
        return firstByte(rows, row) & ~HAS_EXTRAS;
    }

    private static int flags(RowView rows, int row) {
        return hasExtras(rows, row) ? rows.bytes()[nameOffset(rows, row) - EXTRA_BYTES] : 0;
    }

    private static int nameOffset(RowView rows, int row) {
        return rows.bytesOffset(row) + RowType.HEADER_BYTES + 1 + (hasExtras(rows, row) ? EXTRA_BYTES : 0);
    }

    private static boolean hasExtras(RowView rows, int row) {
        return (firstByte(rows, row) & HAS_EXTRAS) != 0;
    }

    private static int firstByte(RowView rows, int row) {
        return Byte.toUnsignedInt(rows.bytes()[rows.bytesOffset(row) + RowType.HEADER_BYTES]);
    }

    private static int end(RowView rows, int row) {
        return rows.bytesOffset(row) + rows.bytesLength(row);
    }
}
