package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.LinkStore;
import java.util.stream.LongStream;

/**
 * A repair's removed links by account, laid out like the {@link LinkStore}. With that store's links that are left, they are all links of the
 * forest. The store itself may already have purged them.
 */
final class RemovedEnds {
    /** An account, and a value for its set. */
    static final Channel CHANNEL = Channel.byAddress("removed-ends", 2);

    /** An account's owner gets so many from a partition, which keeps the rest. */
    private static final int MOST_SENT = 16;

    private final int partition;

    /** An account, and its latest row of the {@link #values} plus one. */
    private final KeyedRows accounts;

    /** A value, and the account's previous row plus one. */
    private final Rows values;

    RemovedEnds(LoopContext context) {
        partition = context.partition();
        accounts = context.keyedRows("accounts-of-removed", 2);
        values = context.rows("removed-values", 2);
    }

    /** Takes this partition's rows of {@link Removed}. */
    void spread(Superstep step, Rows notes) {
        KeyedRows counts = new KeyedRows(2);
        for (int row = 0; row < notes.size(); row++) {
            long own = notes.get(row, Removed.OWN);
            long other = notes.get(row, Removed.OTHER);
            if (other == Removed.ITSELF || other == own) {
                continue;
            }
            add(own, LinkStore.valueOf(other));
            int count = counts.insert(other);
            long earlier = counts.get(count, 1);
            counts.set(count, 1, earlier + 1);
            boolean isElsewhere = Keys.addressPartition(other) != partition;
            if (isElsewhere && earlier <= MOST_SENT) {
                step.outbox(CHANNEL)
                        .send(other, earlier < MOST_SENT ? LinkStore.valueOf(own) : LinkStore.markOf(partition));
            }
            if (!isElsewhere || earlier >= MOST_SENT) {
                add(other, LinkStore.valueOf(own));
            }
        }
    }

    void receive(Superstep step) {
        for (Rows ends : step.inbox(CHANNEL)) {
            for (int row = 0; row < ends.size(); row++) {
                add(ends.get(row, 0), ends.get(row, 1));
            }
        }
    }

    /** Returns up to so many of the values that this partition has for an account. */
    long[] of(long account, int limit) {
        int known = accounts.find(account);
        return known == KeyedRows.ABSENT
                ? new long[0]
                : LongStream.iterate(accounts.get(known, 1), row -> row > 0, row -> values.get((int) row - 1, 1))
                        .limit(limit)
                        .map(row -> values.get((int) row - 1, 0))
                        .toArray();
    }

    private void add(long account, long value) {
        int known = accounts.insert(account);
        accounts.set(known, 1, values.add(value, accounts.get(known, 1)) + 1L);
    }
}
