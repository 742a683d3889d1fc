package dev.windlass.components.common;

import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.Labels;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reads labels and sizes from any job that has an {@link AccountLayout}. */
public class LabelReader implements ComponentsReader {
    private static final int MAX_STREAMS = 4;

    private final PublishedWindow window;
    private final LabelQueries queries;
    private final Climber climber;

    public LabelReader(PublishedWindow window, LabelQueries queries) {
        this.window = window;
        this.queries = queries;
        this.climber = new Climber(window, queries.climb);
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
        if (accounts.size() == 1) {
            return labelsOf(accounts, locate(accounts.get(0)));
        }
        // Row 0 stands for the label of an unseen account.
        Rows roots = new Rows(3);
        roots.add();
        int[] rootOf = new int[accounts.size()];
        climber.climbToRoots(
                find(accounts),
                (rows, row, answers, answer) -> rootOf[(int) rows.get(row, 0)] = roots.addCopy(answers, answer));
        AccountIds labels = new AccountIds(accounts.size());
        Arrays.stream(rootOf).forEach(root -> labels.addFrom(roots, root, 0));
        long[] sizes = Arrays.stream(rootOf)
                .mapToLong(root -> roots.get(root, Climber.SIZE))
                .toArray();
        return new Labels(accounts, labels, sizes);
    }

    @Override
    public final CompletableFuture<Labels> lookupAsync(AccountId account) {
        return queries.walk.locateAsync(window, account).thenApply(found -> labelsOf(AccountIds.of(account), found));
    }

    private static Labels labelsOf(AccountIds one, Optional<Located> found) {
        return found.map(Located::root)
                .map(root -> new Labels(one, AccountIds.of(root.label()), new long[] {root.size()}))
                .orElseGet(() -> new Labels(one, one, new long[1]));
    }

    @Override
    public final Iterator<Labels> labels(int part, int parts) {
        return new LabelStream(climber, new Part(window, queries.page, part, parts), (_, _, _, _) -> true);
    }

    @Override
    public final Export export(int part, int parts, int maxRowsPerStream) {
        int roundRows = LabelStream.roundRows(window.partitions(), maxRowsPerStream);
        int count = Math.min(MAX_STREAMS, LabelStream.fitting(window.partitions()));
        return new Export(
                IntStream.range(0, count)
                        .<Iterator<Labels>>mapToObj(stream -> new LabelStream(
                                climber,
                                new Part(window, queries.page, part + stream * parts, count * parts),
                                (_, _, _, _) -> true,
                                roundRows))
                        .toList(),
                count * roundRows);
    }

    /** Labels the rows of a query that gives pages as {@link LabelQueries#page} does. */
    protected final Iterator<Labels> label(Query pages, LabelStream.Filter filter) {
        return new LabelStream(climber, new Part(window, pages, 0, 1), filter);
    }

    /** Returns where an account and its root are, or nothing if it is unseen. */
    protected final Optional<Located> locate(AccountId account) {
        return queries.walk.locate(window, account);
    }

    /** Returns (index, parent) for the accounts that exist. */
    private Rows find(AccountIds accounts) {
        Rows request = new Rows(2, accounts.size());
        for (int index = 0; index < accounts.size(); index++) {
            request.set(request.addCopy(accounts.rows(), index), 1, index);
        }
        Rows found = new Rows(2, accounts.size());
        window.ask(queries.find, request).forEach(share -> found.addRange(share, 0, share.size()));
        return found;
    }

    /** An account's own address, and its root. */
    public record Located(long address, Root root) {}
}
