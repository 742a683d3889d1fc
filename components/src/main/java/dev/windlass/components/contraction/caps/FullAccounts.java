package dev.windlass.components.contraction.caps;

import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.backlog.Deferred;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Nodes;

/**
 * Updates one partition's table of full accounts, {@link Binding#FULL}, during one pass. An account stops being full only in a
 * window in which it does not exist. So an account that a retraction has removed stays full until that window's last link, which
 * might bring it back.
 */
public final class FullAccounts {
    private static final int WINDOW = 1;

    private final LoopContext context;
    private final BindingRules rules;

    /** The accounts that become full in this pass: each one's slot, and the window from which it is full. */
    private final Deferred filling;

    public FullAccounts(LoopContext context, BindingRules rules) {
        this.context = context;
        this.rules = rules;
        filling = new Deferred(context.rows("filling-accounts", WINDOW + 1), WINDOW);
    }

    /**
     * Notes the full accounts that this window's retractions have removed, and tells whether there are any. Call it in a pass's
     * first superstep.
     */
    public boolean noteGone(LoopPhase phase) {
        Checked checked = phase.memo(Checked.class, Checked::new);
        TableView accounts = phase.table(Forest.ACCOUNTS);
        if (!checked.cut.equals(Retractions.applied(phase)) && Nodes.countAccounts(accounts) < accounts.size()) {
            TableView full = phase.table(Binding.FULL);
            for (int row = 0; row < full.size(); row++) {
                int slot = (int) full.get(row, 0);
                if (full.get(row, Binding.SINCE) != Binding.NEVER && Nodes.of(accounts, slot) == KeyedRows.ABSENT) {
                    gone(phase).insert(slot);
                }
            }
        }
        checked.cut = Retractions.applied(phase);
        return hasGone(phase);
    }

    public boolean hasGone(LoopPhase phase) {
        return gone(phase).size() > 0;
    }

    /**
     * Resets the removed full accounts that no link has brought back, so that they are not full if they return. Call it after the window's last link.
     *
     * @param isRebuilding whether a rebuild may still judge their removed links
     */
    public void forgetGone(Finish finish, boolean isRebuilding) {
        TableView gone = gone(finish);
        for (int row = 0; row < gone.size(); row++) {
            int slot = (int) gone.get(row, 0);
            if (Nodes.of(finish.table(Forest.ACCOUNTS), slot) == KeyedRows.ABSENT) {
                set(finish, slot, Binding.NEVER);
                DoubtfulAccounts.add(finish, slot, context.window());
                new NeighbourBounds(finish, rules).reset(slot, 0);
                if (isRebuilding) {
                    Table dates = finish.table(Binding.GONE_WHILE_FULL);
                    dates.set(dates.insert(slot), 1, (context.window() + 1) * context.windowMillis());
                }
            }
        }
    }

    /** Stores the accounts that become full in {@code window}, which is the pass's own or a later one that shares the pass. */
    public void store(Finish finish, long window) {
        Rows own = filling.take(window);
        for (int row = 0; row < own.size(); row++) {
            fill(finish, (int) own.get(row, 0), window * context.windowMillis());
        }
    }

    void add(int slot, long window) {
        filling.rows().add(slot, window);
    }

    /** Stores that an account is full from {@code since} on, unless it has been so for longer. */
    static void fill(Finish finish, int slot, long since) {
        Table full = finish.table(Binding.FULL);
        int row = full.find(slot);
        if (row == KeyedRows.ABSENT || since < full.get(row, Binding.SINCE)) {
            set(finish, slot, since);
        }
    }

    private static void set(Finish finish, int slot, long since) {
        Table full = finish.table(Binding.FULL);
        full.set(full.insert(slot), Binding.SINCE, since);
    }

    private static Table gone(LoopPhase phase) {
        return phase.windowTable("gone-full-accounts", 1);
    }

    /**
     * Caches which retractions were in effect when the full accounts were last checked, so that they are checked again only after a
     * new one.
     */
    private static final class Checked {
        Cut cut = Cut.NONE;
    }
}
