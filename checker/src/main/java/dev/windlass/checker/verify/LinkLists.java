package dev.windlass.checker.verify;

import dev.windlass.checker.history.Result;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The sightings that have not been removed, as a linked list for each account. Sighting number S has the two ends 2S and 2S + 1. */
final class LinkLists {
    private static final int NONE = -1;

    private final Int2IntOpenHashMap lastEnds = new Int2IntOpenHashMap();
    private final IntArrayList accounts = new IntArrayList();
    private final IntArrayList earlierEnds = new IntArrayList();
    private final LongArrayList timesMs = new LongArrayList();
    private final List<String> kinds = new ArrayList<>();

    LinkLists() {
        lastEnds.defaultReturnValue(NONE);
    }

    void add(int src, int dst, long timeMs, String kind) {
        for (int account : new int[] {src, dst}) {
            earlierEnds.add(lastEnds.put(account, accounts.size()));
            accounts.add(account);
        }
        timesMs.add(timeMs);
        kinds.add(kind);
    }

    void clear() {
        lastEnds.clear();
        accounts.clear();
        earlierEnds.clear();
        timesMs.clear();
        kinds.clear();
    }

    /**
     * Returns an account's neighbours by the {@code followed} kinds, or by all kinds if that list is empty. It stops at one more
     * than {@code most}.
     */
    IntSet neighbours(int account, List<String> followed, int most) {
        IntSet found = new IntOpenHashSet();
        for (int end = lastEnds.get(account); end != NONE && found.size() <= most; end = earlierEnds.getInt(end)) {
            if (accounts.getInt(end ^ 1) != account && (followed.isEmpty() || followed.contains(kinds.get(end / 2)))) {
                found.add(accounts.getInt(end ^ 1));
            }
        }
        return found;
    }

    /** Returns an account's sightings, each with that account as its source. */
    Stream<Result.Hop> of(int account) {
        return IntStream.iterate(lastEnds.get(account), end -> end != NONE, earlierEnds::getInt)
                .mapToObj(end -> new Result.Hop(
                        account, accounts.getInt(end ^ 1), timesMs.getLong(end / 2), kinds.get(end / 2)));
    }

    /** Tells whether a sighting is the first of its distinct link. It goes through the list of {@code account}, which is one of its ends. */
    boolean isFirstSighting(Result.Hop link, int account) {
        int other = link.src() == account ? link.dst() : link.src();
        long firstMs = Long.MAX_VALUE;
        for (int end = lastEnds.get(account); end != NONE; end = earlierEnds.getInt(end)) {
            if (accounts.getInt(end ^ 1) == other && kinds.get(end / 2).equals(link.kind())) {
                firstMs = Math.min(firstMs, timesMs.getLong(end / 2));
            }
        }
        return firstMs == link.timeMs();
    }
}
