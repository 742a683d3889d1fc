package dev.windlass.components.contraction.split;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.Channel;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.contraction.store.MergeLog;
import dev.windlass.components.contraction.store.Nodes;

/** Lists all accounts of a ring that loses every account, by going down its {@linkplain MergeLog tree of members}. */
final class WholeRings {
    /**
     * Asks a partition to list one group of a ring's members. A row has the address of the group's first hook, its number of
     * members, and the ring's root.
     */
    static final Channel GROUPS = Channel.byAddress("leaving-groups", 3);

    private final int partition;
    private final Repair repair;

    WholeRings(LoopContext context, Repair repair) {
        this.partition = context.partition();
        this.repair = repair;
    }

    void begin(Superstep step, int root, long state) {
        leave(step, root, state, Keys.address(partition, root));
    }

    void advance(Superstep step) {
        Joins hooks = new Joins(step, partition);
        ArchiveView formerRings = step.archive(MergeLog.FORMER_RINGS);
        for (Rows groups : step.inbox(GROUPS)) {
            for (int row = 0; row < groups.size(); row++) {
                int hook = Keys.addressIndex(groups.get(row, 0));
                for (long members = groups.get(row, 1); members > 0 && repair.work(1); hook++) {
                    long state = hooks.formerRing(hook) == Forest.NONE
                            ? Forest.ALONE
                            : formerRings.get(hooks.formerRing(hook), 1);
                    leave(step, hooks.slot(hook), state, groups.get(row, 2));
                    members -= Forest.sizeIn(state);
                }
            }
        }
    }

    /**
     * Adds a node's account to those that leave, and asks other partitions to list the members that were attached below
     * it. {@code state} is the node's state when it last was a root.
     */
    private void leave(Superstep step, int node, long state, long root) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        if (!Nodes.isEmpty(accounts, node)) {
            repair.addLeaving(step, Nodes.slotOf(accounts, node), root, /* wholeRing= */ true);
        }
        ArchiveView groups = step.archive(MergeLog.GROUPS);
        for (int group = Forest.reference(state);
                group != Forest.NONE && repair.work(1);
                group = Forest.reference(groups.get(group, 1))) {
            step.outbox(GROUPS).send(groups.get(group, 0), Forest.number(groups.get(group, 1)), root);
        }
    }
}
