package dev.windlass.components.contraction.split;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.contraction.store.Nodes;

/**
 * Finds the root and the size of the ring of each account in some rows. The size is 0 for an account that is gone. If
 * this window has merged any ring on the way to the root, the root's size may be out of date, and
 * {@link Long#MAX_VALUE} is given instead.
 */
final class RootSearch implements Loop {
    /** The field with the account's address, or with {@code ~address} to start at a node instead. */
    static final int ACCOUNT = 0;

    static final int ROOT = 1;
    static final int SIZE = 2;

    /** The number of fields that the search uses. The caller may have further ones. */
    static final int WIDTH = 3;

    // These stand in an answer in place of a size, for a node that is not a root: it was attached in an earlier window,
    // or in this one.
    private static final long ATTACHED_EARLIER = -1;
    private static final long ATTACHED_NOW = -2;

    private final int partition;
    private final Rows accounts;
    private final Inquiry parents;

    /**
     * The searches that are under way. Each has its row of {@link #accounts}, the row of the answer that it waits for, and the
     * lowest size answered on its way.
     */
    private final Rows climbing;

    RootSearch(LoopContext context, Rows accounts) {
        this.partition = context.partition();
        this.accounts = accounts;
        parents = new Inquiry(context, this::answer);
        climbing = context.rows("climbing", 3);
    }

    @Override
    public void entry(Superstep step) {
        for (int row = 0; row < accounts.size(); row++) {
            long start = accounts.get(row, ACCOUNT);
            climbing.add(row, start < 0 ? parents.aboutNode(step, ~start) : parents.aboutAccount(step, start));
        }
    }

    @Override
    public void step(Superstep step) {
        parents.exchange(step);
        int open = 0;
        for (int climb = 0; climb < climbing.size(); climb++) {
            int row = (int) climbing.get(climb, 0);
            int answer = (int) climbing.get(climb, 1);
            long least = climbing.get(climb, 2);
            while (parents.isAnswered(answer) && parents.get(answer, SIZE) < 0) {
                least = Math.min(least, parents.get(answer, SIZE));
                answer = parents.aboutNode(step, parents.get(answer, ROOT));
            }
            if (parents.isAnswered(answer)) {
                accounts.set(row, ROOT, parents.get(answer, ROOT));
                accounts.set(row, SIZE, least == ATTACHED_NOW ? Long.MAX_VALUE : parents.get(answer, SIZE));
            } else {
                climbing.set(open, 0, row);
                climbing.set(open, 1, answer);
                climbing.set(open++, 2, least);
            }
        }
        climbing.truncate(open);
    }

    boolean isDone() {
        return climbing.isEmpty();
    }

    /** Frees the heap of a search that is done, after which it may be started again with other accounts. */
    void forget() {
        accounts.clear();
        parents.forget();
    }

    /**
     * Answers questions about nodes: a root with its ring's size, and any other node with its parent and a negative size. A repair
     * may have dissolved a ring while the search was suspended. Its nodes have no parent any more, so they get the size 0, like an
     * account that is gone.
     */
    private void answer(Superstep step, int[] nodes, Rows answers) {
        TableView forest = step.table(Forest.ACCOUNTS);
        int firstOpenHook = Joins.firstOfWindow(step);
        for (int row = 0; row < nodes.length; row++) {
            if (nodes[row] != KeyedRows.ABSENT && Forest.state(forest, nodes[row]) != Nodes.DEAD) {
                answers.set(row, ROOT, Forest.LAYOUT.parent(forest, partition, nodes[row]));
                answers.set(
                        row,
                        SIZE,
                        Forest.isRoot(forest, nodes[row])
                                ? Forest.size(forest, nodes[row])
                                : Forest.hook(forest, nodes[row]) < firstOpenHook ? ATTACHED_EARLIER : ATTACHED_NOW);
            }
        }
    }
}
