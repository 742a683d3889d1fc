package dev.windlass.components.propagation;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;

/** The neighbour lists that one partition holds: those of its own accounts, and its share of each hub's. */
final class Neighbours {
    /** A row for each list: its account's address, its length, and the slot of its newest entry. */
    static final TableSpec LISTS = new TableSpec("neighbour-lists", 3);

    /**
     * A row for each entry of a list: one neighbour, and the slot of the entry before it. A list and a neighbour do not
     * fit in one long, so the key's bytes are the list's slot, and its long is the neighbour XORed with a hash of that
     * slot.
     */
    static final TableSpec ENTRIES = new TableSpec("neighbours", 2);

    private static final int LENGTH = 1;
    private static final int NEWEST = 2;
    private static final int PREVIOUS = 1;

    private final Table lists;
    private final Table entries;
    private final ByteBuffer listBytes = ByteBuffer.wrap(new byte[Integer.BYTES]);

    Neighbours(LoopPhase phase) {
        lists = phase.table(LISTS);
        entries = phase.table(ENTRIES);
    }

    /** Adds a neighbour, unless the list has it. */
    @SuppressWarnings("ByteBufferBackingArray") // Calling array() is safe, since the buffer wraps a whole array.
    void add(long account, long neighbour) {
        int list = lists.insert(account);
        int next = entries.size();
        byte[] keyBytes = listBytes.putInt(0, list).array();
        if (entries.insert(neighbour ^ Keys.mix(list), keyBytes, 0, keyBytes.length) == next) {
            entries.set(next, PREVIOUS, lists.get(list, NEWEST));
            lists.set(list, NEWEST, next);
            lists.set(list, LENGTH, lists.get(list, LENGTH) + 1);
        }
    }

    long count(long account) {
        int list = lists.find(account);
        return list == KeyedRows.ABSENT ? 0 : lists.get(list, LENGTH);
    }

    void forEach(long account, LongConsumer action) {
        int list = lists.find(account);
        if (list == KeyedRows.ABSENT) {
            return;
        }
        int entry = (int) lists.get(list, NEWEST);
        for (long left = lists.get(list, LENGTH); left > 0; left--) {
            action.accept(entries.get(entry, 0) ^ Keys.mix(list));
            entry = (int) entries.get(entry, PREVIOUS);
        }
    }
}
