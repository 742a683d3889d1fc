package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.LinkStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the forest and of its links that one partition has had from the {@linkplain Informant informants}. Whoever needs a fact that is
 * missing has thereby asked for it. Accounts, nodes and entries are named by their rows here.
 *
 * <p>An account has an <em>entry</em> for each known neighbour, and one for each partition that has a set of its links. They are listed
 * newest first, so a set comes after its own links.
 */
final class Facts {
    /** In place of a row, a node or a target. */
    static final int NONE = -1;

    /** In place of the limit up to which a set has been listed. */
    static final long WHOLE = Long.MAX_VALUE;

    /** After the asker's address: an account, its node, the moment from which it had that, 1 if it has no removed link, and a time before which it admits all links. */
    static final Channel ACCOUNTS = Channel.byAddress("account-facts", 6).asTrailing();

    static final int TARGET_IS_ASKED = 9;
    static final int PARENT_IS_ASKED = 10;

    /** After that: the fields of a node, with addresses in place of rows, and the two above. */
    static final Channel NODES =
            Channel.byAddress("node-facts", PARENT_IS_ASKED + 1).asTrailing();

    /** After that: an account, a value of its set, and the time or {@link SetsView#REMOVED}, with the kind. */
    static final Channel LINKS = Channel.byAddress("link-facts", 4).asTrailing();

    /** After that: an account, a partition, how far that one's set has been listed, and 1 if that had all of the account's removed links. */
    static final Channel SETS = Channel.byAddress("set-facts", 5).asTrailing();

    /** After that: an account, and 1 if it is to leave. */
    static final Channel FATES = Channel.byAddress("fates", 3).asTrailing();

    // Field 1 of an account or a node, until it is known. A row is stored there plus one.
    private static final long UNASKED = 0;
    private static final long ASKED = -2;

    // The fields of an account, after its address.
    private static final int NODE = 1;
    private static final int BORN = 2;
    private static final int NEWEST_ENTRY = 3;
    private static final int HAS_ALL_REMOVED = 4;

    /** After which pruning it was asked whether it leaves, and the answer or {@link #ASKED}. */
    private static final int PRUNING = 5;

    private static final int LEAVES = 6;
    private static final int CROWD = 7;

    private static final int ADMITS_BEFORE = 8;

    // The fields of a node. A root has only its size.
    private static final int TARGET = 1;
    private static final int NEAR = 2;
    private static final int SIZE = NEAR;
    private static final int FAR = 3;
    private static final int MOMENT = 4;
    static final int LINK_TIME = 5;
    static final int TIE_BREAKER = 6;
    static final int PARENT = 7;

    // An entry's key has its account above the neighbour, or above the complement of the partition.
    private static final int PREVIOUS = 1;
    private static final int TIME = 2;
    private static final int ASKED_LIMIT = TIME;

    /** For a link that is left, its row of the {@link #kinds} plus one. */
    private static final int KIND = 3;

    private static final int LISTED_LIMIT = KIND;
    private static final int IS_REMOVED = 4;

    private static final int LIMIT_GROWTH = 4;
    private static final int REMOVED_PER_KEPT_IN_CROWD = 4;

    /** Whether a link <em>joined</em>, and so is part of a spanning tree, and if so which of its accounts was on the side that was hooked. */
    enum Verdict {
        OPEN,
        NOT_JOINED,
        FIRST_IS_NEAR,
        SECOND_IS_NEAR
    }

    /** The link of a node's hook, with its accounts in the order in which a path passes them. */
    record Crossing(int before, int node, int after) {}

    private final int partition;
    private final Repair repair;
    private final KeyedRows accounts;
    private final KeyedRows nodes;
    private final KeyedRows entries;
    private final KeyedRows kinds;

    Facts(LoopContext context, Repair repair) {
        this.partition = context.partition();
        this.repair = repair;
        accounts = context.keyedRows("known-accounts", ADMITS_BEFORE + 1);
        nodes = context.keyedRows("known-nodes", PARENT + 1);
        entries = context.keyedRows("known-entries", IS_REMOVED + 1);
        kinds = context.keyedRows("known-kinds", 1);
    }

    /** Takes in what has arrived, and tells whether it replaces a fact about the forest. {@code grown} hears of accounts that have further links. */
    boolean receive(Superstep step, LongConsumer grown) {
        long known = rows();
        boolean hasReplaced = receive(step, ACCOUNTS, this::noteAccount);
        hasReplaced |= receive(step, NODES, this::noteNode);
        receiveLinks(step, LINKS, this::noteLink, grown);
        receiveLinks(step, SETS, this::noteSet, grown);
        for (Rows fates : step.inbox(FATES)) {
            IntStream.range(0, fates.size())
                    .forEach(row -> accounts.set(account(fates.get(row, 1)), LEAVES, fates.get(row, 2)));
        }
        repair.spend(rows() - known);
        return hasReplaced;
    }

    void forget() {
        Stream.of(accounts, nodes, entries).forEach(KeyedRows::clear);
    }

    int account(long address) {
        int next = accounts.size();
        int account = accounts.insert(address);
        if (account == next) {
            entry(account, ~Keys.addressPartition(address));
        }
        return account;
    }

    int accounts() {
        return accounts.size();
    }

    long addressOf(int account) {
        return accounts.get(account, 0);
    }

    /** Returns the address of a node that is {@linkplain #knows known}, or {@link #NONE} for an account that is gone. */
    long nodeOf(int account) {
        return accounts.get(account, NODE) == NONE ? NONE : nodes.get(rowOfNode(account), 0);
    }

    boolean knows(Superstep step, int account) {
        return isKnown(step, accounts, account, /* isAccount= */ true);
    }

    /** Tells whether an account was on a winning side at the last pruning or since, or returns null while that is not known. */
    @Nullable
    Boolean leaves(Superstep step, int account) {
        if (accounts.get(account, PRUNING) != repair.prunings()) {
            accounts.set(account, PRUNING, repair.prunings());
            accounts.set(account, LEAVES, ASKED);
            step.outbox(Informant.FATE_QUESTIONS).send(addressOf(account), partition);
        }
        return accounts.get(account, LEAVES) == ASKED ? null : accounts.get(account, LEAVES) != 0;
    }

    /** Returns the root above an account that has a node, or {@link #NONE} while that is not known. */
    int rootOf(Superstep step, int account) {
        for (int node = rowOfNode(account);
                isKnown(step, nodes, node, /* isAccount= */ false);
                node = (int) nodes.get(node, PARENT)) {
            if (nodes.get(node, TARGET) == NONE) {
                return node;
            }
        }
        return NONE;
    }

    long addressOfRoot(int root) {
        return nodes.get(root, 0);
    }

    long sizeOfRoot(int root) {
        return nodes.get(root, SIZE);
    }

    /**
     * A link that joined is the hook of a node above one of its accounts, and below where their chains of hooks meet. Marking links as they join
     * would make every cluster pay for retractions.
     */
    Verdict test(Superstep step, int first, int second) {
        boolean knowsFirst = knows(step, first);
        if (!knows(step, second) || !knowsFirst) {
            return Verdict.OPEN;
        }
        if (nodeOf(first) == NONE || nodeOf(second) == NONE) {
            return Verdict.NOT_JOINED;
        }
        Boolean isInTree = repair.bypasses.isInTree(nodeOf(first), nodeOf(second));
        if (isInTree != null) {
            return isInTree ? Verdict.FIRST_IS_NEAR : Verdict.NOT_JOINED;
        }
        int firstTop = climb(first, second);
        int secondTop = climb(second, first);
        if (firstTop == NONE || secondTop == NONE) {
            return firstTop == NONE ? Verdict.FIRST_IS_NEAR : Verdict.SECOND_IS_NEAR;
        }
        return firstTop == secondTop || areRoots(step, firstTop, secondTop) ? Verdict.NOT_JOINED : Verdict.OPEN;
    }

    /** Returns the hooks of two accounts' chains up to where those meet, or null while that is not known. */
    @Nullable
    List<Crossing> hooksBetween(Superstep step, int from, int to) {
        boolean knowsFrom = knows(step, from);
        if (!knows(step, to) || !knowsFrom) {
            return null;
        }
        if (nodeOf(from) == NONE || nodeOf(to) == NONE) {
            return List.of();
        }
        List<Integer> up = chainOf(from);
        List<Integer> down = chainOf(to);
        if (!up.getLast().equals(down.getLast())) {
            return areRoots(step, up.getLast(), down.getLast()) ? List.of() : null;
        }
        while (!up.isEmpty() && !down.isEmpty() && up.getLast().equals(down.getLast())) {
            up.removeLast();
            down.removeLast();
        }
        return Stream.concat(
                        up.stream()
                                .map(node -> new Crossing(
                                        account(nodes.get(node, NEAR)), node, account(nodes.get(node, FAR)))),
                        down.stream()
                                .map(node -> new Crossing(
                                        account(nodes.get(node, FAR)), node, account(nodes.get(node, NEAR)))))
                .toList();
    }

    /** Orders links as they joined. Those that were joined anew have no tie-breaker, and their lower address first. */
    int compare(Crossing one, Crossing other) {
        return Arrays.compare(orderOf(one.node), orderOf(other.node));
    }

    /** Returns the entry of a link that has passed its {@link #test}. */
    int linkBetween(int account, int neighbour) {
        return entry(account, neighbour);
    }

    int newestEntry(int account) {
        return (int) accounts.get(account, NEWEST_ENTRY) - 1;
    }

    int entryBefore(int entry) {
        return (int) entries.get(entry, PREVIOUS) - 1;
    }

    /** It is negative for an entry that stands for a set. */
    int neighbourIn(int entry) {
        return (int) entries.get(entry, 0);
    }

    /** Counts an account's known removed links, less several for each that was spared. So it is high for a retracted hub, and not for a merchant. */
    long crowdAt(int account) {
        return accounts.get(account, CROWD);
    }

    boolean hasFewLinks(int account) {
        int entry = newestEntry(account);
        for (int passed = 0; entry != NONE && passed <= Informant.MOST_FOLLOWED; passed++) {
            entry = entryBefore(entry);
        }
        return entry == NONE;
    }

    boolean isForeignSet(int entry) {
        return neighbourIn(entry) < 0 && ~neighbourIn(entry) != Keys.addressPartition(addressOf(accountOf(entry)));
    }

    /** Tells whether all of a set is known. Otherwise it asks for more, and for the sets of about {@code ahead} accounts further on. */
    boolean hasWhole(Superstep step, int set, int ahead) {
        long listed = entries.get(set, LISTED_LIMIT);
        if (listed != WHOLE) {
            askFor(step, set, Math.max(Informant.LEAST_LIMIT, LIMIT_GROWTH * listed), ahead);
        }
        return listed == WHOLE;
    }

    /** Asks for a few of an account's links on a guess, and tells whether its owner is known to have no others. */
    boolean lookAhead(Superstep step, int account, int ahead) {
        int set = ownSetOf(account);
        if (entries.get(set, LISTED_LIMIT) == 0) {
            askFor(step, set, Informant.LIMIT_OF_GUESS, ahead);
        }
        return entries.get(set, LISTED_LIMIT) == WHOLE;
    }

    /** Asks for the first links of an account, and tells whether they have come. */
    boolean hasFirstLinks(Superstep step, int account) {
        int set = ownSetOf(account);
        return entries.get(set, LISTED_LIMIT) >= Informant.LEAST_LIMIT || hasWhole(step, set, 0);
    }

    private int ownSetOf(int account) {
        return entry(account, ~Keys.addressPartition(addressOf(account)));
    }

    private void askFor(Superstep step, int set, long limit, int ahead) {
        if (entries.get(set, ASKED_LIMIT) <= entries.get(set, LISTED_LIMIT)) {
            entries.set(set, ASKED_LIMIT, limit);
            step.outbox(Informant.SET_QUESTIONS)
                    .send(Keys.address(~neighbourIn(set), 0), addressOf(accountOf(set)), partition, limit, ahead);
        }
    }

    int accountOf(int entry) {
        return (int) (entries.get(entry, 0) >>> Integer.SIZE);
    }

    /** A pair may be both left and removed, with other times or kinds. */
    boolean isLeft(int link) {
        return entries.get(link, KIND) != 0;
    }

    /** Tells whether a link is left and known to {@linkplain Binding bind}. Only those of a kind that may are listed. */
    boolean binds(int link) {
        return isLeft(link)
                && Binding.admitsBy(accounts.get(accountOf(link), ADMITS_BEFORE), timeOf(link))
                && Binding.admitsBy(accounts.get(neighbourIn(link), ADMITS_BEFORE), timeOf(link));
    }

    /** Returns null while neither account has listed all that it has lost. */
    @Nullable
    Boolean isRemoved(int link) {
        if (entries.get(link, IS_REMOVED) != 0 || accounts.get(accountOf(link), HAS_ALL_REMOVED) != 0) {
            return entries.get(link, IS_REMOVED) != 0;
        }
        if (accounts.get(neighbourIn(link), HAS_ALL_REMOVED) == 0) {
            return null;
        }
        int back = entries.find(keyOf(neighbourIn(link), accountOf(link)));
        return back != KeyedRows.ABSENT && entries.get(back, IS_REMOVED) != 0;
    }

    long timeOf(int link) {
        return entries.get(link, TIME);
    }

    byte[] kindOf(int link) {
        return kinds.copyBytes((int) entries.get(link, KIND) - 1);
    }

    private boolean areRoots(Superstep step, int top, int otherTop) {
        boolean isRoot = isKnown(step, nodes, top, /* isAccount= */ false);
        return isKnown(step, nodes, otherTop, /* isAccount= */ false) && isRoot;
    }

    private List<Integer> chainOf(int account) {
        List<Integer> chain = new ArrayList<>(List.of(rowOfNode(account)));
        while (nodes.get(chain.getLast(), TARGET) > 0) {
            chain.add((int) nodes.get(chain.getLast(), TARGET) - 1);
        }
        return chain;
    }

    private long[] orderOf(int node) {
        long near = nodes.get(node, NEAR);
        long far = nodes.get(node, FAR);
        return new long[] {
            nodes.get(node, MOMENT),
            nodes.get(node, LINK_TIME),
            nodes.get(node, TIE_BREAKER),
            Math.min(near, far),
            Math.max(near, far)
        };
    }

    private long rows() {
        return (long) accounts.size() + nodes.size() + entries.size() + kinds.size();
    }

    private int rowOfNode(int account) {
        return (int) accounts.get(account, NODE) - 1;
    }

    /** Returns {@link #NONE} if a hook above one account is its link with another, and else the highest node that is known there. */
    private int climb(int account, int other) {
        // An earlier hook joined nodes that are empty now.
        long since = Math.max(accounts.get(account, BORN), accounts.get(other, BORN));
        int node = rowOfNode(account);
        for (; nodes.get(node, TARGET) > 0; node = (int) nodes.get(node, TARGET) - 1) {
            if (nodes.get(node, NEAR) == addressOf(account)
                    && nodes.get(node, FAR) == addressOf(other)
                    && nodes.get(node, MOMENT) >= since) {
                return NONE;
            }
        }
        return node;
    }

    private boolean isKnown(Superstep step, KeyedRows rows, int row, boolean isAccount) {
        if (rows.get(row, 1) == UNASKED) {
            rows.set(row, 1, ASKED);
            step.outbox(Informant.QUESTIONS).send(rows.get(row, 0), partition, isAccount ? 1 : 0);
        }
        return rows.get(row, 1) != ASKED;
    }

    private interface Note {
        /** Takes in a fact, and tells whether it may change a decision. */
        boolean take(Rows facts, int row);
    }

    private static boolean receive(Superstep step, Channel channel, Note note) {
        boolean hasReplaced = false;
        for (Rows facts : step.inbox(channel)) {
            for (int row = 0; row < facts.size(); row++) {
                hasReplaced |= note.take(facts, row);
            }
        }
        return hasReplaced;
    }

    private static void receiveLinks(Superstep step, Channel channel, Note note, LongConsumer grown) {
        for (Rows facts : step.inbox(channel)) {
            for (int row = 0; row < facts.size(); row++) {
                if (note.take(facts, row)) {
                    grown.accept(facts.get(row, 1));
                }
            }
        }
    }

    private boolean noteAccount(Rows facts, int row) {
        int account = account(facts.get(row, 1));
        boolean wasGone = accounts.get(account, NODE) == NONE;
        accounts.set(
                account, NODE, facts.get(row, 2) == NONE ? NONE : node(facts.get(row, 2), /* isOnItsWay= */ true) + 1L);
        accounts.set(account, BORN, facts.get(row, 3));
        accounts.set(account, ADMITS_BEFORE, facts.get(row, 5));
        accounts.set(account, HAS_ALL_REMOVED, accounts.get(account, HAS_ALL_REMOVED) | facts.get(row, 4));
        return wasGone;
    }

    private boolean noteNode(Rows facts, int row) {
        int node = nodes.insert(facts.get(row, 1));
        boolean wasRoot = nodes.get(node, TARGET) == NONE;
        for (int field = TARGET; field < PARENT; field++) {
            nodes.set(node, field, facts.get(row, 1 + field));
        }
        if (facts.get(row, 1 + TARGET) != NONE) {
            nodes.set(node, TARGET, node(facts.get(row, 1 + TARGET), facts.get(row, TARGET_IS_ASKED) != 0) + 1L);
            nodes.set(node, PARENT, node(facts.get(row, 1 + PARENT), facts.get(row, PARENT_IS_ASKED) != 0));
        }
        return wasRoot;
    }

    private boolean noteLink(Rows facts, int row) {
        int account = account(facts.get(row, 1));
        long value = facts.get(row, 2);
        if (LinkStore.isMark(value)) {
            int next = entries.size();
            return entry(account, ~LinkStore.partitionIn(value)) == next;
        }
        int link = entry(account, account(LinkStore.neighbourIn(value)));
        if (facts.get(row, 3) == SetsView.REMOVED) {
            accounts.set(account, CROWD, crowdAt(account) + 1 - entries.get(link, IS_REMOVED));
            entries.set(link, IS_REMOVED, 1);
        } else if (!isLeft(link)) {
            if (facts.get(row, 3) < repair.to().quick()) {
                accounts.set(account, CROWD, crowdAt(account) - REMOVED_PER_KEPT_IN_CROWD);
            }
            byte[] kind = facts.copyBytes(row);
            entries.set(link, TIME, facts.get(row, 3));
            entries.set(link, KIND, kinds.insert(Keys.hash(kind, 0, kind.length), kind, 0, kind.length) + 1L);
            return true;
        }
        return false;
    }

    private boolean noteSet(Rows facts, int row) {
        int account = account(facts.get(row, 1));
        int set = entry(account, ~(int) facts.get(row, 2));
        boolean wasWhole = entries.get(set, LISTED_LIMIT) == WHOLE;
        entries.set(set, LISTED_LIMIT, facts.get(row, 3));
        accounts.set(account, HAS_ALL_REMOVED, accounts.get(account, HAS_ALL_REMOVED) | facts.get(row, 4));
        return wasWhole && facts.get(row, 3) != WHOLE;
    }

    private int node(long address, boolean isOnItsWay) {
        int node = nodes.insert(address);
        if (isOnItsWay && nodes.get(node, TARGET) == UNASKED) {
            nodes.set(node, TARGET, ASKED);
        }
        return node;
    }

    private int entry(int account, int other) {
        int next = entries.size();
        int entry = entries.insert(keyOf(account, other));
        if (entry == next) {
            entries.set(entry, PREVIOUS, accounts.get(account, NEWEST_ENTRY));
            accounts.set(account, NEWEST_ENTRY, entry + 1L);
        }
        return entry;
    }

    private static long keyOf(int account, int other) {
        return (long) account << Integer.SIZE | Integer.toUnsignedLong(other);
    }
}
