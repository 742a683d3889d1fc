package dev.windlass.components.common;

import dev.windlass.api.Keys;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.Labels;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;

/** Reads labels and sizes from any job that has an {@link AccountLayout}. */
public class LabelReader implements ComponentsReader {
    private static final int UNSEEN = -1;

    private final PublishedWindow window;
    private final LabelQueries queries;

    public LabelReader(PublishedWindow window, LabelQueries queries) {
        this.window = window;
        this.queries = queries;
    }

    @Override
    public final long accounts() {
        return window.total(LabelQueries.ACCOUNTS);
    }

    @Override
    public final long components() {
        return window.total(LabelQueries.COMPONENTS);
    }

    @Override
    public final Labels lookup(AccountIds accounts) {
        Roots roots = new Roots();
        int[] nodes = new int[accounts.size()];
        Arrays.fill(nodes, UNSEEN);
        for (Rows found : find(accounts)) {
            for (int row = 0; row < found.size(); row++) {
                nodes[(int) found.get(row, 0)] = roots.add(found.get(row, 2));
            }
        }
        return label(accounts, nodes, roots);
    }

    @Override
    public final Iterator<Labels> labels(int part, int parts) {
        if (part < 0 || part >= parts) {
            throw new IllegalArgumentException("There is no part " + part + " of " + parts + ": parts count from 0");
        }
        return new Pages(queries.page, part, parts) {
            @Override
            protected Labels convert(Rows page) {
                return label(page);
            }
        };
    }

    /** Returns where an account and its root are, or nothing if it is unseen. */
    protected final Optional<Located> locate(AccountId account) {
        return find(AccountIds.of(account)).stream()
                .filter(found -> !found.isEmpty())
                .findAny()
                .map(found -> {
                    Roots roots = new Roots();
                    int node = roots.add(found.get(0, 2));
                    roots.resolve(window, queries.climb);
                    return new Located(found.get(0, 1), roots.describe(node));
                });
    }

    /** Labels rows that start with an id and any address in its component. */
    protected final Labels label(Rows page) {
        AccountIds accounts = new AccountIds();
        Roots roots = new Roots();
        int[] nodes = new int[page.size()];
        for (int row = 0; row < page.size(); row++) {
            accounts.addFrom(page, row, 0);
            nodes[row] = roots.add(page.get(row, 1));
        }
        return label(accounts, nodes, roots);
    }

    private Labels label(AccountIds accounts, int[] nodes, Roots roots) {
        roots.resolve(window, queries.climb);
        AccountIds labels = new AccountIds();
        long[] sizes = new long[nodes.length];
        for (int index = 0; index < nodes.length; index++) {
            if (nodes[index] == UNSEEN) {
                labels.add(0);
            } else {
                sizes[index] = roots.addLabel(nodes[index], labels);
            }
        }
        return new Labels(accounts, labels, sizes);
    }

    private List<Rows> find(AccountIds accounts) {
        Rows request = new Rows(2, accounts.size());
        for (int index = 0; index < accounts.size(); index++) {
            request.set(request.addCopy(accounts.rows(), index), 1, index);
        }
        return window.ask(queries.find, request);
    }

    /** An account's own address, and its root. */
    public record Located(long address, Roots.Root root) {}

    /** Asks one partition after another for (partition and offset, part, parts), until it gives a page that is not full. */
    protected abstract class Pages implements Iterator<Labels> {
        private final Query query;
        private final int part;
        private final int parts;
        private int partition;
        private int offset;

        protected Pages(Query query, int part, int parts) {
            this.query = query;
            this.part = part;
            this.parts = parts;
        }

        protected abstract Labels convert(Rows page);

        @Override
        public final boolean hasNext() {
            return partition < window.partitions();
        }

        @Override
        public final Labels next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            Rows request = new Rows(3);
            request.add(Keys.address(partition, offset), part, parts);
            Rows page = window.ask(query, request).getFirst();
            Labels labels = convert(page);
            offset += page.size();
            if (page.size() < LabelQueries.PAGE_ROWS) {
                partition++;
                offset = 0;
            }
            return labels;
        }
    }
}
