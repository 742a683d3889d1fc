package dev.windlass.components.contraction.store;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;

/**
 * Goes through one size's list in the {@link SizeIndex}, from the newest entry on. An entry never changes, so long runs
 * of stale ones are listed separately as <em>gaps</em>, and skipped. A root that returns to a size gets a new entry, so
 * the entries in a gap stay stale.
 */
public final class SizeList {
    /**
     * The runs of stale entries. A row has a run's first entry, the entry after its last, and the row of the list's
     * next run.
     */
    public static final ArchiveSpec GAPS = new ArchiveSpec("size-gaps", 3);

    private static final int FROM = 0;
    private static final int TO = 1;
    private static final int NEXT = 2;

    private static final int SHORTEST_GAP = 32;

    /** The most roots that a ranking asks for, and so the most current entries that a search for gaps has to pass. */
    static final int RANKED_ROOTS = 1_024;

    private final TableView accounts;
    private final ArchiveView entries;
    private final ArchiveView gaps;
    private int entry;
    private int gap;
    private boolean hasLeapt;

    /** Starts at the newest entry of a list, given its {@link SizeIndex#HEAD}. */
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

    /**
     * Finds and stores the runs of stale entries that a ranking would meet in a list, in at most {@code maxSteps}
     * steps. Returns the list's new head.
     */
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

    /** Moves past one entry, or one run of stale entries, and tells whether that was an entry that is not stale. */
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
