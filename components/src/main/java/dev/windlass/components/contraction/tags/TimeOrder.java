package dev.windlass.components.contraction.tags;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the dated changes of one window take effect in the order of their times. It sees them in the order of their arrival, and drops
 * each that is dated before the last one of its account and tag. A change without a time always counts, and so does any that follows it.
 */
final class TimeOrder {
    private static final int TIME = 1;

    /** For each account and tag, the time of the last change that has counted in this pass, or 0 if that had none. */
    private final KeyedRows latest = new KeyedRows(TIME + 1);

    /** The same for the window's earlier passes. Most windows have no use for it, so it is opened late. */
    private final @Nullable Supplier<Table> earlier;

    private TimeOrder(@Nullable Supplier<Table> earlier) {
        this.earlier = earlier;
    }

    /** For a window whose changes all come in one pass. */
    static TimeOrder ofWholeWindow() {
        return new TimeOrder(null);
    }

    static TimeOrder ofPass(Superstep step, int pass) {
        return pass == 0 && step.hasLastInput()
                ? ofWholeWindow()
                : new TimeOrder(() -> step.windowTable("times-of-tag-changes", TIME + 1));
    }

    /** Tells whether the next change counts. */
    boolean admits(Rows batch, int row) {
        long account = batch.get(row, TagRows.ACCOUNT);
        byte[] subject = TagRows.subject(batch, row);
        long before = latestOf(account, subject);
        long time = TagRows.isDated(batch, row) ? batch.get(row, TagRows.TIME) : 0;
        if (TagRows.isDated(batch, row) && time < before) {
            return false;
        }
        if (time != before) {
            latest.set(latest.insert(account, subject, 0, subject.length), TIME, time);
        }
        return true;
    }

    /** Keeps the times for the window's further passes. */
    void store() {
        for (int row = 0; earlier != null && row < latest.size(); row++) {
            Table times = earlier.get();
            int slot =
                    times.insert(latest.get(row, 0), latest.bytes(), latest.bytesOffset(row), latest.bytesLength(row));
            times.set(slot, TIME, latest.get(row, TIME));
        }
    }

    private long latestOf(long account, byte[] subject) {
        int row = latest.find(account, subject, 0, subject.length);
        if (row != KeyedRows.ABSENT) {
            return latest.get(row, TIME);
        }
        if (earlier == null) {
            return 0;
        }
        Table times = earlier.get();
        int slot = times.find(account, subject, 0, subject.length);
        return slot == KeyedRows.ABSENT ? 0 : times.get(slot, TIME);
    }
}
