package dev.windlass.components.contraction.store;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import java.util.function.IntUnaryOperator;

/** Changes one partition's {@link Forest}, and keeps its archives and its {@link SizeIndex} in step. */
public final class ForestWriter {
    private final int partition;
    private final long window;
    private final long latestTime;
    private final Table accounts;
    private final Table labelTexts;
    private final Table sizes;
    private final Appender groups;
    private final Appender formerRings;
    private final Appender sizeEntries;
    private final Appender arrivals;
    private final Archive joinsArchive;
    private final Rows joins = new Rows(Joins.ARCHIVE.width());
    private final int firstJoin;
    private final TableView before;
    private final MainParts mainParts;

    /** Creates a writer for a pass, up to which no link is later than {@code latestTime}. */
    public ForestWriter(LoopPhase phase, LoopContext context, long latestTime) {
        this.latestTime = latestTime;
        partition = context.partition();
        window = context.window();
        before = phase.tableBefore(Forest.ACCOUNTS);
        mainParts = new MainParts(phase, partition);
        accounts = phase.table(Forest.ACCOUNTS);
        labelTexts = phase.table(AccountLayout.LABEL_TEXTS);
        sizes = phase.table(SizeIndex.SIZES);
        groups = new Appender(phase, MergeLog.GROUPS);
        formerRings = new Appender(phase, MergeLog.FORMER_RINGS);
        sizeEntries = new Appender(phase, SizeIndex.ENTRIES);
        arrivals = new Appender(phase, Forest.ARRIVALS);
        joinsArchive = phase.archive(Joins.ARCHIVE);
        firstJoin = Joins.next(phase);
    }

    /** Returns the sizes of many roots. Their cache misses overlap, which makes later calls about them cheap too. */
    public long[] sizes(int count, IntUnaryOperator roots) {
        long[] found = new long[count];
        for (int index = 0; index < count; index++) {
            found[index] = size(roots.applyAsInt(index));
        }
        return found;
    }

    /** Considers the main part of a root that this pass has not grown yet, given the root's size. */
    public void considerMainPart(int root, long size, MainParts.Main main) {
        mainParts.consider(root, size, main);
    }

    /** Adds a row whose key is a root's label, and returns its number. */
    public int addLabel(int root, Rows out) {
        return Forest.LAYOUT.addLabel(accounts, labelTexts, root, out);
    }

    public void reserveHooks(int count) {
        joins.reserve(count);
    }

    /** Returns the address of the row that the next hook will get. */
    public long nextHook() {
        return Keys.address(partition, firstJoin + joins.size());
    }

    /** Gives the root at the near end of an {@link Edge} a parent, and stores that edge as its hook. */
    public void attach(Rows hooks, int hook, long parent) {
        int root = Keys.addressIndex(hooks.get(hook, Edge.NEAR));
        unlist(root);
        int formerRing = size(root) == 1 ? Forest.NONE : addFormerRing(root);
        accounts.set(root, Forest.VALUE, parent);
        setHook(hooks, hook, parent, formerRing);
    }

    /** Replaces the hook of an account that an earlier pass over this window attached. */
    public void rehook(Rows hooks, int hook) {
        int slot = Keys.addressIndex(hooks.get(hook, Edge.NEAR));
        setHook(hooks, hook, Forest.parent(accounts, slot), Forest.formerRing(accounts, slot));
    }

    public void addGroup(int root, long firstHook, long members) {
        long state = accounts.get(root, Forest.STATE);
        int group = groups.add(firstHook, Forest.pack(members, Forest.reference(state)));
        accounts.set(root, Forest.STATE, Forest.state(Forest.kind(state), Forest.number(state) + members, group));
    }

    /** Gives a root the label that a row holds in one of its fields and its bytes. */
    public void setLabel(int root, Rows labels, int row, int field) {
        long value = labels.get(row, field);
        int kind = Forest.INTEGER_LABEL;
        if (labels.bytesLength(row) > 0) {
            value = labelTexts.insert(value, labels.bytes(), labels.bytesOffset(row), labels.bytesLength(row));
            kind = Forest.TEXT_LABEL;
        }
        long state = accounts.get(root, Forest.STATE);
        accounts.set(root, Forest.VALUE, value);
        accounts.set(root, Forest.STATE, Forest.state(kind, Forest.number(state), Forest.reference(state)));
    }

    /** Comes before a root gets groups or a label. The caller ends with {@link #list}. */
    public void beginGrowth(int root) {
        unlist(root);
    }

    /** Lists a root under the size that this pass leaves it with. */
    public void list(int root, MainParts.Main main) {
        mainParts.note(root, main, formerRings);
        list(root, main.size());
    }

    /** Notes that this pass's new accounts arrived, and lists those that are still alone. */
    public void listNewAccounts() {
        if (accounts.size() > accounts.carriedSize()) {
            arrivals.add(window, accounts.carriedSize());
        }
        for (int slot = accounts.carriedSize(); slot < accounts.size(); slot++) {
            if (Forest.isRoot(accounts, slot) && size(slot) == 1) {
                list(slot, 0);
            }
        }
    }

    /** Writes the archives. The writer cannot be used afterwards. */
    public void flush() {
        groups.flush();
        formerRings.flush();
        sizeEntries.flush();
        arrivals.flush();
        if (!joins.isEmpty()) {
            joinsArchive.appendCached(joins);
        }
    }

    private void list(int root, long largestPart) {
        int size = sizes.insert(size(root));
        long listed = sizes.get(size, SizeIndex.ROOTS);
        int previous = listed == 0 ? Forest.NONE : (int) sizes.get(size, SizeIndex.NEWEST);
        sizes.set(size, SizeIndex.ROOTS, listed + 1);
        sizes.set(
                size,
                SizeIndex.NEWEST,
                sizeEntries.add(Forest.pack(root, previous), size(root) - largestPart, size(root)));
    }

    /** Takes a root out of the count for its size, before it changes. A new account is not in any count yet. */
    private void unlist(int root) {
        if (root < accounts.carriedSize()) {
            int size = sizes.find(size(root));
            sizes.set(size, SizeIndex.ROOTS, sizes.get(size, SizeIndex.ROOTS) - 1);
        }
    }

    private int addFormerRing(int root) {
        long state = accounts.get(root, Forest.STATE);
        long stateBefore = fieldBefore(root, Forest.STATE);
        if (state == stateBefore) {
            return formerRings.add(accounts.get(root, Forest.VALUE), state);
        }
        int formerRing = formerRings.add(0, MergeLog.asGrown(state));
        formerRings.add(fieldBefore(root, Forest.VALUE), stateBefore);
        return formerRing;
    }

    /** Returns the value or state that a root had at the window's start. For a new account both are zero. */
    private long fieldBefore(int root, int field) {
        return root < before.size() ? before.get(root, field) : 0;
    }

    private void setHook(Rows hooks, int hook, long parent, int formerRing) {
        int slot = Keys.addressIndex(hooks.get(hook, Edge.NEAR));
        accounts.set(slot, Forest.STATE, Forest.state(Forest.ATTACHED, firstJoin + joins.size(), formerRing));
        Joins.encode(hooks, hook, parent, window, latestTime, joins);
    }

    private long size(int root) {
        return Forest.size(accounts, root);
    }

    /** Gathers rows for one append, and tells at once which number each will get. */
    static final class Appender {
        private final Archive archive;
        private final int first;
        private final Rows rows;

        Appender(LoopPhase phase, ArchiveSpec spec) {
            archive = phase.archive(spec);
            first = archive.size();
            rows = new Rows(spec.width());
        }

        int add(long firstField, long secondField) {
            return first + rows.add(firstField, secondField);
        }

        int add(long firstField, long secondField, long thirdField) {
            return first + rows.add(firstField, secondField, thirdField);
        }

        void flush() {
            if (!rows.isEmpty()) {
                archive.append(rows);
            }
        }
    }
}
