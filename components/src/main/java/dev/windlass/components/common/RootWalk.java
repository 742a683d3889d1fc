package dev.windlass.components.common;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Finds one account's root with a row that goes from partition to partition, and returns only at the end. */
final class RootWalk {
    private static final int NEXT = 0;

    /** With the row's bytes: the account's id at the start, and the label at the end. */
    private static final int ID = 1;

    private static final int ACCOUNT = 2;
    private static final int ROOT = 3;

    /** At the start, 1 if the account's own address is wanted. Without it, all rows for a parent are the same, and nodes remember their end. */
    private static final int WANTS_ADDRESS = ROOT;

    private static final int SIZE = 4;
    /** At the end, how many of the row's bytes are the label's. The {@link RingTags} follow. */
    private static final int LABEL_BYTES = 5;

    private static final int WIDTH = 6;

    /** The account's address until it is found. */
    private static final long NOWHERE = -1;

    /** Is added to the account's address, or to the 0 in its place, if it is full. */
    private static final long IS_FULL = 1L << 62;

    final Query step = new Query("root-walk", Routing.BY_ADDRESS, (Query.BriefHandler) this::step);

    private final AccountLayout layout;
    private final RingTags tags;

    RootWalk(AccountLayout layout, RingTags tags) {
        this.tags = tags;
        this.layout = layout;
    }

    /** Returns nothing for an account that the window has not seen. */
    Optional<LabelReader.Located> locate(PublishedWindow window, AccountId account) {
        return outcome(window.follow(step, start(window, AccountIds.of(account), 0, /* wantsAddress= */ true)));
    }

    /** The accounts' own addresses are left out. */
    CompletableFuture<List<Optional<LabelReader.Located>>> rootsOf(PublishedWindow window, AccountIds accounts) {
        if (accounts.size() == 0) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<Rows> starts = new ArrayList<>(accounts.size());
        for (int index = 0; index < accounts.size(); index++) {
            starts.add(start(window, accounts, index, /* wantsAddress= */ false));
        }
        return window.followEach(step, starts).thenApply(ends -> {
            List<Optional<LabelReader.Located>> roots = new ArrayList<>(ends.size());
            ends.forEach(end -> roots.add(outcome(end)));
            return roots;
        });
    }

    private static Rows start(PublishedWindow window, AccountIds accounts, int index, boolean wantsAddress) {
        Rows start = new Rows(WIDTH, 1);
        long key = start.get(start.addCopy(accounts.rows(), index), 0);
        start.set(0, ID, key);
        start.set(0, NEXT, Keys.address(Keys.partitionOf(key, window.partitions()), 0));
        start.set(0, WANTS_ADDRESS, wantsAddress ? 1 : 0);
        start.set(0, ACCOUNT, NOWHERE);
        return start;
    }

    private static Optional<LabelReader.Located> outcome(Rows end) {
        if (end.get(0, ACCOUNT) == NOWHERE) {
            return Optional.empty();
        }
        int labelBytes = (int) end.get(0, LABEL_BYTES);
        Root root = new Root(
                end.get(0, ROOT),
                RingTags.labelIn(end, 0, ID, labelBytes),
                end.get(0, SIZE),
                RingTags.read(end, 0, labelBytes));
        return Optional.of(
                new LabelReader.Located(end.get(0, ACCOUNT) & ~IS_FULL, root, (end.get(0, ACCOUNT) & IS_FULL) != 0));
    }

    private Rows step(Rows request, PartitionView state) {
        TableView accounts = state.table(layout.table());
        Rows answer = new Rows(WIDTH, 1);
        long account = request.get(0, ACCOUNT);
        int slot = Keys.addressIndex(request.get(0, NEXT));
        if (account == NOWHERE) {
            int own = accounts.find(request.get(0, ID), request.bytes(), 0, request.bytesLength(0));
            slot = layout.nodeOf(accounts, own);
            if (slot == KeyedRows.ABSENT) {
                answer.add(PublishedWindow.END, 0, NOWHERE);
                return answer;
            }
            account = request.get(0, WANTS_ADDRESS) == 0 ? 0 : Keys.address(state.partition(), slot);
            account |= layout.fullAccounts(state).test(own) ? IS_FULL : 0;
        }
        long parent = layout.parent(accounts, state.partition(), slot);
        if (parent == Keys.address(state.partition(), slot)) {
            layout.addLabel(accounts, state.table(AccountLayout.LABEL_TEXTS), slot, answer);
            answer.set(0, ID, answer.get(0, 0));
            answer.set(0, NEXT, PublishedWindow.END);
            answer.set(0, ROOT, parent);
            answer.set(0, SIZE, layout.size(accounts, slot));
            answer.set(0, LABEL_BYTES, answer.bytesLength(0));
            tags.appendTo(answer, state, slot);
        } else {
            answer.add(parent);
        }
        answer.set(0, ACCOUNT, account);
        return answer;
    }
}
