package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.backlog.Deferred;
import dev.windlass.components.contraction.store.CountingSort;
import dev.windlass.components.contraction.store.ForestWriter;
import dev.windlass.components.contraction.store.Group;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.tags.TagPass;

/**
 * Writes a pass's merges of rings into the forest. Each partition attaches its hooked roots to their survivors, and
 * tells each survivor about its whole {@link Group} here in one message. So a huge ring's root hears from each
 * partition once, however much it grows.
 */
final class Attachment {
    static final Channel GROUPS = Channel.byAddress("groups", Group.WIDTH).asTrailing();

    private final LoopContext context;
    private final Horizon horizon;
    private final Rows received;

    Attachment(LoopContext context, Horizon horizon) {
        this.horizon = horizon;
        this.context = context;
        received = context.rows("groups", GROUPS.width());
    }

    /**
     * Gives each root that this pass has hooked its survivor as its parent. Pointer jumping must have found all
     * survivors.
     */
    void attach(Superstep step, Hooks hooks, PointerJumping jumping) {
        int[] survivors = hooks.topsOfUnattached();
        int[] order = CountingSort.order(survivors, jumping.targets());
        int[] slots = new int[order.length];
        int[] edges = new int[order.length];
        hooks.listUnattached(CountingSort.places(order), slots, edges);
        TagPass.handOver(step, slots, index -> Handle.address(jumping.handle(survivors[order[index]])));
        ForestWriter forest = new ForestWriter(step, context, horizon.next(step));
        forest.reserveHooks(order.length);
        Outbox outbox = step.outbox(GROUPS);
        Group group = new Group();
        for (int index = 0; index < order.length; index++) {
            int survivor = survivors[order[index]];
            forest.prefetch(slots, index);
            prefetch(hooks.edges(), edges, index);
            if (group.isEmpty()) {
                forest.beginGroup(Handle.address(jumping.handle(survivor)), group);
            }
            forest.attach(hooks.edges(), edges[index], group);
            if (index + 1 == order.length || survivors[order[index + 1]] != survivor) {
                group.sendAndClear(outbox);
            }
        }
        forest.flush();
        hooks.noteAttached();
    }

    void collect(LoopPhase phase) {
        Deferred.addAll(phase.inbox(GROUPS), received);
    }

    /**
     * Adds the sizes and labels of the attached rings to this partition's surviving roots, and stores the hooks that
     * replace those of earlier passes.
     */
    void finish(Finish finish, Hooks hooks) {
        collect(finish);
        ForestWriter forest = new ForestWriter(finish, context, horizon.next(finish));
        grow(received, forest);
        forest.listNewAccounts();
        hooks.storeReplacements(forest);
        forest.flush();
    }

    private static void prefetch(Rows rows, int[] numbers, int index) {
        if (index % Lookahead.ROWS == 0) {
            rows.prefetch(numbers, index, Math.min(numbers.length, index + Lookahead.ROWS));
        }
    }

    private static int[] inOrderOfSurvivors(Rows received) {
        KeyedRows survivors = new KeyedRows(1);
        survivors.reserve(received.size());
        int[] numbers = new int[received.size()];
        for (int row = 0; row < numbers.length; row++) {
            numbers[row] = survivors.insert(received.get(row, 0));
        }
        return CountingSort.order(numbers, survivors.size());
    }

    /** Adds each received {@link Group} of attached rings to the size and label of its surviving root. */
    static void grow(Rows received, ForestWriter forest) {
        int[] rows = inOrderOfSurvivors(received);
        int[] slots = new int[rows.length];
        for (int index = 0; index < rows.length; index++) {
            slots[index] = Keys.addressIndex(received.get(rows[index], 0));
        }
        for (int index = 0; index < rows.length; index++) {
            forest.prefetch(slots, index);
            prefetch(received, rows, index);
            if (index == 0 || slots[index - 1] != slots[index]) {
                forest.beginGrowth(slots[index]);
            }
            forest.addGroup(received, rows[index]);
            if (index + 1 == rows.length || slots[index + 1] != slots[index]) {
                forest.endGrowth();
            }
        }
    }
}
