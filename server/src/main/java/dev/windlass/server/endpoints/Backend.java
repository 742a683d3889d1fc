package dev.windlass.server.endpoints;

import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.resize.Resizer;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.backup.Backups;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.calls.ClusterStatus.NodeState;
import dev.windlass.engine.calls.ClusterStatus.NodeStatus;
import dev.windlass.engine.calls.Engine;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.server.backup.SavedTurns;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.CallHead;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Route;
import dev.windlass.server.input.IdRule;
import dev.windlass.server.jobs.JobSpec;
import dev.windlass.server.metrics.Metrics;
import dev.windlass.server.security.Revocations;
import dev.windlass.server.stored.Attempts;
import dev.windlass.server.stored.ColumnHistory;
import dev.windlass.server.stored.StoredValue;
import dev.windlass.text.Numbers;
import dev.windlass.text.Times;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The node behind the endpoints. HTTP is served from the start, so that a node can say why it is not up yet. */
public final class Backend {
    private static final String STARTING =
            "This node is starting: it opens its data and waits for a majority of the voters";

    private static final Duration FIRST_WINDOWS_WAIT = Duration.ofSeconds(3);

    private final NodeConfig node;
    private volatile EngineSettings settings;
    private volatile boolean settingsAreGuessed;
    private final String expectedJob;
    private volatile @Nullable ClusterSettings stored;
    private volatile @Nullable JobPlan plan;
    private final List<JobService> services = new CopyOnWriteArrayList<>();
    private final Metrics metrics = new Metrics();
    private volatile @Nullable Engine engine;
    private volatile @Nullable Backups backups;
    private volatile @Nullable Supplier<OptionalLong> origin;
    private volatile @Nullable Resizer resizer;
    private volatile @Nullable Revocations revocations;
    private volatile @Nullable ColumnHistory columns;
    private volatile @Nullable StoredValue<SavedTurns> savedTurns;
    private volatile @Nullable Attempts attempts;

    /** Creates the backend of a node that has yet to learn its cluster's settings. */
    public Backend(NodeConfig node, EngineSettings settings, String expectedJob) {
        this.node = node;
        this.settings = settings;
        this.expectedJob = expectedJob;
    }

    public Backend(NodeConfig node, EngineSettings settings, JobSpec job, JobPlan plan) {
        this(node, settings, job.name());
        attach(new ClusterSettings.Constant(job, IdRule.STRICT), plan);
    }

    /** Ends the start-up, during which all calls but the status get a 503. */
    public void attach(Engine started) {
        metrics.watch(
                started,
                settings,
                node.isVoter(),
                this::links,
                published -> services().stream()
                        .flatMap(service -> service.gauges(published).stream())
                        .toList(),
                (room, reserves) ->
                        new WorkWithoutRoom(this).warningOf(room, reserves).isPresent());
        engine = started;
    }

    public void attach(Backups opened) {
        backups = opened;
        attachOrigin(opened::restoredWindow);
    }

    /** Sets the source of the restored window, which answers as {@link Backups#restoredWindow} does. */
    public void attachOrigin(Supplier<OptionalLong> restoredWindow) {
        origin = restoredWindow;
    }

    /** Adds a job's service. Call it before the routes are made. */
    public void attach(JobService service) {
        services.add(service);
    }

    public void attach(Metadata opened) {
        attempts = new Attempts(opened);
        revocations = new Revocations(opened);
        columns = new ColumnHistory(opened);
        savedTurns = SavedTurns.storedIn(opened);
    }

    public void attach(Resizer started) {
        resizer = started;
    }

    /** Sets the cluster's real settings. A node that joins learns only from its cluster how many partitions there are. */
    public void attach(EngineSettings agreed) {
        settings = agreed;
        settingsAreGuessed = false;
    }

    /** Notes that defaults stand for the options that this node was not given, until it has the agreed settings. */
    public void noteSettingsGuessed() {
        settingsAreGuessed = true;
    }

    public boolean areSettingsGuessed() {
        return settingsAreGuessed;
    }

    public void attach(ClusterSettings followed, JobPlan loaded) {
        plan = loaded;
        stored = followed;
    }

    /** Sets the rule for ids of a job that is served without a cluster. */
    public void attach(IdRule ids) {
        stored = new ClusterSettings.Constant(job(), ids);
    }

    ClusterSettings stored() {
        return onceStarted(stored);
    }

    /** Returns the fields that the job adds to the status. There are none while the node is starting. */
    Map<String, @Nullable Object> statusOfServices(@Nullable Long published) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        if (stored != null) {
            services().forEach(service -> fields.putAll(service.status(published)));
        }
        return fields;
    }

    List<String> settingWarnings() {
        return stored == null ? List.of() : stored().differences();
    }

    public IdRule ids() {
        return stored().ids();
    }

    public Metrics metrics() {
        return metrics;
    }

    public NodeConfig node() {
        return node;
    }

    public EngineSettings settings() {
        return settings;
    }

    public JobSpec job() {
        return stored().job();
    }

    /** Unlike {@link #job}, it also answers while the node starts. */
    public String jobName() {
        return stored == null ? expectedJob : job().name();
    }

    public JobPlan plan() {
        return onceStarted(plan);
    }

    public Engine engine() {
        return onceStarted(engine);
    }

    public Backups backups() {
        return onceStarted(backups);
    }

    OptionalLong restoredWindow() {
        return onceStarted(origin).get();
    }

    public boolean isRestoring() {
        return backups != null && backups().isRestoring();
    }

    /** Refuses a change for now if a restore is under way, since the restore, or its repetition, would undo it. */
    public void requireNoRestore() {
        boolean mayHaveMissedOne = settings.clock() == ClockMode.MANUAL
                && engine().clusterTime().isEmpty()
                && engine().latestWindow().isEmpty();
        if (mayHaveMissedOne) {
            throw EngineException.unavailable("This node is not in contact with a coordinator");
        }
        if (isRestoring()) {
            throw EngineException.unavailable("A backup is being restored, which would undo this change");
        }
    }

    Attempts attempts() {
        return onceStarted(attempts);
    }

    Resizer resizer() {
        return onceStarted(resizer);
    }

    public List<JobService> services() {
        return services;
    }

    /** Returns how many of a published window's records are links. */
    long links(WindowSummary window) {
        return services.stream()
                .mapToLong(service -> service.links(window))
                .min()
                .orElse(window.records());
    }

    Revocations revocations() {
        return onceStarted(revocations);
    }

    StoredValue<SavedTurns> savedTurns() {
        return onceStarted(savedTurns);
    }

    ColumnHistory columns() {
        return onceStarted(columns);
    }

    /** Refuses a call that needs a part which the node has not opened yet. */
    public static <T> T onceStarted(@Nullable T part) {
        if (part == null) {
            throw EngineException.unavailable(STARTING);
        }
        return part;
    }

    /** Tells the engine of a batch that was refused before it got there, so that its window waits for the retry. */
    public void notePushBack(String key) {
        if (engine == null) {
            return;
        }
        if (Ingest.isKey(key)) {
            engine().notePushBack(key);
        } else {
            engine().noteTurnedAway();
        }
    }

    /**
     * Keeps a writer from lapsing while one of its calls is delayed on the way to the engine. Run the returned task
     * when the call ends.
     */
    Runnable beginCallOf(String writer) {
        return engine != null && Writing.isName(writer) ? engine().beginCallOf(writer) : () -> {};
    }

    public ClusterStatus status() {
        return statusBy(Engine::status);
    }

    public ClusterStatus recentStatus() {
        return statusBy(Engine::recentStatus);
    }

    private ClusterStatus statusBy(Function<Engine, ClusterStatus> question) {
        return new DiskOutage(node).explained(engine != null ? question.apply(engine()) : statusWhileStarting());
    }

    private ClusterStatus statusWhileStarting() {
        List<NodeStatus> nodes = node.known()
                .lineup()
                .nodes()
                .mapToObj(id -> id == node.id()
                        ? new NodeStatus(id, NodeState.RECOVERING, 0, "starting")
                        : new NodeStatus(id, NodeState.UNKNOWN, 0, ""))
                .toList();
        return ClusterStatus.unsure(
                settings.clock(),
                0,
                node.known().votersWait().map(wait -> STARTING + ". " + wait).orElse(STARTING),
                nodes);
    }

    /** Returns the window that a call's query names: by its number, by a time in it, or as the last that ends by a time. */
    public Optional<Long> windowInQuery(CallHead call) {
        return windowInQuery(call, Route.WINDOW_PARAMETERS);
    }

    /** Like {@link #windowInQuery(CallHead)}, for a call in which only some of those parameters have that meaning. */
    private Optional<Long> windowInQuery(CallHead call, List<String> parameters) {
        List<Long> named = new ArrayList<>();
        for (String name : parameters) {
            call.parameter(name, text -> windowNamedBy(name, text)).ifPresent(named::add);
        }
        if (named.size() > 1) {
            throw Problem.badRequest("Give only one of the parameters 'window', 'at' and 'before'");
        }
        return named.isEmpty() ? Optional.empty() : Optional.of(named.getFirst());
    }

    private long windowNamedBy(String parameter, String text) {
        if (parameter.equals("window")) {
            return Numbers.parse(text);
        }
        long time = Times.parseMillisInQuery(text);
        return parameter.equals("at") ? Math.floorDiv(time, settings.window().toMillis()) : windowBefore(time);
    }

    /** Returns the last window that ends at or before a time, or -1. */
    public long windowBefore(long time) {
        return Math.max(time, 0) / settings.window().toMillis() - 1;
    }

    /** Returns the window that a read names, or else the latest. */
    public long windowFor(Call call) {
        return windowNamedIn(call).orElseGet(this::latestWindow);
    }

    /** Like {@link #windowInQuery(CallHead)}, for a read that otherwise takes the latest window. */
    public Optional<Long> windowNamedIn(CallHead call) {
        return windowNamedIn(call, Route.WINDOW_PARAMETERS);
    }

    Optional<Long> windowNamedIn(CallHead call, List<String> parameters) {
        Optional<Long> named = windowInQuery(call, parameters);
        if (named.isEmpty()) {
            call.noteReadsLatest();
        }
        return named;
    }

    /** Returns the window that a call's path names. Like every read, the call may also name it in its query. */
    public long windowInPath(Call call) {
        long window = call.argument(text -> text.equals("latest") ? windowFor(call) : Numbers.parse(text));
        if (windowInQuery(call).orElse(window) != window) {
            throw Problem.badRequest(
                    "The path names window " + window + ", and the parameter 'window', 'at' or 'before' another");
        }
        return window;
    }

    public long firstUnpublished() {
        OptionalLong latest = engine().latestWindow();
        if (latest.isPresent()) {
            return latest.getAsLong() + 1;
        }
        if (settings.clock() == ClockMode.MANUAL) {
            return 0;
        }
        // Wait briefly for window 0. A cluster that starts on the wall clock first publishes all windows before its
        // start, which are of no interest.
        try {
            engine().summary(0, FIRST_WINDOWS_WAIT);
        } catch (EngineException e) {
            if (e.reason() != EngineException.Reason.NO_LONGER_KEPT) {
                throw EngineException.unavailable("This node does not know yet which window comes first");
            }
        }
        return latestWindow() + 1;
    }

    public long latestWindow() {
        return engine().latestWindow().orElseThrow(EngineException::nonePublished);
    }

    /** Reads the window that a call names, or else the latest. The read may be repeated, so it must have no effect. */
    public <T> T read(Call call, Function<PublishedWindow, T> read) {
        Optional<Long> named = windowNamedIn(call);
        return named.isPresent() ? read.apply(engine().open(named.get())) : engine().readLatest(read);
    }
}
