package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.TableView;

/**
 * Stores how a window's retractions have split rings, before that window's links: the <em>pieces</em>, and each old
 * ring's <em>heir</em>, its largest piece. Both archives are sorted by field 0, and are cleared for each such window.
 */
public final class Pieces {
    public static final int OLD_ROOT = 1;
    public static final int STATE = 2;

    /**
     * The pieces of split rings. A row has a piece's {@link #key}, the address of its old ring's root, and the state of
     * its own root.
     */
    public static final ArchiveSpec PIECES = new ArchiveSpec("pieces", 3);

    public static final int HEIR = 1;
    public static final int LABEL = 2;
    public static final int HEIR_SIZE = 3;
    public static final long NO_HEIR = -1;

    /**
     * The largest piece of each split ring. A row has the node that was the ring's root, the address of that piece's
     * root, the old label (whose text is the row's bytes), and the piece's size. A ring that keeps its root has no row,
     * and is its own heir.
     */
    public static final ArchiveSpec HEIRS = new ArchiveSpec("heirs", HEIR_SIZE + 1);

    /**
     * Stands in place of an heir's size if the old ring was merged into another after its pieces were stored ahead of a
     * rebuild's switch. The field {@link #HEIR} then has the merged ring's root.
     */
    public static final long ATTACHED = -1;

    /**
     * This and the next archive have rows like {@link #PIECES} and {@link #HEIRS} that a large rebuild has written
     * before its switch. They count only in the window of that switch, and only where a {@link PiecesView} finds them
     * still valid.
     */
    public static final ArchiveSpec EARLY_PIECES = new ArchiveSpec("early-pieces", PIECES.width());

    public static final ArchiveSpec EARLY_HEIRS = new ArchiveSpec("early-heirs", HEIRS.width());

    private Pieces() {}

    /**
     * Returns the key of a piece: for a ring, {@code index} is its root's node, and for an account that is
     * {@code gone}, its slot.
     */
    public static long key(int index, boolean gone) {
        return 2L * index + (gone ? 1 : 0);
    }

    public static int indexIn(long key) {
        return (int) (key / 2);
    }

    public static boolean isGone(long key) {
        return key % 2 == 1;
    }

    /**
     * Returns the node of a piece's root. For an account that is gone it returns ABSENT, unless a link of the same
     * window has brought the account back.
     */
    public static int nodeOf(TableView accounts, long key) {
        return isGone(key) ? Nodes.of(accounts, indexIn(key)) : indexIn(key);
    }
}
