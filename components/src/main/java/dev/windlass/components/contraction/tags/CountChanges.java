package dev.windlass.components.contraction.tags;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;

/** Adds up changes of counts by account and tag before they are sent. So a giant's root gets one from each partition, for each tag. */
final class CountChanges {
    static final int TAG = 1;
    static final int CHANGE = 2;

    /** A message has an account's address and the two fields above. */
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

    /** Adds the same change for each of some tags, which are bits. */
    void addEach(long address, long tags, long change) {
        for (long rest = tags; rest != 0; rest &= rest - 1) {
            add(address, Long.numberOfTrailingZeros(rest), change);
        }
    }

    /** Sends each with a window as a further field. */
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
