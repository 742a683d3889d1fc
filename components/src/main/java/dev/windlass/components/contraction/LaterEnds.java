package dev.windlass.components.contraction;

import dev.windlass.api.Finish;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.components.contraction.backlog.Deferred;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.store.Staged;

/**
 * Holds back the {@link LinkStore}'s entries for links of later windows that share this pass, until each of those
 * windows is finished in turn.
 */
final class LaterEnds {
    private static final int VALUE = 1;
    private static final int FIRST_TIME = 2;
    private static final int LAST_TIME = 3;

    private final long window;
    private final Course course;
    private final Deferred ends;

    /** Receives entries for the link store, with the same arguments as {@link Sets#add}. */
    interface Store {
        void add(long key, long value, long first, long last, byte[] kind, int offset, int length);
    }

    LaterEnds(LoopContext context, Course course) {
        this.course = course;
        window = context.window();
        ends = new Deferred(context.rows("later-ends", LAST_TIME + 1), FIRST_TIME, course::windowOf);
    }

    /**
     * Returns a store that writes the running window's entries at once, and holds back those of later windows. It is valid for one
     * call of the loop.
     */
    Store open(LoopPhase phase) {
        Store links = direct(phase);
        return (key, value, first, last, kind, offset, length) -> {
            if (course.windowOf(first) == window) {
                links.add(key, value, first, last, kind, offset, length);
            } else {
                ends.rows().add(key, value, first, last);
                ends.rows().appendBytes(kind, offset, length);
            }
        };
    }

    long windowOf(long time) {
        return course.windowOf(time);
    }

    void finishLater(Finish finish, long later) {
        Rows own = ends.take(later);
        if (own.isEmpty()) {
            return;
        }
        Store links = direct(finish);
        for (int row = 0; row < own.size(); row++) {
            links.add(
                    own.get(row, 0),
                    own.get(row, VALUE),
                    own.get(row, FIRST_TIME),
                    own.get(row, LAST_TIME),
                    own.bytes(),
                    own.bytesOffset(row),
                    own.bytesLength(row));
        }
    }

    /**
     * Returns a store that writes straight to the link store, and queues a {@link Staged} account again when it gets a new link.
     * Every link adds an entry at the owners of both its accounts, so none is missed.
     */
    private static Store direct(LoopPhase phase) {
        Sets links = phase.sets(LinkStore.LINKS);
        if (Register.STAGED.get(phase) == 0) {
            return links::add;
        }
        Staged staged = new Staged(phase);
        return (key, value, first, last, kind, offset, length) -> {
            links.add(key, value, first, last, kind, offset, length);
            if (key <= Integer.MAX_VALUE) {
                staged.noteLink((int) key);
            }
        };
    }
}
