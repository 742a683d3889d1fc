package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.components.contraction.store.Corrections;
import dev.windlass.components.contraction.store.Edge;
import java.util.Arrays;

/**
 * Finds a window's {@link Corrections}. A root is hooked by whichever link gets there first, while an earlier one of the
 * same pair may be in another partition, or still on its way. So hooks and their <em>rivals</em>, the links that may
 * be of a hooked pair, meet at the partition of the pair's key. Nothing waits for them, so they cost no superstep.
 */
final class Corrector {
    /** The key of a hook's pair, and the time of its link. */
    static final Channel HOOKS = Channel.byKey("hooked-pairs", 2).asTrailing();

    /** The key of a link's pair, its time and the addresses of its accounts, with the bytes of its kind. */
    static final Channel RIVALS = Channel.byKey("rivals", 4).asTrailing();

    private static final int KEY = 0;
    private static final int TIME = 1;
    private static final int SRC = 2;
    private static final int DST = 3;

    private final LoopContext context;
    private final Rows hooks;
    private final Rows rivals;

    Corrector(LoopContext context) {
        this.context = context;
        hooks = context.rows("hooked-pairs", HOOKS.width());
        rivals = context.rows("rivals", RIVALS.width());
    }

    /** Announces the link of each {@link Edge} that hooked a root. */
    static void sendHooks(Outbox owners, Rows edges) {
        for (int row = 0; row < edges.size(); row++) {
            long near = Edge.account(edges, row, Edge.NEAR_ACCOUNT);
            long far = Edge.account(edges, row, Edge.FAR_ACCOUNT);
            owners.send(Corrections.pairKey(near, far), edges.get(row, Edge.TIME));
        }
    }

    /** Sends a rival, whose kind the caller appends. */
    static void sendRival(Outbox owners, long src, long dst, long time) {
        owners.send(Corrections.pairKey(src, dst), time, src, dst);
    }

    void collect(LoopPhase phase) {
        phase.inbox(HOOKS).forEach(batch -> hooks.addRange(batch, 0, batch.size()));
        phase.inbox(RIVALS).forEach(batch -> rivals.addRange(batch, 0, batch.size()));
    }

    /** Stores the rivals that are earlier than a hook of this window. A later pass cannot hook their pairs: they are joined. */
    void finish(Finish finish) {
        collect(finish);
        HookTimes hookTimes = new HookTimes(finish.windowTable("hook-times", HOOKS.width()));
        hookTimes.addAll(hooks);
        long[] earlier = new long[rivals.size()];
        int count = 0;
        for (int rival = 0; rival < rivals.size(); rival++) {
            if (hookTimes.isBeforeHook(rivals.get(rival, KEY), rivals.get(rival, TIME))) {
                earlier[count++] = Corrections.order(0, rivals.get(rival, KEY)) << (Integer.SIZE - 1) | rival;
            }
        }
        Arrays.sort(earlier, 0, count);
        Rows corrections = new Rows(Corrections.LINKS.width());
        for (int index = 0; index < count; index++) {
            addIfEarliest((int) earlier[index] & Integer.MAX_VALUE, corrections);
        }
        finish.archive(Corrections.LINKS).append(corrections);
    }

    /** Adds a rival, unless the last row is of the same pair: then only the earlier of the two stays. */
    private void addIfEarliest(int rival, Rows corrections) {
        long src = rivals.get(rival, SRC);
        long dst = rivals.get(rival, DST);
        int last = corrections.size() - 1;
        if (last >= 0
                && Corrections.isSamePair(
                        src, dst, corrections.get(last, Corrections.SRC), corrections.get(last, Corrections.DST))) {
            if (corrections.get(last, Corrections.TIME) <= rivals.get(rival, TIME)) {
                return;
            }
            corrections.truncate(last);
        }
        int row =
                corrections.add(context.window(), Corrections.order(context.pass(), rivals.get(rival, KEY)), src, dst);
        corrections.set(row, Corrections.TIME, rivals.get(rival, TIME));
        corrections.appendBytes(rivals.bytes(), rivals.bytesOffset(rival), rivals.bytesLength(rival));
    }

    /**
     * The time of each hook of the window so far, by the key of its pair. Pairs that share a key get the later time. That
     * may store a needless correction, but never misses one.
     */
    private record HookTimes(Table times) {
        void addAll(Rows hooks) {
            int[] slots = times.insertKeysOf(hooks);
            for (int hook = 0; hook < slots.length; hook++) {
                times.set(slots[hook], TIME, Math.max(times.get(slots[hook], TIME), hooks.get(hook, TIME)));
            }
        }

        boolean isBeforeHook(long pairKey, long time) {
            int slot = times.find(pairKey);
            return slot != KeyedRows.ABSENT && time < times.get(slot, TIME);
        }
    }
}
