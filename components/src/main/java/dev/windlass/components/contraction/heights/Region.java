package dev.windlass.components.contraction.heights;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.HeapCosts;

/**
 * One search that is shared by many {@link Ends}, the accounts that have lost a link, if they have no {@linkplain Heights height} yet. This
 * class is one partition's share of the accounts that it explores. It looks for a way to the ring's tree of heights, which shows that
 * an account is still connected. Separate {@link Searches} would each read the same accounts again, and would need much of a {@link Flood} to
 * find a tree. Here each account is read once, and its links stay in the heap.
 *
 * <pre>
 * GROWING   Accounts are read in the order of their distance from the ends. Where one meets the ring's tree, heights spread back over the
 *           links in the heap, and an account that has one is not read any more. So the tree grows by all that has been explored.
 * CLOSING   The limits allow no more reads. An account with unread links may still lead to the tree, so it and all that are connected
 *           to it are marked as in doubt.
 * </pre>
 *
 * <p>Then the accounts that have no height and are not in doubt are taken to be cut off, and leave the ring. The ends that are in doubt get
 * searches of their own. It does no harm if an account leaves by mistake, since the {@link Proof} has it joined anew by its remaining links.
 * Only the heights that are stored must be right: each must rest on a link that exists.
 *
 * <p>It also carries on the search of a <em>far-reaching</em> end, which may be in a piece that is too large for one partition's heap. If that
 * end has a height, the accounts that are not lower count as having none.
 */
final class Region {
    /**
     * Extends the region by a link. A row has the account reached, the neighbour in the region, when their link was first seen, the
     * account's {@link #DEPTH} and {@link #BOUND_LEVEL} packed into one long, and its {@link #BOUND_TREE}.
     */
    static final Channel LINKS = Channel.byAddress("region-links", 5);

    /**
     * Offers an account a height through a neighbour that has one. A row has the account, the neighbour, when their link was first
     * seen, and the neighbour's tree and level. The tree {@link Tree#NONE} means that the neighbour has unexplored links, and so may
     * or may not be connected.
     */
    static final Channel WAYS = Channel.byAddress("region-ways", 5);

    /**
     * Asks another partition to read its share of an account's links. A row has an address there, the account, the time
     * from which the account's links do not bind, and the last two fields of {@link #LINKS}. If that partition has too
     * many links to read at once, it sends a row back to the account's owner to say so.
     */
    static final Channel SHARES = Channel.byAddress("region-shares", 5);

    // The fields of a row of "accounts", after the slot.
    /** The number of links from the nearest end. An end whose own long search was handed over starts at {@link #FAR_DEPTH} instead of 0. */
    private static final int DEPTH = 1;

    /**
     * With {@link #BOUND_LEVEL}, the height that the search has to get below. A lower account is a goal: its links are
     * not read, and it offers a height to the neighbour that reached it.
     */
    private static final int BOUND_TREE = 2;

    /** The number of the first superstep in which the account's links may be read. */
    private static final int DUE = 3;

    /** The address of the neighbour through which the account entered the region, or {@link #OWN_END} if it is one of the ends. */
    private static final int FROM = 4;

    private static final int HAS_ALL_LINKS = 5;

    /** The account's newest row in {@link #links} plus one, or 0 if it has none. Its earlier links are chained from that row. */
    private static final int LAST_LINK = 6;

    /**
     * The tree in which the account has been offered a height, or {@link #IN_DOUBT} if unread links may still connect
     * it, or 0 while neither is known.
     */
    private static final int TREE = 7;

    private static final int LEVEL = 8;
    private static final int BOUND_LEVEL = 9;

    /** The bits for a {@link #BOUND_LEVEL}. That is one more than a level takes, since the bound may lie above all levels. */
    private static final int BOUND_BITS = Heights.LEVEL_BITS + 1;

    private static final long FAR_DEPTH = Integer.MIN_VALUE;

    private static final long OWN_END = -1;
    private static final long IN_DOUBT = -1;

    /** Stands in place of a link's first sighting once the owners of both accounts have checked that the link binds. */
    private static final long ADMITTED = -1;

    // The fields of a row of "links": the neighbour, when the link was first seen, and the same account's previous row
    // plus one.
    private static final int NEIGHBOUR = 0;
    private static final int TIME = 1;
    private static final int EARLIER_LINK = 2;

    /**
     * A region explores at most this many links away from an end, and reads at most {@link #MOST_LINKS} links of an account. Beyond
     * that, the end gets a search of its own.
     */
    private static final int MOST_DEPTH = 12;

    private static final int MOST_LINKS = 32;

    /**
     * How many links of an account are followed if it has too many to read them all. Such an account can never be shown to be cut
     * off, and these few mostly lead to the tree as well.
     */
    private static final int LINKS_OF_BUSY = 4;

    /**
     * If a partition has at most this many accounts left to read, it reads them without waiting. The last chains of accounts would
     * otherwise take many supersteps.
     */
    private static final int FEW_TO_READ = 8;

    /**
     * An account that enters the region waits up to this many supersteps before its links are read. Heights spread by one link in
     * each superstep, so one may reach it first and make the read unnecessary.
     */
    private static final int MOST_DELAY = 3;

    /**
     * Until the flood of heights has got far enough, the region is read only to this depth from the ends. Going deeper would only
     * grow it into the ring, with no tree there to meet.
     */
    private static final int DEPTH_BEFORE_FLOOD = 1;

    /** The region waits at most this many supersteps for the flood, since a flood may stall. */
    private static final int MOST_FLOOD_WAITS = 24;

    /** One thread usually reads so many accounts in a superstep, which takes some tens of milliseconds. */
    private static final int READS_PER_THREAD = 6_144;

    /** This many rows of {@link #links} take about as much heap as one row of {@link #accounts}. */
    private static final int LINKS_PER_ROW = 3;

    /**
     * A region wants the flood of heights to spread as far as this many separate searches in each partition would need
     * it to.
     */
    private static final int ENDS_FOR_FLOOD = 3;

    private enum Count {
        /** How many rows of {@link Region#accounts} have had their links read, or have been skipped. */
        PASSED,
        IS_CLOSING,
        /**
         * The tree with the highest id among the rings of this partition's ends, which is usually the largest ring's,
         * and an end in that ring.
         */
        STRONGEST_TREE,
        END_OF_STRONGEST,
        FLOOD_WAITS,
        /** The superstep from which the region is read deeper than {@link #DEPTH_BEFORE_FLOOD}. */
        DEEP_FROM
    }

    private final int partition;
    private final Reach reach;
    private final Pace pace;
    private final HeightKeeper keeper;
    private final Ends ends;

    /** This partition's accounts in the region, keyed by slot, in the order in which their links are read. */
    private final KeyedRows accounts;

    private final Rows links;
    private final Variables<Count> counts;

    // Whether the running superstep has sent a message, and whether it has put off any reads. beginSuperstep() resets
    // both.
    private boolean hasSent;
    private boolean isHeldBack;

    Region(LoopContext context, Reach reach, Pace pace, HeightKeeper keeper, Ends ends) {
        partition = context.partition();
        this.reach = reach;
        this.pace = pace;
        this.keeper = keeper;
        this.ends = ends;
        accounts = context.keyedRows("region", BOUND_LEVEL + 1);
        links = context.rows("region-links", EARLIER_LINK + 1);
        counts = new Variables<>(context, "region-counts");
    }

    /**
     * Adds an end to the region if it can, and tells whether it did. {@code trees} are the valid trees of the end's ring. Do not
     * call it while the region is closing.
     */
    boolean add(Superstep step, Heights heights, int end, Trees trees) {
        int slot = ends.slotOf(end);
        boolean isRanked = heights.heightIn(trees, slot) != Trees.UNRANKED;
        long weakest = trees.previous() == Tree.NONE ? trees.current() : trees.previous();
        long boundTree = isRanked ? heights.treeOf(slot) : weakest;
        long boundLevel = isRanked ? heights.levelOf(slot) : Heights.LEVELS;
        if (trees.current() == Tree.NONE || isBelow(heights, slot, boundTree, boundLevel)) {
            return false;
        }
        int account = accounts.find(slot);
        if (account == KeyedRows.ABSENT) {
            account = insert(step, slot, ends.isFarReaching(end) ? FAR_DEPTH : 0, boundTree, boundLevel);
        }
        accounts.set(account, FROM, OWN_END);
        ends.enterRegion(end);
        if (trees.current() > counts.get(Count.STRONGEST_TREE)) {
            counts.set(Count.STRONGEST_TREE, trees.current());
            counts.set(Count.END_OF_STRONGEST, end);
        }
        return true;
    }

    /**
     * Moves the region on once all partitions have run out of work: first it marks the accounts that unread links may
     * still connect, and the next time it ends and makes the cut-off accounts leave. Call it first in a superstep, if
     * in the one before some partition had a region and none was {@linkplain #isBusy busy}.
     */
    void goOnFromQuiet(Superstep step, Heights heights) {
        if (counts.is(Count.IS_CLOSING)) {
            close(step);
            return;
        }
        counts.set(Count.IS_CLOSING, true);
        for (int account = 0; account < accounts.size(); account++) {
            if (isUndecided(account) && !is(account, HAS_ALL_LINKS) && !spreadOwnHeight(step, heights, account)) {
                spread(step, account, Tree.NONE, 0);
            }
        }
    }

    /**
     * Handles this superstep's messages, and reads the links of the accounts that have waited long enough. It follows
     * only links that {@code cut} does not remove, and that are from before {@code joinedBefore}.
     */
    void advance(Superstep step, Heights heights, Cut cut, long joinedBefore) {
        Binding binding = Binding.of(step);
        for (Rows ways : step.inbox(WAYS)) {
            for (int row = 0; row < ways.size(); row++) {
                takeWay(step, binding, ways, row);
            }
        }
        for (Rows arrived : step.inbox(LINKS)) {
            for (int row = 0; row < arrived.size(); row++) {
                takeLink(step, heights, binding, arrived, row);
            }
        }
        Rows shares = new Rows(SHARES.width());
        step.inbox(SHARES).forEach(batch -> shares.addRange(batch, 0, batch.size()));
        if (!shares.isEmpty()) {
            readShares(step, binding, new Pages(step, partition, cut), shares);
        }
        Rows lowered = keeper.lowered();
        for (int row = 0; exists() && row < lowered.size(); row++) {
            // Offer the heights that accounts of the region have just been given to their neighbours. This only saves
            // reads: a height that arrives while the proof is suspended is found later.
            int account = accounts.find(lowered.get(row, 0));
            if (account != KeyedRows.ABSENT && isUndecided(account)) {
                var _ = spreadOwnHeight(step, heights, account);
            }
        }
        if (passed() < accounts.size()) {
            read(step, heights, binding, new Pages(step, partition, cut), joinedBefore);
        }
    }

    /** Resets the flags of a superstep. Call it before all else in one. */
    void beginSuperstep() {
        hasSent = false;
        isHeldBack = false;
    }

    /** Tells whether the region has stopped growing, and takes no more ends. The answer is the same in all partitions. */
    boolean isClosing() {
        return counts.is(Count.IS_CLOSING);
    }

    boolean exists() {
        return accounts.size() > 0;
    }

    boolean isBusy() {
        return hasSent || passed() < accounts.size();
    }

    /** Tells whether this superstep has put off reading some accounts' links, to keep the superstep short. */
    boolean isHeldBack() {
        return isHeldBack;
    }

    /**
     * Tells whether the flood of heights should spread further for this region. The ends share what they explore, so
     * the flood only has to get as far as it would for a few separate searches in each partition.
     */
    boolean wantsFlood(Heights heights) {
        long tree = counts.get(Count.STRONGEST_TREE);
        return tree != Tree.NONE
                && !counts.is(Count.IS_CLOSING)
                && keeper.isFlooding(tree)
                && !ends.coverageOf(heights, (int) counts.get(Count.END_OF_STRONGEST), ENDS_FOR_FLOOD)
                        .isEnough();
    }

    /** Returns the tree whose flood this region {@linkplain #wantsFlood may want}. */
    long strongestTree() {
        return counts.get(Count.STRONGEST_TREE);
    }

    /** Returns the fraction of the region's accounts whose links have been read or skipped, or 1 if it has no accounts. */
    double shareRead() {
        return exists() ? (double) passed() / accounts.size() : 1;
    }

    /** Returns the heap that the region takes, counted in rows of accounts. */
    long rows() {
        return accounts.size() + (long) links.size() / LINKS_PER_ROW;
    }

    private void takeWay(Superstep step, Binding binding, Rows ways, int row) {
        int slot = Keys.addressIndex(ways.get(row, 0));
        int account = accounts.find(slot);
        if (account == KeyedRows.ABSENT
                || accounts.get(account, TREE) > 0
                || !binding.admits(slot, ways.get(row, 2))
                || ends.isLeaving(slot)) {
            return;
        }
        long tree = ways.get(row, 3);
        long level = ways.get(row, 4) + Heights.GAP;
        if (tree != Tree.NONE && level < Heights.LEVELS) {
            keeper.offer(ways.get(row, 0), tree, level, ways.get(row, 1));
            int end = ends.find(slot);
            if (end != KeyedRows.ABSENT) {
                ends.confirm(end, ways.get(row, 1));
            }
            spread(step, account, tree, level);
        } else if (isUndecided(account)) {
            spread(step, account, Tree.NONE, 0);
        }
    }

    private void takeLink(Superstep step, Heights heights, Binding binding, Rows arrived, int row) {
        long address = arrived.get(row, 0);
        long from = arrived.get(row, 1);
        int slot = Keys.addressIndex(address);
        if (!binding.admits(slot, arrived.get(row, 2)) || ends.isLeaving(slot)) {
            return;
        }
        int account = accounts.find(slot);
        long boundTree = arrived.get(row, 4);
        long boundLevel = arrived.get(row, 3) & (1L << BOUND_BITS) - 1;
        if (account != KeyedRows.ABSENT && !isUndecided(account)) {
            send(
                    step,
                    from,
                    address,
                    ADMITTED,
                    Math.max(Tree.NONE, accounts.get(account, TREE)),
                    accounts.get(account, LEVEL));
        } else if (account == KeyedRows.ABSENT && isBelow(heights, slot, boundTree, boundLevel)) {
            send(step, from, address, ADMITTED, heights.treeOf(slot), heights.levelOf(slot));
        } else {
            if (account == KeyedRows.ABSENT) {
                account = insert(step, slot, arrived.get(row, 3) >> BOUND_BITS, boundTree, boundLevel);
                accounts.set(account, FROM, from);
            }
            addLink(account, from, ADMITTED);
        }
    }

    private void read(Superstep step, Heights heights, Binding binding, Pages pages, long joinedBefore) {
        int allowed = Math.min(
                pace.shareOf(step.headroom(), READS_PER_THREAD), HeapCosts.entriesPerSuperstep(step) / LINKS_OF_BUSY);
        if (accounts.size() - passed() > allowed && pace.rests(step)) {
            allowed = 0;
        }
        if (wantsFlood(heights) && counts.get(Count.FLOOD_WAITS) < MOST_FLOOD_WAITS) {
            counts.add(Count.FLOOD_WAITS, 1);
            counts.set(Count.DEEP_FROM, step.number() + MOST_DELAY + 1L);
        }
        long mostDepth = step.number() < counts.get(Count.DEEP_FROM) ? DEPTH_BEFORE_FLOOD : Long.MAX_VALUE;
        long room = Math.min(reach.mostHeld() - rows(), keeper.roomForHeights(step) - accounts.size());
        int next = passed();
        long dueBy = accounts.size() - next <= FEW_TO_READ ? Long.MAX_VALUE : step.number();
        for (; next < accounts.size() && (room <= 0 || accounts.get(next, DUE) <= dueBy); next++) {
            if (allowed == 0 || accounts.get(next, DEPTH) > mostDepth) {
                isHeldBack = true;
                break;
            }
            if (room > 0
                    && isUndecided(next)
                    && isWithinReach(next)
                    && !ends.isLeaving(slotOf(next))
                    && !spreadOwnHeight(step, heights, next)) {
                pages.request(addressOf(next), Pages.FIRST, MOST_LINKS, next);
                allowed--;
                room -= LINKS_PER_ROW;
            }
        }
        counts.set(Count.PASSED, next);
        // An account whose links are not followed is in doubt, like one that has too many.
        int[] entriesLeft = {HeapCosts.entriesPerSuperstep(step)};
        pages.read((account, page) -> {
            if (entriesLeft[0] > 0) {
                entriesLeft[0] -= page.next == Pages.END ? page.to - page.from : LINKS_OF_BUSY;
                follow(step, account, page, Math.min(joinedBefore, binding.fullSince(slotOf(account))));
            }
        });
    }

    private void follow(Superstep step, int account, Pages.Page page, long before) {
        Outbox neighbours = step.outbox(LINKS);
        long address = addressOf(account);
        long depthAndLevel = (accounts.get(account, DEPTH) + 1) << BOUND_BITS | accounts.get(account, BOUND_LEVEL);
        long boundTree = accounts.get(account, BOUND_TREE);
        boolean isWhole = page.next == Pages.END;
        int left = isWhole ? Integer.MAX_VALUE : LINKS_OF_BUSY;
        for (int entry = page.from; entry < page.to && left > 0; entry++) {
            long neighbour = page.neighbourOf(entry);
            if (isWhole && page.isMark(entry)) {
                step.outbox(SHARES).send(page.placeOf(entry), address, before, depthAndLevel, boundTree);
                hasSent = true;
            } else if (page.mayBind(entry, before)
                    && neighbour != address
                    && neighbour != accounts.get(account, FROM)) {
                addLink(account, neighbour, page.timeOf(entry));
                neighbours.send(neighbour, address, page.timeOf(entry), depthAndLevel, boundTree);
                hasSent = true;
                left--;
            }
        }
        accounts.set(account, HAS_ALL_LINKS, isWhole ? 1 : 0);
    }

    /**
     * Reads the links that this partition stores for hubs of other partitions, which all lead to accounts of this
     * partition. Both accounts of each link are told of it, as if the other had read it.
     */
    private void readShares(Superstep step, Binding binding, Pages pages, Rows shares) {
        for (int row = 0; row < shares.size(); row++) {
            long account = shares.get(row, 1);
            if (Keys.addressPartition(account) == partition) {
                accounts.set(accounts.find(Keys.addressIndex(account)), HAS_ALL_LINKS, 0);
            } else {
                pages.request(account, Pages.FIRST, MOST_LINKS, row);
                hasSent = true;
            }
        }
        pages.read((row, page) -> {
            long account = shares.get(row, 1);
            if (page.next != Pages.END) {
                step.outbox(SHARES).send(account, account);
                return;
            }
            for (int entry = page.from; entry < page.to; entry++) {
                long neighbour = page.neighbourOf(entry);
                long time = page.timeOf(entry);
                if (page.mayBind(entry, shares.get(row, 2))
                        && binding.admits(Keys.addressIndex(neighbour), time)
                        && !ends.isLeaving(Keys.addressIndex(neighbour))) {
                    step.outbox(LINKS).send(neighbour, account, time, shares.get(row, 3), shares.get(row, 4));
                    step.outbox(LINKS).send(account, neighbour, time, shares.get(row, 3), shares.get(row, 4));
                }
            }
        });
    }

    /**
     * If a flood or a search has given an account a low enough height since it entered the region, offers heights to its neighbours
     * and returns true.
     */
    private boolean spreadOwnHeight(Superstep step, Heights heights, int account) {
        int slot = slotOf(account);
        boolean hasHeight =
                isBelow(heights, slot, accounts.get(account, BOUND_TREE), accounts.get(account, BOUND_LEVEL))
                        && !ends.isLeaving(slot);
        if (hasHeight) {
            spread(step, account, heights.treeOf(slot), heights.levelOf(slot));
        }
        return hasHeight;
    }

    private void spread(Superstep step, int account, long tree, long level) {
        accounts.set(account, TREE, tree == Tree.NONE ? IN_DOUBT : tree);
        accounts.set(account, LEVEL, level);
        // Count as busy even if there is no neighbour to tell: the account's own height is still on its way, and must
        // arrive before the region ends.
        hasSent = true;
        for (int link = (int) accounts.get(account, LAST_LINK) - 1;
                link >= 0;
                link = (int) links.get(link, EARLIER_LINK) - 1) {
            send(step, links.get(link, NEIGHBOUR), addressOf(account), links.get(link, TIME), tree, level);
        }
    }

    private void send(Superstep step, long to, long from, long time, long tree, long level) {
        step.outbox(WAYS).send(to, from, time, tree, level);
        hasSent = true;
    }

    private void close(Superstep step) {
        for (int account = 0; account < accounts.size(); account++) {
            if (isUndecided(account)) {
                step.outbox(Leavers.ORDERS).send(addressOf(account));
            } else if (accounts.get(account, FROM) == OWN_END) {
                int end = ends.find(slotOf(account));
                ends.setState(end, Ends.State.IDLE);
                ends.unsettle(end);
            }
        }
        accounts.clear();
        links.clear();
        counts.set(Count.PASSED, 0);
        counts.set(Count.IS_CLOSING, false);
        counts.set(Count.STRONGEST_TREE, Tree.NONE);
    }

    private int insert(Superstep step, int slot, long depth, long boundTree, long boundLevel) {
        int account = accounts.insert(slot);
        accounts.set(account, DEPTH, depth);
        accounts.set(account, BOUND_TREE, boundTree);
        accounts.set(account, BOUND_LEVEL, boundLevel);
        accounts.set(account, DUE, step.number() + (depth < 0 ? 1L : Math.clamp(depth - 1, 0, MOST_DELAY)));
        return account;
    }

    private boolean isWithinReach(int account) {
        long depth = accounts.get(account, DEPTH);
        return depth < 0 ? account < reach.mostOfPiece() : depth <= MOST_DEPTH;
    }

    /** Tells whether an account is lower than a level of a tree. Every account of a stronger tree is lower than all of a weaker one. */
    private static boolean isBelow(Heights heights, int slot, long tree, long level) {
        return heights.treeOf(slot) > tree || (heights.treeOf(slot) == tree && heights.levelOf(slot) < level);
    }

    private void addLink(int account, long neighbour, long time) {
        accounts.set(account, LAST_LINK, links.add(neighbour, time, accounts.get(account, LAST_LINK)) + 1L);
    }

    /**
     * Tells whether an account has neither been offered a height nor been marked as perhaps connected by unread links.
     * If that is still so when the region ends, it is cut off.
     */
    private boolean isUndecided(int account) {
        return !is(account, TREE);
    }

    private boolean is(int account, int field) {
        return accounts.get(account, field) != 0;
    }

    private int passed() {
        return (int) counts.get(Count.PASSED);
    }

    private int slotOf(int account) {
        return (int) accounts.get(account, 0);
    }

    private long addressOf(int account) {
        return Keys.address(partition, slotOf(account));
    }
}
