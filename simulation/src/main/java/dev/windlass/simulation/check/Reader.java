package dev.windlass.simulation.check;

import dev.windlass.api.PublishedWindow;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.calls.Engine;
import dev.windlass.simulation.cluster.Cluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;

/** The calls that read a cluster, each on one node and checked as its answer arrives. */
public final class Reader {
    /** Stands for the latest window while none is published. */
    public static final long NONE = Long.MIN_VALUE;

    private static final Duration MAX_WAIT = Duration.ofMillis(500);

    private final Cluster cluster;
    private final EngineSettings settings;
    private final Caller caller;
    private final Watermark watermark;
    private final Audit audit;
    private long shown = NONE;

    private record Results(long window, List<String> facts) {}

    Reader(Cluster cluster, Caller caller, Watermark watermark, Audit audit) {
        this.cluster = cluster;
        this.settings = cluster.settings();
        this.caller = caller;
        this.watermark = watermark;
        this.audit = audit;
    }

    /** Returns the latest window that any client has been shown. */
    public long shown() {
        return shown;
    }

    public Optional<Long> latest(int node) {
        return caller.ask(node, "latestWindow", engine -> {
            long shownBefore = shown;
            return showAsLatest(engine.latestWindow().orElse(NONE), shownBefore, node);
        });
    }

    /** Reads the results of whichever window is the latest, in one call, and tells whether the node gave a final answer. */
    public boolean latestResults(int node) {
        return caller.ask(node, "readLatest", engine -> {
                    long shownBefore = shown;
                    try {
                        Results results = readLatest(engine);
                        showAsLatest(results.window(), shownBefore, node);
                        audit.sawResults(Invariant.RESULTS_ARE_EXACT, who(node), results.window(), results.facts());
                    } catch (EngineException e) {
                        switch (e.reason()) {
                            case NOT_PUBLISHED -> showAsLatest(NONE, shownBefore, node);
                            case NO_LONGER_KEPT ->
                                Invariant.KEPT_WINDOWS_CAN_BE_READ.check(
                                        shownBefore <= watermark.lastClosableWindow() - settings.keptWindows(),
                                        () -> who(node) + " had dropped the latest window");
                            default -> throw e;
                        }
                    }
                    return true;
                })
                .isPresent();
    }

    /** Half of the reads find their window as a lookup of one account does. */
    private Results readLatest(Engine engine) {
        Function<PublishedWindow, Results> read =
                window -> new Results(window.window(), cluster.workload().read(window));
        if (cluster.world().chance(0.5)) {
            return engine.readLatest(read);
        }
        try {
            return read.apply(engine.readAsync(OptionalLong.empty(), CompletableFuture::completedFuture)
                    .join());
        } catch (CompletionException e) {
            throw e.getCause() instanceof EngineException cause ? cause : e;
        }
    }

    public Optional<ClusterStatus> status(int node) {
        return status(node, Engine::status);
    }

    public Optional<ClusterStatus> recentStatus(int node) {
        return status(node, Engine::recentStatus);
    }

    private Optional<ClusterStatus> status(int node, Function<Engine, ClusterStatus> question) {
        return caller.ask(node, "status", engine -> {
            long shownBefore = shown;
            long overdue = watermark.lastDueWindow() - 1;
            ClusterStatus status = statusOf(engine, question);
            Long published = status.published();
            if (published != null) {
                showAsLatest(published, shownBefore, node);
            }
            Invariant.STATUS_NAMES_THE_BLOCKER.check(
                    (published != null && published >= overdue)
                            || !status.blockedBy().isBlank(),
                    () -> "Window " + overdue + " is overdue, and node " + node + " says " + status);
            return status;
        });
    }

    private static ClusterStatus statusOf(Engine engine, Function<Engine, ClusterStatus> question) {
        try {
            return question.apply(engine);
        } catch (EngineException e) {
            throw Invariant.STATUS_NAMES_THE_BLOCKER.brokenBy("The status failed: " + e.getMessage());
        }
    }

    /** Reads a window's results, and tells whether the node gave a final answer, which may be a refusal. */
    public boolean results(int node, long window) {
        return read(node, "open", window, settings.keptWindows(), engine -> {
            Invariant invariant = window < shown ? Invariant.HISTORY_IS_EXACT : Invariant.RESULTS_ARE_EXACT;
            audit.sawResults(invariant, who(node), window, cluster.workload().read(engine.open(window)));
        });
    }

    /** Reads several windows as {@code lookup-each} does, and tells whether the node gave a final answer. */
    public boolean eachOf(int node, List<Long> windows) {
        return latest(node)
                .filter(latest ->
                        windows.stream().filter(window -> window <= latest).allMatch(window -> results(node, window)))
                .isPresent();
    }

    public boolean input(int node, long window) {
        long kept = Math.min(settings.keptWindows(), settings.keptInputWindows());
        return read(node, "readInput", window, kept, engine -> {
            List<String> records = new ArrayList<>();
            engine.readInput(window, rows -> records.addAll(Audit.describe(rows)));
            audit.sawInput(who(node), window, records);
        });
    }

    public boolean summary(int node, long window) {
        return read(node, "summary", window, settings.keptWindows(), engine -> {
            Duration wait = cluster.world().chance(0.5) ? MAX_WAIT : Duration.ZERO;
            audit.sawRecordCount(who(node), window, engine.summary(window, wait).records());
        });
    }

    public void nextWithInput(int node, long after) {
        caller.ask(node, "nextWithInput", engine -> {
            long shownBefore = shown;
            Optional<WindowSummary> next = engine.nextWithInput(after);
            long surelyKept = watermark.lastClosableWindow() - settings.keptWindows() + 1;
            long until = next.map(WindowSummary::window).orElse(shownBefore + 1);
            audit.sawNoInput(who(node), Math.max(after + 1, surelyKept), until);
            next.ifPresent(summary -> {
                audit.sawRecordCount(who(node), summary.window(), summary.records());
                show(summary.window());
            });
            return true;
        });
    }

    private boolean read(int node, String name, long window, long keptWindows, Consumer<Engine> call) {
        return caller.ask(node, name + " of window " + window, engine -> {
                    long shownBefore = shown;
                    try {
                        call.accept(engine);
                        show(window);
                    } catch (EngineException e) {
                        switch (e.reason()) {
                            case NOT_PUBLISHED ->
                                Invariant.PUBLISHED_IN_ORDER.check(
                                        window > shownBefore,
                                        () -> who(node) + " denied window " + window + " after " + shownBefore
                                                + " was shown, in " + name);
                            case NO_LONGER_KEPT ->
                                Invariant.KEPT_WINDOWS_CAN_BE_READ.check(
                                        window <= watermark.lastClosableWindow() - keptWindows,
                                        () -> who(node) + " had dropped window " + window + ", in " + name);
                            default -> throw e;
                        }
                    }
                    return true;
                })
                .isPresent();
    }

    private long showAsLatest(long window, long shownBefore, int node) {
        Invariant.READS_NEVER_GO_BACK.check(
                window >= shownBefore,
                () -> who(node) + " took " + window + " as the latest, after " + shownBefore + " was shown");
        show(window);
        return window;
    }

    private void show(long window) {
        Invariant.NOTHING_CLOSES_EARLY.check(
                window <= watermark.lastClosableWindow(),
                () -> "Window " + window + " is published at watermark " + watermark.atMost());
        if (window > shown) {
            cluster.world().log("client: shown window " + window);
            shown = window;
        }
    }

    private String who(int node) {
        return "Node " + node + " at " + cluster.world().millis() + " ms";
    }
}
