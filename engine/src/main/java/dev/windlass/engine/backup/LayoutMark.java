package dev.windlass.engine.backup;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.protocol.Shape;

/**
 * Ties the positions of a backup's pages to the layout of the job's state. A position counts the job's tables in the order of their names,
 * so after an upgrade or a change of the job it may mean another table. The mark takes bits that no position uses, and positions of 0.7.0
 * and earlier releases have none.
 */
public record LayoutMark(long bits) {
    public static final String CHANGED =
            "The cluster has been upgraded, or its job has changed, since this backup began. Delete it, and take a new one";

    private static final int SHIFT = 53;
    private static final int MARKS = 127;
    private static final long MASK = (long) MARKS << SHIFT;

    public static LayoutMark of(Shape shape) {
        return new LayoutMark((1L + Math.floorMod(shape.state().hashCode(), MARKS)) << SHIFT);
    }

    /** Returns a position that a caller has given without its mark, or refuses one of another layout. */
    public long removedFrom(long position) {
        if (position != Page.FIRST && (position & MASK) != bits) {
            throw EngineException.cannotRestore(CHANGED);
        }
        return position & ~MASK;
    }

    public Page addedTo(Page page) {
        return new Page(page.window(), page.partition(), addedTo(page.position()), addedTo(page.next()), page.rows());
    }

    private long addedTo(long position) {
        return position == Page.FIRST || position == Page.END ? position : position | bits;
    }
}
