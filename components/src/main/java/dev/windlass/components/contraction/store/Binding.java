package dev.windlass.components.contraction.store;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.PartitionView;
import dev.windlass.api.RowView;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a link <em>binds</em>, and so puts its two accounts into one ring. It does if its
 * {@linkplain #mayBind kind may bind}, and neither account was <em>full</em>, that is over its cap, when the link was first seen. A
 * link that does not bind still makes its accounts exist.
 *
 * <p>If the cluster {@link #hasCaps}, the decision on a link of the running window is not final, since a later link of that window
 * may make an account full. The decision on an earlier link changes only when a removal leaves just a later sighting of it, and then
 * only from binding to not binding.
 *
 * <p>An instance reads the rules from stored state, and is valid for one call of a loop or a query.
 */
public final class Binding {
    /** What {@link #fullSince} returns for an account that is not full. */
    public static final long NEVER = Long.MAX_VALUE;

    /** The rules, in rows with the keys {@link #KIND} and {@link #CAPS}. Every partition has the same rows, or none if all links bind. */
    public static final TableSpec RULES = new TableSpec("binding-rules", 2).startingEmpty();

    /** The accounts that have exceeded their cap: each one's slot, and {@link #SINCE}. Only a job with caps has this table. */
    public static final TableSpec FULL = new TableSpec("full-accounts", 2);

    /**
     * The field with the start of the window from which an account is full, or {@link #NEVER} if it has since been reset and is not
     * full any more.
     */
    public static final int SINCE = 1;

    /**
     * The accounts that stopped being full while a rebuild ran: each one's slot, and the end of the last window in which it did. The
     * rebuild may still hold earlier links of theirs, which are removed and may never have bound. Only a job with caps has this table.
     */
    public static final TableSpec GONE_WHILE_FULL = new TableSpec("gone-while-full", 2).startingEmpty();

    /** The key of each row of {@link #RULES} whose bytes name a kind of link that may bind. If there is no such row, all kinds may. */
    private static final long KIND = 0;

    /** The key of the row of {@link #RULES} that says that the cluster has caps. Its value is the length of a window in milliseconds. */
    private static final long CAPS = 1;

    private static final Binding UNRESTRICTED = new Binding(new byte[0][], null, null, 0);

    private final byte[][] kinds;
    private final @Nullable TableView full;
    private final @Nullable TableView goneWhileFull;
    private final long windowMillis;

    private Binding(byte[][] kinds, @Nullable TableView full, @Nullable TableView goneWhileFull, long windowMillis) {
        this.goneWhileFull = goneWhileFull;
        this.kinds = kinds;
        this.full = full;
        this.windowMillis = windowMillis;
    }

    public static Binding of(LoopPhase phase) {
        return in(phase::table);
    }

    public static Binding of(PartitionView state) {
        return in(state::table);
    }

    /** Stores the rules, before a cluster's first link. An empty list of {@code kinds} means that all kinds may bind. */
    public static void store(LoopPhase phase, List<byte[]> kinds, boolean hasCaps, long windowMillis) {
        Table rules = phase.table(RULES);
        kinds.forEach(kind -> rules.insert(KIND, kind, 0, kind.length));
        if (hasCaps) {
            rules.set(rules.insert(CAPS), 1, windowMillis);
        }
    }

    /** Tells whether any link may fail to bind. */
    public boolean isRestricted() {
        return kinds.length > 0 || hasCaps();
    }

    public boolean hasCaps() {
        return full != null;
    }

    /** Returns the kinds that may bind, in the order of the link store, or none if all may. */
    public List<byte[]> kinds() {
        return Arrays.stream(kinds).sorted(Arrays::compareUnsigned).toList();
    }

    /** Tells whether a link's kind may bind. The kind is the bytes of the given row. */
    public boolean mayBind(RowView rows, int row) {
        return kinds.length == 0 || mayBind(rows.bytes(), rows.bytesOffset(row), rows.bytesLength(row));
    }

    public boolean mayBind(byte[] bytes, int offset, int length) {
        for (byte[] kind : kinds) {
            if (kind.length == length && Arrays.equals(kind, 0, length, bytes, offset, offset + length)) {
                return true;
            }
        }
        return kinds.length == 0;
    }

    /**
     * Tells whether an account of this partition was not yet full at {@code firstTime}, the earliest sighting of a link that has not been removed. A negative time stands for no link, or for one that is known to bind, and is always
     * admitted.
     */
    public boolean admits(int slot, long firstTime) {
        return admitsBy(fullSince(slot), firstTime) && (firstTime < 0 || firstTime >= goneUntil(slot));
    }

    private long goneUntil(int slot) {
        if (goneWhileFull == null || goneWhileFull.size() == 0) {
            return 0;
        }
        int row = goneWhileFull.find(slot);
        return row == KeyedRows.ABSENT ? 0 : goneWhileFull.get(row, 1);
    }

    /** Like {@link #admits}, but for an account of any partition whose {@link #fullSince} the caller knows. */
    public static boolean admitsBy(long fullSince, long firstTime) {
        return firstTime < fullSince;
    }

    /** Returns the start of the window from which an account of this partition is full, or {@link #NEVER}. */
    public long fullSince(int slot) {
        if (full == null || full.size() == 0) {
            return NEVER;
        }
        int row = full.find(slot);
        return row == KeyedRows.ABSENT ? NEVER : full.get(row, SINCE);
    }

    public boolean isFull(int slot) {
        return fullSince(slot) != NEVER;
    }

    /** Returns the time before which it is final whether a stored link binds. With caps, that is the start of the running window. */
    public long finalBefore(long startOfWindow) {
        return hasCaps() ? startOfWindow : Long.MAX_VALUE;
    }

    /** Returns the window of a time, in a cluster that has caps. */
    public long windowOf(long time) {
        return time / windowMillis;
    }

    private static Binding in(Function<TableSpec, ? extends TableView> tables) {
        TableView rules = tables.apply(RULES);
        if (rules.size() == 0) {
            return UNRESTRICTED;
        }
        List<byte[]> kinds = new ArrayList<>();
        long windowMillis = 0;
        for (int row = 0; row < rules.size(); row++) {
            if (rules.get(row, 0) == KIND) {
                kinds.add(rules.copyBytes(row));
            } else {
                windowMillis = rules.get(row, 1);
            }
        }
        return new Binding(
                kinds.toArray(byte[][]::new),
                windowMillis == 0 ? null : tables.apply(FULL),
                windowMillis == 0 ? null : tables.apply(GONE_WHILE_FULL),
                windowMillis);
    }
}
