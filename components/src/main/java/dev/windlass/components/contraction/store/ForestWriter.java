package dev.windlass.components.contraction.store;

import dev.windlass.api.Archive;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.components.common.AccountLayout;
import org.jspecify.annotations.Nullable;

/** Changes one partition's {@link Forest}, and keeps its archives and its {@link SizeIndex} in step. */
public final class ForestWriter {
    private static final int PREFETCH_ROWS = 128;

    private final int partition;
    private final Era era;
    private final @Nullable ForestPhase forest;
    private final int firstUncountedSlot;
    private final int firstNewSlot;
    private final int firstNewNode;
    private final long latestTime;
    private final Table accounts;
    private final Table labelTexts;
    private final SizeIndexWriter sizes;
    private final RootRings rings;
    private final MainParts mainParts;
    private final Appender groups;
    private final Appender formerRings;
    private final Appender arrivals;
    private final Archive joinsArchive;
    private final Rows joins = new Rows(Joins.ARCHIVE.width());
    private final int firstJoin;

    /** The root that is being attached or grown. */
    private final RootRow root;

    // The size, newest group and label so far of the surviving root to which groups are being added.
    private final Group grown = new Group();
    private int newestGroup;
    private boolean hasNewLabel;

    /**
     * Creates a writer for one pass. No link of that pass, or of the window's earlier ones, may be later than
     * {@code latestTime}.
     */
    public ForestWriter(LoopPhase phase, LoopContext context, long latestTime) {
        this.latestTime = latestTime;
        partition = context.partition();
        forest = phase instanceof ForestPhase inForest ? inForest : null;
        rings = new RootRings(phase, context);
        era = rings.era;
        root = rings.root;
        mainParts = rings.mainParts;
        accounts = phase.table(Forest.ACCOUNTS);
        firstUncountedSlot = forest == null ? Nodes.FIRST_EXTRA : forest.firstUncountedSlot();
        firstNewSlot = era.isAnew() ? firstUncountedSlot : accounts.carriedSize();
        firstNewNode = forest == null ? Nodes.FIRST_EXTRA : forest.firstNewNode();
        labelTexts = phase.table(AccountLayout.LABEL_TEXTS);
        sizes = new SizeIndexWriter(phase);
        groups = new Appender(phase, MergeLog.GROUPS);
        formerRings = new Appender(phase, MergeLog.FORMER_RINGS);
        arrivals = new Appender(phase, Forest.ARRIVALS);
        joinsArchive = phase.archive(Joins.ARCHIVE);
        firstJoin = Joins.next(phase);
    }

    /**
     * Prefetches the next accounts' rows now and then, to overlap their cache misses. A caller that changes each of {@code slots} in
     * turn calls it with each index.
     */
    public void prefetch(int[] slots, int index) {
        if (index % PREFETCH_ROWS == 0) {
            accounts.prefetchWithKeys(slots, index, Math.min(slots.length, index + PREFETCH_ROWS));
        }
    }

    public void reserveHooks(int count) {
        joins.reserve(count);
    }

    /** Starts an empty group for the roots that will be attached to {@code survivor} next. */
    public void beginGroup(long survivor, Group group) {
        group.survivor = survivor;
        group.firstHook = Keys.address(partition, firstJoin + joins.size());
    }

    /** Adds the root at the near end of an {@link Edge} to a group, whose survivor becomes its parent. Stores that edge as its hook. */
    public void attach(Rows hooks, int hook, Group group) {
        takeRoot(Keys.addressIndex(hooks.get(hook, Edge.NEAR)), group);
        setHook(hooks, hook, group.survivor, root.size() == 1 ? Forest.NONE : addFormerRing());
    }

    /**
     * Attaches a root to {@code parent} with a hook, but adds it to no group, since the solver has already added up the
     * sizes and labels.
     */
    public void attach(Rows hooks, int hook, long parent) {
        root.read(Keys.addressIndex(hooks.get(hook, Edge.NEAR)));
        unlistRoot();
        setHook(hooks, hook, parent, root.size() == 1 ? Forest.NONE : addFormerRing());
    }

    /** Replaces the hook of an account that an earlier pass over this window attached. */
    public void rehook(Rows hooks, int hook, int formerRing) {
        setHook(hooks, hook, Forest.parent(accounts, Keys.addressIndex(hooks.get(hook, Edge.NEAR))), formerRing);
    }

    /** Starts to add this pass's groups to a root that survives. Call {@link #addGroup} for each, and then {@link #endGrowth}. */
    public void beginGrowth(int survivor) {
        grown.clear();
        takeRoot(survivor, grown);
        newestGroup = Forest.reference(root.state);
        hasNewLabel = false;
    }

    /** Adds the {@link Group} that a row describes. */
    public void addGroup(RowView rows, int row) {
        newestGroup = groups.add(rows.get(row, Group.FIRST_HOOK), Forest.pack(rows.get(row, Group.SIZE), newestGroup));
        hasNewLabel |= grown.add(rows, row);
    }

    public void endGrowth() {
        long value = root.value;
        int kind = Forest.kind(root.state);
        if (hasNewLabel) {
            value = grown.label.isText() ? grown.label.insertInto(labelTexts) : grown.label.key();
            kind = grown.label.isText() ? Forest.TEXT_LABEL : Forest.INTEGER_LABEL;
            if (kind == Forest.TEXT_LABEL && forest != null) {
                LabelUses.note(forest, (int) value);
            }
        }
        accounts.setPair(root.slot, Forest.VALUE, value, Forest.state(kind, grown.size - 1, newestGroup));
        mainParts.note(root, grown.main, formerRings);
        if (root.slot < firstUncountedSlot || Nodes.isExtra(root.slot)) {
            sizes.list(root.slot, grown.size, era.isAnew() ? 0 : grown.size - grown.main.size());
        }
    }

    /** Subtracts the accounts that have left a ring from its size, and sets its label to the key of the one row of {@code label}. */
    public void shrink(int node, long accountsLeft, Rows label) {
        beginGrowth(node);
        grown.size -= accountsLeft;
        grown.label.clear();
        if (grown.size < 2 || label.isEmpty()) {
            throw new IllegalStateException("A check has failed: the ring of node " + node + " would go on with "
                    + grown.size + " accounts and " + label.size() + " labels");
        }
        hasNewLabel = grown.label.consider(label, 0, 0);
        endGrowth();
    }

    /** Deletes a ring of {@code size} accounts, all of which have left it. */
    public void dissolve(int node, long size) {

        if (isListed(node)) {
            sizes.unlist(size);
        }
        accounts.setPair(node, Forest.VALUE, 0, Nodes.DEAD);
    }

    /** Adds a root of a rebuild's forest to the {@link SizeIndex}. */
    public void count(int slot) {
        sizes.list(slot, Forest.size(accounts, slot), 0);
    }

    /** Records the arrival of this pass's new accounts, and enters those that are still alone in the {@link SizeIndex}. */
    public void listNewAccounts() {
        if (!era.isAnew() && accounts.size() > firstNewSlot) {
            arrivals.add(era.window(), firstNewSlot);
            listIfAlone(firstNewSlot, accounts.size());
        }
        if (forest != null) {
            int endNode = forest.noteListed();
            listIfAlone(firstNewNode, endNode);
            if (!era.isAnew()) {
                Returns.add(forest, firstNewNode, endNode);
            }
        }
    }

    private void listIfAlone(int from, int to) {
        for (int node = from; node < to; node++) {
            if (Forest.state(accounts, node) == Forest.ALONE) {
                sizes.list(node, 1, era.isAnew() ? 0 : 1);
            }
        }
    }

    /** Tells whether a node is counted in the {@link SizeIndex}. This pass's new nodes are not yet. */
    private boolean isListed(int node) {
        return node < (Nodes.isExtra(node) ? firstNewNode : firstNewSlot);
    }

    /** Writes the archives. The writer cannot be used afterwards. */
    public void flush() {
        groups.flush();
        formerRings.flush();
        sizes.flush();
        arrivals.flush();
        if (!joins.isEmpty()) {
            joinsArchive.append(joins);
        }
    }

    /** Reads a root that is about to change, and adds its ring to a group. */
    private void takeRoot(int slot, Group group) {
        rings.add(slot, group);
        unlistRoot();
    }

    private void unlistRoot() {
        if (isListed(root.slot)) {
            sizes.unlist(root.size());
        }
    }

    private int addFormerRing() {
        if (root.state == root.stateBefore) {
            return formerRings.add(root.value, root.state);
        }
        int formerRing = formerRings.add(0, MergeLog.asGrown(root.state));
        formerRings.add(root.valueBefore, root.stateBefore);
        return formerRing;
    }

    private void setHook(Rows hooks, int hook, long parent, int formerRing) {
        long state = Forest.attachedState(Math.addExact(firstJoin, joins.size()), formerRing == Forest.NONE ? 0 : 1);
        accounts.setPair(Keys.addressIndex(hooks.get(hook, Edge.NEAR)), Forest.VALUE, parent, state);
        Joins.encode(hooks, hook, parent, formerRing, era, latestTime, joins);
    }
}
