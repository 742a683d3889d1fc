package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.TableView;

/**
 * What became of the rings that a window's retractions split, before its links. Both archives are sorted by field 0, and are cleared
 * for each such window.
 */
public final class Pieces {
    public static final int OLD_ROOT = 1;
    public static final int STATE = 2;

    /** A piece's {@link #key}, the address of the root that it had, and its own root's state. */
    public static final ArchiveSpec PIECES = new ArchiveSpec("pieces", 3);

    public static final int HEIR = 1;
    public static final int LABEL = 2;
    public static final int HEIR_SIZE = 3;
    public static final long NO_HEIR = -1;

    /**
     * A root that is one no more, the address of its largest piece's root, its label, whose text is the row's bytes, and that piece's size.
     * A ring that has
     * only lost some accounts has no row, and is its own heir.
     */
    public static final ArchiveSpec HEIRS = new ArchiveSpec("heirs", HEIR_SIZE + 1);

    /** In place of a heir's size, for an early piece's old root that was then attached. The heir's field has the root that it ended up under. */
    public static final long ATTACHED = -1;

    /**
     * With the next, rows like those above that a large rebuild has written before its switch. They count only in the window in which their
     * {@link Generation} took over, and only as far as a {@link PiecesView} says.
     */
    public static final ArchiveSpec EARLY_PIECES = new ArchiveSpec("early-pieces", PIECES.width());

    public static final ArchiveSpec EARLY_HEIRS = new ArchiveSpec("early-heirs", HEIRS.width());

    private Pieces() {}

    /** A piece is a root's node, or the slot of an account that is gone. */
    public static long key(int index, boolean gone) {
        return 2L * index + (gone ? 1 : 0);
    }

    public static int indexIn(long key) {
        return (int) (key / 2);
    }

    public static boolean isGone(long key) {
        return key % 2 == 1;
    }

    /** Returns a piece's root. For an account that went it is absent, unless a link of the same window has brought that back. */
    public static int nodeOf(TableView accounts, long key) {
        return isGone(key) ? Nodes.of(accounts, indexIn(key)) : indexIn(key);
    }
}
