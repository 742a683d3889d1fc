package dev.windlass.components.common;

import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.LabelBatch;
import dev.windlass.components.read.Labels;
import dev.windlass.components.read.TaggedLabels;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads labels and sizes from any job that has an {@link AccountLayout}. */
public class LabelReader implements ComponentsReader {
    private static final int MAX_STREAMS = 4;
    /** The heap for one root while its tags are fetched: its address, and its entry in the index of the answers. */
    private static final int TAGS_BYTES_PER_ROOT = 40;

    /** The most roots whose tags are fetched in one round, since one ring may have over 4 kB of tags. */
    private static final int ROOTS_PER_ROUND_OF_TAGS = 2_048;

    /**
     * If a round's answers about tags took fewer bytes than this, the next round asks about more roots. Most rings'
     * tags take only a few bytes, and each round costs a call to every node.
     */
    private static final int SMALL_ROUND_BYTES = 256 << 10;

    private static final int GROWTH_OF_SMALL_ROUND = 4;

    private static final long NO_ROOT = -1;

    private final PublishedWindow window;
    private final LabelQueries queries;
    private final Climber climber;

    public LabelReader(PublishedWindow window, LabelQueries queries) {
        this.window = window;
        this.queries = queries;
        this.climber = new Climber(window, queries.climb, null);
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
    public final long links(long records) {
        // A window without records still shows an earlier window's totals, so those must not be subtracted.
        return records == 0 ? 0 : records - window.total(LabelQueries.OTHER_ROWS);
    }

    @Override
    public final Labels lookup(AccountIds accounts) {
        return lookup(accounts, null, /* withTags= */ false).labels();
    }

    @Override
    public final TaggedLabels lookupWithTags(AccountIds accounts) {
        return lookup(accounts, null, /* withTags= */ true);
    }

    @Override
    public final TaggedLabels lookupEach(AccountIds accounts, long[] windows) {
        return lookup(accounts, windows, /* withTags= */ true);
    }

    @Override
    public final CompletableFuture<TaggedLabels> lookupAsync(AccountIds accounts) {
        return lookupBatch(accounts).thenApply(LabelReader::detached);
    }

    @Override
    public final CompletableFuture<LabelBatch> lookupBatch(AccountIds accounts) {
        return queries.walk.lookUp(window, accounts);
    }

    private TaggedLabels lookup(AccountIds accounts, long @Nullable [] windows, boolean withTags) {
        if (accounts.size() == 1 && windows == null) {
            return queries.walk.lookUpOne(window, accounts);
        }
        // Row 0 is a placeholder for the label of an account that does not exist.
        Rows roots = new Rows(3);
        roots.add();
        int[] rootOf = new int[accounts.size()];
        long[] addresses = new long[accounts.size()];
        Arrays.fill(addresses, NO_ROOT);
        Found found = find(accounts, windows);
        new Climber(window, queries.climb, windows).climbToRoots(found.parents(), (rows, row, answers, answer) -> {
            int index = (int) rows.get(row, 0);
            rootOf[index] = roots.addCopy(answers, answer);
            addresses[index] = rows.get(row, Climber.ADDRESS);
        });
        AccountIds labels = new AccountIds(accounts.size());
        Arrays.stream(rootOf).forEach(root -> labels.addFrom(roots, root, 0));
        long[] sizes = Arrays.stream(rootOf)
                .mapToLong(root -> roots.get(root, Climber.SIZE))
                .toArray();
        return new TaggedLabels(
                new Labels(accounts, labels, sizes),
                withTags && found.hasTags()
                        ? tagsOf(addresses, windows, window::hold)
                        : Collections.nCopies(accounts.size(), Map.of()),
                found.full());
    }

    /**
     * Turns a batch into an answer that can be kept: it refers to no network messages, and accounts of one ring share one map of
     * tags. Throws if any account is unanswered.
     */
    private static TaggedLabels detached(LabelBatch batch) {
        if (batch.failure() != null) {
            throw batch.failure();
        }
        TaggedLabels found = batch.found();
        List<Map<String, Long>> tags = new ArrayList<>(found.tags());
        Map<AccountId, Map<String, Long>> byLabel = new HashMap<>();
        for (int index = 0; index < tags.size(); index++) {
            Map<String, Long> own = tags.get(index);
            if (!own.isEmpty()) {
                tags.set(index, byLabel.computeIfAbsent(found.labels().labels().get(index), _ -> own));
            }
        }
        return new TaggedLabels(found.labels(), tags, found.full());
    }

    /**
     * Returns the counts of tags for each of some roots' addresses. Each stays packed until it is read, since maps take
     * much more heap.
     */
    private List<Map<String, Long>> tagsOf(long[] roots, long @Nullable [] windows, LongConsumer hold) {
        int[] seen = IntStream.range(0, roots.length)
                .filter(index -> roots[index] != NO_ROOT)
                .toArray();
        DistinctAddresses distinct = DistinctAddresses.of(
                seen.length, place -> roots[seen[place]], windows == null ? null : place -> windows[seen[place]]);
        Rows request = distinct.request();
        int[] numbers = new int[roots.length];
        for (int place = 0; place < seen.length; place++) {
            numbers[seen[place]] = distinct.numbers()[place];
        }
        hold.accept((long) TAGS_BYTES_PER_ROOT * roots.length);
        Rows[] shares = new Rows[request.size()];
        int[] answerTo = new int[request.size()];
        int atOnce = ROOTS_PER_ROUND_OF_TAGS;
        for (int from = 0, to; from < request.size(); from = to) {
            to = (int) Math.min(request.size(), (long) from + atOnce);
            Rows round = new Rows(request.width(), to - from);
            round.addRange(request, from, to);
            long bytes = 0;
            for (Rows share : window.ask(queries.tagsOfRoots, round)) {
                bytes += share.heapBytes(size -> size);
                for (int answer = 0; answer < share.size(); answer++) {
                    shares[(int) share.get(answer, 0)] = share;
                    answerTo[(int) share.get(answer, 0)] = answer;
                }
            }
            hold.accept(bytes);
            atOnce = bytes < SMALL_ROUND_BYTES ? GROWTH_OF_SMALL_ROUND * atOnce : atOnce;
        }
        return new AbstractList<>() {
            @Override
            public Map<String, Long> get(int index) {
                return roots[index] == NO_ROOT
                        ? Map.of()
                        : RingTags.read(shares[numbers[index]], answerTo[numbers[index]], 0);
            }

            @Override
            public int size() {
                return roots.length;
            }
        };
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
                        .mapToObj(stream -> new LabelStream(
                                climber,
                                new Part(window, queries.page, part + stream * parts, count * parts),
                                (_, _, _, _) -> true,
                                roundRows))
                        .map(this::pagesOf)
                        .toList(),
                count * roundRows);
    }

    private Pages pagesOf(LabelStream stream) {
        return new Pages() {
            @Override
            public boolean hasNext() {
                return stream.hasNext();
            }

            @Override
            public Labels next() {
                return stream.next();
            }

            @Override
            public TaggedLabels nextWithTags() {
                LongStream.Builder roots = LongStream.builder();
                Labels page = stream.next(roots);
                // No further memory is reserved here, since an export has already reserved that of its pages.
                return new TaggedLabels(page, tagsOf(roots.build().toArray(), null, _ -> {}));
            }
        };
    }

    /**
     * Returns labels for the rows of a paged query, whose rows start like those of {@link LabelQueries#page}.
     * {@code amend} may change each page first, and {@code filter} chooses the rows that are returned.
     */
    protected final Iterator<Labels> label(Query pages, Consumer<Rows> amend, LabelStream.Filter filter) {
        Part part = new Part(window, pages, 0, 1);
        return new LabelStream(
                climber,
                new Iterator<>() {
                    @Override
                    public boolean hasNext() {
                        return part.hasNext();
                    }

                    @Override
                    public Rows next() {
                        Rows page = part.next();
                        amend.accept(page);
                        return page;
                    }
                },
                filter);
    }

    /** Returns the label of the component of each of some addresses. */
    protected final AccountId[] labelsAt(long[] addresses) {

        AccountId[] labels = new AccountId[addresses.length];
        climber.climbToRoots(
                numbered(addresses),
                (climbing, row, answers, answer) ->
                        labels[(int) climbing.get(row, 0)] = AccountId.read(answers, answer, 0));
        return labels;
    }

    /** Returns the address of the root above each of some addresses. */
    protected final long[] rootsAt(long[] addresses) {
        return rootsOf(numbered(addresses), addresses.length);
    }

    /** Returns the address of the root of each of some accounts, which must exist. */
    protected final long[] rootsOf(AccountIds accounts) {
        return rootsOf(find(accounts, null).parents(), accounts.size());
    }

    private long[] rootsOf(Rows numbered, int count) {
        long[] roots = new long[count];
        climber.climbToRoots(
                numbered,
                (climbing, row, _, _) -> roots[(int) climbing.get(row, 0)] = climbing.get(row, Climber.ADDRESS));
        return roots;
    }

    private static Rows numbered(long[] addresses) {
        Rows numbered = new Rows(2, addresses.length);
        for (long address : addresses) {
            numbered.add(numbered.size(), address);
        }
        return numbered;
    }

    /** Returns where an account and its root are, or nothing if it is unseen. */
    protected final Optional<Located> locate(AccountId account) {
        return queries.walk.locate(window, account);
    }

    /** The result of looking accounts up. {@code parents} has a row of (index, parent) for each account that exists. */
    private record Found(Rows parents, boolean hasTags, BitSet full) {}

    private Found find(AccountIds accounts, long @Nullable [] windows) {
        Rows request = new Rows(windows == null ? 2 : LabelQueries.WINDOW + 1, accounts.size());
        for (int index = 0; index < accounts.size(); index++) {
            request.set(request.addCopy(accounts.rows(), index), 1, index);
            if (windows != null) {
                request.set(index, LabelQueries.WINDOW, windows[index]);
            }
        }
        Rows found = new Rows(2, accounts.size());
        boolean hasTags = false;
        for (Rows share : window.ask(queries.find, request)) {
            int from = 0;
            for (int row = 0; row < share.size(); row++) {
                if (share.get(row, 0) == LabelQueries.HAS_TAGS) {
                    hasTags = true;
                    found.addRange(share, from, row);
                    from = row + 1;
                }
            }
            found.addRange(share, from, share.size());
        }
        BitSet full = new BitSet(0);
        for (int row = 0; row < found.size(); row++) {
            if (found.get(row, 0) >= LabelQueries.IS_FULL) {
                found.set(row, 0, found.get(row, 0) - LabelQueries.IS_FULL);
                full.set((int) found.get(row, 0));
            }
        }
        return new Found(found, hasTags, full);
    }

    /** An account's own address, and its root. */
    public record Located(long address, Root root, boolean isFull) {}
}
