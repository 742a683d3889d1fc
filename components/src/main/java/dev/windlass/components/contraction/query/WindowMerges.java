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
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.Labels;
import java.util.Arrays;

/** Finds the labels that a window changed. Only roots' rows are ever written, so they are among the rows it wrote. */
final class WindowMerges {
    /** From (partition and offset) to a page of (old label or new account, parent, 1 if new). */
    static final Query CHANGED_ROOTS = new Query("changed-roots", Routing.BY_ADDRESS, WindowMerges::changedRoots);

    private WindowMerges() {}

    /** Leaves out the old labels that are still labels. */
    static Labels withoutKeptLabels(Rows page, Labels labelled) {
        AccountIds oldLabels = new AccountIds();
        AccountIds labels = new AccountIds();
        long[] sizes = new long[page.size()];
        for (int row = 0; row < page.size(); row++) {
            if (page.get(row, 2) == 1
                    || AccountId.compare(page, row, 0, labelled.labels().rows(), row, 0) != 0) {
                sizes[labels.size()] = labelled.sizes()[row];
                oldLabels.addFrom(page, row, 0);
                labels.addFrom(labelled.labels().rows(), row, 0);
            }
        }
        return new Labels(oldLabels, labels, Arrays.copyOf(sizes, labels.size()));
    }

    private static Rows changedRoots(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        TableView before = state.tableBefore(Forest.ACCOUNTS);
        TableView labelTexts = state.table(AccountLayout.LABEL_TEXTS);
        int[] changed = state.changedSlots(Forest.ACCOUNTS);
        int from = Keys.addressIndex(request.get(0, 0));
        int to = Math.min(changed.length + accounts.size() - before.size(), from + LabelQueries.PAGE_ROWS);
        Rows answer = new Rows(3, to - from);
        for (int index = from; index < to; index++) {
            boolean isNew = index >= changed.length;
            int slot = isNew ? before.size() + index - changed.length : changed[index];
            int row = isNew
                    ? AccountLayout.addKey(accounts, slot, answer)
                    : Forest.LAYOUT.addLabel(before, labelTexts, slot, answer);
            answer.set(row, 1, Forest.LAYOUT.parent(accounts, state.partition(), slot));
            answer.set(row, 2, isNew ? 1 : 0);
        }
        return answer;
    }
}
