package dev.windlass.components.contraction.store;

import dev.windlass.api.LoopPhase;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import org.jspecify.annotations.Nullable;

/**
 * A copy of one root's row in the {@link Forest}, as it is now and as it was when the window began. One instance is reused for many
 * roots.
 */
final class RootRow {
    int slot;
    long value;
    long state;

    // The row's value and state when the window began. For a new account both are zero, as for any account that is
    // alone.
    long valueBefore;
    long stateBefore;

    private final Era era;
    private final TableView accounts;
    private final TableView before;
    private final TableView labelTexts;
    private final int firstNewSlot;
    private final int firstNewNode;

    /** The accounts as they were when the window began, or null if none was gone then. */
    private final @Nullable Nodes withGone;

    RootRow(LoopPhase phase, Era era) {
        this.era = era;
        accounts = phase.table(Forest.ACCOUNTS);
        before = phase.tableBefore(Forest.ACCOUNTS);
        labelTexts = phase.table(AccountLayout.LABEL_TEXTS);
        firstNewSlot = era.isAnew() ? 0 : before.size();
        firstNewNode = !era.isAnew() && before instanceof Nodes nodes ? Nodes.FIRST_EXTRA + nodes.extraRows() : 0;
        withGone = before instanceof Nodes nodes && nodes.hasGone() ? nodes : null;
    }

    void read(int root) {
        slot = root;
        value = accounts.get(root, Forest.VALUE);
        state = accounts.get(root, Forest.STATE);
        if (!Forest.isRoot(state)) {
            throw new IllegalStateException(
                    "A check has failed: the node " + root + " is changed as a root, but is none");
        }
        // A root only ever grows, so one that is alone now was alone before, and its old row need not be read.
        stateBefore = hasNewNode() || size() == 1 ? 0 : before.get(root, Forest.STATE);
        valueBefore = stateBefore == state ? value : stateBefore == 0 ? 0 : before.get(root, Forest.VALUE);
    }

    /** Tells whether the account is new in this window. Where links are joined anew, all count as new. */
    boolean isNew() {
        return hasNewNode() && (era.isAnew() || Nodes.born(accounts, slot) != Era.ofRepair(era.window()));
    }

    /**
     * Tells whether the root's node was created in this window. That includes an account that
     * {@linkplain NodeTable#enter went and came back} in it.
     */
    private boolean hasNewNode() {
        return Nodes.isExtra(slot)
                ? slot >= firstNewNode
                : slot >= firstNewSlot || (withGone != null && withGone.isUnused(slot));
    }

    long size() {
        return Forest.sizeIn(state);
    }

    void offerLabel(SmallestLabel smallest) {
        switch (Forest.kind(state)) {
            case Forest.OWN_LABEL -> smallest.consider(accounts, slot, 0);
            case Forest.INTEGER_LABEL -> smallest.consider(value);
            default -> smallest.consider(labelTexts, (int) value, 0);
        }
    }

    long labelKeyBefore() {
        return switch (Forest.kind(stateBefore)) {
            case Forest.OWN_LABEL -> accounts.get(slot, 0);
            case Forest.INTEGER_LABEL -> valueBefore;
            default -> labelTexts.get((int) valueBefore, 0);
        };
    }
}
