package dev.windlass.components.contraction.query;

import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.read.LinkReader.FullAccount;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.stream.IntStream;

/** Lists the accounts that are full, that is, over their caps, in a window. It pages through one partition after the other. */
public final class FullPages implements Iterator<List<FullAccount>> {
    /**
     * Reads a page of a partition's full accounts, from an offset on. Each row has an id and the window in which it became full. The
     * last row says where to go on.
     */
    static final Query PAGE = new Query("full-accounts-page", Routing.BY_ADDRESS, FullPages::page);

    /** Even with the longest ids, a page of this many rows takes only half a megabyte. */
    private static final int ROWS_PER_PAGE = 4_096;

    private final PublishedWindow window;
    private final int toPartition;
    private long next;

    FullPages(PublishedWindow window) {
        this(window, 0, window.partitions());
    }

    /** Lists only those of the partitions from {@code fromPartition} up to, but not including, {@code toPartition}. */
    public FullPages(PublishedWindow window, int fromPartition, int toPartition) {
        this.window = window;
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
        Rows page = window.ask(PAGE, request).getFirst();
        next = page.get(page.size() - 1, 0);
        return IntStream.range(0, page.size() - 1)
                .mapToObj(row -> new FullAccount(AccountId.read(page, row, 0), page.get(row, 1)))
                .toList();
    }

    private static Rows page(Rows request, PartitionView state) {
        Rows page = new Rows(2);
        Binding binding = Binding.of(state);
        if (!binding.hasCaps()) {
            page.add(Keys.address(state.partition() + 1, 0));
            return page;
        }
        TableView full = state.table(Binding.FULL);
        TableView accounts = state.table(Forest.ACCOUNTS);
        int from = Keys.addressIndex(request.get(0, 0));
        int to = Math.min(full.size(), from + ROWS_PER_PAGE);
        for (int row = from; row < to; row++) {
            long since = full.get(row, Binding.SINCE);
            if (since != Binding.NEVER) {
                page.set(AccountLayout.addKey(accounts, (int) full.get(row, 0), page), 1, binding.windowOf(since));
            }
        }
        page.add(to < full.size() ? Keys.address(state.partition(), to) : Keys.address(state.partition() + 1, 0));
        return page;
    }
}
