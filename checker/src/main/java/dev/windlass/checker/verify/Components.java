package dev.windlass.checker.verify;

import dev.windlass.checker.history.Digest;
import dev.windlass.checker.traffic.Accounts;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntRBTreeMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparators;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The right answers: a plain union-find that is fed one window at a time. Every query costs what that window changed. */
final class Components {
    private int[] parent = new int[0];

    /** Zero for an account not yet seen. Like the next two, otherwise meaningful at roots only. */
    private int[] size = new int[0];

    private int[] label = new int[0];
    private long[] memberHashes = new long[0];
    private long accounts;
    private long count;
    private long labelRowHashes;
    private final Int2IntRBTreeMap countBySize = new Int2IntRBTreeMap(IntComparators.OPPOSITE_COMPARATOR);

    /** For each root that changed in this window, the size of its largest part in the window before. */
    private final Int2IntOpenHashMap formerSize = new Int2IntOpenHashMap();

    private final IntArrayList formerLabels = new IntArrayList();
    private final IntArrayList newAccounts = new IntArrayList();

    void beginWindow() {
        formerSize.clear();
        formerLabels.clear();
        newAccounts.clear();
    }

    /** Forgets every account. */
    void clear() {
        Arrays.fill(size, 0);
        accounts = 0;
        count = 0;
        labelRowHashes = 0;
        countBySize.clear();
        beginWindow();
    }

    /** After {@link #clear}, works out growths from each account's label in the window before. */
    void compareWith(int[] before) {
        var parts = new Long2IntOpenHashMap();
        for (int account = 0; account < before.length; account++) {
            if (before[account] != Accounts.NONE && isSeen(account)) {
                int part = parts.addTo((long) before[account] << Integer.SIZE | root(account), 1) + 1;
                formerSize.mergeInt(root(account), part, Math::max);
            }
        }
    }

    /** Returns a number above that of every account so far. */
    int capacity() {
        return size.length;
    }

    /** Adds a link, and tells whether its ends were apart until then. */
    boolean link(int src, int dst) {
        see(src);
        see(dst);
        int a = root(src);
        int b = root(dst);
        if (a == b) {
            return false;
        }
        int winner = size[a] >= size[b] ? a : b;
        int former = Math.max(retire(a), retire(b));
        parent[a] = winner;
        parent[b] = winner;
        size[winner] = size[a] + size[b];
        label[winner] = Accounts.smaller(label[a], label[b]);
        memberHashes[winner] = memberHashes[a] + memberHashes[b];
        enter(winner, former);
        return true;
    }

    long accounts() {
        return accounts;
    }

    long count() {
        return count;
    }

    boolean isSeen(int account) {
        return account >= 0 && account < size.length && size[account] > 0;
    }

    int label(int account) {
        return isSeen(account) ? label[root(account)] : Accounts.NONE;
    }

    int size(int account) {
        return isSeen(account) ? size[root(account)] : 0;
    }

    int growth(int account) {
        return isSeen(account) ? size(account) - formerSize.getOrDefault(root(account), size(account)) : 0;
    }

    Digest labels() {
        return new Digest(accounts, labelRowHashes);
    }

    Digest merges() {
        int[] merged = IntStream.concat(
                        newAccounts.intStream(), formerLabels.intStream().filter(old -> label(old) != old))
                .toArray();
        return new Digest(
                merged.length,
                Arrays.stream(merged)
                        .mapToLong(old -> Digest.merge(old, label(old), size(old)))
                        .sum());
    }

    /** The greatest sizes up to {@code maxSize}, one for each component, descending. */
    int[] topSizes(int limit, int maxSize) {
        var top = new IntArrayList();
        for (var entry : countBySize.tailMap(maxSize).int2IntEntrySet()) {
            for (int i = 0; i < entry.getIntValue() && top.size() < limit; i++) {
                top.add(entry.getIntKey());
            }
        }
        return top.toIntArray();
    }

    /** The greatest growths among components of up to {@code maxSize} that grew, descending. */
    int[] topGrowths(int limit, int maxSize) {
        return formerSize
                .keySet()
                .intStream()
                .filter(root -> size[root] <= maxSize && growth(root) > 0)
                .map(root -> -growth(root))
                .sorted()
                .limit(limit)
                .map(negated -> -negated)
                .toArray();
    }

    private void see(int account) {
        if (account >= size.length) {
            int capacity = account + 1 + account / 4;
            parent = Arrays.copyOf(parent, capacity);
            size = Arrays.copyOf(size, capacity);
            label = Arrays.copyOf(label, capacity);
            memberHashes = Arrays.copyOf(memberHashes, capacity);
        }
        if (size[account] == 0) {
            parent[account] = account;
            size[account] = 1;
            label[account] = account;
            memberHashes[account] = Digest.member(account);
            accounts++;
            newAccounts.add(account);
            enter(account, 0);
        }
    }

    private int root(int account) {
        int at = account;
        while (parent[at] != at) {
            parent[at] = parent[parent[at]];
            at = parent[at];
        }
        return at;
    }

    private void enter(int root, int former) {
        count++;
        labelRowHashes += Digest.labelled(memberHashes[root], label[root]);
        countBySize.addTo(size[root], 1);
        formerSize.put(root, former);
    }

    /** Takes a component out of the totals, and returns the size of its largest part in the window before. */
    private int retire(int root) {
        count--;
        labelRowHashes -= Digest.labelled(memberHashes[root], label[root]);
        if (countBySize.addTo(size[root], -1) == 1) {
            countBySize.remove(size[root]);
        }
        if (formerSize.containsKey(root)) {
            return formerSize.remove(root);
        }
        formerLabels.add(label[root]);
        return size[root];
    }
}
