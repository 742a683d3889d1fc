package dev.windlass.components.contraction.query;

import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.contraction.caps.DoubtfulAccounts;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.read.LinkReader.FullAccount;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.stream.IntStream;

/** Lists the accounts that are full, that is, over their caps, in a window, or else the {@link DoubtfulAccounts}. It pages through one partition after the other. */
public final class FullPages implements Iterator<List<FullAccount>> {
    /**
     * Reads a page of a partition's full accounts, from an offset on. Each row has an id and the window in which it became full. The
     * last row says where to go on.
     */
    static final Query PAGE = new Query("full-accounts-page", Routing.BY_ADDRESS, FullPages::page);

    /** Like {@link #PAGE}, for the accounts that are in doubt. */
    static final Query DOUBTFUL_PAGE = new Query("doubtful-accounts-page", Routing.BY_ADDRESS, FullPages::doubtfulPage);

    /** Even with the longest ids, a page of this many rows takes only half a megabyte. */
    private static final int ROWS_PER_PAGE = 4_096;

    private final PublishedWindow window;
    private final Query query;
    private final int toPartition;
    private long next;

    FullPages(PublishedWindow window, Query query) {
        this(window, query, 0, window.partitions());
    }

    /** Lists only those of the partitions from {@code fromPartition} up to, but not including, {@code toPartition}. */
    public FullPages(PublishedWindow window, int fromPartition, int toPartition) {
        this(window, PAGE, fromPartition, toPartition);
    }

    private FullPages(PublishedWindow window, Query query, int fromPartition, int toPartition) {
        this.window = window;
        this.query = query;
        this.toPartition = toPartition;
        next = Keys.address(fromPartition, 0);
    }

    @Override
    public boolean hasNext() {
        return Keys.addressPartition(next) < toPartition;
    }

    @Override
    public List<FullAccount> next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        Rows request = new Rows(1);
        request.add(next);
        Rows page = window.ask(query, request).getFirst();
        next = page.get(page.size() - 1, 0);
        return IntStream.range(0, page.size() - 1)
                .mapToObj(row -> new FullAccount(AccountId.read(page, row, 0), page.get(row, 1)))
                .toList();
    }

    private static Rows page(Rows request, PartitionView state) {
        Binding binding = Binding.of(state);
        return pageOf(Binding.FULL, request, state, (full, row, page) -> {
            long since = full.get(row, Binding.SINCE);
            if (since != Binding.NEVER) {
                int slot = (int) full.get(row, 0);
                page.set(AccountLayout.addKey(state.table(Forest.ACCOUNTS), slot, page), 1, binding.windowOf(since));
            }
        });
    }

    private static Rows doubtfulPage(Rows request, PartitionView state) {
        return pageOf(
                DoubtfulAccounts.TABLE,
                request,
                state,
                (listed, row, page) -> page.set(AccountLayout.addKey(listed, row, page), 1, listed.get(row, 1)));
    }

    private interface RowCopier {
        void copy(TableView table, int row, Rows page);
    }

    private static Rows pageOf(TableSpec spec, Rows request, PartitionView state, RowCopier copier) {
        Rows page = new Rows(2);
        long next = Keys.address(state.partition() + 1, 0);
        if (Binding.of(state).hasCaps()) {
            TableView table = state.table(spec);
            int from = Keys.addressIndex(request.get(0, 0));
            int to = Math.min(table.size(), from + ROWS_PER_PAGE);
            IntStream.range(from, to).forEach(row -> copier.copy(table, row, page));
            next = to < table.size() ? Keys.address(state.partition(), to) : next;
        }
        page.add(next);
        return page;
    }
}
