package dev.windlass.components.contraction.store;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.components.common.AccountLayout;
import java.util.function.IntUnaryOperator;

/** Changes one partition's {@link Forest}, and keeps its archives and its {@link SizeIndex} in step. */
public final class ForestWriter {
    private final int partition;
    private final Table accounts;
    private final Table labelTexts;
    private final Table sizes;
    private final Appender groups;
    private final Appender formerRings;
    private final Appender sizeEntries;
    private final Appender arrivals;
    private final WindowStart start;
    private int nextMerge;

    public ForestWriter(LoopPhase phase, LoopContext context) {
        partition = context.partition();
        start = new WindowStart(phase);
        accounts = phase.table(Forest.ACCOUNTS);
        labelTexts = phase.table(AccountLayout.LABEL_TEXTS);
        sizes = phase.table(SizeIndex.SIZES);
        groups = new Appender(phase, MergeLog.GROUPS);
        formerRings = new Appender(phase, MergeLog.FORMER_RINGS);
        sizeEntries = new Appender(phase, SizeIndex.ENTRIES);
        arrivals = new Appender(phase, Forest.ARRIVALS);
        nextMerge = phase.archive(MergeLog.MERGES).size();
    }

    /** Returns the sizes of many roots. Their cache misses overlap, which makes later calls about them cheap too. */
    public long[] sizes(int count, IntUnaryOperator roots) {
        long[] found = new long[count];
        for (int index = 0; index < count; index++) {
            found[index] = size(roots.applyAsInt(index));
        }
        return found;
    }

    /** Returns the size of the previous window's largest ring within a root that this pass has not grown yet. */
    public long largestPart(int root, long size) {
        return root < accounts.carriedSize() ? start.largestPart(root, size) : 0;
    }

    /** Adds a row whose key is a root's label, and returns its number. */
    public int addLabel(int root, Rows out) {
        return Forest.LAYOUT.addLabel(accounts, labelTexts, root, out);
    }

    /** Returns the address of the merge that the next call of {@link #attach} refers to. */
    public long nextMerge() {
        return Keys.address(partition, nextMerge);
    }

    /** Gives a root a parent. The caller appends the rows to {@link MergeLog#MERGES}, in the order of these calls. */
    public void attach(int root, long parent) {
        unlist(root);
        int formerRing = size(root) == 1 ? Forest.NONE : addFormerRing(root);
        accounts.set(root, Forest.VALUE, parent);
        accounts.set(root, Forest.STATE, Forest.state(Forest.ATTACHED, nextMerge++, formerRing));
    }

    public void addGroup(int root, long firstMerge, long members) {
        long state = accounts.get(root, Forest.STATE);
        int group = groups.add(firstMerge, Forest.pack(members, Forest.reference(state)));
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
    public void list(int root, long largestPart) {
        start.noteGrown(root, largestPart);
        int size = sizes.insert(size(root));
        long listed = sizes.get(size, SizeIndex.ROOTS);
        int previous = listed == 0 ? Forest.NONE : (int) sizes.get(size, SizeIndex.NEWEST);
        sizes.set(size, SizeIndex.ROOTS, listed + 1);
        sizes.set(
                size,
                SizeIndex.NEWEST,
                sizeEntries.add(Forest.pack(root, previous), size(root) - largestPart, size(root)));
    }

    /** Notes that this pass's new accounts arrived, and lists those that are still alone. */
    public void listNewAccounts(long window) {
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
        long stateBefore = start.field(root, Forest.STATE);
        if (state == stateBefore) {
            return formerRings.add(accounts.get(root, Forest.VALUE), state);
        }
        int formerRing = formerRings.add(0, MergeLog.asGrown(state));
        formerRings.add(start.field(root, Forest.VALUE), stateBefore);
        return formerRing;
    }

    private long size(int root) {
        return Forest.size(accounts, root);
    }

    /** Gathers rows for one append, and tells at once which number each will get. */
    private static final class Appender {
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
