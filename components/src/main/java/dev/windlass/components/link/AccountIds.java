package dev.windlass.components.link;

import dev.windlass.api.RowView;
import dev.windlass.api.Rows;

/** A list of {@link AccountId}s in flat arrays. */
public final class AccountIds {
    private final Rows rows;

    public AccountIds() {
        rows = new Rows(1);
    }

    /** Creates an empty list with room for {@code capacity} ids. */
    public AccountIds(int capacity) {
        rows = new Rows(1, capacity);
    }

    public static AccountIds of(AccountId... ids) {
        AccountIds list = new AccountIds(ids.length);
        for (AccountId id : ids) {
            list.add(id);
        }
        return list;
    }

    public void add(long integer) {
        rows.add(integer);
    }

    public void add(AccountId id) {
        rows.add(id.key());
        rows.appendBytes(id.text(), 0, id.text().length);
    }

    /** Adds the id that a row holds in one of its fields and its bytes. */
    public void addFrom(RowView source, int row, int field) {
        rows.add(source.get(row, field));
        rows.appendBytesOf(source, row);
    }

    /** Parses an id from UTF-8 bytes and adds it. Throws {@link IllegalArgumentException} if it is not valid. */
    public void addSpelled(byte[] bytes, int offset, int length) {
        int stored = Spelling.storedLength("An account id", bytes, offset, length);
        addKey(Spelling.key(bytes, offset, length, stored), bytes, offset, stored);
    }

    /** Adds an id as a table holds it: its key, and its text unless it is an integer. */
    public void addKey(long key, byte[] text, int offset, int length) {
        rows.add(key);
        rows.appendBytes(text, offset, length);
    }

    public void addAll(AccountIds others) {
        rows.addRange(others.rows, 0, others.size());
    }

    /** Drops all but the first {@code size} ids. */
    public void truncate(int size) {
        rows.truncate(size);
    }

    public int size() {
        return rows.size();
    }

    public AccountId get(int index) {
        return AccountId.read(rows, index, 0);
    }

    /** Returns the ids as keys. A row without bytes is the integer in its field 0, and any other is its UTF-8 bytes. */
    public RowView rows() {
        return rows;
    }
}
