package dev.windlass.components.contraction.tags;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;

/**
 * Adds up changes of the counts of tags, by account and tag, before they are sent. So a huge ring's root gets only one
 * message from each partition for each tag.
 */
final class CountChanges {
    static final int TAG = 1;
    static final int CHANGE = 2;

    /** The width of a message, which has an account's address, a tag's number and the change of its count. */
    static final int WIDTH = 3;

    private final KeyedRows sums = new KeyedRows(2);

    boolean isEmpty() {
        return sums.size() == 0;
    }

    void add(long address, int tag, long change) {
        if (change != 0) {
            int row = sums.insert(TagBook.countKey(address, tag));
            sums.set(row, 1, sums.get(row, 1) + change);
        }
    }

    /** Adds the same change to an account's count of each tag whose bit is set in {@code tags}. */
    void addEach(long address, long tags, long change) {
        for (long rest = tags; rest != 0; rest &= rest - 1) {
            add(address, Long.numberOfTrailingZeros(rest), change);
        }
    }

    /** Sends each summed change to its account, with {@code window} as a further field. */
    void sendTo(Outbox outbox, long window) {
        for (int row = 0; row < sums.size(); row++) {
            outbox.send(TagBook.placeIn(sums.get(row, 0)), TagBook.tagIn(sums.get(row, 0)), sums.get(row, 1), window);
        }
    }

    void sendTo(Outbox outbox) {
        for (int row = 0; row < sums.size(); row++) {
            outbox.send(TagBook.placeIn(sums.get(row, 0)), TagBook.tagIn(sums.get(row, 0)), sums.get(row, 1));
        }
    }

    Rows toRows() {
        Rows messages = new Rows(WIDTH, sums.size());
        for (int row = 0; row < sums.size(); row++) {
            long key = sums.get(row, 0);
            messages.add(TagBook.placeIn(key), TagBook.tagIn(key), sums.get(row, 1));
        }
        return messages;
    }
}
