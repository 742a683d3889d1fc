package dev.windlass.components.contraction.query;

import dev.windlass.api.Dataflow;
import dev.windlass.api.PublishedWindow;
import dev.windlass.components.common.LabelQueries;
import dev.windlass.components.common.LabelReader;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestView;
import dev.windlass.components.contraction.tags.TagBook;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.read.Labels;
import dev.windlass.components.read.RingReader;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one window of the {@link Forest}. */
public final class ForestReader extends LabelReader implements RingReader {
    private static final LabelQueries QUERIES = new LabelQueries(Forest.LAYOUT, TagBook.OF_RINGS);

    /**
     * Listing this many of the rings and accounts that one window merged into a ring takes about as long as scanning
     * all hooks of a full-size window.
     */
    private static final int MAX_LISTED_PARTS = 8_192;

    private final PublishedWindow window;
    private final int maxListedParts;

    public ForestReader(PublishedWindow window) {
        this(window, MAX_LISTED_PARTS);
    }

    /**
     * Creates a reader with other limits. A history scans a window's hooks if that window merged more than
     * {@code maxListedParts} rings and accounts into the ring. A search for a tag reads at most that many ids at once.
     */
    public ForestReader(PublishedWindow window, int maxListedParts) {
        super(window, QUERIES);
        this.maxListedParts = maxListedParts;
        this.window = window;
    }

    public static void declareQueries(Dataflow flow) {
        QUERIES.declareIn(flow, query -> ForestView.declare(flow, query));
        ForestView.declare(
                flow,
                HookReads.NODES,
                Detours.BYPASSES,
                WindowSplits.PIECES,
                Heirs.STORED,
                Heirs.RESTS,
                JoinedPieces.QUERY);
        ForestView.declare(
                flow,
                Branch.OPEN,
                HookReads.HOOKS,
                HookReads.IDS,
                EarliestLinks.CORRECTIONS,
                Parts.PARTS,
                RingHistory.ORIGIN);
        ForestView.declare(flow, JoiningLinks.MEMBERS, JoiningLinks.JOINTS, PairLinks.KINDS);
        ForestView.declare(flow, HookReads.ACCOUNTS, PairLinks.VERDICTS, PathMender.DOWNS);
        ForestView.declare(flow, HookScan.ROWS, HookScan.OFFERS, HookScan.PARENTS);
        ForestView.declare(flow, TopRings.BY_SIZE, TopRings.BY_GROWTH, Growth.GROWN, WindowMerges.CHANGED_ROOTS);
        ForestView.declare(flow, TopRings.OF_ROOTS, TagRanking.COUNTED, TagRanking.SINGLE);
        ForestView.declare(flow, TaggedMembers.AMONG, TaggedMembers.MARKED, TaggedMembers.NAMES);
    }

    @Override
    public Optional<Members> members(AccountId account, int limit, @Nullable String cursor) {
        checkLimit(limit, MAX_MEMBERS);
        return locate(account).map(found -> new MemberPages(window, found.root()).page(limit, cursor));
    }

    @Override
    public List<Ring> top(Order order, int limit, long maxSize) {
        checkLimit(limit, MAX_RINGS);
        return order == Order.GROWTH
                ? growth().rank(limit, maxSize)
                : growth().correct(TopRings.read(window, order, limit, maxSize));
    }

    @Override
    public Optional<Members> membersWithTag(AccountId account, String tag, int limit, @Nullable String cursor) {
        checkLimit(limit, MAX_MEMBERS);
        return locate(account)
                .map(found -> new TaggedMembers(window, this, found.root(), tag, maxListedParts).page(limit, cursor));
    }

    @Override
    public List<Ring> topByTag(String tag, int limit, long maxSize) {
        checkLimit(limit, MAX_RINGS);
        return growth().correct(TagRanking.read(window, tag, limit, maxSize));
    }

    @Override
    public List<String> tagNames() {
        return TaggedMembers.readNames(window);
    }

    @Override
    public Path path(AccountId from, AccountId to) {
        Located start = locate(from).orElse(null);
        Located end = locate(to).orElse(null);
        if (start == null || end == null || !start.root().equals(end.root())) {
            List<AccountId> unseen = Stream.of(start == null ? from : null, end == null ? to : null)
                    .filter(Objects::nonNull)
                    .distinct()
                    .toList();
            return new Path(false, List.of(), true, unseen);
        }
        return new RingPath(window, start, end).read(from, to);
    }

    @Override
    public Iterator<Labels> merges() {
        Heirs heirs = new Heirs(window, this::rootsAt);
        return label(
                WindowMerges.CHANGED_ROOTS, page -> WindowMerges.leadToHeirs(page, heirs), WindowMerges::hasChanged);
    }

    @Override
    public Iterator<Labels> splits() {
        return new WindowSplits(window, this::labelsAt, new Heirs(window, this::rootsAt));
    }

    @Override
    public Optional<History> history(AccountId account, int limit) {
        checkLimit(limit, MAX_MERGES);
        return locate(account).map(found -> RingHistory.read(window, this, found.root(), limit, maxListedParts));
    }

    private Growth growth() {
        return new Growth(window, this::rootsOf, this::rootsAt);
    }

    private static void checkLimit(int limit, int max) {
        if (limit < 1 || limit > max) {
            throw new IllegalArgumentException("The limit must be from 1 to " + max + ", not " + limit);
        }
    }
}
