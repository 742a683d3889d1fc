package dev.windlass.components.contraction.query;

import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.common.LabelQueries;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.link.AccountId;

/** Finds the labels that a window changed. Only roots' rows are ever written, so they are among the rows it wrote. */
final class WindowMerges {
    /** From (partition and offset) to a page of (old label or new account, parent, 1 if new). */
    static final Query CHANGED_ROOTS = new Query("changed-roots", Routing.BY_ADDRESS, WindowMerges::changedRoots);

    private WindowMerges() {}

    /** Tells whether a row is a new account, or an old label that is not its ring's label now. */
    static boolean hasChanged(Rows rows, int row, Rows labels, int label) {
        return rows.get(row, 2) == 1 || AccountId.compare(rows, row, 0, labels, label, 0) != 0;
    }

    private static Rows changedRoots(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        TableView before = state.tableBefore(Forest.ACCOUNTS);
        TableView labelTexts = state.table(AccountLayout.LABEL_TEXTS);
        int older = state.changedCount(Forest.ACCOUNTS);
        int from = Keys.addressIndex(request.get(0, 0));
        int to = Math.min(older + accounts.size() - before.size(), from + LabelQueries.PAGE_ROWS);
        int[] changed = state.changedSlots(Forest.ACCOUNTS, Math.min(from, older), Math.min(to, older));
        Rows answer = new Rows(3, to - from);
        for (int index = from; index < to && !LabelQueries.isFull(answer); index++) {
            boolean isNew = index >= older;
            int slot = isNew ? before.size() + index - older : changed[index - from];
            int row = isNew
                    ? AccountLayout.addKey(accounts, slot, answer)
                    : Forest.LAYOUT.addLabel(before, labelTexts, slot, answer);
            answer.set(row, 1, Forest.LAYOUT.parent(accounts, state.partition(), slot));
            answer.set(row, 2, isNew ? 1 : 0);
        }
        return answer;
    }
}
