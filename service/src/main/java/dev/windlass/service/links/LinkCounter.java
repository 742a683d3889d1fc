package dev.windlass.service.links;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.engine.loop.Shelf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Counts exactly how many links name each account, in little memory. The links' ends are dealt by hash into groups in
 * scratch space, and then one group at a time is counted. A busy account makes its group long, but its table no larger.
 */
public final class LinkCounter {
    /** What a distinct account with the longest id takes in a group's table. */
    private static final int TABLE_BYTES_PER_END = 200;

    /** A group's ends that are not spilled yet, in arrays that have grown. */
    private static final int BYTES_PER_GROUP = 32 << 10;

    /** Leaves room for the last end, so that a group's arrays need not grow once more. */
    private static final int SPILL_FROM_BYTES = (16 << 10) - 2 * AccountId.MAX_BYTES;

    private static final int COUNT = 1;
    private static final Comparator<Count> BUSIEST_FIRST =
            Comparator.comparingLong(Count::links).reversed().thenComparing(Count::account);

    /** How many links name an account. A link from an account to itself counts once. */
    public record Count(AccountId account, long links) {}

    private record Group(Rows latest, List<Shelf.Ticket> spilled) {}

    private final Shelf shelf;
    private final Group[] groups;

    /** Unknown to senders, so that no choice of ids fills one group. */
    private final long salt = ThreadLocalRandom.current().nextLong();

    /** Prepares to count about so many links. */
    public LinkCounter(long links, Shelf shelf) {
        this.shelf = shelf;
        this.groups = new Group[groupsFor(links)];
        Arrays.setAll(groups, _ -> new Group(new Rows(1), new ArrayList<>()));
    }

    /** Returns the heap that counting so many links takes. */
    public static long heapBytes(long links) {
        return 2L * groupsFor(links) * BYTES_PER_GROUP;
    }

    /** More groups take more memory while the ends are dealt, and less when one is counted. This many make the sum smallest. */
    private static int groupsFor(long links) {
        return 1 + (int) Math.sqrt(2.0 * links * TABLE_BYTES_PER_END / BYTES_PER_GROUP);
    }

    public void add(Rows links) {
        for (int row = 0; row < links.size(); row++) {
            add(LinkEnd.SRC, links, row);
            if (!isLoop(links, row)) {
                add(LinkEnd.DST, links, row);
            }
        }
    }

    /** Returns the accounts that most links name, and among equals those with the smallest ids. */
    public List<Count> busiest(int limit) {
        PriorityQueue<Count> best = new PriorityQueue<>(BUSIEST_FIRST.reversed());
        for (Group group : groups) {
            KeyedRows counts = new KeyedRows(2);
            group.spilled().forEach(ticket -> count(shelf.get(ticket), counts));
            count(group.latest(), counts);
            keepBest(counts, best, limit);
        }
        return best.stream().sorted(BUSIEST_FIRST).toList();
    }

    private void add(LinkEnd end, Rows links, int row) {
        long key = end.key(links, row);
        Group group = groups[Keys.partitionOf(key ^ salt, groups.length)];
        Rows latest = group.latest();
        latest.add(key);
        latest.appendBytes(links.bytes(), end.textOffset(links, row), end.textLength(links, row));
        if (latest.encodedBytes() >= SPILL_FROM_BYTES) {
            group.spilled().add(shelf.put(latest));
            latest.truncate(0);
        }
    }

    private static boolean isLoop(Rows links, int row) {
        return LinkEnd.SRC.key(links, row) == LinkEnd.DST.key(links, row)
                && LinkEnd.SRC.id(links, row).equals(LinkEnd.DST.id(links, row));
    }

    private static void count(Rows ends, KeyedRows counts) {
        for (int slot : counts.insertKeysOf(ends)) {
            counts.set(slot, COUNT, counts.get(slot, COUNT) + 1);
        }
    }

    /** The head of {@code best} is the first to give way. Only an account that gets in becomes an object. */
    private static void keepBest(KeyedRows counts, PriorityQueue<Count> best, int limit) {
        int slot = 0;
        for (; slot < counts.size() && best.size() < limit; slot++) {
            best.add(countAt(counts, slot));
        }
        while (slot < counts.size()) {
            slot = nextThatBeats(best.element(), counts, slot);
            if (slot < counts.size()) {
                best.remove();
                best.add(countAt(counts, slot++));
            }
        }
    }

    private static int nextThatBeats(Count rival, KeyedRows counts, int fromSlot) {
        RowView rivalId = AccountIds.of(rival.account()).rows();
        for (int slot = fromSlot; slot < counts.size(); slot++) {
            long links = counts.get(slot, COUNT);
            if (links > rival.links()
                    || (links == rival.links() && AccountId.compare(counts, slot, 0, rivalId, 0, 0) < 0)) {
                return slot;
            }
        }
        return counts.size();
    }

    private static Count countAt(KeyedRows counts, int slot) {
        return new Count(AccountId.read(counts, slot, 0), counts.get(slot, COUNT));
    }
}
