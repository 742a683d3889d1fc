package dev.windlass.components.contraction.store;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;

/**
 * Goes through one size's list in the {@link SizeIndex}, from the newest entry on. An entry never changes, so long runs of stale ones are listed apart as
 * <em>gaps</em>, and leapt. A root that returns to a size gets a new entry, so a gap stays true.
 */
public final class SizeList {
    /** The first entry of a gap, the one after its last, and the row of the list's next gap. */
    public static final ArchiveSpec GAPS = new ArchiveSpec("size-gaps", 3);

    private static final int FROM = 0;
    private static final int TO = 1;
    private static final int NEXT = 2;

    private static final int SHORTEST_GAP = 32;

    /** No ranking asks for more. */
    static final int RANKED_ROOTS = 1_024;

    private final TableView accounts;
    private final ArchiveView entries;
    private final ArchiveView gaps;
    private int entry;
    private int gap;
    private boolean hasLeapt;

    /** Begins at a list's {@link SizeIndex#HEAD}. */
    public SizeList(TableView accounts, ArchiveView entries, ArchiveView gaps, long head) {
        this.accounts = accounts;
        this.entries = entries;
        this.gaps = gaps;
        entry = newestIn(head);
        gap = gapIn(head);
    }

    static long head(int newest, int gap) {
        return (gap + 1L) << Integer.SIZE | Integer.toUnsignedLong(newest);
    }

    static int newestIn(long head) {
        return (int) head;
    }

    static int gapIn(long head) {
        return (int) (head >>> Integer.SIZE) - 1;
    }

    /** Returns the next entry that is not stale. There must be one. */
    public int nextCurrent() {
        while (true) {
            int at = entry;
            if (step()) {
                return at;
            }
        }
    }

    /** Lists the gaps that a ranking would meet, as far as so many steps go, and returns the new head. */
    static long noteGaps(TableView accounts, ArchiveView entries, Archive gaps, long head, long maxSteps) {
        SizeList list = new SizeList(accounts, entries, gaps, head);
        Rows found = new Rows(GAPS.width());
        long steps = 0;
        long saved = 0;
        for (int current = 0; current < RANKED_ROOTS && list.entry != Forest.NONE && steps < maxSteps; current++) {
            int from = list.entry;
            int to = from;
            long stale = 0;
            for (; to != Forest.NONE && steps++ < maxSteps && !list.step(); stale++) {
                to = list.entry;
            }
            if (stale >= SHORTEST_GAP || list.hasLeapt) {
                found.add(from, to, gaps.size() + found.size() + 1L);
                saved += stale - 1;
            }
            list.hasLeapt = false;
        }
        if (found.isEmpty() || saved < (long) SHORTEST_GAP / 2 * found.size()) {
            return head;
        }
        found.set(found.size() - 1, NEXT, list.gap);
        int first = gaps.size();
        gaps.append(found);
        return head(newestIn(head), first);
    }

    /** Passes one entry or one gap, and tells whether that was a current entry. */
    private boolean step() {
        if (gap != Forest.NONE && gaps.get(gap, FROM) == entry) {
            entry = (int) gaps.get(gap, TO);
            gap = (int) gaps.get(gap, NEXT);
            hasLeapt = true;
            return false;
        }
        boolean isCurrent = SizeIndex.isCurrent(accounts, entries, entry);
        entry = Forest.reference(entries.get(entry, 0));
        return isCurrent;
    }
}
