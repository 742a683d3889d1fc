package dev.windlass.components.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.RowView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An account's id: 1 to {@value #MAX_BYTES} bytes of UTF-8, compared exactly. A 64-bit integer in its plain decimal
 * spelling is stored as a number, so {@code 7} is an integer, and {@code 007} and {@code +7} are texts. Integers come
 * first, by value, and then texts, by their bytes.
 */
public final class AccountId implements Comparable<AccountId> {
    public static final int MAX_BYTES = 128;

    private static final byte[] NO_TEXT = {};

    private final long key;
    private final byte[] text;

    AccountId(long key, byte[] text) {
        this.key = key;
        this.text = text;
    }

    public static AccountId of(long integer) {
        return new AccountId(integer, NO_TEXT);
    }

    /** Reads an id, and throws {@link IllegalArgumentException} if it is empty, too long or not valid Unicode. */
    public static AccountId parse(String spelling) {
        byte[] bytes = Spelling.encode("An account id", spelling);
        int stored = Spelling.storedLength("An account id", bytes, 0, bytes.length);
        return new AccountId(Spelling.key(bytes, 0, bytes.length, stored), stored == 0 ? NO_TEXT : bytes);
    }

    /** Returns the id that a row holds in one of its fields and its bytes. */
    public static AccountId read(RowView rows, int row, int field) {
        return new AccountId(rows.get(row, field), rows.copyBytes(row));
    }

    /** Compares the ids that two rows hold, each in one of its fields and its bytes. */
    public static int compare(RowView left, int leftRow, int leftField, RowView right, int rightRow, int rightField) {
        int leftLength = left.bytesLength(leftRow);
        int rightLength = right.bytesLength(rightRow);
        if (leftLength == 0 && rightLength == 0) {
            return Long.compare(left.get(leftRow, leftField), right.get(rightRow, rightField));
        }
        int leftStart = left.bytesOffset(leftRow);
        int rightStart = right.bytesOffset(rightRow);
        return Arrays.compareUnsigned(
                left.bytes(), leftStart, leftStart + leftLength, right.bytes(), rightStart, rightStart + rightLength);
    }

    public boolean isInteger() {
        return text.length == 0;
    }

    /** Returns the id's 64-bit key: the integer itself, or the hash of a text. */
    public long key() {
        return key;
    }

    byte[] text() {
        return text;
    }

    @Override
    public int compareTo(AccountId other) {
        return isInteger() && other.isInteger()
                ? Long.compare(key, other.key)
                : Arrays.compareUnsigned(text, other.text);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof AccountId id && key == id.key && Arrays.equals(text, id.text);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(key);
    }

    /** Returns the id as a client spells it. */
    @Override
    public String toString() {
        return isInteger() ? Long.toString(key) : new String(text, UTF_8);
    }
}
