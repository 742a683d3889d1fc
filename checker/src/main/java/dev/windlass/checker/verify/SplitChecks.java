package dev.windlass.checker.verify;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.traffic.Accounts;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.stream.IntStream;

/**
 * Checks the merges and splits of a window in which retractions took effect.
 *
 * @param before each account's label in the window before
 */
record SplitChecks(int[] before, Components truth, Violations violations) {
    void check(Event.Read read, Result.Relabelled got) {
        Int2IntMap merges =
                new Int2IntOpenHashMap(got.merges().accounts(), got.merges().labels());
        Int2IntMap splits = new Int2IntOpenHashMap(got.splitAccounts(), got.splitLabels());
        require(
                read,
                merges.size() == got.merges().accounts().length && splits.size() == got.splitAccounts().length,
                "a row comes twice");
        require(
                read,
                IntStream.range(0, merges.size())
                        .allMatch(row -> got.merges().sizes()[row]
                                == truth.size(got.merges().labels()[row])),
                "a merge has the wrong size");
        long wrong = IntStream.concat(
                        IntStream.range(0, Math.max(before.length, truth.capacity())),
                        IntStream.concat(
                                merges.keySet().intStream(), splits.keySet().intStream()))
                .filter(account -> splits.getOrDefault(account, merged(account, merges)) != truth.label(account))
                .count();
        require(read, wrong == 0, "the merges and splits leave " + wrong + " labels wrong");

        var pieces = new Long2IntOpenHashMap();
        survivors().forEach(account -> pieces.addTo(piece(before[account], truth.label(account)), 1));
        require(
                read,
                survivors()
                        .allMatch(account -> pieces.get(piece(before[account], merged(account, merges)))
                                >= pieces.get(piece(before[account], truth.label(account)))),
                "a label does not go to its largest piece");
    }

    private IntStream survivors() {
        return IntStream.range(0, before.length)
                .filter(account -> before[account] != Accounts.NONE && truth.isSeen(account));
    }

    /** A new account has a row of its own. */
    private int merged(int account, Int2IntMap merges) {
        int old = account >= 0 && account < before.length ? before[account] : Accounts.NONE;
        return merges.getOrDefault(old == Accounts.NONE ? account : old, old);
    }

    private static long piece(int oldLabel, int label) {
        return (long) oldLabel << Integer.SIZE | Integer.toUnsignedLong(label);
    }

    private void require(Event.Read read, boolean holds, String otherwise) {
        if (!holds) {
            violations.add(Promise.EXACT_COMPONENTS, otherwise + ": " + OrderChecks.describe(read));
        }
    }
}
