package dev.windlass.components.contraction.removal;

import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.SetsView.Position;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.HeapCosts;
import dev.windlass.components.contraction.store.LinkStore;

/**
 * Goes through one partition's stored links that the retractions of a {@link Cut} do not remove, a slice at a time. It
 * keeps its place in carried state. All partitions together give each such link that was stored before the
 * {@link #restart} at least once, and perhaps later ones.
 */
public record LinksLeft(int partition) {
    // The fields of a link: its two addresses, the lower first, and the time of a sighting that is not removed. The
    // bytes are its kind.
    public static final int LOW = 0;
    public static final int HIGH = 1;
    public static final int TIME = 2;
    public static final int WIDTH = 3;

    private static final Cursor PLACE = Cursor.LINKS_LEFT;

    /**
     * Returns the link store without the links that {@code cut} removes, whose tombstones must be written. Reads still list some of those, as {@link SetsView#REMOVED}.
     *
     * <p>It also leaves out the links of later retractions that have taken effect, as during a rebuild. The store may drop those at any
     * time, and it is no longer known whether they bound.
     */
    public static SetsView view(LoopPhase phase, Cut cut) {
        long quick = Math.max(cut.quick(), Retractions.applied(phase).quick());
        return phase.sets(LinkStore.LINKS).view(Long.MAX_VALUE, quick, cut.slow());
    }

    public void restart(LoopPhase phase) {
        PLACE.set(phase, LinkStore.FIRST_LINK);
    }

    public boolean isDone(LoopPhase phase) {
        return PLACE.get(phase).key() == Cursor.END.key();
    }

    /** Stores the position after the slice that {@link #next} has returned, so that the next call goes on from there. */
    public void pass(LoopPhase phase, Rows last) {
        PLACE.set(phase, last.isEmpty() ? Cursor.END : Position.after(last, 0));
    }

    /**
     * Reads the next {@code limit} entries of the link store, in which each link has two, and returns their links from before
     * {@code before}. The tombstones of {@code cut} must already be written. The last entry read is added to {@code last}, unless
     * the store ends there.
     */
    public Rows next(Superstep step, Cut cut, int limit, long before, Rows last) {
        Rows links = new Rows(WIDTH);
        Position from = PLACE.get(step);
        for (int left = limit; ; ) {
            int wanted = HeapCosts.entriesPerRead(step, left);
            Rows entries = view(step, cut).read(from, Long.MAX_VALUE, wanted);
            addLinks(entries, before, links);
            left -= wanted;
            if (entries.size() < wanted) {
                return links;
            }
            if (left == 0) {
                last.addCopy(entries, wanted - 1);
                return links;
            }
            from = Position.after(entries, wanted - 1);
        }
    }

    private void addLinks(Rows entries, long before, Rows links) {
        for (int row = 0; row < entries.size(); row++) {
            long account = LinkStore.accountOf(entries.get(row, SetsView.KEY), partition);
            long value = entries.get(row, SetsView.VALUE);
            if (entries.get(row, SetsView.FIRST_TIME) != SetsView.REMOVED
                    && entries.get(row, SetsView.FIRST_TIME) < before
                    && !LinkStore.isMark(value)
                    && isListedFrom(account, LinkStore.neighbourIn(value))) {
                long neighbour = LinkStore.neighbourIn(value);
                links.add(
                        Math.min(account, neighbour),
                        Math.max(account, neighbour),
                        entries.get(row, SetsView.FIRST_TIME));
                links.appendBytesOf(entries, row);
            }
        }
    }

    /**
     * Tells whether this account's entry of a link, and not its neighbour's, is the one that counts, so that each link
     * is listed once. A hash decides, since always taking the lower address would give the first partition twice its
     * share.
     */
    public static boolean isListedFrom(long account, long neighbour) {
        return account == neighbour || (account < neighbour) == (Keys.mix(account + neighbour) < 0);
    }
}
