package dev.windlass.api.keyed;

import static dev.windlass.api.KeyedRows.ABSENT;

import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import java.util.function.Function;

/**
 * Reads one partition's share of a {@link SetStore}. Each set is a doubly linked list of rows, in three ordinary tables,
 * so the engine versions, logs and rolls sets back like any other state. Stored sets depend on this layout.
 *
 * <ul>
 *   <li><b>Keys:</b> a row for each key, with the size of its set and its first member.
 *   <li><b>Values:</b> a row for each distinct value. A value is stored once, however many of the sets hold it.
 *   <li><b>Members:</b> a row for each value in each set. Its key is the slots of the other two rows, so one lookup tells
 *       whether a set holds a value. Its one field links to the previous and the next member, or is 0 once it is removed.
 * </ul>
 */
final class LinkedSets<V> {
    static final int KEY_WIDTH = 3;
    static final int VALUE_WIDTH = 1;
    static final int MEMBER_WIDTH = 2;

    /** The field of a key's row that holds the size of its set. The next holds its first member. */
    static final int SIZE = 1;

    static final int LINKS = 1;
    static final long REMOVED = 0;

    private static final int FIRST = 2;

    /**
     * Is added to the two slots in a member's links before they are packed, so that the result is never 0, which means
     * {@link #REMOVED}.
     */
    private static final int LINK_OFFSET = 2;

    private final KeyCodec<V> codec;
    private final TableView keys;
    private final TableView values;
    private final TableView members;
    private final Rows scratch = new Rows(VALUE_WIDTH);

    LinkedSets(SetStore<?, V> store, Function<TableSpec, ? extends TableView> tables) {
        this.codec = store.valueCodec;
        this.keys = tables.apply(store.keyTable);
        this.values = tables.apply(store.valueTable);
        this.members = tables.apply(store.memberTable);
    }

    static long memberKey(int key, int value) {
        return Keys.address(key, value);
    }

    static long links(int previous, int next) {
        return Keys.address(previous + LINK_OFFSET, next + LINK_OFFSET);
    }

    /** Returns the slot of the given row's key, or ABSENT if it has no set. The other methods accept ABSENT as an empty set. */
    int findKey(Rows rows, int row) {
        return keys.find(rows.get(row, 0), rows.bytes(), rows.bytesOffset(row), rows.bytesLength(row));
    }

    int size(int key) {
        return key == ABSENT ? 0 : (int) keys.get(key, SIZE);
    }

    int first(int key) {
        return size(key) == 0 ? ABSENT : (int) keys.get(key, FIRST);
    }

    int previous(int member) {
        return Keys.addressPartition(members.get(member, LINKS)) - LINK_OFFSET;
    }

    int next(int member) {
        return Keys.addressIndex(members.get(member, LINKS)) - LINK_OFFSET;
    }

    /** Returns the slot of the member row that puts a value in a key's set, or ABSENT if the set lacks the value. */
    int findMember(int key, V value) {
        if (key == ABSENT) {
            return ABSENT;
        }
        Rows row = encode(value);
        int slot = values.find(row.get(0, 0), row.bytes(), 0, row.bytesLength(0));
        int member = slot == ABSENT ? ABSENT : members.find(memberKey(key, slot));
        return member == ABSENT || isRemoved(member) ? ABSENT : member;
    }

    boolean isRemoved(int member) {
        return members.get(member, LINKS) == REMOVED;
    }

    V valueOf(int member) {
        scratch.truncate(0);
        copyValue(member, scratch);
        return codec.read(scratch, 0);
    }

    /** Appends a row to {@code out} whose key is the value that a member row stands for. */
    void copyValue(int member, Rows out) {
        out.addCopy(values, Keys.addressIndex(members.get(member, 0)));
    }

    /** Encodes a value as the key of a scratch row, which is valid until the next call. */
    Rows encode(V value) {
        scratch.truncate(0);
        codec.add(value, scratch);
        return scratch;
    }
}
