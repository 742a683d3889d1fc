package dev.windlass.server.metrics;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Failure;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.WriterSummary;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.calls.ClusterStatus.NodeState;
import dev.windlass.engine.calls.Engine;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The state of the whole cluster. Reading it takes calls to the coordinator, so only voters report it: five nodes
 * whatever the cluster's size, and enough that it outlasts a failure. What a node cannot be sure of, it leaves out.
 */
record ClusterMetrics(
        Engine engine,
        EngineSettings settings,
        ToLongFunction<WindowSummary> links,
        LongFunction<List<ClusterGauge>> ofJob,
        BiPredicate<Room, ClusterStatus.Reserves> holdsUpWork)
        implements MultiCollector {
    /**
     * How far back the worst lag is looked for. Short windows come and go between two scrapes, and the worst lag among them is the
     * one that matters.
     */
    private static final long LOOK_BACK_MILLIS = 60_000;

    private static final int MAX_LOOK_BACK_WINDOWS = 64;

    /** For how long a failure is still reported, since many are over between two scrapes. */
    private static final Duration RECENT = Duration.ofMinutes(15);

    @Override
    public MetricSnapshots collect() {
        Gauges gauges = new Gauges(MetricSnapshots.builder());
        ClusterStatus status = engine.status();
        gauges.add("ready", "1 if links are being accepted.", status.ready() ? 1 : 0);
        gauges.add("fully_replicated", "1 if another disk may be lost.", status.fullyReplicated() ? 1 : 0);
        gauges.add("epoch", "How often partitions have been assigned.", (double) status.epoch());
        gauges.add(
                "window_seconds",
                "The length of a window.",
                Unit.millisToSeconds(settings.window().toMillis()));
        if (status.coordinator() != null) {
            gauges.add("coordinator", "The id of the coordinating node.", status.coordinator());
            gauges.add("backlog_bytes", "Memory for accepted input that no loop has finished with.", (double)
                    status.backlogBytes());
            addNodes(status, gauges);
            addFailures(status.failures(), gauges);
            addReserves(status.reserves(), gauges);
            addWriters(status.writers(), gauges);
        }
        if (status.firstOpenWindow() != null) {
            long firstUnpublished = status.published() == null ? 0 : status.published() + 1;
            gauges.add("closed_windows", "Windows that are closed and not published.", (double)
                    (status.firstOpenWindow() - firstUnpublished));
        }
        if (status.published() != null && status.firstOpenWindow() != null) {
            addProgress(status.published(), status.clock(), gauges);
            addLatestWindows(status.published(), gauges);
            ofJob.apply(status.published()).forEach(gauge -> gauges.add(gauge.name(), gauge.help(), gauge.value()));
        }
        return gauges.snapshots.build();
    }

    private static void addNodes(ClusterStatus status, Gauges gauges) {
        gauges.add(
                "nodes",
                "Nodes in each state.",
                Arrays.stream(NodeState.values())
                        .map(state -> point(
                                (double) status.nodes().stream()
                                        .filter(node -> node.state() == state)
                                        .count(),
                                Labels.of("state", nameOf(state)))));
        gauges.add(
                "node_not_up",
                "1 for each node that is not up.",
                status.nodes().stream()
                        .filter(node -> node.state() != NodeState.UP)
                        .map(node -> point(
                                1, Labels.of("node", Integer.toString(node.id()), "state", nameOf(node.state())))));
        gauges.add(
                "node_slow",
                "1 for each node that is excluded because it is far slower than the others.",
                status.nodes().stream()
                        .flatMap(node -> Stream.ofNullable(node.slow())
                                .map(cause -> point(
                                        1, Labels.of("node", Integer.toString(node.id()), "cause", nameOf(cause))))));
    }

    private static void addFailures(List<Failure> failures, Gauges gauges) {
        long since = System.currentTimeMillis() - RECENT.toMillis();
        Map<Labels, Long> counts = failures.stream()
                .filter(failure -> failure.beganAt() >= since)
                .collect(Collectors.groupingBy(
                        failure -> Labels.of(
                                "node", Objects.toString(failure.node(), "all"), "cause", nameOf(failure.cause())),
                        Collectors.counting()));
        gauges.add(
                "recent_failures",
                "Failures and planned stops that have begun in the last 15 minutes.",
                counts.entrySet().stream().map(count -> point((double) count.getValue(), count.getKey())));
    }

    private static void addWriters(WriterSummary writers, Gauges gauges) {
        gauges.add("writers", "Named writers that are registered.", writers.writers());
        gauges.add("holds", "Holds that are in force.", writers.holds());
        gauges.add("recent_writer_lapses", "Writers that have lapsed in the last 15 minutes.", writers.recentLapses());
        gauges.add(
                "awaited_writer",
                "1 for the writer or hold that keeps a due window open.",
                Stream.ofNullable(writers.awaited())
                        .map(first ->
                                point(1, Labels.of("name", first.name(), "kind", first.hold() ? "hold" : "writer"))));
    }

    private void addReserves(ClusterStatus.Reserves reserves, Gauges gauges) {
        gauges.add(
                "partitions_without_standby",
                "Partitions that a failure would have to restore from the ledgers.",
                reserves.partitionsWithoutStandby());
        gauges.add(
                "zone_warnings",
                "Reasons why the loss of a zone would cost more than it should. The status names them.",
                reserves.zoneWarnings().size());
        gauges.add(
                "budget_needed_bytes",
                "The need after losing a node: of the fullest node's memory, or of all disks.",
                byResource(reserves, Room::neededBytes));
        gauges.add(
                "budget_limit_bytes", "The need at which writes are refused.", byResource(reserves, Room::limitBytes));
        gauges.add(
                "short_of",
                "1 for the resource for which writes are being refused.",
                byResource(reserves, room -> room.equals(reserves.shortage()) ? 1 : 0));
        gauges.add(
                "work_without_room",
                "1 for a resource of which too little is left for the job's own work, such as a rebuild.",
                byResource(reserves, room -> holdsUpWork.test(room, reserves) ? 1 : 0));
    }

    private static Stream<GaugeDataPointSnapshot> byResource(
            ClusterStatus.Reserves reserves, ToLongFunction<Room> value) {
        return reserves.rooms().stream()
                .map(room -> point((double) value.applyAsLong(room), Labels.of("resource", nameOf(room.resource()))));
    }

    private void addProgress(long published, ClockMode clock, Gauges gauges) {
        gauges.add("published_window", "The latest published window.", (double) published);
        if (clock == ClockMode.WALL) {
            long dueAt = settings.startOf(published + 2) + settings.grace().toMillis();
            long overdueMillis = Math.max(0, System.currentTimeMillis() - dueAt);
            gauges.add("overdue_seconds", "The lag so far of the next window.", Unit.millisToSeconds(overdueMillis));
        }
    }

    private void addLatestWindows(long published, Gauges gauges) {
        long since = System.currentTimeMillis() - LOOK_BACK_MILLIS;
        WindowSummary latest = null;
        double worstLag = 0;
        try {
            for (long window = published; window > published - MAX_LOOK_BACK_WINDOWS; window--) {
                WindowSummary summary = engine.summary(window, Duration.ZERO);
                if (latest == null) {
                    latest = summary;
                } else if (summary.publishedAt() < since) {
                    break;
                }
                worstLag = Math.max(worstLag, lagOf(summary));
            }
        } catch (EngineException _) {
            // Ignored: earlier windows are not kept, or the coordinator has just gone. The scrape reports what it has.
        }
        if (latest != null) {
            double runSeconds = Unit.millisToSeconds(latest.publishedAt() - latest.closedAt());
            gauges.add("lag_seconds", "The latest window's time from due to published.", lagOf(latest));
            gauges.add("worst_lag_seconds", "The worst lag of the latest window and the last minute's.", worstLag);
            gauges.add("run_seconds", "The latest window's time from closed to published.", runSeconds);
            gauges.add("supersteps", "The latest window's supersteps.", latest.supersteps());
            addLinks(latest, gauges);
        }
    }

    private void addLinks(WindowSummary latest, Gauges gauges) {
        try {
            gauges.add("window_links", "The latest window's links.", (double) links.applyAsLong(latest));
        } catch (EngineException _) {
            // The count is left out: only the job's state says which records were not links, and no copy of it can
            // answer now.
        }
    }

    private static double lagOf(WindowSummary window) {
        return Unit.millisToSeconds(window.publishedAt() - window.dueAt());
    }

    private static String nameOf(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private static GaugeDataPointSnapshot point(double value, Labels labels) {
        return GaugeDataPointSnapshot.builder().value(value).labels(labels).build();
    }

    private record Gauges(MetricSnapshots.Builder snapshots) {
        void add(String name, String help, double value) {
            add(name, help, Stream.of(point(value, Labels.EMPTY)));
        }

        void add(String name, String help, Stream<GaugeDataPointSnapshot> points) {
            GaugeSnapshot.Builder gauge =
                    GaugeSnapshot.builder().name("windlass_cluster_" + name).help(help);
            points.forEach(gauge::dataPoint);
            snapshots.metricSnapshot(gauge.build());
        }
    }
}
