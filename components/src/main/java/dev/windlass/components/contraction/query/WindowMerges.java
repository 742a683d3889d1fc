package dev.windlass.components.contraction.query;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.common.LabelQueries;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.Pieces;
import dev.windlass.components.contraction.store.PiecesView;
import dev.windlass.components.link.AccountId;
import java.util.function.IntPredicate;
import java.util.function.LongBinaryOperator;

/** Finds the labels that a window changed. They are those of the roots whose rows it wrote, and of the rings that it split. */
final class WindowMerges {
    /**
     * Takes a partition and an offset, and answers with a page of (old label or new account, parent, 1 if new). The row
     * of a ring that was split has its largest piece as the parent, and then the bitwise complement of its old root's
     * address.
     */
    static final Query CHANGED_ROOTS = new Query("changed-roots", Routing.BY_ADDRESS, WindowMerges::changedRoots);

    private final PartitionView state;
    private final TableView accounts;
    private final TableView before;
    private final TableView labelTexts;
    private final PiecesView pieces;
    private final Rows answer = new Rows(3);
    private int offset;

    private WindowMerges(PartitionView state, int offset) {
        this.state = state;
        this.offset = offset;
        accounts = state.table(Forest.ACCOUNTS);
        before = state.tableBefore(Forest.ACCOUNTS);
        labelTexts = state.table(AccountLayout.LABEL_TEXTS);
        pieces = PiecesView.pieces(state);
    }

    /** Tells whether a row is a new account, or an old label that is not its ring's label now. */
    static boolean hasChanged(Rows rows, int row, Rows labels, int label) {
        return rows.get(row, 2) == 1 || AccountId.compare(rows, row, 0, labels, label, 0) != 0;
    }

    static void leadToHeirs(Rows page, Heirs heirs) {
        LongBinaryOperator heirOf =
                heirs.among(Shares.column(page, 2).filter(root -> root < 0).map(root -> ~root));
        for (int row = 0; row < page.size(); row++) {
            if (page.get(row, 2) < 0) {
                long heir = heirOf.applyAsLong(~page.get(row, 2), page.get(row, 1));
                page.set(row, 1, heir == Pieces.NO_HEIR ? LabelQueries.SKIPPED : heir);
            }
        }
    }

    private static Rows changedRoots(Rows request, PartitionView state) {
        return new WindowMerges(state, Keys.addressIndex(request.get(0, 0))).page();
    }

    private Rows page() {
        addChanged(
                Forest.ACCOUNTS, slot -> Nodes.of(before, slot) == slot ? addOldRoot(slot) : addIfInUnusedSlot(slot));
        addSection(accounts.size() - before.size(), index -> addNew(before.size() + index));
        if (accounts instanceof Nodes now && before instanceof Nodes then) {
            addChanged(Nodes.EXTRA, row -> row < then.extraRows() && addOldRoot(now.nodeInExtraRow(row)));
            addSection(
                    now.extraRows() - then.extraRows(),
                    index -> addIfBack(now.nodeInExtraRow(then.extraRows() + index)));
            PiecesView heirs = PiecesView.heirs(state);
            addSection(heirs.size(), row -> addHeir(heirs, row));
        }
        return answer;
    }

    private void addChanged(TableSpec spec, IntPredicate add) {
        int count = state.changedCount(spec);
        int from = Math.min(offset, count);
        int[] slots = state.changedSlots(spec, from, Math.min(count, from + LabelQueries.PAGE_ROWS));
        addSection(count, index -> add.test(slots[index - from]));
    }

    /**
     * Adds one row for each of {@code count} indexes, starting at the offset, until the page is full. If {@code add}
     * adds none for an index, a placeholder does, so that positions stay right.
     */
    private void addSection(int count, IntPredicate add) {
        for (int index = offset; index < count && !LabelQueries.isFull(answer); index++) {
            if (!add.test(index)) {
                answer.add(0, LabelQueries.SKIPPED);
            }
        }
        offset = Math.max(0, offset - count);
    }

    /**
     * Adds a row for a node that was a ring's root before the window, and tells whether it did. It skips pieces of
     * split rings: after a rebuild those look like earlier roots, but no window has shown them as rings.
     */
    private boolean addOldRoot(int node) {
        if (!Forest.isRoot(before, node)
                || Forest.state(accounts, node) == Nodes.DEAD
                || isPiece(node, /* gone= */ false)) {
            return false;
        }
        answer.set(
                Forest.LAYOUT.addLabel(before, labelTexts, node, answer),
                1,
                Forest.LAYOUT.parent(accounts, state.partition(), node));
        return true;
    }

    private boolean addNew(int node) {
        int row = AccountLayout.addKey(accounts, node, answer);
        answer.set(row, 1, Forest.LAYOUT.parent(accounts, state.partition(), node));
        answer.set(row, 2, 1);
        return true;
    }

    private boolean addIfInUnusedSlot(int slot) {
        return before instanceof Nodes then && then.isUnused(slot) && Nodes.of(accounts, slot) == slot && addNew(slot);
    }

    /**
     * Adds a row for an account that has come back in an extra node, and tells whether it did. It counts as new only if
     * it was gone in the window before.
     */
    private boolean addIfBack(int node) {
        int slot = Nodes.slotOf(accounts, node);
        return Nodes.of(before, slot) == KeyedRows.ABSENT && !isPiece(slot, /* gone= */ true) && addNew(node);
    }

    private boolean addHeir(PiecesView heirs, int row) {
        if (!heirs.holds(row) || heirs.get(row, Pieces.HEIR_SIZE) == Pieces.ATTACHED) {
            return false;
        }
        answer.add(heirs.get(row, Pieces.LABEL), heirs.get(row, Pieces.HEIR), ~Keys.address(state.partition(), (int)
                heirs.get(row, 0)));
        heirs.appendBytesTo(row, answer);
        return true;
    }

    private boolean isPiece(int index, boolean gone) {
        return pieces.find(Pieces.key(index, gone)) != Forest.NONE;
    }
}
