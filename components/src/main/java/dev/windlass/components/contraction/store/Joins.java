package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;

/**
 * The <em>hooks</em> of one partition's attached accounts: for each, an {@link Edge} from it to a higher account, and the window.
 * The links of a window's hooks are exactly those that joined. If a later pass brings an earlier link, the account gets a new row
 * and the old one is no longer {@linkplain #isCurrent current}.
 *
 * <p>Rows are numbered on from those of the {@link OldHooks}, which no longer grow, and are in the order of their windows.
 */
public final class Joins {
    private static final int SLOT = 0;

    /**
     * This field is packed like an address. Its upper half has the era's round, and below that the target's rank. Its
     * lower half has twice the hooked account's own rank, plus one if the near account is the link's {@code src}.
     */
    private static final int RANKS_AND_SIDE = 1;

    // Each of these three addresses is stored XORed with the one that it usually equals, so that it is mostly 0 and
    // packs to almost nothing.
    private static final int TARGET_XOR_PARENT = 2;
    private static final int NEAR_ACCOUNT_XOR_OWN = 3;
    private static final int FAR_ACCOUNT_XOR_TARGET = 4;

    private static final int TIME = 5;
    private static final int TIE_BREAKER = 6;
    private static final int WINDOW = 7;

    /**
     * The field with a time that no link in this row or an earlier one exceeds. Like the window, it is the same for a
     * whole pass.
     */
    private static final int LATEST_TIME = 8;

    /**
     * The field with the row of {@link MergeLog#FORMER_RINGS} for the ring whose root the account was, or
     * {@link Forest#NONE} if it was alone.
     */
    private static final int FORMER_RING = 9;

    /** The archive of hooks. A row has the fields above, and the link's kind as its bytes. */
    public static final ArchiveSpec ARCHIVE = new ArchiveSpec("joins", FORMER_RING + 1);

    private static final int RANK_BITS = 6;

    private final int partition;
    private final TableView accounts;
    private final OldHooks old;
    private final ArchiveView rows;

    public Joins(PartitionView state) {
        this(state.partition(), state.table(Forest.ACCOUNTS), state.archive(OldHooks.ARCHIVE), state.archive(ARCHIVE));
    }

    public Joins(LoopPhase phase, int partition) {
        this(partition, phase.table(Forest.ACCOUNTS), phase.archive(OldHooks.ARCHIVE), phase.archive(ARCHIVE));
    }

    private Joins(int partition, TableView accounts, ArchiveView oldRows, ArchiveView rows) {
        this.partition = partition;
        this.accounts = accounts;
        this.old = new OldHooks(oldRows);
        this.rows = rows;
    }

    /**
     * Returns the first row whose hook was made by the running window's own links, and so may still be replaced by an
     * earlier link.
     */
    public static int firstOfWindow(LoopPhase phase) {
        int first = phase.archive(OldHooks.ARCHIVE).size()
                + phase.archiveBefore(ARCHIVE).size();
        return phase instanceof ForestPhase forest ? forest.firstOpenHook(first) : first;
    }

    /** Returns the number of the row that the next hook will get. */
    public static int next(LoopPhase phase) {
        return phase.archive(OldHooks.ARCHIVE).size() + phase.archive(ARCHIVE).size();
    }

    /**
     * Encodes a hook as a row of {@code out}. Its near end must be the handle, with the exact rank, of an account that
     * has the given parent.
     */
    static void encode(Rows hooks, int hook, long parent, int formerRing, Era era, long latestTime, Rows out) {
        long own = hooks.get(hook, Edge.NEAR);
        long target = hooks.get(hook, Edge.FAR);
        int side = Edge.isSrc(hooks.get(hook, Edge.NEAR_ACCOUNT)) ? 1 : 0;
        int row = out.add(
                Keys.addressIndex(own),
                Keys.address(era.round() << RANK_BITS | Handle.rank(target), 2 * Handle.rank(own) + side),
                Handle.address(target) ^ parent,
                Edge.account(hooks, hook, Edge.NEAR_ACCOUNT) ^ Handle.address(own));
        out.set(row, FAR_ACCOUNT_XOR_TARGET, Edge.account(hooks, hook, Edge.FAR_ACCOUNT) ^ Handle.address(target));
        out.set(row, TIME, hooks.get(hook, Edge.TIME));
        out.set(row, TIE_BREAKER, hooks.get(hook, Edge.TIE_BREAKER));
        out.set(row, WINDOW, era.window());
        out.set(row, LATEST_TIME, latestTime);
        out.set(row, FORMER_RING, formerRing);
        out.appendBytesOf(hooks, hook);
    }

    public int size() {
        return old.size() + rows.size();
    }

    /** Tells whether a row is one of the {@link OldHooks}, which early releases wrote in another format. */
    public boolean isOld(int row) {
        return row < old.size();
    }

    public OldHooks old() {
        return old;
    }

    /** Returns the slot of the hooked account. */
    public int slot(int row) {
        return isOld(row) ? old.slot(row) : (int) field(row, SLOT);
    }

    /** Returns the hooked account's row of {@link MergeLog#FORMER_RINGS}, or {@link Forest#NONE} if it was alone. */
    public int formerRing(int row) {
        return isOld(row) ? Forest.reference(Forest.state(accounts, old.slot(row))) : (int) field(row, FORMER_RING);
    }

    public Era era(int row) {
        return isOld(row)
                ? new Era(old.window(row), 0)
                : new Era(field(row, WINDOW), Keys.addressPartition(field(row, RANKS_AND_SIDE)) >>> RANK_BITS);
    }

    /** Returns the time of a hook's link. The row must not be one of the {@link OldHooks}. */
    public long time(int row) {
        return field(row, TIME);
    }

    /** Returns the tie-breaker of a hook's link. The row must not be one of the {@link OldHooks}. */
    public long tieBreaker(int row) {
        return field(row, TIE_BREAKER);
    }

    /**
     * Returns a time that no link in this row or an earlier one exceeds. The row must not be one of the
     * {@link OldHooks}.
     */
    public long latestTimeUpTo(int row) {
        return field(row, LATEST_TIME);
    }

    /**
     * Returns a lower bound on the size of the ring to which a row hooked its account. The row must not be one of the
     * {@link OldHooks}.
     */
    public long leastSizeOfTarget(int row) {
        return (1L << targetRank(field(row, RANKS_AND_SIDE))) / 2;
    }

    /** Returns the {@linkplain Handle rank} of the account that a row hooks. */
    public int rank(int row) {
        return ownRank(field(row, RANKS_AND_SIDE));
    }

    public boolean isCurrent(int row) {
        return Forest.hook(accounts, slot(row)) == row;
    }

    /**
     * Returns the first row whose {@link Era#number} is at least {@code era}, or the number of rows if there is none.
     * It skips the {@link OldHooks}.
     */
    public int firstFrom(long era) {
        return RowSearch.firstMatch(old.size(), size(), row -> era(row).number() >= era);
    }

    /** Adds a row's hook to {@code out} as an {@link Edge}, and returns its row number there. */
    public int addEdge(int row, Rows out) {
        if (isOld(row)) {
            return old.addEdge(row, partition, out);
        }
        long own = Keys.address(partition, slot(row));
        long target = field(row, TARGET_XOR_PARENT) ^ Forest.parent(accounts, Keys.addressIndex(own));
        long ranksAndSide = field(row, RANKS_AND_SIDE);
        long nearSide = ranksAndSide % 2 == 1 ? Edge.SRC_BIT : 0;
        int edge = out.add(
                Handle.of(own, ownRank(ranksAndSide)),
                Handle.of(target, targetRank(ranksAndSide)),
                (field(row, NEAR_ACCOUNT_XOR_OWN) ^ own) | nearSide,
                (field(row, FAR_ACCOUNT_XOR_TARGET) ^ target) | (nearSide ^ Edge.SRC_BIT));
        out.set(edge, Edge.TIME, time(row));
        out.set(edge, Edge.TIE_BREAKER, tieBreaker(row));
        rows.appendBytesTo(row - old.size(), out);
        return edge;
    }

    private static int ownRank(long ranksAndSide) {
        return Keys.addressIndex(ranksAndSide) / 2;
    }

    private static int targetRank(long ranksAndSide) {
        return Keys.addressPartition(ranksAndSide) & (1 << RANK_BITS) - 1;
    }

    private long field(int row, int field) {
        return rows.get(row - old.size(), field);
    }
}
