package dev.windlass.components.contraction.heights;

import dev.windlass.api.Archive;
import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.Generation;
import dev.windlass.components.contraction.store.HeapCosts;
import dev.windlass.components.contraction.store.HeightParts;
import dev.windlass.components.contraction.store.Staged;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives heights to a ring's accounts breadth first, some in each superstep. An account that enters a tree is queued. When its
 * <em>turn</em> comes, its links are read, and its neighbours are offered the next level. The queues are stored, so a failure loses
 * only the running pass. An instance is valid for one call of a loop.
 *
 * <p>An account's first turn reads only a few links. Each further page of links gets a later turn and offers a higher level. So few
 * accounts get their height through a hub, whose removal would otherwise start a million searches from one level.
 */
final class Flood {
    // The fields of a turn, which is a queued request to read a page of an account's links. Field 0 is where it is
    // sent.
    private static final int ACCOUNT = 1;
    private static final int TREE = 2;

    /** The partition whose link store is read. A hub's links are spread over many partitions. */
    private static final int PART = 3;

    private static final int CURSOR = 4;
    private static final int LIMIT = 5;

    /** The lowest level in the tree that the account's neighbours are offered when this page of its links is read. */
    private static final int LEVEL = 6;

    /** The field with a time limit: the flood follows only links that were first seen before it. */
    private static final int BEFORE = 7;

    private static final int WIDTH = 8;

    /**
     * For each forest, the channel that takes a turn (a request to read a page of an account's links) to the partition
     * which stores the links, or back to the account's owner.
     */
    private static final Map<Generation, Channel> TURNS = Generation.forEach(
            "flood-turns", name -> Channel.byAddress(name, WIDTH).asTrailing());

    private static final int LEAST_LARGE_CLASS = 17;

    // The numbers of the queues of turns, which are requests to read an account's links: for small rings, for large
    // rings, and for large rings sorted by slot.
    private static final int SMALL = 0;
    private static final int LARGE = 1;
    private static final int SORTED = 2;

    /**
     * The queue for the first accounts of a large ring's new tree. Searches wait for those, so their links are read
     * before those of other large rings. Otherwise each level of the new tree would wait behind that backlog.
     */
    private static final int YOUNG = 3;

    /**
     * A new tree has priority in a partition until it has this many times the square root of that partition's accounts.
     * That is more than a {@link Region} needs.
     */
    private static final int YOUNG_PER_ROOT = 16;

    /**
     * A huge ring's queued reads are sorted by slot, for this many supersteps' work at once. The reads of one superstep
     * then share blocks of the link store, instead of fetching one each.
     */
    private static final int SORTED_SLICES = 32;

    /** The heap needed to sort one queued read: two copies of its row, and its sort key. */
    private static final int HEAP_BYTES_PER_SORTED = 192;

    /** How many entries of the link store the flood reads as the first page of an account's links. */
    static final int FIRST_LIMIT = 9;

    /** The level of the anchor's neighbours. It leaves free levels above the anchor's 0 for paths that searches store later. */
    private static final long FIRST_LEVEL = 16 * Heights.GAP;

    /** The flood stops at this level, about a thousand links from the anchor. Accounts that are further away get no height. */
    private static final long LAST_LEVEL = 1_024 * Heights.GAP;

    /**
     * A tree counts as deep once its depth reaches this many links for each bit of its ring's size. A random ring of mean degree 3
     * needs about one for each bit.
     */
    private static final int DEEP_LINKS_PER_BIT = 2;

    /**
     * A tree counts as deep while it has fewer accounts than this times its depth squared. A flood in a square grid has 2 times its
     * depth squared, and one in a denser map has more.
     */
    private static final int ACCOUNTS_PER_SQUARED_DEPTH = 16;

    /**
     * The smallest size class (bit length of the size) of a ring that may count as deep, and so use {@link Detours}. In
     * a ring of under 4,096 accounts, removals always wait for heights, which also spare later path queries a search.
     */
    private static final int LEAST_DEEP_CLASS = 13;

    private final ForestPhase phase;
    private final Channel channel;
    private final LoopContext context;
    private final Heights heights;
    private final Offers offers;
    private final @Nullable Staged staged;
    private final List<Rows> added =
            Stream.generate(() -> new Rows(WIDTH)).limit(YOUNG + 1).toList();
    private final Map<Long, Integer> queuesOfLargeTrees = new HashMap<>();

    interface Offers {
        /** Offers an account a level above its neighbour {@code down}, by a link whose first sighting has this time. */
        void offer(long account, long tree, long level, long down, long time);
    }

    Flood(ForestPhase phase, LoopContext context, Heights heights, Offers offers) {
        this.phase = phase;
        channel = Objects.requireNonNull(TURNS.get(phase.generation()));
        this.context = context;
        this.heights = heights;
        this.offers = offers;
        staged = phase.isBuilding() ? null : new Staged(phase);
    }

    static void declareIn(Dataflow flow) {
        TURNS.values().forEach(flow::declare);
    }

    /** Returns a bit mask of this partition's queues that are not empty: bit 0 for the small rings, and bit 1 for the large ones. */
    static long waiting(LoopPhase phase) {
        boolean hasLarge = IntStream.of(LARGE, SORTED, YOUNG)
                .anyMatch(queue -> queue(phase, queue).size() > 0);
        return (queue(phase, SMALL).size() > 0 ? 1L << SMALL : 0) | (hasLarge ? 1L << LARGE : 0);
    }

    static void dropAll(LoopPhase phase) {
        IntStream.range(0, HeightParts.FLOOD_QUEUES.size())
                .forEach(queue -> noteTaken(phase, queue, queue(phase, queue).size()));
    }

    /**
     * Tells whether a mask from {@link #waiting} says that large rings have accounts whose links the flood has yet to
     * read.
     */
    static boolean hasLargeRings(long waiting) {
        return (waiting & 1L << LARGE) != 0;
    }

    /**
     * Returns the bit, in a mask from {@link #waiting}, of the queue that holds the accounts of a tree whose links are
     * still to be read.
     */
    static long bitOf(long tree) {
        return 1L << (isOfLargeRing(tree) ? LARGE : SMALL);
    }

    /**
     * Tells whether a tree with about so many accounts is so deep that its flood may take thousands of supersteps. A barely connected
     * random ring is many links deep too, but its tree grows by a factor with each link, and soon has too many accounts to count as deep.
     */
    static boolean isDeep(LoopPhase phase, long tree, long accounts) {
        TableView depths = phase.table(HeightParts.FLOOD_DEPTHS);
        int row = depths.find(tree);
        return row != KeyedRows.ABSENT
                && accounts < ACCOUNTS_PER_SQUARED_DEPTH * depths.get(row, 1) * depths.get(row, 1);
    }

    /** Returns about how many links are between the anchor and an account that a flood has given this level. */
    static long depthOf(long level) {
        return level == 0 ? 0 : Math.max(0, level - FIRST_LEVEL) / Heights.GAP + 1;
    }

    /** Queues a read of the first page of links of an account of this partition that has just entered a tree. */
    void enqueue(long account, long tree) {
        Rows queue = added.get(queueOf(tree));
        queue.add(0, account, tree, context.partition(), Pages.FIRST, FIRST_LIMIT);
    }

    /**
     * Handles the turns (requests to read a page of an account's links) that other partitions have sent. Those for this
     * partition's accounts are queued. Those for another partition's hub are read at once: the hub's links that are
     * stored here lead to accounts of this partition, so their offers need no message.
     */
    void receive() {
        Rows shares = new Rows(WIDTH);
        for (Rows turns : phase.inbox(channel)) {
            for (int row = 0; row < turns.size(); row++) {
                (isOwn(turns, row) ? added.get(queueOf(turns.get(row, TREE))) : shares).addCopy(turns, row);
            }
        }
        read(shares);
    }

    /**
     * Works off queued turns, which each read a page of an account's links, until about {@code entries} entries of the
     * link store are requested, and returns the number of turns. Only links from before {@code joinedBefore} are
     * followed.
     *
     * @param sorts whether to sort the large rings' turns into the link store's order first, which writes each turn
     *     a second time
     * @param onlyWanted if present, the only large tree whose turns are taken, and only while it is new enough for
     *     the queue {@link #YOUNG}. Other new trees lose their priority.
     */
    int advance(int entries, long joinedBefore, boolean sorts, OptionalLong onlyWanted) {
        store();
        if (sorts && onlyWanted.isEmpty()) {
            sortAhead(Math.ceilDiv(entries, FIRST_LIMIT));
        }
        Rows own = new Rows(WIDTH);
        int left = entries;
        int count = 0;
        int grown = queue(phase, SORTED).size() > 0 ? SORTED : LARGE;
        int queues = onlyWanted.isEmpty() ? 3 : onlyWanted.getAsLong() == Tree.NONE ? 1 : 2;
        if (queues == 2) {
            putOthersBack(onlyWanted.getAsLong());
        }
        for (int queue : List.of(SMALL, YOUNG, grown).subList(0, queues)) {
            Archive archive = queue(phase, queue);
            int from = takenOf(phase, queue);
            Rows turns =
                    archive.read(from, Math.min(archive.size(), from + Math.ceilDiv(Math.max(0, left), FIRST_LIMIT)));
            int row = 0;
            for (; row < turns.size() && left > 0; row++) {
                turns.set(row, LIMIT, Math.min(turns.get(row, LIMIT), HeapCosts.entriesPerSuperstep(phase)));
                left -= (int) turns.get(row, LIMIT);
                take(turns, row, joinedBefore, own);
            }
            noteTaken(phase, queue, from + row);
            count += row;
        }
        read(own);
        return count;
    }

    /**
     * Appends the requests for links that this object has queued in the heap to the stored queues. Call it after all
     * other calls.
     */
    void store() {
        for (int queue = 0; queue < added.size(); queue++) {
            if (!added.get(queue).isEmpty()) {
                queue(phase, queue).append(added.get(queue));
                added.get(queue).clear();
            }
        }
    }

    /**
     * If the sorted queue is empty and the large rings have reads queued for several supersteps, moves those to it,
     * sorted by slot. {@code slice} is the number of reads in one superstep.
     */
    private void sortAhead(int slice) {
        int from = takenOf(phase, LARGE);
        long fitting = phase.headroom().heapBytes() / HEAP_BYTES_PER_SORTED;
        int count = (int) Math.min(queue(phase, LARGE).size() - from, Math.min(fitting, (long) SORTED_SLICES * slice));
        if (count <= 2 * slice || queue(phase, SORTED).size() > 0) {
            return;
        }
        Rows turns = queue(phase, LARGE).read(from, from + count);
        long[] order = new long[count];
        Arrays.setAll(order, row -> (long) Keys.addressIndex(turns.get(row, ACCOUNT)) << Integer.SIZE | row);
        Arrays.sort(order);
        Rows sorted = new Rows(WIDTH, count);
        for (long place : order) {
            sorted.addCopy(turns, (int) place);
        }
        queue(phase, SORTED).append(sorted);
        noteTaken(phase, LARGE, from + count);
    }

    /**
     * Routes a request for a page of an account's links to the partition that stores them. It goes by way of the
     * account's owner, which alone knows whether the account is still in the tree.
     */
    private void take(Rows turns, int row, long joinedBefore, Rows own) {
        long account = turns.get(row, ACCOUNT);
        int slot = Keys.addressIndex(account);
        if (!isOwn(turns, row)) {
            turns.set(row, 0, account);
            phase.outbox(channel).sendCopy(turns, row);
        } else if (heights.treeOf(slot) == turns.get(row, TREE)
                && heights.levelOf(slot) < LAST_LEVEL
                && !isStaged(slot)) {
            long next = (heights.levelOf(slot) / Heights.GAP + 1) * Heights.GAP;
            noteDepth(turns.get(row, TREE), depthOf(next));
            turns.set(row, LEVEL, Math.max(turns.get(row, LEVEL), Math.max(FIRST_LEVEL, next)));
            turns.set(row, BEFORE, Math.min(joinedBefore, Binding.of(phase).fullSince(slot)));
            turns.set(row, 0, Keys.address((int) turns.get(row, PART), 0));
            if (turns.get(row, PART) == context.partition()) {
                own.addCopy(turns, row);
            } else {
                phase.outbox(channel).sendCopy(turns, row);
            }
        }
    }

    /**
     * Reads each requested page of links, and offers heights to the neighbours. It skips links that a pending
     * retraction has marked as removed.
     */
    private void read(Rows turns) {
        if (turns.isEmpty()) {
            return;
        }
        Pages pages = new Pages(phase, context.partition(), Retractions.marked(phase));
        for (int row = 0; row < turns.size(); row++) {
            pages.request(turns.get(row, ACCOUNT), turns.get(row, CURSOR), (int) turns.get(row, LIMIT), row);
        }
        pages.read((row, page) -> {
            long account = turns.get(row, ACCOUNT);
            boolean isOwn = isOwn(turns, row);
            long down = isOwn ? heights.downOf(Keys.addressIndex(account)) : account;
            for (int entry = page.from; entry < page.to; entry++) {
                long neighbour = page.neighbourOf(entry);
                if (page.isMark(entry)) {
                    goOn(turns, row, Keys.addressPartition(page.placeOf(entry)), Pages.FIRST, FIRST_LIMIT);
                } else if (page.mayBind(entry, turns.get(row, BEFORE)) && neighbour != down && neighbour != account) {
                    // Adding a hash gives neighbours at the same distance different levels, so a later search can find
                    // a lower account among them.
                    long level = turns.get(row, LEVEL) + (Keys.mix(neighbour) & (Heights.GAP - 1));
                    offers.offer(neighbour, turns.get(row, TREE), level, account, page.timeOf(entry));
                }
            }
            if (page.next != Pages.END) {
                goOn(turns, row, (int) turns.get(row, PART), page.next, page.nextLimit());
            }
        });
    }

    private void noteDepth(long tree, long depth) {
        if (Tree.sizeClass(tree) >= LEAST_DEEP_CLASS && depth > (long) DEEP_LINKS_PER_BIT * Tree.sizeClass(tree)) {
            Table depths = phase.table(HeightParts.FLOOD_DEPTHS);
            int row = depths.insert(tree);
            if (depths.get(row, 1) < depth) {
                depths.set(row, 1, depth);
            }
        }
    }

    private void goOn(Rows turns, int row, int part, long cursor, int limit) {
        Rows queue = added.get(queueOf(turns.get(row, TREE)));
        int next = queue.addCopy(turns, row);
        queue.set(next, PART, part);
        queue.set(next, CURSOR, cursor);
        queue.set(next, LIMIT, limit);
        queue.set(next, LEVEL, Math.min(LAST_LEVEL, turns.get(row, LEVEL) + Heights.GAP));
    }

    private static void noteTaken(LoopPhase phase, int queue, int count) {
        Archive archive = queue(phase, queue);
        boolean isDrained = count == archive.size();
        if (isDrained && count > 0) {
            archive.clear();
        }
        if (takenOf(phase, queue) != (isDrained ? 0 : count)) {
            Table taken = phase.table(HeightParts.FLOOD_TAKEN);
            taken.set(taken.insert(queue), 1, isDrained ? 0 : count);
        }
    }

    /**
     * Tells whether an account is staged to leave its ring. The flood must not give heights through such an account, since its
     * neighbours may already have been proved connected without it.
     */
    private boolean isStaged(int slot) {
        return staged != null && staged.has(slot);
    }

    private boolean isOwn(Rows turns, int row) {
        return Keys.addressPartition(turns.get(row, ACCOUNT)) == context.partition();
    }

    private static Archive queue(LoopPhase phase, int queue) {
        return phase.archive(HeightParts.FLOOD_QUEUES.get(queue));
    }

    private static int takenOf(LoopPhase phase, int queue) {
        TableView taken = phase.table(HeightParts.FLOOD_TAKEN);
        int row = taken.find(queue);
        return row == KeyedRows.ABSENT ? 0 : (int) taken.get(row, 1);
    }

    /**
     * Takes the priority away from all new trees but {@code tree}: if another tree's read is next in the queue
     * {@link #YOUNG}, moves the other trees' reads to the large rings' queue.
     */
    private void putOthersBack(long tree) {
        Archive young = queue(phase, YOUNG);
        int from = takenOf(phase, YOUNG);
        int most = Math.clamp(phase.headroom().heapBytes() / HEAP_BYTES_PER_SORTED, 1, Integer.MAX_VALUE);
        if (from == young.size() || young.get(from, TREE) == tree) {
            return;
        }
        Rows turns = young.read(from, from + Math.min(young.size() - from, most));
        for (int row = 0; row < turns.size(); row++) {
            added.get(turns.get(row, TREE) == tree ? YOUNG : LARGE).addCopy(turns, row);
        }
        noteTaken(phase, YOUNG, from + turns.size());
        store();
    }

    private int queueOf(long tree) {
        return isOfLargeRing(tree)
                ? queuesOfLargeTrees.computeIfAbsent(tree, _ -> isYoung(tree) ? YOUNG : LARGE)
                : SMALL;
    }

    private boolean isYoung(long tree) {
        return heights.accountsIn(tree)
                < YOUNG_PER_ROOT * Math.sqrt(phase.table(Forest.ACCOUNTS).size());
    }

    private static boolean isOfLargeRing(long tree) {
        return Tree.sizeClass(tree) >= LEAST_LARGE_CLASS;
    }
}
