package dev.windlass.components.contraction.removal;

import dev.windlass.api.Archive;
import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.SetsView;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Returns;
import dev.windlass.components.link.AccountId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The retracted ids that have no slot, because they had none when they were retracted or have lost it since. Such an id exists only
 * while it has a link, so each new account is looked up here before any of its links can be removed. The ids are kept on disk, since
 * they are never forgotten.
 */
public final class RetractedIds {
    /** The ids, each as its 64-bit key and, for a text, a second 64-bit hash. Two texts are confused only if they agree in all 128 bits. */
    private static final SetsSpec IDS = new SetsSpec("retracted-ids-v1");

    /** Releases up to 0.6.0 kept the ids here. */
    private static final TableSpec EARLIER = new TableSpec("retracted-unseen-v1", 1).startingEmpty();

    /** How many ids are looked up in one read. Each may cost reading a block from the disk. */
    private static final int AT_ONCE = 8_192;

    private RetractedIds() {}

    static void declareIn(Dataflow flow) {
        flow.declare(IDS, EARLIER);
    }

    public static void add(LoopPhase phase, long window, AccountId id) {
        phase.sets(IDS).add(id.key(), secondHashOf(id), window);
    }

    /** Returns those of the given slots whose ids are among the retracted ids. */
    public static IntStream among(PartitionView state, int[] slots) {
        return among(state.table(Forest.ACCOUNTS), state.sets(IDS), state.table(EARLIER), slots);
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
        if (!step.sets(IDS).isEmpty() || step.table(EARLIER).size() > 0) {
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
        among(
                        accounts,
                        step.sets(IDS),
                        step.table(EARLIER),
                        slots.filter(slot -> !accounts.isVacant(slot)).toArray())
                .forEach(slot -> listener.retractedUnseen(step, Keys.address(context.partition(), slot)));
    }

    private static IntStream among(TableView accounts, SetsView ids, TableView earlier, int[] slots) {
        Map<Long, Set<Long>> secondHashes = new HashMap<>();
        if (!ids.isEmpty() && slots.length > 0) {
            Rows ranges = new Rows(SetsView.LIMIT + 1, slots.length);
            Arrays.stream(slots)
                    .mapToLong(slot -> accounts.get(slot, 0))
                    .sorted()
                    .distinct()
                    .forEach(key -> ranges.add(key, Long.MIN_VALUE, Long.MAX_VALUE, Integer.MAX_VALUE));
            Rows entries = ids.readEach(ranges);
            for (int row = 0; row < entries.size(); row++) {
                secondHashes
                        .computeIfAbsent(entries.get(row, SetsView.KEY), _ -> new HashSet<>())
                        .add(entries.get(row, SetsView.VALUE));
            }
        }
        return Arrays.stream(slots).filter(slot -> {
            Set<Long> ofKey = secondHashes.get(accounts.get(slot, 0));
            return (ofKey != null && ofKey.contains(secondHashOf(AccountId.read(accounts, slot, 0))))
                    || (earlier.size() > 0
                            && earlier.find(
                                            accounts.get(slot, 0),
                                            accounts.copyBytes(slot),
                                            0,
                                            accounts.bytesLength(slot))
                                    != KeyedRows.ABSENT);
        });
    }

    private static long secondHashOf(AccountId id) {
        return id.isInteger() ? 0 : RetractedNames.ofAccount(id.toString());
    }
}
