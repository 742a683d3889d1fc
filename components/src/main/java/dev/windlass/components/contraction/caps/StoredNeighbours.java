package dev.windlass.components.contraction.caps;

import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.Superstep;
import dev.windlass.components.common.RowOrder;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.HeapCosts;
import dev.windlass.components.contraction.store.LinkStore;

/** Lists some accounts' distinct neighbours from one partition's {@link LinkStore}. For each account it stops at one more than the cap. */
final class StoredNeighbours {
    /** The width of a row that requests an account. Its fields are the account's key in this partition's link store, and its cap. */
    static final int WANTED_WIDTH = 2;

    private static final int CAP = 1;

    /** The first read takes this many entries more than the cap, to allow for entries that do not count, such as removed links. */
    private static final int SPARE_ENTRIES = 32;

    private static final int MOST_ENTRIES_AT_ONCE = 1 << 16;

    interface Listener {
        /** Is called once for each distinct neighbour of an account. */
        void neighbour(long account, long neighbour);

        /** Is called, perhaps repeatedly, for each neighbour to which a retraction of the running replay has removed a link. */
        default void lost(long account, long neighbour) {}

        /** Is called for each other partition that stores some of the account's links. */
        void elsewhere(long account, int cap, int partition);
    }

    private final Superstep step;
    private final int partition;
    private final Listener listener;
    private final Binding binding;
    private final SetsView links;
    private final long replayedFrom;

    // The account that is being listed, its cap, how many neighbours it has had so far, and the last of them.
    private long account;
    private int cap;
    private int found;
    private long lastValue;

    // The same for the neighbours that it has lost in a replay.
    private int lost;
    private long lastLost;

    private StoredNeighbours(Superstep step, int partition, Listener listener) {
        this.step = step;
        this.partition = partition;
        this.listener = listener;
        binding = Binding.of(step);
        links = step.sets(LinkStore.LINKS);
        replayedFrom = DoubtfulAccounts.earliestUntil(step);
    }

    /** Reports the neighbours of the accounts in {@code wanted} to a listener. No account may be there twice. */
    static void list(Superstep step, int partition, Rows wanted, Listener listener) {
        if (!wanted.isEmpty()) {
            new StoredNeighbours(step, partition, listener).listAll(wanted);
        }
    }

    private void listAll(Rows wanted) {
        int[] order = RowOrder.by(wanted, 0, CAP);
        int atOnce = HeapCosts.entriesPerRead(step, MOST_ENTRIES_AT_ONCE);
        for (int from = 0, to = 0; from < order.length; from = to) {
            Rows ranges = new Rows(SetsView.WIDTH);
            for (long most = 0; to < order.length && most < atOnce; to++) {
                long limit = Math.min(atOnce, wanted.get(order[to], CAP) + SPARE_ENTRIES);
                ranges.add(wanted.get(order[to], 0), Long.MIN_VALUE, Long.MAX_VALUE, limit);
                most += limit;
            }
            Rows entries = links.readEach(ranges);
            for (int range = 0, first = 0, end = 0; range < ranges.size(); range++, first = end) {
                long key = ranges.get(range, SetsView.KEY);
                while (end < entries.size() && entries.get(end, SetsView.KEY) == key) {
                    end++;
                }
                begin(key, (int) wanted.get(order[from + range], CAP));
                take(entries, first, end);
                if (end - first == ranges.get(range, SetsView.LIMIT)) {
                    readOn(after(entries, end - 1), atOnce);
                }
            }
        }
    }

    private void begin(long key, int itsCap) {
        account = LinkStore.accountOf(key, partition);
        cap = itsCap;
        found = 0;
        lost = 0;
        lastLost = Long.MIN_VALUE;
        lastValue = Long.MIN_VALUE;
    }

    private void readOn(SetsView.Position start, int atOnce) {
        SetsView.Position from = start;
        while (found <= cap) {
            Rows entries = links.read(from, start.key(), atOnce);
            take(entries, 0, entries.size());
            if (entries.size() < atOnce) {
                return;
            }
            from = after(entries, atOnce - 1);
        }
    }

    /** Returns where to go on after an entry. That skips the further kinds of link to a neighbour that is already counted. */
    private SetsView.Position after(Rows entries, int row) {
        return entries.get(row, SetsView.VALUE) == lastValue
                ? new SetsView.Position(entries.get(row, SetsView.KEY), lastValue + 1, new byte[0])
                : SetsView.Position.after(entries, row);
    }

    /**
     * Reports the neighbours in a range of entries. Links of several kinds to one neighbour are adjacent, so comparing with the last
     * one removes repeats.
     */
    private void take(Rows entries, int from, int to) {
        for (int row = from; row < to && found <= cap; row++) {
            long value = entries.get(row, SetsView.VALUE);
            boolean isRemoved = entries.get(row, SetsView.FIRST_TIME) == SetsView.REMOVED;
            if (isRemoved && entries.get(row, SetsView.LAST_TIME) < replayedFrom) {
                continue;
            }
            if (LinkStore.isMark(value)) {
                listener.elsewhere(account, cap, LinkStore.partitionIn(value));
            } else if (value != lastValue && value != LinkStore.valueOf(account) && binding.mayBind(entries, row)) {
                report(value, isRemoved);
            }
        }
    }

    private void report(long value, boolean isRemoved) {
        if (!isRemoved) {
            listener.neighbour(account, LinkStore.neighbourIn(value));
            lastValue = value;
            found++;
        } else if (value != lastLost && lost <= cap) {
            listener.lost(account, LinkStore.neighbourIn(value));
            lastLost = value;
            lost++;
        }
    }
}
