package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.Finish;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.backlog.Deferred;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.ForestWriter;
import dev.windlass.components.contraction.store.Group;
import dev.windlass.components.contraction.store.Joins;
import java.util.Arrays;

/**
 * Stores the hooks and the groups of attached rings that the solver's {@link Settlement} has sent to one partition,
 * window by window. That needs no further message.
 */
final class Settled {
    // The fields that follow an edge in a message on HOOKS: the hooked account's handle, its new parent, and those
    // below.
    static final int HANDLE = Edge.WIDTH;
    static final int PARENT = HANDLE + 1;
    /**
     * The field with how many of this partition's new hooks come before this one, over all windows of the pass. Hooks
     * must be stored in that order, since groups refer to them by row.
     */
    static final int PLACE = HANDLE + 2;

    static final int LATEST_TIME = HANDLE + 3;

    /**
     * Stands in a message in place of the parent, if the account keeps its parent and only its hook from an earlier
     * pass is replaced.
     */
    static final long SAME_PARENT = -1;

    static final int GROUP_WINDOW = Group.WIDTH;

    /**
     * Takes a hook from the solver to its account's owner. A row is an {@link Edge} with the account's address in place
     * of the near handle, followed by the fields above.
     */
    static final Channel HOOKS =
            Channel.byAddress("settled-hooks", LATEST_TIME + 1).asTrailing();

    static final Channel GROUPS =
            Channel.byAddress("settled-groups", GROUP_WINDOW + 1).asTrailing();

    private final Horizon horizon;
    private final Deferred hooks;
    private final Deferred groups;
    /**
     * One row with the number that this partition's next row of {@link Joins} will get, once the solver has been told
     * that number.
     */
    private final Rows promised;

    Settled(LoopContext context, Course course, Horizon horizon) {
        this.horizon = horizon;
        hooks = new Deferred(context.rows("settled-hooks", HOOKS.width()), Edge.TIME, course::windowOf);
        groups = new Deferred(context.rows("settled-groups", GROUPS.width()), GROUP_WINDOW);
        promised = context.rows("promised-hook", 1);
    }

    /**
     * Returns the row of {@link Joins} that this pass's first new hook will get, so that the solver can work out the
     * rows of all.
     */
    int promiseFirstHook(Superstep step) {
        if (promised.isEmpty()) {
            promised.add(Joins.next(step));
        }
        return (int) promised.get(0, 0);
    }

    void collect(LoopPhase phase) {
        hooks.addAll(phase.inbox(HOOKS));
        groups.addAll(phase.inbox(GROUPS));
    }

    /**
     * Stores the hooks and groups of the pass's own window. {@code loaded} has the earlier passes' hooks that those may
     * replace.
     */
    void finish(LoopContext context, Finish finish, Hooks loaded) {
        collect(finish);
        ForestWriter forest = new ForestWriter(finish, context, horizon.next(finish));
        store(finish, forest, hooks.take(context.window()), groups.take(context.window()), loaded);
        horizon.finish(finish);
    }

    /**
     * Stores the hooks and groups of a later window that has shared the pass, and returns how many roots it has
     * attached.
     */
    int finishLater(LoopContext later, Finish finish, Hooks loaded, boolean hasNewcomers) {
        Rows ownHooks = hooks.take(later.window());
        Rows ownGroups = groups.take(later.window());
        if (!hasNewcomers && ownHooks.isEmpty() && ownGroups.isEmpty()) {
            return 0;
        }
        long latestTime = ownHooks.isEmpty() ? Long.MIN_VALUE : ownHooks.get(0, LATEST_TIME);
        store(finish, new ForestWriter(finish, later, latestTime), ownHooks, ownGroups, loaded);
        if (!ownHooks.isEmpty()) {
            Horizon.note(finish, latestTime);
        }
        return ownHooks.size();
    }

    private void store(Finish finish, ForestWriter forest, Rows newHooks, Rows newGroups, Hooks loaded) {
        int[] rows = inOrderOfPlaces(finish, newHooks);
        int[] slots = new int[rows.length];
        Arrays.setAll(slots, index -> Keys.addressIndex(newHooks.get(rows[index], HANDLE)));
        forest.reserveHooks(rows.length);
        for (int index = 0; index < rows.length; index++) {
            forest.prefetch(slots, index);
            int row = rows[index];
            newHooks.set(row, Edge.NEAR, newHooks.get(row, HANDLE));
            if (newHooks.get(row, PARENT) == SAME_PARENT) {
                forest.rehook(newHooks, row, loaded.formerRing(slots[index]));
            } else {
                forest.attach(newHooks, row, newHooks.get(row, PARENT));
            }
        }
        Attachment.grow(newGroups, forest);
        forest.listNewAccounts();
        forest.flush();
    }

    private int[] inOrderOfPlaces(Finish finish, Rows newHooks) {
        int[] rows = new int[newHooks.size()];
        long stored = rows.length == 0 ? 0 : Joins.next(finish) - promised.get(0, 0);
        for (int row = 0; row < rows.length; row++) {
            long index = newHooks.get(row, PLACE) - stored;
            if (index < 0 || index >= rows.length) {
                throw new IllegalStateException("Other hooks have taken the rows that the solver was promised");
            }
            rows[(int) index] = row;
        }
        return rows;
    }
}
