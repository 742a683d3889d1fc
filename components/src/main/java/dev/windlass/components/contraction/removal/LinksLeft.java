package dev.windlass.components.contraction.removal;

import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.SetsView.Position;
import dev.windlass.components.contraction.store.LinkStore;

/**
 * Goes through one partition's stored links that a {@link Cut} leaves, a slice at a time. It keeps its place in carried state. All
 * partitions together give each such link that was stored before the {@link #restart} at least once, and perhaps later ones.
 */
public record LinksLeft(int partition) {
    // The fields of a link, whose bytes are its kind. The first address is not above the second, and the time is a
    // sighting that is left.
    public static final int LOW = 0;
    public static final int HIGH = 1;
    public static final int TIME = 2;
    public static final int WIDTH = 3;

    private static final Cursor PLACE = Cursor.LINKS_LEFT;

    /** Returns the link store as a marked cut leaves it. Reads list some values as {@link SetsView#REMOVED}. */
    public static SetsView view(LoopPhase phase, Cut cut) {
        return phase.sets(LinkStore.LINKS).view(Long.MAX_VALUE, cut.quick(), cut.slow());
    }

    public void restart(LoopPhase phase) {
        PLACE.set(phase, LinkStore.FIRST_LINK);
    }

    public boolean isDone(LoopPhase phase) {
        return PLACE.get(phase).key() == Cursor.END.key();
    }

    /** Moves on past the slice that {@link #next} gave. */
    public void pass(LoopPhase phase, Rows last) {
        PLACE.set(phase, last.isEmpty() ? Cursor.END : Position.after(last, 0));
    }

    /** Returns the links among the next {@code limit} entries, of which a link has two. The cut must be marked. {@code last} gets the last entry, unless none follows. */
    public Rows next(LoopPhase phase, Cut cut, int limit, Rows last) {
        Rows entries = view(phase, cut).read(PLACE.get(phase), Long.MAX_VALUE, limit);
        if (entries.size() == limit) {
            last.addCopy(entries, limit - 1);
        }
        Rows links = new Rows(WIDTH, entries.size() / 2);
        for (int row = 0; row < entries.size(); row++) {
            long account = LinkStore.accountOf(entries.get(row, SetsView.KEY), partition);
            long value = entries.get(row, SetsView.VALUE);
            if (entries.get(row, SetsView.FIRST_TIME) != SetsView.REMOVED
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
        return links;
    }

    /** Picks one end of each link at random, since the lower address would leave the first partition twice its share. */
    private static boolean isListedFrom(long account, long neighbour) {
        return account == neighbour || (account < neighbour) == (Keys.mix(account + neighbour) < 0);
    }
}
