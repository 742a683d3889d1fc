package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import java.util.Arrays;

/**
 * The <em>hooks</em> of one partition's attached accounts: for each, an {@link Edge} from it to a higher account, and the window.
 * The links of a window's hooks are exactly those that joined. If a later pass brings an earlier link, the account gets a new row
 * and the old one is no longer {@linkplain #isCurrent current}.
 *
 * <p>Rows are numbered on from those of the {@link OldHooks}, which no longer grow, and are in the order of their windows.
 */
public final class Joins {
    private static final int SLOT_AND_RANKS = 0;

    // Each of these three is stored as its difference from what it usually is, so that it packs to almost nothing.
    private static final int TARGET_XOR_PARENT = 1;
    private static final int NEAR_ACCOUNT_XOR_OWN = 2;
    private static final int FAR_ACCOUNT_XOR_TARGET = 3;

    private static final int TIME = 4;
    private static final int TIE_BREAKER = 5;
    private static final int WINDOW = 6;

    /** A time that no link in this row or an earlier one exceeds. Like the window, it is the same for a whole pass. */
    private static final int LATEST_TIME = 7;

    /** The fields above, with the link's kind as the row's bytes. */
    public static final ArchiveSpec ARCHIVE = new ArchiveSpec("joins", LATEST_TIME + 1);

    private final int partition;
    private final TableView accounts;
    private final OldHooks old;
    private final BlockReader rows;

    public Joins(PartitionView state) {
        partition = state.partition();
        accounts = state.table(Forest.ACCOUNTS);
        old = new OldHooks(state.archive(OldHooks.ARCHIVE));
        rows = new BlockReader(state.archive(ARCHIVE));
    }

    /** Adds to some edges the hooks in rows of the running window, which must be in ascending order. */
    public static void addEdges(LoopPhase phase, int partition, int[] hooks, Rows out) {
        int oldRows = phase.archive(OldHooks.ARCHIVE).size();
        Rows rows = phase.archive(ARCHIVE)
                .gather(Arrays.stream(hooks).map(hook -> hook - oldRows).toArray());
        TableView accounts = phase.table(Forest.ACCOUNTS);
        for (int row = 0; row < rows.size(); row++) {
            decode(rows, row, partition, accounts, out);
        }
    }

    /** Returns the number of the running window's first row. */
    public static int firstOfWindow(LoopPhase phase) {
        return phase.archive(OldHooks.ARCHIVE).size()
                + phase.archiveBefore(ARCHIVE).size();
    }

    /** Returns the number that the next row will get. */
    static int next(LoopPhase phase) {
        return phase.archive(OldHooks.ARCHIVE).size() + phase.archive(ARCHIVE).size();
    }

    /** Adds the row for a hook, whose near end must be the true handle of an account with the given parent. */
    static void encode(Rows hooks, int hook, long parent, long window, long latestTime, Rows out) {
        long own = hooks.get(hook, Edge.NEAR);
        long target = hooks.get(hook, Edge.FAR);
        int row = out.add(
                Keys.address(Handle.rank(target) << Handle.RANK_BITS | Handle.rank(own), Keys.addressIndex(own)),
                Handle.address(target) ^ parent,
                hooks.get(hook, Edge.NEAR_ACCOUNT) ^ Handle.address(own),
                Edge.account(hooks, hook, Edge.FAR_ACCOUNT) ^ Handle.address(target));
        out.set(row, TIME, hooks.get(hook, Edge.TIME));
        out.set(row, TIE_BREAKER, hooks.get(hook, Edge.TIE_BREAKER));
        out.set(row, WINDOW, window);
        out.set(row, LATEST_TIME, latestTime);
        out.appendBytesOf(hooks, hook);
    }

    public int size() {
        return old.size() + rows.size();
    }

    /** Tells whether a row is one of the {@link #old} hooks. */
    public boolean isOld(int row) {
        return row < old.size();
    }

    public OldHooks old() {
        return old;
    }

    /** Returns the slot of the hooked account. */
    public int slot(int row) {
        return isOld(row) ? old.slot(row) : Keys.addressIndex(field(row, SLOT_AND_RANKS));
    }

    public long window(int row) {
        return isOld(row) ? old.window(row) : field(row, WINDOW);
    }

    /** Returns the time of the link in a row that is not old. */
    public long time(int row) {
        return field(row, TIME);
    }

    /** Returns the tie-breaker of the link in a row that is not old. */
    public long tieBreaker(int row) {
        return field(row, TIE_BREAKER);
    }

    /** Returns a bound on the times in a row that is not old, and in those before it. */
    public long latestTimeUpTo(int row) {
        return field(row, LATEST_TIME);
    }

    public boolean isCurrent(int row) {
        return Forest.hook(accounts, slot(row)) == row;
    }

    /** Returns the first row that is not old and is of the given window or a later one, or else the size. */
    public int firstFrom(long window) {
        return old.size() + rows.firstMatch(0, rows.size(), row -> rows.get(row, WINDOW) >= window);
    }

    /** Adds a row's hook to some edges, and returns its number there. */
    public int addEdge(int row, Rows out) {
        if (isOld(row)) {
            return old.addEdge(row, partition, out);
        }
        Rows stored = new Rows(ARCHIVE.width(), 1);
        return decode(stored, rows.copy(row - old.size(), stored), partition, accounts, out);
    }

    private static int decode(Rows rows, int row, int partition, TableView accounts, Rows out) {
        int slot = Keys.addressIndex(rows.get(row, SLOT_AND_RANKS));
        int ranks = Keys.addressPartition(rows.get(row, SLOT_AND_RANKS));
        long own = Keys.address(partition, slot);
        long target = rows.get(row, TARGET_XOR_PARENT) ^ Forest.parent(accounts, slot);
        long nearAccount = rows.get(row, NEAR_ACCOUNT_XOR_OWN) ^ own;
        int edge = out.add(
                Handle.of(own, ranks & ((1 << Handle.RANK_BITS) - 1)),
                Handle.of(target, ranks >>> Handle.RANK_BITS),
                nearAccount,
                (rows.get(row, FAR_ACCOUNT_XOR_TARGET) ^ target) | (~nearAccount & Edge.SRC_BIT));
        out.set(edge, Edge.TIME, rows.get(row, TIME));
        out.set(edge, Edge.TIE_BREAKER, rows.get(row, TIE_BREAKER));
        out.appendBytesOf(rows, row);
        return edge;
    }

    private long field(int row, int field) {
        return rows.get(row - old.size(), field);
    }
}
