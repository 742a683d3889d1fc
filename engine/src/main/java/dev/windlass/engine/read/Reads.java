package dev.windlass.engine.read;

import dev.windlass.api.Aggregate;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.memory.CallMemory;
import dev.windlass.engine.protocol.ClusterView;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.CoordinatorCalls;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Router;
import dev.windlass.engine.state.CarriedState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Reads published windows, through whichever nodes hold them. Its methods are for fibers, unless they say otherwise. */
public final class Reads {

    private final NodeContext node;
    private final ClusterView view;
    private final Walks walks;
    private final ExportPace pace;
    private final AnswerSizes sizes;

    public Reads(NodeContext node, Walks.Queues queues) {
        this.walks = new Walks(node, queues);
        this.node = node;
        this.view = node.view();
        this.sizes = new AnswerSizes(node);
        this.pace = new ExportPace(node.fibers(), view.changed(), view::isLooping);
    }

    /** Asks the coordinator, because this node's own knowledge may be behind what another has already shown. */
    public long latestWindow() {
        return node.router()
                .callCoordinator(new CoordinatorCalls.ReadProgress())
                .published();
    }

    public WindowSummary summary(long window, long waitMillis) {
        view.changed().await(() -> view.progress().published() >= window, waitMillis);
        return summarize(window, commit(window));
    }

    public Optional<WindowSummary> nextWithInput(long afterWindow) {
        return Optional.ofNullable(node.router()
                        .callCoordinator(new CoordinatorCalls.ReadNextWithInput(afterWindow))
                        .commit())
                .map(commit -> summarize(commit.last(), commit));
    }

    /**
     * Reads the latest window that this node knows of while it asks the coordinator, and reads again in the rare case
     * that there is a later one. This is for threads that are not fibers.
     */
    public <T> T readLatest(Function<PublishedWindow, T> read) {
        Supplier<Long> latest = node.fibers().begin(this::latestWindow);
        long known = node.fibers().enterAtOnce(() -> view.progress().published());
        if (known != CarriedState.NO_WINDOW) {
            Supplier<T> outcome = outcomeOf(() -> read.apply(routed(known)));
            if (known >= latest.get()) {
                return outcome.get();
            }
        }
        if (latest.get() == CarriedState.NO_WINDOW) {
            throw EngineException.nonePublished();
        }
        return read.apply(open(latest.get()));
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

    /** This and the window's methods are for threads that are not fibers. */
    public PublishedWindow open(long window) {
        node.fibers().enter(() -> {
            requireReadable(window, node.settings().keptWindows());
            return true;
        });
        return routed(window);
    }

    /** The answers count against the call that the calling thread serves, whichever thread asks. */
    private PublishedWindow routed(long window) {
        Optional<CallMemory> caller = CallMemory.current();
        return new RoutedWindow(window, node.settings().partitions()) {
            @Override
            public long total(Aggregate total) {
                return node.fibers().enter(() -> commit(window)).totals().stream()
                        .filter(published -> published.name().equals(total.name()))
                        .mapToLong(Commit.Total::value)
                        .findFirst()
                        .orElse(total.identity());
            }

            @Override
            public Rows follow(Query query, Rows start) {
                return super.follow(query, walks.walk(window, query.name(), start));
            }

            @Override
            protected List<Rows> answer(Query query, List<PartitionRows> requests) {
                return caller.map(memory -> askFor(memory, window, query.name(), requests))
                        .orElseGet(() -> node.fibers()
                                .enter(() -> scatter(window, query.name(), requests, false, (_, _) -> {})));
            }
        };
    }

    /** Hands over a window's input on the calling thread, which is not a fiber. */
    public void readInput(long window, Consumer<Rows> consumer) {
        InputReader reader = new InputReader(node, window);
        Supplier<List<Rows>> round = () -> {
            requireReadable(window, node.settings().keptInputWindows());
            return reader.next();
        };
        boolean bulk = CallMemory.current().filter(CallMemory::isExport).isPresent();
        while (reader.hasNext()) {
            node.fibers().enter(bulk ? () -> pace.fetch(round) : round).forEach(consumer);
        }
    }

    /** Returns once this node knows that a window is published, and so has a plan at least as new as its commit. */
    private void requireReadable(long window, long keptWindows) {
        if (window < 0 || (window > view.progress().published() && window > latestWindow())) {
            throw EngineException.notPublished(window);
        }
        if (!view.changed().await(() -> view.progress().published() >= window, Router.RESEND_MILLIS)) {
            throw EngineException.unavailable("This node has not heard of window " + window + " yet");
        }
        if (window <= view.progress().published() - keptWindows) {
            throw EngineException.noLongerKept(window);
        }
    }

    /** This is for threads that are not fibers. */
    private List<Rows> askFor(CallMemory memory, long window, String query, List<PartitionRows> requests) {
        AtomicLong taken = new AtomicLong();
        Supplier<List<Rows>> round = () -> {
            sizes.awaitRoom(memory, query, requests);
            return scatter(window, query, requests, memory.isExport(), (ask, arrived) -> {
                long bytes = sizes.measure(query, ask.requests(), arrived.rows());
                memory.take(bytes);
                taken.addAndGet(bytes);
            });
        };
        try {
            return node.fibers().enter(memory.isExport() ? () -> pace.fetch(round) : round);
        } finally {
            memory.give(taken.get());
        }
    }

    private List<Rows> scatter(
            long window,
            String query,
            List<PartitionRows> requests,
            boolean bulk,
            BiConsumer<Ask, Ask.Answers> onArrival) {
        Map<Integer, Rows> answers = new TreeMap<>();
        return node.router().withPlan(plan -> {
            Map<Integer, List<PartitionRows>> byOwner = requests.stream()
                    .filter(request -> !answers.containsKey(request.partition()))
                    .collect(Collectors.groupingBy(
                            request -> plan.owners()[request.partition()], TreeMap::new, Collectors.toList()));
            node.fibers().forEach(byOwner.entrySet(), share -> {
                Ask ask = new Ask(plan.epoch(), window, query, share.getValue(), bulk);
                Ask.Answers answered = node.rpc()
                        .call(
                                share.getKey(),
                                ask,
                                Router.RESEND_MILLIS,
                                () -> view.plan().epoch() == plan.epoch(),
                                arrived -> onArrival.accept(ask, arrived));
                for (int index = 0; index < answered.rows().size(); index++) {
                    answers.put(
                            ask.requests().get(index).partition(),
                            answered.rows().get(index));
                }
            });
            return List.copyOf(answers.values());
        });
    }

    private Commit commit(long window) {
        return view.commitOf(window)
                .filter(commit -> view.isInContact()
                        && window > commit.last() - node.settings().keptWindows())
                .orElseGet(() -> node.router().callCoordinator(new CoordinatorCalls.ReadCommit(window)));
    }

    private WindowSummary summarize(long window, Commit commit) {
        EngineSettings settings = node.settings();
        long end = settings.startOf(window + 1);
        long dueAt = commit.watermarkAt() == Commit.BY_WALL_CLOCK
                ? end + settings.grace().toMillis()
                : commit.watermarkAt();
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
