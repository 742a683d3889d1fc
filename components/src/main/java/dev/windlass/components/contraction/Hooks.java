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
 * One partition's share of a window's hooks, as far as this pass has made or loaded them. Across all partitions they
 * are one {@link JoinTree}, whose nodes are the previous window's roots and the new accounts, and whose edges move as
 * messages.
 *
 * <p>A hook of an earlier window is older than every edge, so an edge at such an account moves on to its parent. A hook
 * of this window stays only until an earlier edge displaces it. The account is then still joined to its parent, so no
 * label changes.
 */
final class Hooks {
    /**
     * Takes an {@link Edge} to the lower of its two ends, which is in its field NEAR, as a proposal for that account's
     * hook.
     */
    static final Channel PROPOSALS = Channel.byAddress("proposals", Edge.WIDTH);

    static final int NONE = -1;

    /** The field of {@link #accounts} with the row of the account's hook in {@link #edges}, plus one. */
    private static final int EDGE = 1;

    /**
     * For a root that this pass has hooked: the number, plus one, under which {@link #jumping} follows the account that
     * it was first hooked to.
     */
    private static final int TARGET = 2;

    /**
     * For a root that is not hooked: the latest question in {@link #waiters} that waits for it to be hooked, as its row
     * plus one.
     */
    private static final int WAITER = 3;

    /**
     * For an attached account whose hook has been loaded: its row of former rings, the ring whose root it was. Such an
     * account has no waiters, so it shares their field.
     */
    private static final int FORMER_RING = WAITER;

    private final int partition;
    private final PointerJumping jumping;

    /** A row for each account that this pass has proposed a hook to, asked about or traced, keyed by slot. */
    private final KeyedRows accounts;

    /**
     * The hooks as edges, including those that earlier links have displaced since. The near end of each is the hooked
     * account's handle, with its exact rank.
     */
    private final Rows edges;

    /**
     * The questions of {@link PointerJumping} that wait until a root is hooked. A row has the address to answer to, and
     * the root's previous row here plus one.
     */
    private final Rows waiters;

    /** The rows of {@link #accounts} of the roots that have a hook, but have not been given their parent yet. */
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
     * Gives each account the earliest of the edges proposed to it as its hook. All other edges are added to
     * {@code passedOn}, with their near end moved up to the account above.
     *
     * @param own further proposals from this partition itself, which were not sent as messages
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
        // Sort by the hooks' rows, so that each block of the archive is read only once.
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

    /**
     * Returns the row of {@link #edges()} with an account's hook, or {@link #NONE} unless this pass has made or loaded
     * a hook for it.
     */
    int find(long address) {
        int account = accounts.find(Keys.addressIndex(address));
        return account == KeyedRows.ABSENT ? NONE : edgeOf(account);
    }

    /**
     * Returns an attached account's row of former rings, which describes the ring whose root it was. Its hook must have
     * been loaded.
     */
    int formerRing(int slot) {
        return (int) accounts.get(accounts.find(slot), FORMER_RING);
    }

    Rows edges() {
        return edges;
    }

    /** Gives the account of {@code handle} the hook that the solver has chosen for it. */
    void accept(long handle, Rows solutions, int row, long survivor, Outbox askers) {
        hook(accounts.insert(Keys.addressIndex(handle)), handle, solutions, row, survivor, askers);
    }

    /**
     * Answers the questions of {@link PointerJumping}, or keeps those about a root until it is hooked. Tells whether
     * any answer of this superstep named an account that is not known to be a survivor, so that more questions may
     * follow.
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

    /**
     * Returns, for each hooked root that has yet to be attached, the highest account known to be above it, by its
     * number in {@link PointerJumping}.
     */
    int[] topsOfUnattached() {
        int[] tops = new int[unattached.size()];
        for (int root = 0; root < tops.length; root++) {
            tops[root] = jumping.top((int) accounts.get(accountOf(root), TARGET) - 1);
        }
        return tops;
    }

    /**
     * Writes the slot of each hooked root that has yet to be attached, and its row of {@link #edges()}, into the two
     * arrays. {@code places} gives each root's index in those.
     */
    void listUnattached(int[] places, int[] slots, int[] edgeRows) {
        for (int root = 0; root < places.length; root++) {
            slots[places[root]] = (int) accounts.get(accountOf(root), 0);
            edgeRows[places[root]] = edgeOf(accountOf(root));
        }
    }

    /**
     * Notes that all hooked roots have been attached. Their hooks are kept, because other partitions may still ask
     * about them.
     */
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

    /**
     * Finds the accounts among {@code addresses} whose hook an earlier pass of this window has stored, and that is not
     * loaded yet. Returns a pair for each: its row in the {@link Joins}, and its row in {@link #accounts}.
     */
    private long[] storedAndNotLoaded(TableView forest, int firstHook, Rows addresses) {
        long[] wanted = new long[addresses.size()];
        int count = 0;
        for (int row = 0; row < wanted.length; row++) {
            int slot = Keys.addressIndex(addresses.get(row, 0));
            long state = Forest.state(forest, slot);
            if (!Forest.isRoot(state) && Forest.hookIn(state) >= firstHook) {
                int account = accounts.insert(slot);
                if (edgeOf(account) == NONE) {
                    // Set a placeholder until the real hook is read, so that the account is not listed twice.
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

    /**
     * Handles the proposals to accounts that are already attached. An edge that is later than the account's
     * {@link Horizon} moves on to its parent. Any other might displace the account's hook, and is added to
     * {@code early}.
     */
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

    /**
     * Calls {@link #offer} for each proposal whose near end is the account of the handle at the same index of
     * {@code handles}. The others have been passed on already.
     */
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

    /**
     * Offers an account an edge as its hook, which is one step of {@link JoinTree#add}. The earlier of the edge and the
     * present hook stays, and the other is passed on. {@code handle} must have the account's exact rank.
     */
    private void offer(long handle, Rows proposals, int row, Rows passedOn, Outbox askers) {
        int account = accounts.insert(Keys.addressIndex(handle));
        int held = edgeOf(account);
        long far = proposals.get(row, Edge.FAR);
        int order = held == NONE ? -1 : Edge.compare(proposals, row, edges, held);
        if (order > 0) {
            passOn(edges.get(held, Edge.FAR), proposals, row, passedOn);
        } else if (order < 0 && Handle.priority(handle) > Handle.priority(far)) {
            // The sender had understated this account's rank, so it is really the edge's higher end. Send the edge to
            // the other one.
            passOn(handle, proposals, row, passedOn);
        } else if (order < 0) {
            hook(account, handle, proposals, row, far, askers);
            if (held != NONE) {
                passOn(far, edges, held, passedOn);
            }
        }
    }

    /**
     * Copies an edge to {@code out} with {@code near} as its near end. It is dropped if its two ends are then the same
     * account.
     */
    private static void passOn(long near, Rows source, int row, Rows out) {
        long far = source.get(row, Edge.FAR);
        if (!Handle.isSameAccount(near, far)) {
            Edge.add(out, near, far, source, row, false);
        }
    }

    /**
     * Makes an edge an account's hook. If the account is a root that had none, {@link PointerJumping} starts to look
     * for its survivor at {@code pointer}.
     */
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
