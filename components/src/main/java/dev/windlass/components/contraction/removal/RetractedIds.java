package dev.windlass.components.contraction.removal;

import dev.windlass.api.Archive;
import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.PartitionView;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.SetsView;
import dev.windlass.api.SetsView.Position;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Returns;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.IdDigest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The retracted ids that have no slot, because they had none when they were retracted or have lost it since. Once its retraction has
 * taken effect, such an id exists only while it has a link. So each new account is looked up here before any of its links can be
 * removed. The ids are kept on disk, since they are never forgotten.
 */
public final class RetractedIds {
    /**
     * The ids of the quick lane, each as its 64-bit key and, for a text, a second 64-bit hash. Two texts are confused only if they agree
     * in all 128 bits. An entry's bytes are its retraction's {@code until}, or none if that has taken effect. So an id's first entry is
     * the one that counts first.
     */
    private static final SetsSpec QUICK = new SetsSpec("retracted-ids-v1");

    /** Like {@link #QUICK}, for the ids that are named together with a range of time. */
    private static final SetsSpec SLOW = new SetsSpec("retracted-ids-with-range");

    /** Releases up to 0.6.0 kept the ids here. */
    private static final TableSpec EARLIER = new TableSpec("retracted-unseen-v1", 1).startingEmpty();

    /** How many ids are looked up in one read. Each may cost reading a block from the disk. */
    private static final int AT_ONCE = 8_192;

    /** Stands for the {@code until} of a retraction that is known to have taken effect. */
    private static final long IN_EFFECT = 1;

    private interface Finds {
        /** Receives the first retraction in one lane of the id in a row. */
        void take(int row, Lane lane, long until);
    }

    private RetractedIds() {}

    static void declareIn(Dataflow flow) {
        flow.declare(QUICK, SLOW, EARLIER);
    }

    /** Adds an id whose retraction has taken effect. */
    public static void add(LoopPhase phase, long window, AccountId id) {
        phase.sets(QUICK).add(id.key(), digestOf(id).secondHash(), window);
    }

    /** Like {@link #add}, for an id that may have an account already. So all accounts are looked up again. */
    static void addLoaded(LoopPhase phase, long window, IdDigest id) {
        phase.sets(QUICK).add(id.key(), id.secondHash(), window);
        Progress.UNSEEN_CHECKED.set(phase, 0, 0);
    }

    public static IdDigest digestOf(AccountId id) {
        return new IdDigest(id.key(), id.isInteger() ? 0 : RetractedNames.ofAccount(id.toString()));
    }

    /** Tells whether any id is here. Before a cluster's first retraction, only an export can have brought one. */
    public static boolean hasAny(LoopPhase phase) {
        return !phase.sets(QUICK).isEmpty()
                || !phase.sets(SLOW).isEmpty()
                || phase.table(EARLIER).size() > 0;
    }

    /**
     * Reads up to {@code limit} of a lane's entries, and passes on the ids whose retractions have taken effect. Returns where to go on, or
     * nothing at the end.
     */
    public static Optional<Position> list(
            PartitionView state, Lane lane, Position from, int limit, Consumer<IdDigest> ids) {
        Cut applied = Retractions.applied(state);
        Rows entries = state.sets(specOf(lane)).read(from, Long.MAX_VALUE, limit);
        for (int entry = 0; entry < entries.size(); entry++) {
            if (isInEffect(applied, lane, untilIn(entries, entry))) {
                ids.accept(digestIn(entries, entry));
            }
        }
        return entries.size() < limit ? Optional.empty() : Optional.of(Position.after(entries, limit - 1));
    }

    /** Returns the table whose keys are the ids that releases up to 0.6.0 have kept. */
    public static TableView ofEarlierReleases(PartitionView state) {
        return state.table(EARLIER);
    }

    static void addPending(LoopPhase phase, long window, AccountId id, Lane lane, long until) {
        byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(until).array();
        phase.sets(specOf(lane)).add(id.key(), digestOf(id).secondHash(), window, window, bytes, 0, bytes.length);
    }

    /** Returns those of the given slots whose ids are here for a retraction that has taken effect. */
    public static IntStream among(PartitionView state, int[] slots) {
        return applied(state, state.table(Forest.ACCOUNTS), slots);
    }

    /** Tells whether an id is here for a retraction that has taken effect. */
    public static boolean has(PartitionView state, AccountId id) {
        return applied(state, AccountIds.of(id).rows(), new int[] {0}).findAny().isPresent();
    }

    /** Calls {@link #reportArrived} once many new accounts are unchecked, so that no later pass has to look up too many at once. */
    public static void keepUp(Superstep step, LoopContext context, RemovalListener listener) {
        long unchecked = step.table(Forest.ACCOUNTS).size()
                - Progress.UNSEEN_CHECKED.get(step, 0)
                + step.archive(Returns.UNCHECKED).size();
        if (unchecked >= AT_ONCE) {
            reportArrived(step, context, listener);
        }
    }

    /** Looks up the accounts that have arrived since the last call, and reports those with retracted ids to the listener. */
    static void reportArrived(Superstep step, LoopContext context, RemovalListener listener) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        Archive returns = step.archive(Returns.UNCHECKED);
        if (hasAny(step)) {
            for (int from = (int) Progress.UNSEEN_CHECKED.get(step, 0); from < accounts.size(); from += AT_ONCE) {
                report(step, context, IntStream.range(from, Math.min(accounts.size(), from + AT_ONCE)), listener);
            }
            for (int from = 0; from < returns.size(); from += AT_ONCE) {
                Rows slots = returns.read(from, Math.min(returns.size(), from + AT_ONCE));
                report(step, context, IntStream.range(0, slots.size()).map(row -> (int) slots.get(row, 0)), listener);
            }
        }
        Progress.UNSEEN_CHECKED.set(step, 0, accounts.size());
        if (returns.size() > 0) {
            returns.clear();
        }
    }

    private static void report(Superstep step, LoopContext context, IntStream slots, RemovalListener listener) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        find(
                accounts,
                slots.filter(slot -> !accounts.isVacant(slot)).toArray(),
                step::sets,
                step.table(EARLIER),
                (slot, lane, until) ->
                        listener.retractedUnseen(step, lane, until, Keys.address(context.partition(), slot)));
    }

    private static IntStream applied(PartitionView state, RowView ids, int[] rows) {
        Cut applied = Retractions.applied(state);
        IntStream.Builder found = IntStream.builder();
        find(ids, rows, state::sets, state.table(EARLIER), (row, lane, until) -> {
            if (isInEffect(applied, lane, until)) {
                found.add(row);
            }
        });
        return found.build().distinct();
    }

    private static void find(
            RowView ids, int[] rows, Function<SetsSpec, ? extends SetsView> sets, TableView earlier, Finds finds) {
        for (Lane lane : Lane.values()) {
            find(ids, rows, sets.apply(specOf(lane)), lane, finds);
        }
        for (int row : earlier.size() == 0 ? new int[0] : rows) {
            if (earlier.find(ids.get(row, 0), ids.copyBytes(row), 0, ids.bytesLength(row)) != KeyedRows.ABSENT) {
                finds.take(row, Lane.QUICK, IN_EFFECT);
            }
        }
    }

    /** Looks up the keys first, since the second hash is slow to compute, and few ids need it. */
    private static void find(RowView ids, int[] rows, SetsView stored, Lane lane, Finds finds) {
        if (stored.isEmpty() || rows.length == 0) {
            return;
        }
        Rows ranges = new Rows(SetsView.LIMIT + 1, rows.length);
        Arrays.stream(rows)
                .mapToLong(row -> ids.get(row, 0))
                .sorted()
                .distinct()
                .forEach(key -> ranges.add(key, Long.MIN_VALUE, Long.MAX_VALUE, 1));
        Rows ofKeys = stored.readEach(ranges);
        KeyedRows keys = new KeyedRows(1);
        IntStream.range(0, ofKeys.size()).forEach(row -> keys.insert(ofKeys.get(row, SetsView.KEY)));

        SortedMap<IdDigest, Integer> likely = new TreeMap<>(IdDigest.ORDER);
        Arrays.stream(rows)
                .filter(row -> keys.find(ids.get(row, 0)) != KeyedRows.ABSENT)
                .forEach(row -> likely.put(digestOf(AccountId.read(ids, row, 0)), row));
        if (likely.isEmpty()) {
            return;
        }
        ranges.clear();
        likely.keySet().forEach(id -> ranges.add(id.key(), id.secondHash(), id.secondHash(), 1));
        Rows entries = stored.readEach(ranges);
        for (int entry = 0; entry < entries.size(); entry++) {
            finds.take(Objects.requireNonNull(likely.get(digestIn(entries, entry))), lane, untilIn(entries, entry));
        }
    }

    private static IdDigest digestIn(Rows entries, int entry) {
        return new IdDigest(entries.get(entry, SetsView.KEY), entries.get(entry, SetsView.VALUE));
    }

    private static long untilIn(Rows entries, int entry) {
        return entries.bytesLength(entry) == 0
                ? IN_EFFECT
                : ByteBuffer.wrap(entries.copyBytes(entry)).getLong();
    }

    private static boolean isInEffect(Cut applied, Lane lane, long until) {
        return until == IN_EFFECT || applied.includes(lane, until);
    }

    private static SetsSpec specOf(Lane lane) {
        return lane == Lane.QUICK ? QUICK : SLOW;
    }
}
