package dev.windlass.components.common;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** The queries by which partitions answer a {@link LabelReader}. */
public final class LabelQueries {
    public static final Aggregate ACCOUNTS = Aggregate.sum("account-count");
    public static final Aggregate COMPONENTS = Aggregate.sum("component-count");

    /** How many rows of the latest window with input were not links, but for example changes of tags. */
    public static final Aggregate OTHER_ROWS = Aggregate.sum("other-rows");

    /**
     * Stands in an answer in place of an account's number, to say that the window has tags. A published total could say
     * that too, but reading one may take a call to the coordinator.
     */
    static final long HAS_TAGS = -1;

    /** A flag that is added to an account's number in an answer if the account is full, that is, over its cap. */
    static final long IS_FULL = 1L << Integer.SIZE;

    /** Stands in a page in place of the parent, for a placeholder row that only keeps the rows' positions right. */
    public static final long SKIPPED = -1;

    /** An optional field of a request's row, with the earlier window in which to answer that row. */
    static final int WINDOW = 2;

    public static final int PAGE_ROWS = 32_768;

    /** A page ends once its ids have this many bytes of text, so that it takes about as much memory as a page of integer ids. */
    private static final int PAGE_TEXT_BYTES = 256 << 10;

    private static final int PREFETCH_ROWS = 128;

    /**
     * Takes rows of (id, number), and answers with (number, parent) for each account that exists. A row of {@link #HAS_TAGS} comes
     * first for each window that has tags.
     */
    final Query find = new Query("find", Routing.BY_KEY, inEachWindow(this::find));

    /**
     * Takes rows of (address, number). It answers with (label, number, size) for a root, and with (parent, number, 0) for any other
     * account.
     */
    final Query climb = new Query("climb", Routing.BY_ADDRESS, inEachWindow(this::climb));

    /** Reads a page of (id, parent). The request has a partition and an offset, and which of how many slices of that partition to read. */
    final Query page = new Query("page", Routing.BY_ADDRESS, this::page);

    /** Takes rows of (a root's address, number), and answers with each number and that ring's {@link RingTags}. */
    final Query tagsOfRoots = new Query("tags-of-roots", Routing.BY_ADDRESS, inEachWindow(this::tagsOfRoots));

    final RootWalk walk;
    private final RingTags tags;

    private final AccountLayout layout;

    public LabelQueries(AccountLayout layout, RingTags tags) {
        this.tags = tags;
        this.layout = layout;
        this.walk = new RootWalk(layout, tags);
    }

    public void declareIn(Dataflow flow) {
        declareIn(flow, flow::declare);
    }

    /**
     * Declares the tables, totals and queries that lookups need. Each query is passed to {@code declare}, so that the
     * caller can wrap it.
     */
    public void declareIn(Dataflow flow, Consumer<Query> declare) {
        flow.declare(layout.table(), AccountLayout.LABEL_TEXTS, ACCOUNTS, COMPONENTS, OTHER_ROWS);
        Stream.of(find, climb, page, walk.step, tagsOfRoots).forEach(declare);
    }

    /** Tells whether a page has no room for another row. A page that still has room is the last of its slice. */
    public static boolean isFull(Rows page) {
        return page.size() >= PAGE_ROWS || page.bytesOffset(page.size()) >= PAGE_TEXT_BYTES;
    }

    /**
     * Wraps a handler so that it can answer requests whose rows name a {@link #WINDOW}. Consecutive rows with the same window are
     * answered in one call.
     */
    private static Query.Handler inEachWindow(Query.Handler handler) {
        return (request, newest) -> {
            if (request.width() <= WINDOW || request.isEmpty()) {
                return handler.answer(request, newest);
            }
            Rows all = null;
            Rows run = new Rows(request.width());
            for (int from = 0, to = 0; from < request.size(); from = to) {
                long window = request.get(from, WINDOW);
                while (to < request.size() && request.get(to, WINDOW) == window) {
                    to++;
                }
                run.clear();
                run.addRange(request, from, to);
                Rows answer = handler.answer(run, newest.asOf(window));
                if (all == null) {
                    all = answer;
                } else {
                    all.addRange(answer, 0, answer.size());
                }
            }
            return Objects.requireNonNull(all);
        };
    }

    private Rows find(Rows request, PartitionView state) {
        TableView accounts = state.table(layout.table());
        Rows answer = new Rows(2, request.size() + 1);
        if (tags.areUsed(state)) {
            answer.add(HAS_TAGS);
        }
        IntPredicate full = layout.fullAccounts(state);
        for (int row = 0; row < request.size(); row++) {
            int own = accounts.find(
                    request.get(row, 0), request.bytes(), request.bytesOffset(row), request.bytesLength(row));
            int slot = layout.nodeOf(accounts, own);
            if (slot != KeyedRows.ABSENT) {
                answer.add(
                        request.get(row, 1) + (full.test(own) ? IS_FULL : 0),
                        layout.parent(accounts, state.partition(), slot));
            }
        }
        return answer;
    }

    private Rows climb(Rows request, PartitionView state) {
        TableView accounts = state.table(layout.table());
        TableView labelTexts = state.table(AccountLayout.LABEL_TEXTS);
        Rows answer = new Rows(3, request.size());
        long[] loaded = new long[PREFETCH_ROWS];
        for (int row = 0; row < request.size(); row++) {
            if (row % PREFETCH_ROWS == 0) {
                prefetch(accounts, request, row, loaded);
            }
            int slot = Keys.addressIndex(request.get(row, 0));
            long parent = layout.parent(accounts, state.partition(), slot);
            if (parent == request.get(row, 0)) {
                layout.addLabel(accounts, labelTexts, slot, answer);
                answer.set(row, 2, layout.size(accounts, slot));
            } else {
                answer.add(parent);
            }
            answer.set(row, 1, request.get(row, 1));
        }
        return answer;
    }

    private Rows tagsOfRoots(Rows request, PartitionView state) {
        Rows answer = new Rows(1, request.size());
        RingTags.Appender counts = tags.in(state);
        for (int row = 0; row < request.size(); row++) {
            answer.add(request.get(row, 1));
            counts.appendTo(answer, Keys.addressIndex(request.get(row, 0)));
        }
        return answer;
    }

    /**
     * Loads the rows of the next accounts into the CPU's cache. It does not branch on their values, so that the cache
     * misses overlap.
     */
    private static void prefetch(TableView accounts, Rows request, int from, long[] loaded) {
        for (int row = from; row < Math.min(from + PREFETCH_ROWS, request.size()); row++) {
            int slot = Keys.addressIndex(request.get(row, 0));
            loaded[row - from] = accounts.get(slot, 0) + accounts.get(slot, accounts.width() - 1);
        }
    }

    private Rows page(Rows request, PartitionView state) {
        TableView accounts = state.table(layout.table());
        long slice = request.get(0, 1);
        long slices = request.get(0, 2);
        int from = (int) (accounts.size() * slice / slices) + Keys.addressIndex(request.get(0, 0));
        int to = (int) Math.min(accounts.size() * (slice + 1) / slices, from + PAGE_ROWS);
        Rows answer = new Rows(2, to - from);
        for (int slot = from; slot < to && !isFull(answer); slot++) {
            int node = layout.nodeOf(accounts, slot);
            answer.set(
                    AccountLayout.addKey(accounts, slot, answer),
                    1,
                    node == KeyedRows.ABSENT ? SKIPPED : layout.parent(accounts, state.partition(), node));
        }
        return answer;
    }
}
