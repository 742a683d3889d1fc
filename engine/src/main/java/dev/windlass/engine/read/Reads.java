package dev.windlass.engine.read;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Ends;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Kept;
import dev.windlass.engine.Requester;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.calls.GatheredRead;
import dev.windlass.engine.memory.CallMemory;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.protocol.ClusterView;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.CoordinatorCalls;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Publication;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.state.CarriedState;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Reads published windows, through whichever nodes hold them. Its methods are for fibers, unless they say otherwise. */
public final class Reads {

    /** A large reader gets an amount of memory of which this many fit side by side. */
    private static final int READERS_WITH_SPARE = 3;

    private final NodeContext node;
    private final ClusterView view;
    private final LatestWindow latest;
    private final Holders holders;
    private final Walks walks;
    private final Gatherings gatherings;
    private final ExportPace pace;
    private final AnswerSizes sizes;
    private final AtomicLong opened = new AtomicLong();

    public Reads(NodeContext node, LocalCopies copies) {
        this.node = node;
        this.view = node.view();
        this.sizes = new AnswerSizes(node);
        this.pace = new ExportPace(node.fibers(), view.changed(), view::isLooping);

        this.holders = new Holders(node, copies);
        this.walks = new Walks(node, copies, holders);
        this.latest = new LatestWindow(node, this::beforeRound);
        this.gatherings = new Gatherings(latest, view::publication, this::routed);
    }

    private void beforeRound() {
        if (gatherings.beginAll()) {
            walks.hurry();
        }
    }

    /** Takes what this node has just read in the control record, as a voter. */
    public void noteStored(Publication stored) {
        latest.noteStored(stored);
    }

    /**
     * Returns the latest window. It may be shown to clients, and is as late as any that has been. Any thread may call
     * this.
     */
    public CompletableFuture<Long> latestWindow() {
        return latest.find().thenApply(Publication::window);
    }

    /** Returns which windows have not expired, as far as this node has heard. Any thread may call this. */
    public Kept kept() {
        return view.kept();
    }

    public WindowSummary summary(long window, long waitMillis) {
        view.changed().await(() -> view.publication().window() >= window, waitMillis);
        return summarize(window, commit(window));
    }

    public Optional<WindowSummary> nextWithInput(long afterWindow) {
        var request = new CoordinatorCalls.ReadNextWithInput(
                afterWindow, node.fibers().await(latestWindow()));
        CoordinatorCalls.MaybeCommit found = node.router().callCoordinator(request);
        view.learn(found.kept());
        return Optional.ofNullable(found.commit()).map(commit -> summarize(commit.last(), commit));
    }

    /**
     * Reads the latest window that this node knows of while it asks the voters, and reads again in the rare case that there is
     * a later one. This is for threads that are not fibers.
     */
    public <T> T readLatest(Function<PublishedWindow, T> read) {
        Publication known = view.publication();
        CompletableFuture<Publication> found = latest.find();
        if (known.window() != CarriedState.NO_WINDOW) {
            Supplier<T> outcome = outcomeOf(() -> read.apply(routed(known)));
            if (node.fibers().join(found).window() == known.window()) {
                return outcome.get();
            }
        }
        return read.apply(routed(node.fibers().join(found)));
    }

    /** Like {@link #readLatest} and {@link #open}, for a read that never waits. Any thread may call this. */
    public <T> CompletableFuture<T> readAsync(
            OptionalLong named, Function<PublishedWindow, CompletableFuture<T>> read) {
        if (named.isPresent()) {
            return readable(named.getAsLong(), Kept::firstWindow)
                    .thenCompose(epoch -> read.apply(routed(named.getAsLong(), epoch)));
        }
        Publication known = view.publication();
        if (known.window() == CarriedState.NO_WINDOW || latest.hasStalled()) {
            return latest.findSoon().thenCompose(first -> read.apply(routed(first)));
        }
        CompletableFuture<T> early =
                CompletableFuture.completedFuture(routed(known)).thenCompose(read);
        return latest.findSoon()
                .thenCompose(later -> later.window() == known.window() ? early : read.apply(routed(later)));
    }

    /** Like {@link dev.windlass.engine.calls.Engine#readGathered}. Any thread may call this, and not only a fiber. */
    public <T> CompletableFuture<T> readGathered(GatheredRead<T> read) {
        return gatherings.add(read);
    }

    /** Runs a read now, and keeps what it returns or throws for later. */
    private static <T> Supplier<T> outcomeOf(Supplier<T> read) {
        try {
            T answer = read.get();
            return () -> answer;
        } catch (RuntimeException e) {
            return () -> {
                throw e;
            };
        }
    }

    /** Opens a published window for reading. Call this, and the window's methods, only from threads that are not fibers. */
    public PublishedWindow open(long window) {
        return routed(window, node.fibers().join(readable(window, Kept::firstWindow)));
    }

    private PublishedWindow routed(Publication latestOne) {
        return routed(latestOne, Walks.Patience.IF_SEATED);
    }

    private PublishedWindow routed(Publication latestOne, Walks.Patience patience) {
        if (latestOne.window() == CarriedState.NO_WINDOW) {
            throw EngineException.nonePublished();
        }
        return routed(latestOne.window(), latestOne.epoch(), patience);
    }

    private PublishedWindow routed(long window, long epoch) {
        return routed(window, epoch, Walks.Patience.IF_SEATED);
    }

    /**
     * Returns a view of a window whose queries go to the nodes that hold it. The answers' memory is charged to the call that the
     * current thread serves, whichever thread asks later.
     */
    private PublishedWindow routed(long window, long epoch, Walks.Patience patience) {
        Optional<CallMemory> caller = CallMemory.current();
        // Look the commit up now: the node forgets it at the next commit, and the read would then have to wait for a
        // coordinator.
        Optional<Commit> knownCommit = view.commitOf(window);
        long rank = Ask.rankOf(node.id(), opened.getAndIncrement());
        return new RoutedWindow(window, node.settings().partitions()) {
            @Override
            public long total(Aggregate total) {
                return knownCommit.orElseGet(() -> node.fibers().enter(() -> commit(window))).totals().stream()
                        .filter(published -> published.name().equals(total.name()))
                        .mapToLong(Commit.Total::value)
                        .findFirst()
                        .orElse(total.identity());
            }

            @Override
            public void hold(long bytes) {
                caller.ifPresent(memory -> memory.require(bytes));
            }

            @Override
            public long spareBytes() {
                return node.memory().limitBytes(Use.READS) / READERS_WITH_SPARE;
            }

            @Override
            public void release(long bytes) {
                caller.ifPresent(memory -> memory.give(bytes));
            }

            @Override
            public Rows follow(Query query, Rows start) {
                return node.fibers()
                        .join(walks.follow(window, epoch, query, start, Walks.Patience.FULL))
                        .eachAlone()
                        .getFirst();
            }

            @Override
            public CompletableFuture<Rows> followAsync(Query query, Rows start) {
                return followEach(query, List.of(start)).thenApply(List::getFirst);
            }

            @Override
            public CompletableFuture<List<Rows>> followEach(Query query, List<Rows> starts) {
                Rows all = new Rows(starts.stream().mapToInt(Rows::width).max().orElse(1), starts.size());
                starts.forEach(start -> all.addCopy(start, 0));
                return followAll(query, all).thenApply(Ends::eachAlone);
            }

            @Override
            public CompletableFuture<Ends> followAll(Query query, Rows starts) {
                return walks.follow(window, epoch, query, starts, patience);
            }

            @Override
            protected List<Rows> answer(Query query, List<PartitionRows> requests) {
                Requester requester = Requester.CURRENT.orElse(() -> {});
                requester.requireWaiting();
                Ask ask = new Ask(
                        epoch,
                        window,
                        query.name(),
                        requests,
                        caller.filter(CallMemory::isExport).isPresent(),
                        rank);
                return caller.map(memory -> askFor(memory, ask, requester))
                        .orElseGet(() ->
                                node.fibers().enter(new Scatter(node, holders, ask, requester, (_, _) -> {})::run));
            }
        };
    }

    /** Passes a window's input to {@code consumer} on the calling thread, which must not be a fiber. */
    public void readInput(long window, Consumer<Rows> consumer) {
        long records = node.fibers().enter(() -> knownRecords(window));
        readInput(window, records, () -> requireOwnersReadable(window, Kept::firstInput), consumer);
    }

    /** Like {@link #readInput}, but also works before the window is published. The partitions' owners refuse a window that has expired. */
    public void readInputSoFar(long window, Consumer<Rows> consumer) {
        readInput(window, 0, () -> {}, consumer);
    }

    private void readInput(long window, long leastRecords, Runnable beforeRound, Consumer<Rows> consumer) {
        InputReader reader = new InputReader(node, window);
        Supplier<List<Rows>> round = () -> {
            beforeRound.run();
            return reader.next();
        };
        boolean bulk = CallMemory.current().filter(CallMemory::isExport).isPresent();
        long missing = leastRecords;
        while (reader.hasNext()) {
            Requester.requireCurrentWaiting();
            List<Rows> batches = node.fibers().enter(bulk ? () -> pace.fetch(0, round) : round);
            missing -= batches.stream().mapToLong(Rows::size).sum();
            if (missing > 0 && !reader.hasNext()) {
                // Releases before 0.4.0 could delete a partition's input and then lose track of that.
                throw EngineException.noLongerKept(window);
            }
            batches.forEach(consumer);
        }
    }

    /** Returns how many records a window has, or 0 if its input has outlasted its commit. */
    private long knownRecords(long window) {
        try {
            return commit(window).records();
        } catch (EngineException e) {
            if (e.reason() != EngineException.Reason.NO_LONGER_KEPT) {
                throw e;
            }
            return 0;
        }
    }

    /**
     * Prepares a read that only partitions' owners can answer: checks that the window is readable, and waits until this node's plan
     * is at least as new as the window's commit.
     */
    public void requireOwnersReadable(long window, ToLongFunction<Kept> first) {
        long epoch = node.fibers().await(readable(window, first));
        if (!view.changed().await(() -> view.plan().epoch() >= epoch, TimeLimits.RESEND_MILLIS)) {
            throw EngineException.unavailable("This node has not heard of the plan of window " + window + " yet");
        }
    }

    /** Sends requests to the nodes that hold their partitions and returns the answers. Call it only from threads that are not fibers. */
    private List<Rows> askFor(CallMemory memory, Ask ask, Requester requester) {
        AtomicLong taken = new AtomicLong();
        Supplier<List<Rows>> round = () -> {
            sizes.awaitRoom(memory, ask.query(), ask.requests());
            return new Scatter(node, holders, ask, requester, (share, arrived) -> {
                        long bytes = sizes.measure(ask.query(), share, arrived.rows());
                        memory.takeAnswer(bytes);
                        taken.addAndGet(bytes);
                    })
                    .run();
        };
        try {
            long asked = ask.requests().stream()
                    .mapToLong(request -> request.rows().size())
                    .sum();
            return node.fibers().enter(ask.bulk() ? () -> pace.fetch(asked, round) : round);
        } finally {
            memory.give(taken.get());
        }
    }

    public Commit commit(long window) {
        var _ = node.fibers().await(readable(window, Kept::firstWindow));
        return view.commitOf(window)
                .orElseGet(() -> node.router().callCoordinator(new CoordinatorCalls.ReadCommit(window)));
    }

    /** Makes sure that a window may be shown, and returns an epoch by which it was published. Any thread may call this. */
    private CompletableFuture<Long> readable(long window, ToLongFunction<Kept> first) {
        Publication shown = latest.shown();
        return (window <= shown.window() ? CompletableFuture.completedFuture(shown) : latest.find())
                .thenApply(found -> {
                    if (window < 0 || window > found.window()) {
                        throw EngineException.notPublished(window);
                    }
                    if (window < first.applyAsLong(view.kept())) {
                        throw EngineException.noLongerKept(window);
                    }
                    return found.epoch();
                });
    }

    private WindowSummary summarize(long window, Commit commit) {
        EngineSettings settings = node.settings();
        long end = settings.startOf(window + 1);
        long dueAt = commit.dueAt(window, settings);
        return new WindowSummary(
                window,
                settings.startOf(window),
                end,
                commit.records(),
                commit.supersteps(),
                dueAt,
                commit.closedAt(),
                commit.publishedAt(),
                Math.min(commit.retryWaitMillis(), Math.max(0, commit.closedAt() - dueAt)));
    }
}
