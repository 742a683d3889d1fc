package dev.windlass.components.contraction.export;

import static dev.windlass.api.SetsView.FIRST_TIME;
import static dev.windlass.api.SetsView.KEY;
import static dev.windlass.api.SetsView.VALUE;

import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.SetsView.Position;
import dev.windlass.components.common.RowOrder;
import dev.windlass.components.contraction.store.LinkStore;
import java.util.BitSet;

/**
 * Finds out which of some accounts have no link left. A <i>probe</i> reads the next few entries of one account in one partition's
 * {@link LinkStore}. Most find a link at once. The others go on past removed links, and start a probe for each partition that has
 * more of the account's links. Thousands of probes share each round trip.
 */
final class LoneAccounts {
    /**
     * Runs probes. A row has an address in the partition to read, the fields below, and the kind to start from. The answer has the
     * probes that follow from them, and a row with the address {@link #LINKED} for each that has met a link.
     */
    static final Query PROBE = new Query("export-probes", Routing.BY_ADDRESS, LoneAccounts::probe);

    private static final int ACCOUNT = 1;
    private static final int FROM_VALUE = 2;
    private static final int NUMBER = 3;
    private static final int ENTRIES = 4;
    private static final int WIDTH = 5;

    private static final long LINKED = -1;
    private static final int FIRST_ENTRIES = 4;

    /** The most entries that the probes of one round trip read together. */
    private static final int ENTRIES_AT_ONCE = 32_768;

    private LoneAccounts() {}

    /** Returns the numbers of the rows of {@code accounts} that have a link. Field 0 of each row is an account's address. */
    static BitSet findLinked(PublishedWindow window, Rows accounts) {
        Rows waiting = new Rows(WIDTH, accounts.size());
        for (int row = 0; row < accounts.size(); row++) {
            long account = accounts.get(row, 0);
            add(waiting, Keys.addressPartition(account), account, Long.MIN_VALUE, row, FIRST_ENTRIES);
        }
        BitSet linked = new BitSet();
        while (!waiting.isEmpty()) {
            Rows round = takeRound(waiting, linked);
            if (round.isEmpty()) {
                continue;
            }
            for (Rows answer : window.ask(PROBE, round)) {
                for (int row = 0; row < answer.size(); row++) {
                    if (answer.get(row, 0) == LINKED) {
                        linked.set((int) answer.get(row, NUMBER));
                    } else {
                        waiting.addCopy(answer, row);
                    }
                }
            }
        }
        return linked;
    }

    /** Takes the newest probes first, so that few are ever waiting. */
    private static Rows takeRound(Rows waiting, BitSet linked) {
        Rows round = new Rows(WIDTH);
        int left = waiting.size();
        for (long entries = 0; left > 0 && entries + waiting.get(left - 1, ENTRIES) <= ENTRIES_AT_ONCE; left--) {
            if (!linked.get((int) waiting.get(left - 1, NUMBER))) {
                round.addCopy(waiting, left - 1);
                entries += waiting.get(left - 1, ENTRIES);
            }
        }
        waiting.truncate(left);
        return round;
    }

    private static void add(Rows probes, int partition, long account, long fromValue, long number, long entries) {
        probes.set(probes.add(Keys.address(partition, 0), account, fromValue, number), ENTRIES, entries);
    }

    private static Rows probe(Rows probes, PartitionView state) {
        Rows keys = new Rows(1, probes.size());
        for (int row = 0; row < probes.size(); row++) {
            keys.add(LinkStore.keyOf(probes.get(row, ACCOUNT), state.partition()));
        }
        int[] order = RowOrder.by(keys, 0, 0);
        Rows ranges = new Rows(SetsView.LIMIT + 1, order.length);
        for (int row : order) {
            ranges.add(keys.get(row, 0), probes.get(row, FROM_VALUE), Long.MAX_VALUE, probes.get(row, ENTRIES));
            ranges.appendBytesOf(probes, row);
        }
        Rows entries = state.sets(LinkStore.LINKS).readEach(ranges);
        Rows answer = new Rows(WIDTH);
        int to = 0;
        for (int row : order) {
            int from = to;
            while (to < entries.size() && entries.get(to, KEY) == keys.get(row, 0)) {
                to++;
            }
            follow(probes, row, entries, from, to, answer);
        }
        return answer;
    }

    /** Adds to {@code answer} what follows from the entries that one probe has read. */
    private static void follow(Rows probes, int probe, Rows entries, int from, int to, Rows answer) {
        long account = probes.get(probe, ACCOUNT);
        long number = probes.get(probe, NUMBER);
        int before = answer.size();
        for (int entry = from; entry < to; entry++) {
            long value = entries.get(entry, VALUE);
            if (LinkStore.isMark(value)) {
                add(answer, LinkStore.partitionIn(value), account, Long.MIN_VALUE, number, FIRST_ENTRIES);
            } else if (entries.get(entry, FIRST_TIME) != SetsView.REMOVED) {
                answer.truncate(before);
                answer.add(LINKED, account, 0, number);
                return;
            }
        }
        if (to - from == probes.get(probe, ENTRIES)) {
            Position next = Position.after(entries, to - 1);
            int partition = Keys.addressPartition(probes.get(probe, 0));
            add(answer, partition, account, next.value(), number, Math.min(ENTRIES_AT_ONCE, 2 * (to - from)));
            answer.appendBytes(next.bytes(), 0, next.bytes().length);
        }
    }
}
