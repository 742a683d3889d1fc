package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.MergeLog;
import java.util.ArrayList;
import java.util.List;

/**
 * The roots of one partition that this pass has hooked under other accounts, numbered from 0. A root is hooked once, by
 * one edge, so the links of those edges form a spanning forest.
 */
final class Hooks {
    /** An {@link Edge} on its way to the lower of its two ends, which is its near one. */
    static final Channel PROPOSALS = Channel.byAddress("proposals", Edge.WIDTH);

    /** The best handle that has been proposed to a root. */
    private static final int BEST = 1;

    /** A hooked root's target in {@link #jumping}, plus one. */
    private static final int TARGET = 2;

    /** The latest row of {@link #waiters} for a root that is not hooked, plus one. */
    private static final int WAITER = 3;

    private static final int PASSED_ON = -1;

    private final long window;
    private final int pass;
    private final PointerJumping jumping;

    /** The roots that have had a proposal and the accounts that have had a question, by slot. */
    private final KeyedRows roots;

    /** Where to answer a question about a root once it is hooked, and the previous such row plus one. */
    private final Rows waiters;

    /** For each hook that is not stored yet, its record and its target. */
    private final Rows merges;

    private final Rows targets;
    private boolean sentUnsettledAnswer;

    Hooks(LoopContext context, PointerJumping jumping) {
        window = context.window();
        pass = context.pass();
        this.jumping = jumping;
        roots = context.keyedRows("roots", 4);
        waiters = context.rows("waiters", 2);
        merges = context.rows("merges", MergeLog.MERGES.width());
        targets = context.rows("targets", 1);
    }

    /** Returns the handle of an account higher in the same tree, or the account's true handle if there is none. */
    long above(TableView accounts, long address) {
        int root = roots.find(Keys.addressIndex(address));
        return root != KeyedRows.ABSENT && isHooked(root) ? pointer(root) : Handle.storedAbove(accounts, address);
    }

    /** Hooks each root by the best proposal that outranks it. All other edges go on from above their near end. */
    void acceptProposals(Superstep step, Rows passedOn) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        List<Rows> batches = new ArrayList<>();
        int count = 0;
        for (Rows proposals : step.inbox(PROPOSALS)) {
            batches.add(proposals);
            count += proposals.size();
        }
        roots.reserve(count);
        List<int[]> candidates = new ArrayList<>();
        for (Rows proposals : batches) {
            candidates.add(consider(proposals, Handle.storedAbove(accounts, proposals), passedOn));
        }
        merges.reserve(count);
        jumping.reserve(count);
        Outbox askers = step.outbox(PointerJumping.ANSWERS);
        for (int batch = 0; batch < batches.size(); batch++) {
            choose(batches.get(batch), candidates.get(batch), step.number(), passedOn, askers);
        }
    }

    /** Hooks a root by an edge that the solver chose. */
    void add(Rows edges, int row, long order, long survivor, Outbox askers) {
        hook(roots.insert(Keys.addressIndex(edges.get(row, Edge.NEAR))), edges, row, order, survivor, askers);
    }

    /**
     * Answers the questions of {@link PointerJumping}, or keeps them for later. Tells whether this superstep has given any
     * answer that is not a survivor.
     */
    boolean answerJumps(Superstep step) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        Outbox askers = step.outbox(PointerJumping.ANSWERS);
        for (Rows questions : step.inbox(PointerJumping.QUESTIONS)) {
            answerOrKeep(questions, Handle.storedAbove(accounts, questions), askers);
        }
        boolean unsettled = sentUnsettledAnswer;
        sentUnsettledAnswer = false;
        return unsettled;
    }

    /** Returns how many hooks have yet to be stored. */
    int size() {
        return merges.size();
    }

    int slot(int hook) {
        return MergeLog.slot(merges.get(hook, Edge.NEAR));
    }

    /** Returns the address of the highest account that is known to be above a hook. */
    long top(int hook) {
        return Handle.address(jumping.top((int) targets.get(hook, 0)));
    }

    void copyRecord(int hook, Rows out) {
        out.addCopy(merges, hook);
    }

    /** Frees the records. The roots stay, because other partitions may still ask about them. */
    void dropRecords() {
        merges.clear();
        targets.clear();
    }

    /** Returns the root that each proposal may hook, and passes on those that can hook none. */
    private int[] consider(Rows proposals, long[] storedAbove, Rows passedOn) {
        int[] candidates = new int[proposals.size()];
        for (int row = 0; row < candidates.length; row++) {
            long near = proposals.get(row, Edge.NEAR);
            long far = proposals.get(row, Edge.FAR);
            long above = storedAbove[row];
            if (Handle.isSameAccount(above, near)) {
                int root = roots.insert(Keys.addressIndex(near));
                if (isHooked(root)) {
                    above = pointer(root);
                } else if (above < far) {
                    roots.set(root, BEST, Math.max(far, roots.get(root, BEST)));
                    candidates[row] = root;
                    continue;
                }
            }
            passOn(above, proposals, row, passedOn);
            candidates[row] = PASSED_ON;
        }
        return candidates;
    }

    private void choose(Rows proposals, int[] candidates, long order, Rows passedOn, Outbox askers) {
        for (int row = 0; row < candidates.length; row++) {
            int root = candidates[row];
            if (root == PASSED_ON) {
                continue;
            }
            long best = roots.get(root, BEST);
            if (best == proposals.get(row, Edge.FAR) && !isHooked(root)) {
                hook(root, proposals, row, order, best, askers);
            } else {
                passOn(best, proposals, row, passedOn);
            }
        }
    }

    private void answerOrKeep(Rows questions, long[] storedAbove, Outbox askers) {
        for (int row = 0; row < storedAbove.length; row++) {
            long address = questions.get(row, 0);
            int root = roots.insert(Keys.addressIndex(address));
            long above = isHooked(root) ? pointer(root) : storedAbove[row];
            if (Handle.isSameAccount(above, address)) {
                roots.set(root, WAITER, waiters.add(questions.get(row, 1), roots.get(root, WAITER)) + 1L);
            } else {
                answer(askers, questions.get(row, 1), above);
            }
        }
    }

    /** Adds an edge with a new near end, unless that is its far end too. */
    static void passOn(long near, Rows proposals, int row, Rows out) {
        long far = proposals.get(row, Edge.FAR);
        if (!Handle.isSameAccount(near, far)) {
            Edge.add(out, near, far, proposals, row, false);
        }
    }

    private void hook(int root, Rows edges, int row, long order, long pointer, Outbox askers) {
        long slotAndOrder = MergeLog.slotAndOrder((int) roots.get(root, 0), pass, order);
        long hookedUnder = Handle.address(edges.get(row, Edge.FAR)) | MergeLog.CORRECTED_BIT;
        int merge = Edge.add(merges, slotAndOrder, hookedUnder, edges, row, false);
        merges.set(merge, MergeLog.WINDOW, window);
        int target = jumping.follow(pointer);
        targets.add(target);
        roots.set(root, TARGET, target + 1L);
        for (long waiter = roots.get(root, WAITER); waiter > 0; waiter = waiters.get((int) waiter - 1, 1)) {
            answer(askers, waiters.get((int) waiter - 1, 0), jumping.top(target));
        }
    }

    private void answer(Outbox askers, long replyTo, long above) {
        askers.send(replyTo, above);
        sentUnsettledAnswer |= !Handle.isSurvivor(above);
    }

    private boolean isHooked(int root) {
        return roots.get(root, TARGET) != 0;
    }

    private long pointer(int root) {
        return jumping.top((int) roots.get(root, TARGET) - 1);
    }
}
