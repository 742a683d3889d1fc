package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.http.Access.ANY_ROLE;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.windlass.cluster.KnownNodes;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Failure;
import dev.windlass.engine.ReplayStage;
import dev.windlass.engine.budget.Resource;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.calls.ClusterStatus.NodeState;
import dev.windlass.engine.calls.ClusterStatus.NodeStatus;
import dev.windlass.engine.health.Bottleneck;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.http.User;
import dev.windlass.server.metrics.Metrics;
import dev.windlass.server.security.CertificateExpiry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Shows how the cluster is doing. */
record Monitoring(Backend backend) {
    private static final Pattern JOB_STOPPED =
            Pattern.compile("(?s)(The job (?:has failed|is cancelled), [^.]*\\. ).+");
    private static final String GUESSED =
            "This node has not read its cluster's settings yet, and shows its own options or their defaults";
    private static final String HIDDEN_CAUSE = "A token with the role read or admin is shown the cause.";

    /** The heap reserved for each node in the status: as it arrives from the coordinator, and as it is shown. */
    private static final int BYTES_PER_NODE = 512;

    /** The heap reserved for the whole history of failures, in both of those forms. */
    private static final int FAILURES_BYTES = 32 << 10;

    /** The heap reserved for all metrics, as snapshots and as text. */
    private static final int METRICS_BYTES = 256 << 10;

    record Status(
            boolean ready,
            boolean fullyReplicated,
            boolean restoring,
            boolean restored,
            @Nullable Long restoredWindow,
            boolean replaying,
            boolean awaitingSenders,
            long emptyBefore,
            @Nullable Long published,
            @Nullable Long firstOpenWindow,
            @Nullable Long dueWindow,
            @Nullable Long behindMs,
            String blockedBy,
            @Nullable String jobFailure,
            @Nullable Resource shortOf,
            List<Budget> budgets,
            int partitionsWithoutStandby,
            List<String> zoneWarnings,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> settingWarnings,
            long backlogBytes,
            ClockMode clock,
            long windowMs,
            long graceMs,
            long maxRetryWaitMs,
            int writers,
            int holds,
            @Nullable String awaitedWriter,
            int futureWindows,
            boolean acceptsUntil,
            String job,
            @Nullable Integer coordinator,
            long epoch,
            int node,
            long time,
            @Nullable Long clusterTime,
            @Nullable String clusterId,
            @Nullable String certificateWarning,
            User user,
            long heapUsedBytes,
            long heapMaxBytes,
            List<Member> nodes,
            List<ShownFailure> failures,
            @JsonAnyGetter Map<String, @Nullable Object> ofTheJob) {}

    record Budget(
            Resource resource,
            int node,
            long neededBytes,
            long limitBytes,
            @Nullable String warning) {}

    record Member(
            int id,
            NodeState state,
            String url,
            @Nullable String zone,
            int partitions,
            String detail,
            @Nullable Bottleneck slow,
            @Nullable String release) {}

    record ShownFailure(
            @Nullable Integer node,
            Failure.Cause cause,
            String detail,
            long beganAt,
            @Nullable Long endedAt,
            int partitions,
            @Nullable Long recoveryMs,
            @Nullable Long worstLagMs,
            String cost) {
        ShownFailure(Failure failure) {
            this(
                    failure.node(),
                    failure.cause(),
                    failure.detail(),
                    failure.beganAt(),
                    failure.endedAt(),
                    failure.cost().partitions(),
                    failure.cost().recoveryMillis(),
                    failure.cost().worstLagMillis(),
                    failure.costInWords());
        }
    }

    List<Route> routes(Lanes lanes) {
        return List.of(
                get("/metrics", ANY_ROLE, lanes.controls(), this::metrics),
                get("/v1/status", ANY_ROLE, lanes.controls(), this::status).taking("recent"));
    }

    private @Nullable String warningOf(Room room, ClusterStatus.Reserves reserves) {
        return new WorkWithoutRoom(backend)
                .warningOf(room, reserves)
                .or(() -> reserves.warningOf(room))
                .orElse(null);
    }

    /**
     * Returns what the next window is waiting for. The engine does not know that a cluster awaits a restore, so that reason is added
     * here.
     */
    private String blockedBy(ClusterStatus cluster) {
        return cluster.ready() && AwaitedRestore.isAwaitedBy(backend) ? AwaitedRestore.REASON : cluster.blockedBy();
    }

    private @Nullable Long restoredWindow() {
        try {
            OptionalLong window = backend.restoredWindow();
            return window.isPresent() ? window.getAsLong() : null;
        } catch (EngineException _) {
            // Report no window, since the status must answer even when the engine cannot name one.
            return null;
        }
    }

    private static boolean truth(String text) {
        return switch (text) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new IllegalArgumentException("it must be true or false");
        };
    }

    void status(Call call, Reply reply) {
        call.room().take(statusBytes());
        boolean isRecent = call.parameter("recent", Monitoring::truth).orElse(false);
        boolean isGuess = backend.areSettingsGuessed();
        ClusterStatus cluster = isRecent ? backend.recentStatus() : backend.status();
        if (isGuess && isRecent) {
            // Refuse while the settings are only guessed, since programs number their windows by the recent status. The
            // plain status still answers, to tell an operator what the node waits for.
            throw EngineException.unavailable(cluster.blockedBy());
        }
        ClusterStatus.Reserves reserves = cluster.reserves();
        EngineSettings settings = backend.settings();
        OptionalLong clusterTime = cluster.firstOpenWindow() == null
                ? OptionalLong.empty()
                : backend.engine().clusterTime();
        // A job's exception may name its keys and values, and any role may read the status, so the text is hidden from
        // those who may not read data.
        Matcher stopped = JOB_STOPPED.matcher(cluster.blockedBy());
        boolean hidden = (!cluster.jobFailure().isEmpty() || stopped.matches()) && !call.tryReading();
        Long due = dueWindow(cluster, clusterTime);
        Long published = cluster.published();
        ReplayStage replay =
                published == null ? ReplayStage.NONE : cluster.writers().replay();
        Runtime runtime = Runtime.getRuntime();
        reply.json(new Status(
                cluster.ready(),
                cluster.fullyReplicated(),
                backend.isRestoring(),
                cluster.restored(),
                restoredWindow(),
                replay != ReplayStage.NONE,
                replay == ReplayStage.AWAITING_SENDERS,
                cluster.firstOpenWindow() == null ? 0 : backend.engine().emptyBefore(),
                cluster.published(),
                cluster.firstOpenWindow(),
                due,
                due == null || published == null
                        ? null
                        : Math.max(0, settings.startOf(due) - settings.startOf(published)),
                hidden && stopped.matches() ? stopped.group(1) + HIDDEN_CAUSE : blockedBy(cluster),
                cluster.jobFailure().isEmpty() ? null : hidden ? HIDDEN_CAUSE : cluster.jobFailure(),
                reserves.shortage() == null ? null : reserves.shortage().resource(),
                reserves.rooms().stream()
                        .map(room -> new Budget(
                                room.resource(),
                                room.node(),
                                room.neededBytes(),
                                room.limitBytes(),
                                warningOf(room, reserves)))
                        .toList(),
                reserves.partitionsWithoutStandby(),
                reserves.zoneWarnings(),
                isGuess ? List.of(GUESSED) : backend.settingWarnings(),
                cluster.backlogBytes(),
                cluster.clock(),
                settings.window().toMillis(),
                settings.grace().toMillis(),
                settings.maxRetryWait().toMillis(),
                cluster.writers().writers(),
                cluster.writers().holds(),
                cluster.writers().awaitedWriter().orElse(null),
                settings.futureWindows(),
                cluster.clock() == ClockMode.MANUAL,
                backend.jobName(),
                cluster.coordinator(),
                cluster.epoch(),
                backend.node().id(),
                System.currentTimeMillis(),
                clusterTime.isPresent() ? clusterTime.getAsLong() : null,
                new SameCluster(backend).id().orElse(null),
                backend.node()
                        .tls()
                        .map(CertificateExpiry::of)
                        .flatMap(CertificateExpiry::warning)
                        .orElse(null),
                call.user(),
                runtime.totalMemory() - runtime.freeMemory(),
                runtime.maxMemory(),
                cluster.nodes().stream().flatMap(this::member).toList(),
                cluster.failures().reversed().stream().map(ShownFailure::new).toList(),
                backend.statusOfServices(published)));
    }

    void metrics(Call call, Reply reply) throws IOException {
        call.room().take(METRICS_BYTES + statusBytes());
        backend.metrics().write(reply.body(Metrics.MEDIA_TYPE));
    }

    /** Returns the last window that is closed, or that the wall clock would have closed if nothing held it open. */
    private @Nullable Long dueWindow(ClusterStatus cluster, OptionalLong clusterTime) {
        Long firstOpen = cluster.firstOpenWindow();
        if (firstOpen == null || cluster.clock() == ClockMode.MANUAL) {
            return firstOpen == null || firstOpen <= 0 ? null : firstOpen - 1;
        }
        EngineSettings settings = backend.settings();
        return clusterTime.isEmpty()
                ? null
                : Math.max(
                                firstOpen,
                                settings.windowOf(clusterTime.getAsLong()
                                        - settings.grace().toMillis()))
                        - 1;
    }

    private long statusBytes() {
        return FAILURES_BYTES + (long) backend.node().known().list().size() * BYTES_PER_NODE;
    }

    private Optional<String> zoneOf(int node) {
        KnownNodes known = backend.node().known();
        return node == backend.node().id()
                ? known.ownZone()
                : known.lineup().zones().of(node);
    }

    /**
     * Describes a node, or returns nothing if its address is unknown here. The coordinator's list of nodes may
     * differ from this node's for a moment.
     */
    private Stream<Member> member(NodeStatus node) {
        return Stream.of(backend.node().known().list().addressOf(node.id()))
                .filter(address -> !address.equals(NodeAddress.NONE))
                .map(address -> address.url(backend.node().tls().isPresent()).toString())
                .map(url -> new Member(
                        node.id(),
                        node.state(),
                        url,
                        zoneOf(node.id()).orElse(null),
                        node.partitions(),
                        node.detail(),
                        node.slow(),
                        node.release()));
    }
}
