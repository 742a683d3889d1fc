package dev.windlass.checker.verify;

import dev.windlass.checker.history.BindingRules;
import dev.windlass.checker.history.Digest;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.traffic.Accounts;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Works out which accounts are full and which links bind, while the checker replays the links. If the cluster has any rules for
 * binding, it keeps every distinct link.
 */
final class Bindings {
    private static final long NEVER = Long.MAX_VALUE;

    private final BindingRules rules;
    private final long windowMs;
    private final Int2LongOpenHashMap fullFrom = new Int2LongOpenHashMap();

    // These three cover only the links that are not removed, and whose kind may bind.
    private final Long2LongOpenHashMap firstTimesMs = new Long2LongOpenHashMap();
    private final LongOpenHashSet pairs = new LongOpenHashSet();
    private final Int2IntOpenHashMap neighbours = new Int2IntOpenHashMap();

    // The sightings, and the accounts with new neighbours, since the last call of settle().
    private final List<Result.Hop> added = new ArrayList<>();
    private final IntOpenHashSet grown = new IntOpenHashSet();

    Bindings(BindingRules rules, long windowMs) {
        this.rules = rules;
        this.windowMs = windowMs;
    }

    boolean isRestricted() {
        return !rules.equals(BindingRules.NONE);
    }

    /** Adds a sighting of a link. Sightings may come in any order. */
    void add(int src, int dst, long timeMs, String kind) {
        added.add(new Result.Hop(src, dst, timeMs, kind));
        if (isRestricted() && rules.mayBind(kind)) {
            firstTimesMs.mergeLong(Digest.link(src, dst, 0, kind), timeMs, Math::min);
            if (src != dst && pairs.add((long) Math.min(src, dst) << Integer.SIZE | Math.max(src, dst))) {
                for (int end : new int[] {src, dst}) {
                    neighbours.addTo(end, 1);
                    grown.add(end);
                }
            }
        }
    }

    /** Forgets all links, so that those which are left can be added again. Accounts stay full. */
    void clear() {
        firstTimesMs.clear();
        pairs.clear();
        neighbours.clear();
        added.clear();
        grown.clear();
    }

    /**
     * Ends a window: marks the accounts that have exceeded their caps, passes the added links that bind to {@code binding}, and
     * passes the accounts of the other added links to {@code existing}.
     */
    void settle(long window, Ledger.LinkConsumer binding, IntConsumer existing) {
        grown.forEach(account -> {
            if (!isFull(account) && neighbours.get(account) > rules.capOf(Accounts.id(account))) {
                fullFrom.put(account, window);
            }
        });
        for (Result.Hop link : added) {
            if (binds(link.src(), link.dst(), link.kind())) {
                binding.accept(link.src(), link.dst(), link.timeMs(), link.kind());
            } else {
                existing.accept(link.src());
                existing.accept(link.dst());
            }
        }
        added.clear();
        grown.clear();
    }

    /** Makes full accounts that do not exist in the settled window not full any more. */
    void retainSeen(IntPredicate isSeen) {
        fullFrom.keySet().removeIf((int account) -> !isSeen.test(account));
    }

    boolean isFull(int account) {
        return fullFrom.containsKey(account);
    }

    /** Tells whether a link binds. The link must not have been removed. */
    boolean binds(int src, int dst, String kind) {
        if (!isRestricted()) {
            return true;
        }
        long window = Math.floorDiv(firstTimesMs.get(Digest.link(src, dst, 0, kind)), windowMs);
        return rules.mayBind(kind)
                && window < fullFrom.getOrDefault(src, NEVER)
                && window < fullFrom.getOrDefault(dst, NEVER);
    }

    Digest fullAccounts() {
        return new Digest(
                fullFrom.size(),
                fullFrom.int2LongEntrySet().stream()
                        .mapToLong(full -> Digest.full(full.getIntKey(), full.getLongValue()))
                        .sum());
    }
}
