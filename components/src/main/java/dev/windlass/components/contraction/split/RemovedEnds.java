package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.LinkStore;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;

/**
 * A repair's removed links by account, laid out like the {@link LinkStore}. With that store's links that are left, they are all links of the
 * forest. The store itself may already have purged them.
 */
final class RemovedEnds {
    /** An account, and a value for its set. */
    static final Channel CHANNEL = Channel.byAddress("removed-ends", 2);

    /** An account, and one whose removed link with it no search need follow. With a 1, it is the other way round. */
    static final Channel PRUNED = Channel.byAddress("pruned-ends", 3);

    private static final int PREVIOUS = 1;
    private static final int IS_PRUNED = 2;

    /** An account's owner gets so many from a partition, which keeps the rest. */
    private static final int MOST_SENT = 16;

    private final int partition;

    /** An account, its latest row of the {@link #values} plus one, and 1 if any of those is pruned. */
    private final KeyedRows accounts;

    /** A value plus its account's hash, with the account as its bytes, and the fields above. The account's previous row is there plus one. */
    private final KeyedRows values;

    RemovedEnds(LoopContext context) {
        partition = context.partition();
        accounts = context.keyedRows("accounts-of-removed", IS_PRUNED + 1);
        values = context.keyedRows("removed-values", IS_PRUNED + 1);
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

    /** The neighbour's owner hears first, since it keeps most ends of a hub. */
    void prune(Superstep step) {
        for (Rows ends : step.inbox(PRUNED)) {
            for (int row = 0; row < ends.size(); row++) {
                int neighbour = (int) ends.get(row, 2);
                long account = ends.get(row, 1 - neighbour);
                int value = values.find(
                        LinkStore.valueOf(ends.get(row, neighbour)) + Keys.mix(account),
                        bytesOf(account),
                        0,
                        Long.BYTES);
                if (value != KeyedRows.ABSENT) {
                    values.set(value, IS_PRUNED, 1);
                    accounts.set(accounts.find(account), IS_PRUNED, 1);
                } else if (neighbour == 0) {
                    step.outbox(PRUNED).send(account, ends.get(row, 0), 1);
                }
            }
        }
    }

    void forget() {
        accounts.clear();
        values.clear();
    }

    /** Returns how many accounts it has values for. They are numbered in the order in which they came. */
    int accounts() {
        return accounts.size();
    }

    long account(int number) {
        return accounts.get(number, 0);
    }

    boolean hasAny(long account) {
        return accounts.find(account) != KeyedRows.ABSENT;
    }

    boolean hasPruned(long account) {
        return hasAny(account) && accounts.get(accounts.find(account), IS_PRUNED) != 0;
    }

    /** Returns up to so many of the values that this partition has for an account. */
    long[] of(long account, int limit) {
        int known = accounts.find(account);
        return known == KeyedRows.ABSENT
                ? new long[0]
                : LongStream.iterate(accounts.get(known, 1), row -> row > 0, row -> values.get((int) row - 1, PREVIOUS))
                        .filter(row -> values.get((int) row - 1, IS_PRUNED) == 0)
                        .limit(limit)
                        .map(row -> values.get((int) row - 1, 0) - Keys.mix(account))
                        .toArray();
    }

    private void add(long account, long value) {
        int known = accounts.insert(account);
        int next = values.size();
        // Bytes are not hashed, and all neighbours of a hub have the same value.
        if (values.insert(value + Keys.mix(account), bytesOf(account), 0, Long.BYTES) == next) {
            values.set(next, PREVIOUS, accounts.get(known, 1));
            accounts.set(known, 1, next + 1L);
        }
    }

    private static byte[] bytesOf(long account) {
        byte[] bytes = new byte[Long.BYTES];
        ByteBuffer.wrap(bytes).putLong(account);
        return bytes;
    }
}
