package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;

/** The accounts and the whole rings that one {@link Referee} has decided must leave. Each order is sent at once, and cannot be taken back alone. */
final class Orders {
    /** An account, and its ring's root. */
    static final Channel CHANNEL = Channel.byAddress("orders-to-leave", 2);

    // In place of the case that has given an order.
    static final int NO_CASE = -1;
    static final int SEVERAL_CASES = -2;

    private static final int ROOT = 1;
    private static final int CASE = 2;

    /** Such rows, with their case. A whole ring has the complement of its root in place of an account. */
    private final KeyedRows current;

    /** These include all current ones. */
    private final KeyedRows sent;

    /** The accounts whose root has changed since they were sent. */
    private final Rows misdirected;

    Orders(LoopContext context) {
        current = context.keyedRows("orders", CASE + 1);
        sent = context.keyedRows("sent-orders", ROOT + 1);
        misdirected = context.rows("misdirected-orders", 1);
    }

    void addAccount(Superstep step, long account, long root, int fromCase) {
        int next = current.size();
        int row = current.insert(account);
        current.set(row, ROOT, root);
        current.set(row, CASE, row == next || current.get(row, CASE) == fromCase ? fromCase : SEVERAL_CASES);
        send(step, account, root);
    }

    void addRing(Superstep step, long root) {
        addAccount(step, ~root, root, SEVERAL_CASES);
    }

    int caseOf(long account) {
        int row = current.find(account);
        return row == KeyedRows.ABSENT ? NO_CASE : (int) current.get(row, CASE);
    }

    /** Those that are given again are not sent again. */
    void clear() {
        current.clear();
    }

    /** Comes once all partitions have forgotten what they were sent. */
    void sendAgain(Superstep step) {
        sent.clear();
        misdirected.clear();
        for (int row = 0; row < current.size(); row++) {
            send(step, current.get(row, 0), current.get(row, ROOT));
        }
    }

    /** Tells whether any that was sent no longer holds. */
    boolean areOutdated() {
        return current.size() != sent.size() || !misdirected.isEmpty();
    }

    private void send(Superstep step, long account, long root) {
        int next = sent.size();
        int row = sent.insert(account);
        if (row == next && account < 0) {
            Losses.endRing(step, root);
        } else if (row == next) {
            step.outbox(CHANNEL).send(account, root);
        } else if (sent.get(row, ROOT) != root) {
            misdirected.add(account);
        }
        sent.set(row, ROOT, root);
    }
}
