package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.Finish;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.ForestWriter;
import dev.windlass.components.contraction.store.MergeLog;
import dev.windlass.components.link.AccountId;

/**
 * Writes a window's result. Each partition attaches its hooked roots to their survivors, and tells each survivor about
 * its whole <em>group</em> here in one message. So a giant's root hears from each partition once, however much it grows.
 */
final class Attachment {
    /** A survivor's address and the fields below, with the bytes of the label. */
    static final Channel GROUPS = Channel.byAddress("groups", 5).asTrailing();

    private static final int LABEL = 1;
    private static final int SIZE = 2;

    /** The size of the largest component that the group's accounts were in before this window. */
    private static final int LARGEST_PART = 3;

    /** Where the group's records start in the {@link MergeLog}. */
    private static final int FIRST_MERGE = 4;

    private final LoopContext context;
    private final Rows received;

    Attachment(LoopContext context) {
        this.context = context;
        received = context.rows("groups", GROUPS.width());
    }

    /** Attaches all hooks, each of which must point to its survivor. */
    void attach(Superstep step, Hooks hooks) {
        Grouping bySurvivor = new Grouping(hooks.size(), hooks::top);
        ForestWriter forest = new ForestWriter(step, context);
        long[] sizes = forest.sizes(hooks.size(), hooks::slot);
        Outbox survivors = step.outbox(GROUPS);
        Rows merges = new Rows(MergeLog.MERGES.width(), hooks.size());
        Rows labels = new Rows(GROUPS.width());
        for (int group = 0; group < bySurvivor.groups(); group++) {
            labels.truncate(0);
            survivors.sendCopy(labels, attachGroup(bySurvivor, group, hooks, sizes, forest, merges, labels));
        }
        step.archive(MergeLog.MERGES).append(merges);
        Corrector.sendHooks(step.outbox(Corrector.HOOKS), merges);
        forest.flush();
        hooks.dropRecords();
    }

    void collect(LoopPhase phase) {
        phase.inbox(GROUPS).forEach(batch -> received.addRange(batch, 0, batch.size()));
    }

    /** Adds the groups to this partition's survivors. */
    void finish(Finish finish) {
        collect(finish);
        Grouping bySurvivor = new Grouping(received.size(), row -> received.get(row, 0));
        ForestWriter forest = new ForestWriter(finish, context);
        long[] sizes = forest.sizes(bySurvivor.groups(), survivor -> Keys.addressIndex(bySurvivor.key(survivor)));
        Rows ownLabel = new Rows(1);
        for (int survivor = 0; survivor < sizes.length; survivor++) {
            ownLabel.truncate(0);
            grow(bySurvivor, survivor, sizes[survivor], forest, ownLabel);
        }
        forest.listNewAccounts(context.window());
        forest.flush();
    }

    /** Adds each root's label to {@code labels}, and returns the smallest one's row, which becomes the group's message. */
    private static int attachGroup(
            Grouping bySurvivor, int group, Hooks hooks, long[] sizes, ForestWriter forest, Rows merges, Rows labels) {
        long survivor = bySurvivor.key(group);
        long firstMerge = forest.nextMerge();
        long size = 0;
        long largestPart = 0;
        int smallest = 0;
        for (int hook = bySurvivor.first(group); hook != Grouping.END; hook = bySurvivor.next(hook)) {
            int slot = hooks.slot(hook);
            size += sizes[hook];
            largestPart = Math.max(largestPart, forest.largestPart(slot, sizes[hook]));
            int label = forest.addLabel(slot, labels);
            if (label > 0 && AccountId.compare(labels, label, 0, labels, smallest, 0) < 0) {
                smallest = label;
            }
            forest.attach(slot, survivor);
            hooks.copyRecord(hook, merges);
        }
        labels.set(smallest, LABEL, labels.get(smallest, 0));
        labels.set(smallest, 0, survivor);
        labels.set(smallest, SIZE, size);
        labels.set(smallest, LARGEST_PART, largestPart);
        labels.set(smallest, FIRST_MERGE, firstMerge);
        return smallest;
    }

    private void grow(Grouping bySurvivor, int survivor, long size, ForestWriter forest, Rows ownLabel) {
        int slot = Keys.addressIndex(bySurvivor.key(survivor));
        long largestPart = forest.largestPart(slot, size);
        int smallest = bySurvivor.first(survivor);
        forest.beginGrowth(slot);
        for (int row = smallest; row != Grouping.END; row = bySurvivor.next(row)) {
            forest.addGroup(slot, received.get(row, FIRST_MERGE), received.get(row, SIZE));
            largestPart = Math.max(largestPart, received.get(row, LARGEST_PART));
            if (AccountId.compare(received, row, LABEL, received, smallest, LABEL) < 0) {
                smallest = row;
            }
        }
        if (AccountId.compare(received, smallest, LABEL, ownLabel, forest.addLabel(slot, ownLabel), 0) < 0) {
            forest.setLabel(slot, received, smallest, LABEL);
        }
        forest.list(slot, largestPart);
    }
}
