package dev.windlass.components.contraction.removal;

import dev.windlass.api.LoopContext;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsView;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.HeapCosts;
import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.Register;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Saves the links that joined small rings, before a rebuild drops the live forest's hooks. Paths and histories need
 * them, and the link store cannot replace them, since it keeps no direction. Each is stored under its hooked account,
 * and may since have been retracted.
 *
 * <p>They use the negative keys of the {@link RetractionLog}'s sets, since a node of release 0.5.0 refuses state that
 * it does not declare.
 */
public final class FiledHooks {
    /**
     * Links are saved only for rings of up to this many accounts. A reader has to load all saved links of a ring, which
     * it would not do for a larger one.
     */
    public static final int LARGEST_RING = 10_000;

    /**
     * The key under which the links of slot 0 are saved. Other slots follow it. A new layout of the entries would need
     * another range of keys.
     */
    private static final long FIRST_KEY_V1 = -(1L << 32);

    private static final int BYTES_PER_ENTRY = 48;

    /** Saving hooks uses the spare heap divided by this, since the pass also has links to join. */
    private static final int SHARES_OF_HEAP = 3;

    private static final int LANE = 0;

    /**
     * A link that joined two rings, with its accounts as addresses. It is stored as an entry whose value is the window,
     * and whose bytes are the other fields and the hooked account's rank.
     */
    public record Joint(long window, long time, long tieBreaker, long src, long dst) {
        private static final int BYTES = 4 * Long.BYTES + 1;

        /** Returns the link of a hook, if that is known to be the link which really joined its rings. */
        public static Optional<Joint> of(Joins joins, int hook) {
            if (!isAt(joins, hook)) {
                return Optional.empty();
            }
            Rows edge = new Rows(Edge.WIDTH, 1);
            joins.addEdge(hook, edge);
            return Optional.of(new Joint(
                    joins.era(hook).window(),
                    edge.get(0, Edge.TIME),
                    edge.get(0, Edge.TIE_BREAKER),
                    Edge.src(edge, 0),
                    Edge.dst(edge, 0)));
        }

        private static boolean isAt(Joins joins, int hook) {
            return !joins.isOld(hook) && !joins.era(hook).isAnew() && joins.isCurrent(hook);
        }

        private static Joint in(Rows entries, int row) {
            ByteBuffer in = ByteBuffer.wrap(entries.copyBytes(row));
            return new Joint(entries.get(row, SetsView.VALUE), in.getLong(), in.getLong(), in.getLong(), in.getLong());
        }

        private void addTo(Sets sets, int slot, int rank, long now) {
            byte[] bytes = new byte[BYTES];
            ByteBuffer.wrap(bytes)
                    .putLong(time)
                    .putLong(tieBreaker)
                    .putLong(src)
                    .putLong(dst)
                    .put((byte) rank);
            sets.add(FIRST_KEY_V1 + slot, window, now, now, bytes, 0, BYTES);
        }
    }

    private FiledHooks() {}

    /**
     * Saves the links of up to {@code hooks} more of the live forest's hooks. Those of the running window wait, since
     * an earlier link may still replace them.
     */
    public static void fileSome(Superstep step, LoopContext pass, long hooks) {
        file(step, pass, Math.min(hooks, step.headroom().diskBytes() / BYTES_PER_ENTRY), SHARES_OF_HEAP);
    }

    /**
     * Saves all remaining hooks, just before a rebuild's switch. If some do not fit the heap, their rings' paths and
     * histories merely report {@code earliest} as false.
     */
    public static void fileLast(Superstep step, LoopContext pass) {
        file(step, pass, Integer.MAX_VALUE, 1);
    }

    public static List<Joint> of(PartitionView state, SortedSet<Integer> slots) {
        Rows entries = read(state.sets(RetractionLog.SETS), slots);
        return IntStream.range(0, entries.size())
                .filter(row -> entries.get(row, SetsView.FIRST_TIME) != SetsView.REMOVED)
                .mapToObj(row -> Joint.in(entries, row))
                .toList();
    }

    private static void file(Superstep step, LoopContext pass, long hooks, int shares) {
        ForestPhase live = ForestPhase.live(step, pass.window());
        Joins joins = new Joins(live, pass.partition());
        Sets sets = step.sets(RetractionLog.SETS);
        long now = pass.window() * pass.windowMillis();
        long fitting = step.headroom().heapBytes() / shares / Marking.COPIES_OF_CHANGES / BYTES_PER_ENTRY + 1;
        int from = firstUnfiled(step, joins);
        int end = (int) Math.max(from, Math.min(Joins.firstOfWindow(live), from + hooks));
        int[] due = IntStream.range(from, end)
                .filter(hook -> Joint.isAt(joins, hook) && joins.leastSizeOfTarget(hook) <= LARGEST_RING)
                .limit(fitting)
                .toArray();
        IntUnaryOperator slotOf = hook -> Nodes.slotOf(live.table(Forest.ACCOUNTS), joins.slot(hook));
        int atOnce = HeapCosts.entriesPerRead(step, Integer.MAX_VALUE) / SHARES_OF_HEAP;
        SortedMap<Integer, Integer> ranks = new TreeMap<>();
        for (int hook : due) {
            ranks.put(slotOf.applyAsInt(hook), joins.rank(hook));
            if (ranks.size() == atOnce || hook == due[due.length - 1]) {
                dropOutdated(step, ranks, now);
                ranks.clear();
            }
        }
        for (int hook : due) {
            Joint.of(joins, hook).orElseThrow().addTo(sets, slotOf.applyAsInt(hook), joins.rank(hook), now);
        }
        int next = due.length == fitting ? due[due.length - 1] + 1 : end;
        Register.HOOKS_FILED.set(step, next);
        Register.HOOKS_FILED_BEFORE.set(
                step, next == 0 ? 0 : joins.era(next - 1).number() + 1);
    }

    /**
     * Returns the first hook that has not been saved yet. The stored count may be that of an earlier forest, since a
     * switch on a node of release 0.5.0 did not clear it. So it is limited to the first hook of the era stored with it.
     * This forest's hooks from before that era were all joined anew, and need no saving.
     */
    private static int firstUnfiled(Superstep step, Joins joins) {
        return (int) Math.min(Register.HOOKS_FILED.get(step), joins.firstFrom(Register.HOOKS_FILED_BEFORE.get(step)));
    }

    /**
     * Deletes the saved links of some accounts that have at least the rank of the account's new hook. While a ring
     * loses nothing, an account's hooks have rising ranks, so those are from before it lost something. Otherwise, links
     * that expire and join again would fill the disk.
     */
    private static void dropOutdated(Superstep step, SortedMap<Integer, Integer> ranks, long now) {
        Sets sets = step.sets(RetractionLog.SETS);
        // Each removal from the sets needs a later "until" than the last. One in the future does no harm, since no
        // removed entry is added again.
        long until = Math.max(now, Register.HOOKS_DROPPED_AT.get(step)) + 1;
        Rows entries = read(sets, ranks.keySet());
        for (int row = 0; row < entries.size(); row++) {
            long key = entries.get(row, SetsView.KEY);
            if (entries.get(row, SetsView.FIRST_TIME) != SetsView.REMOVED
                    && entries.copyBytes(row)[Joint.BYTES - 1]
                            >= Objects.requireNonNull(ranks.get((int) (key - FIRST_KEY_V1)))) {
                sets.fence(LANE, until);
                sets.remove(LANE, until, key, entries.get(row, SetsView.VALUE), entries.copyBytes(row), 0, Joint.BYTES);
            }
        }
        if (sets.firstFence(LANE).isPresent()) {
            sets.lift(LANE);
            sets.enact(LANE, until);
            Register.HOOKS_DROPPED_AT.set(step, until);
        }
    }

    private static Rows read(SetsView sets, Collection<Integer> sortedSlots) {
        Rows ranges = new Rows(SetsView.LIMIT + 1, sortedSlots.size());
        sortedSlots.forEach(slot -> ranges.add(FIRST_KEY_V1 + slot, 0, Long.MAX_VALUE, LARGEST_RING));
        return ranges.isEmpty() ? new Rows(SetsView.WIDTH) : sets.readEach(ranges);
    }
}
