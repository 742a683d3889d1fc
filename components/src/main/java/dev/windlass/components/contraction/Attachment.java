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
import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.contraction.store.MainParts;
import dev.windlass.components.link.AccountId;

/**
 * Writes a window's result. Each partition attaches its hooked roots to their survivors, and tells each survivor about
 * its whole <em>group</em> here in one message. So a giant's root hears from each partition once, however much it grows.
 */
final class Attachment {
    private static final int LABEL = 1;
    private static final int SIZE = 2;

    /** Where the group's hooks start in the {@link Joins}. */
    private static final int FIRST_HOOK = 3;

    /** The first field of the group's {@linkplain MainParts main part}. */
    private static final int MAIN_PART = 4;

    /** A survivor's address and the fields above, with the bytes of the label. */
    static final Channel GROUPS =
            Channel.byAddress("groups", MAIN_PART + MainParts.WIDTH).asTrailing();

    private final LoopContext context;
    private final Horizon horizon;
    private final Rows received;
    private final MainParts.Main main = new MainParts.Main();

    Attachment(LoopContext context, Horizon horizon) {
        this.horizon = horizon;
        this.context = context;
        received = context.rows("groups", GROUPS.width());
    }

    /** Attaches all hooks, each of which must point to its survivor. */
    void attach(Superstep step, Hooks hooks) {
        Grouping bySurvivor = new Grouping(hooks.unattached(), hooks::top);
        ForestWriter forest = new ForestWriter(step, context, horizon.next(step));
        forest.reserveHooks(hooks.unattached());
        long[] sizes = forest.sizes(hooks.unattached(), hooks::slot);
        Outbox survivors = step.outbox(GROUPS);
        Rows labels = new Rows(GROUPS.width());
        for (int group = 0; group < bySurvivor.groups(); group++) {
            labels.truncate(0);
            survivors.sendCopy(labels, attachGroup(bySurvivor, group, hooks, sizes, forest, labels));
        }
        forest.flush();
        hooks.noteAttached();
    }

    void collect(LoopPhase phase) {
        phase.inbox(GROUPS).forEach(batch -> received.addRange(batch, 0, batch.size()));
    }

    /** Adds the groups to this partition's survivors, and stores the hooks that replace those of earlier passes. */
    void finish(Finish finish, Hooks hooks) {
        collect(finish);
        Grouping bySurvivor = new Grouping(received.size(), row -> received.get(row, 0));
        ForestWriter forest = new ForestWriter(finish, context, horizon.next(finish));
        long[] sizes = forest.sizes(bySurvivor.groups(), survivor -> Keys.addressIndex(bySurvivor.key(survivor)));
        Rows ownLabel = new Rows(1);
        for (int survivor = 0; survivor < sizes.length; survivor++) {
            ownLabel.truncate(0);
            grow(bySurvivor, survivor, sizes[survivor], forest, ownLabel);
        }
        forest.listNewAccounts();
        hooks.storeReplacements(forest);
        forest.flush();
    }

    /** Adds each root's label to {@code labels}, and returns the smallest one's row, which becomes the group's message. */
    private int attachGroup(
            Grouping bySurvivor, int group, Hooks hooks, long[] sizes, ForestWriter forest, Rows labels) {
        long survivor = bySurvivor.key(group);
        long firstHook = forest.nextHook();
        long size = 0;
        main.clear();
        int smallest = 0;
        for (int hook = bySurvivor.first(group); hook != Grouping.END; hook = bySurvivor.next(hook)) {
            int slot = hooks.slot(hook);
            size += sizes[hook];
            forest.considerMainPart(slot, sizes[hook], main);
            int label = forest.addLabel(slot, labels);
            if (label > 0 && AccountId.compare(labels, label, 0, labels, smallest, 0) < 0) {
                smallest = label;
            }
            hooks.attach(hook, survivor, forest);
        }
        labels.set(smallest, LABEL, labels.get(smallest, 0));
        labels.set(smallest, 0, survivor);
        labels.set(smallest, SIZE, size);
        labels.set(smallest, FIRST_HOOK, firstHook);
        main.writeTo(labels, smallest, MAIN_PART);
        return smallest;
    }

    private void grow(Grouping bySurvivor, int survivor, long size, ForestWriter forest, Rows ownLabel) {
        int slot = Keys.addressIndex(bySurvivor.key(survivor));
        main.clear();
        forest.considerMainPart(slot, size, main);
        int smallest = bySurvivor.first(survivor);
        forest.beginGrowth(slot);
        for (int row = smallest; row != Grouping.END; row = bySurvivor.next(row)) {
            forest.addGroup(slot, received.get(row, FIRST_HOOK), received.get(row, SIZE));
            main.consider(received, row, MAIN_PART);
            if (AccountId.compare(received, row, LABEL, received, smallest, LABEL) < 0) {
                smallest = row;
            }
        }
        if (AccountId.compare(received, smallest, LABEL, ownLabel, forest.addLabel(slot, ownLabel), 0) < 0) {
            forest.setLabel(slot, received, smallest, LABEL);
        }
        forest.list(slot, main);
    }
}
