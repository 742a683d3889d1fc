package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Superstep;
import java.util.stream.IntStream;

/** The accounts and the whole rings that one {@link Referee} has decided must leave. */
final class Orders {
    /** An account, and its ring's root. */
    static final Channel CHANNEL = Channel.byAddress("orders-to-leave", 2);

    /** Such rows. A whole ring has the complement of its root in place of an account. */
    private final KeyedRows current;

    private final KeyedRows sent;

    Orders(LoopContext context) {
        current = context.keyedRows("orders", 2);
        sent = context.keyedRows("sent-orders", 2);
    }

    void addAccount(long account, long root) {
        current.set(current.insert(account), 1, root);
    }

    void addRing(long root) {
        addAccount(~root, root);
    }

    void clear() {
        current.clear();
    }

    void send(Superstep step) {
        sent.clear();
        sent.addAll(current.rows());
        for (int row = 0; row < current.size(); row++) {
            if (current.get(row, 0) < 0) {
                Losses.endRing(step, current.get(row, 1));
            } else {
                step.outbox(CHANNEL).sendCopy(current, row);
            }
        }
    }

    /** Tells whether they differ from those that were sent. */
    boolean haveChanged() {
        return current.size() != sent.size()
                || IntStream.range(0, current.size()).anyMatch(row -> {
                    int earlier = sent.find(current.get(row, 0));
                    return earlier == KeyedRows.ABSENT || sent.get(earlier, 1) != current.get(row, 1);
                });
    }
}
