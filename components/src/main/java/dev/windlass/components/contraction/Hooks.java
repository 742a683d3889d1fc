package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableView;
import dev.windlass.components.common.Endpoints;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestWriter;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.store.Joins;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One partition's share of a window's hooks, as far as this pass has met them. Across all partitions they are one {@link JoinTree},
 * whose nodes are the previous window's roots and the new accounts, and whose edges move as messages.
 *
 * <p>A hook of an earlier window is before every edge, so an edge passes such an account on the way to its parent. A hook of this
 * window stays only until an earlier edge displaces it. The account is then still joined to its parent, so labels do not notice.
 */
final class Hooks {
    /** An {@link Edge} on its way to the lower of its two ends, which is its near one. */
    static final Channel PROPOSALS = Channel.byAddress("proposals", Edge.WIDTH);

    static final int NONE = -1;

    /** The row of an account's hook in {@link #edges}, plus one. */
    private static final int EDGE = 1;

    /** For a root that this pass has hooked: its first target in {@link #jumping}, plus one. */
    private static final int TARGET = 2;

    /** For a root that is not hooked: its latest row of {@link #waiters}, plus one. */
    private static final int WAITER = 3;

    /** For an attached account whose hook has been loaded, and which so has no waiters: its former ring. */
    private static final int FORMER_RING = WAITER;

    private final int partition;
    private final PointerJumping jumping;

    /** The accounts that have had a proposal, a question or a trace, by slot. */
    private final KeyedRows accounts;

    /** Hooks, also those that have been displaced. The near end is the account's true handle. */
    private final Rows edges;

    /** Where to answer a question about a root once it is hooked, and the previous such row plus one. */
    private final Rows waiters;

    /** The rows of {@link #accounts} of the roots that are hooked, and not attached yet. */
    private final Rows unattached;

    /** The row of {@link #accounts} and of {@link #edges} for each hook that has displaced that of an attached account. */
    private final Rows replacements;

    private boolean sentUnsettledAnswer;

    Hooks(LoopContext context, PointerJumping jumping) {
        partition = context.partition();
        this.jumping = jumping;
        accounts = context.keyedRows("hooked-accounts", WAITER + 1);
        edges = context.rows("hooks", Edge.WIDTH);
        waiters = context.rows("waiters", 2);
        unattached = context.rows("unattached", 1);
        replacements = context.rows("replacements", 2);
    }

    /**
     * Leaves each account with the earliest edge that leads up from it. All other edges go on from above their near end.
     *
     * @param own further proposals, which have not been in any message
     */
    void acceptProposals(Superstep step, Rows own, Rows passedOn) {
        Table forest = step.table(Forest.ACCOUNTS);
        Horizon.Earlier horizons = new Horizon.Earlier(step);
        Outbox askers = step.outbox(PointerJumping.ANSWERS);
        List<Rows> batches = new ArrayList<>(List.of(own));
        step.inbox(PROPOSALS).forEach(batches::add);
        reserve(batches.stream().mapToInt(Rows::size).sum());
        Rows early = new Rows(Edge.WIDTH);
        Lookahead ahead = Lookahead.of(step);
        for (Rows proposals : batches) {
            long[] aboves = Handle.storedAbove(forest, proposals);
            passAttached(proposals, aboves, forest, horizons, passedOn, early);
            offerAll(proposals, aboves, passedOn, askers, ahead);
        }
        load(step, early);
        offerAll(early, loadedHandles(early), passedOn, askers, ahead);
    }

    /** Reads the hooks that earlier passes over this window stored for the accounts in field 0 of some rows. */
    void load(LoopPhase phase, Rows addresses) {
        if (addresses.isEmpty()) {
            return;
        }
        long[] wanted = storedAndNotLoaded(phase.table(Forest.ACCOUNTS), Joins.firstOfWindow(phase), addresses);
        // In this order each block is read once.
        Arrays.sort(wanted);
        Joins joins = new Joins(phase, partition);
        edges.reserve(wanted.length);
        for (long hookAndAccount : wanted) {
            int hook = Endpoints.first(hookAndAccount);
            int account = Endpoints.second(hookAndAccount);
            accounts.set(account, EDGE, joins.addEdge(hook, edges) + 1L);
            accounts.set(account, FORMER_RING, joins.formerRing(hook));
        }
    }

    /** Returns the row of {@link #edges()} with an account's hook, or {@link #NONE} if it has none in this window that is loaded. */
    int find(long address) {
        int account = accounts.find(Keys.addressIndex(address));
        return account == KeyedRows.ABSENT ? NONE : edgeOf(account);
    }

    /** For an attached account whose hook has been loaded. */
    int formerRing(int slot) {
        return (int) accounts.get(accounts.find(slot), FORMER_RING);
    }

    Rows edges() {
        return edges;
    }

    /** Gives an account the hook that the solver chose, whose near end is {@code handle}. */
    void accept(long handle, Rows solutions, int row, long survivor, Outbox askers) {
        hook(accounts.insert(Keys.addressIndex(handle)), handle, solutions, row, survivor, askers);
    }

    /**
     * Answers the questions of {@link PointerJumping}, or keeps them for later. Tells whether this superstep has given any
     * answer that is not a survivor.
     */
    boolean answerJumps(Superstep step) {
        Table forest = step.table(Forest.ACCOUNTS);
        Outbox askers = step.outbox(PointerJumping.ANSWERS);
        for (Rows questions : step.inbox(PointerJumping.QUESTIONS)) {
            answerOrKeep(questions, Handle.storedAbove(forest, questions), askers, Lookahead.of(step));
        }
        boolean unsettled = sentUnsettledAnswer;
        sentUnsettledAnswer = false;
        return unsettled;
    }

    /** Returns how many hooked roots have yet to be attached. They are numbered from 0. */
    int unattached() {
        return unattached.size();
    }

    /** Returns for each of them the highest {@linkplain PointerJumping target} that is known to be above it. */
    int[] topsOfUnattached() {
        int[] tops = new int[unattached.size()];
        for (int root = 0; root < tops.length; root++) {
            tops[root] = jumping.top((int) accounts.get(accountOf(root), TARGET) - 1);
        }
        return tops;
    }

    /** Lists the slot of each of them, and its row of {@link #edges()}, at the given places. */
    void listUnattached(int[] places, int[] slots, int[] edgeRows) {
        for (int root = 0; root < places.length; root++) {
            slots[places[root]] = (int) accounts.get(accountOf(root), 0);
            edgeRows[places[root]] = edgeOf(accountOf(root));
        }
    }

    /** Comes after all hooked roots have been attached. The hooks stay, because other partitions may still ask about them. */
    void noteAttached() {
        unattached.clear();
    }

    void storeReplacements(ForestWriter forest) {
        for (int row = 0; row < replacements.size(); row++) {
            int account = (int) replacements.get(row, 0);
            if (replacements.get(row, 1) == edgeOf(account)) {
                forest.rehook(edges, edgeOf(account), (int) accounts.get(account, FORMER_RING));
            }
        }
    }

    /** Returns the row in the {@link Joins} and in {@link #accounts} of each, as a pair. */
    private long[] storedAndNotLoaded(TableView forest, int firstHook, Rows addresses) {
        long[] wanted = new long[addresses.size()];
        int count = 0;
        for (int row = 0; row < wanted.length; row++) {
            int slot = Keys.addressIndex(addresses.get(row, 0));
            long state = Forest.state(forest, slot);
            if (!Forest.isRoot(state) && Forest.hookIn(state) >= firstHook) {
                int account = accounts.insert(slot);
                if (edgeOf(account) == NONE) {
                    // Any edge will do until the real one is read: it keeps the account from being listed twice.
                    accounts.set(account, EDGE, 1);
                    wanted[count++] = Endpoints.pair(Forest.hookIn(state), account);
                }
            }
        }
        return Arrays.copyOf(wanted, count);
    }

    private void reserve(int proposals) {
        accounts.reserve(proposals);
        edges.reserve(proposals);
        jumping.reserve(proposals);
    }

    /** Passes on the edges that are later than an attached account's {@link Horizon}. Those that may not be are {@code early}. */
    private static void passAttached(
            Rows proposals, long[] aboves, TableView forest, Horizon.Earlier horizons, Rows passedOn, Rows early) {
        for (int row = 0; row < aboves.length; row++) {
            long near = proposals.get(row, Edge.NEAR);
            if (Handle.isSameAccount(aboves[row], near)) {
                continue;
            }
            if (proposals.get(row, Edge.TIME) > horizons.joinedBy(Forest.hook(forest, Keys.addressIndex(near)))) {
                passOn(aboves[row], proposals, row, passedOn);
            } else {
                early.addCopy(proposals, row);
            }
        }
    }

    private long[] loadedHandles(Rows proposals) {
        long[] handles = new long[proposals.size()];
        Arrays.setAll(handles, row -> edges.get(find(proposals.get(row, Edge.NEAR)), Edge.NEAR));
        return handles;
    }

    /** Offers each proposal whose near end is the account of the true handle beside it. */
    private void offerAll(Rows proposals, long[] handles, Rows passedOn, Outbox askers, Lookahead ahead) {
        for (int row = 0; row < handles.length; row++) {
            if (row % Lookahead.ROWS == 0) {
                ahead.load(accounts, proposals, row, Edge.NEAR, Handle.SLOT_MASK);
                ahead.follow(accounts, EDGE, edges);
                jumping.prefetch(ahead, proposals, row, Edge.FAR);
            }
            if (Handle.isSameAccount(handles[row], proposals.get(row, Edge.NEAR))) {
                offer(handles[row], proposals, row, passedOn, askers);
            }
        }
    }

    /** Takes one step of {@link JoinTree#add}, at the account whose true handle is given. */
    private void offer(long handle, Rows proposals, int row, Rows passedOn, Outbox askers) {
        int account = accounts.insert(Keys.addressIndex(handle));
        int held = edgeOf(account);
        long far = proposals.get(row, Edge.FAR);
        int order = held == NONE ? -1 : Edge.compare(proposals, row, edges, held);
        if (order > 0) {
            passOn(edges.get(held, Edge.FAR), proposals, row, passedOn);
        } else if (order < 0 && Handle.priority(handle) > Handle.priority(far)) {
            // The sender had understated this end's rank.
            passOn(handle, proposals, row, passedOn);
        } else if (order < 0) {
            hook(account, handle, proposals, row, far, askers);
            if (held != NONE) {
                passOn(far, edges, held, passedOn);
            }
        }
    }

    /** Adds an edge with a new near end, unless that is its far end too. */
    private static void passOn(long near, Rows source, int row, Rows out) {
        long far = source.get(row, Edge.FAR);
        if (!Handle.isSameAccount(near, far)) {
            Edge.add(out, near, far, source, row, false);
        }
    }

    /** {@code pointer} is where a root that had no hook starts to look for its survivor. */
    private void hook(int account, long handle, Rows source, int row, long pointer, Outbox askers) {
        boolean wasHooked = edgeOf(account) != NONE;
        int edge = Edge.add(edges, handle, source.get(row, Edge.FAR), source, row, false);
        accounts.set(account, EDGE, edge + 1L);
        if (wasHooked) {
            if (!isFollowed(account)) {
                replacements.add(account, edge);
            }
            return;
        }
        unattached.add(account);
        int target = jumping.follow(pointer);
        accounts.set(account, TARGET, target + 1L);
        for (long waiter = accounts.get(account, WAITER); waiter > 0; waiter = waiters.get((int) waiter - 1, 1)) {
            answer(askers, waiters.get((int) waiter - 1, 0), jumping.handle(jumping.top(target)));
        }
    }

    private void answerOrKeep(Rows questions, long[] storedAbove, Outbox askers, Lookahead ahead) {
        for (int row = 0; row < storedAbove.length; row++) {
            if (row % Lookahead.ROWS == 0) {
                ahead.load(accounts, questions, row, 0, Handle.SLOT_MASK);
            }
            long address = questions.get(row, 0);
            long replyTo = questions.get(row, 1);
            int account = accounts.insert(Keys.addressIndex(address));
            long above = isFollowed(account) ? pointer(account) : storedAbove[row];
            if (Handle.isSameAccount(above, address)) {
                accounts.set(account, WAITER, waiters.add(replyTo, accounts.get(account, WAITER)) + 1L);
            } else {
                answer(askers, replyTo, above);
            }
        }
    }

    private void answer(Outbox askers, long replyTo, long above) {
        askers.send(replyTo, above);
        sentUnsettledAnswer |= !Handle.isSurvivor(above);
    }

    private int accountOf(int root) {
        return (int) unattached.get(root, 0);
    }

    private int edgeOf(int account) {
        return (int) accounts.get(account, EDGE) - 1;
    }

    private boolean isFollowed(int account) {
        return accounts.get(account, TARGET) != 0;
    }

    private long pointer(int account) {
        return jumping.handle(jumping.top((int) accounts.get(account, TARGET) - 1));
    }
}
