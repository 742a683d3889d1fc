package dev.windlass.components.contraction.store;

import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.SetsView;

/**
 * The layout of every distinct link, which is kept at both of its ends. An account's set has a value for each neighbour and kind.
 *
 * <pre>
 * key                       value                      bytes
 * an own account's slot     a neighbour                the kind
 * an own account's slot     the mark of a partition              That partition has some of the account's links too.
 * another's account         a neighbour, which is own  the kind  These are they.
 * ORIGIN                    whether it has all links
 * </pre>
 *
 * <p>So a hub's links stay spread over its neighbours' partitions. One end of a link can be in both of its places, with different
 * sightings in each. Neighbours are in the order of their addresses, and a partition's mark comes just before its accounts.
 */
public final class LinkStore {
    public static final SetsSpec LINKS = new SetsSpec("links-v1");
    public static final SetsView.Position FIRST_LINK = SetsView.Position.ofKey(0);

    private static final long ORIGIN = -1;
    private static final long LACKS_LINKS = 0;
    private static final long HAS_ALL_LINKS = 1;

    /**
     * Added to the address of another partition's account to make its key. That keeps the lowest keys free for the
     * slots of this partition's own accounts.
     */
    private static final long ONE_PARTITION = Keys.address(1, 0);

    private LinkStore() {}

    /**
     * Returns an account's key in the link store of a partition. The keys of the partition's own accounts are their
     * slots, which are dense and so pack well.
     */
    public static long keyOf(long account, int partition) {
        return Keys.addressPartition(account) == partition ? Keys.addressIndex(account) : account + ONE_PARTITION;
    }

    /** Returns the address of the account that has a key in the store of a partition. */
    public static long accountOf(long key, int partition) {
        return key < ONE_PARTITION ? Keys.address(partition, (int) key) : key - ONE_PARTITION;
    }

    public static long valueOf(long neighbour) {
        return neighbour + 1;
    }

    public static long neighbourIn(long value) {
        return value - 1;
    }

    public static long markOf(int partition) {
        return Keys.address(partition, 0);
    }

    public static boolean isMark(long value) {
        return Keys.addressIndex(value) == 0;
    }

    /**
     * Returns the partition in an entry's value: that of the neighbour, or for a {@linkplain #markOf mark} the one that
     * stores more of the account's links.
     */
    public static int partitionIn(long value) {
        return Keys.addressPartition(value);
    }

    /**
     * Starts an empty store. {@code complete} is false if the cluster took links before it had a store, which then
     * lacks those.
     */
    public static void start(Sets links, boolean complete) {
        links.add(ORIGIN, complete ? HAS_ALL_LINKS : LACKS_LINKS, 0);
    }

    /** Tells whether the store has been there since the cluster's first link. */
    public static boolean isComplete(SetsView links) {
        Rows origin = links.read(SetsView.Position.ofKey(ORIGIN), ORIGIN, 1);
        return !origin.isEmpty() && origin.get(0, SetsView.VALUE) == HAS_ALL_LINKS;
    }
}
