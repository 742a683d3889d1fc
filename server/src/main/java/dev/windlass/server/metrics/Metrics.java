package dev.windlass.server.metrics;

import dev.windlass.cluster.Release;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.calls.Engine;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Use;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/** One node's metrics. No label ever holds a client's text, so the number of series is bounded. */
public final class Metrics {
    public static final String MEDIA_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final double[] REQUEST_SECONDS = {0.005, 0.025, 0.1, 0.25, 1, 2.5, 10, 60};

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Counter links = Counter.builder()
            .name("windlass_links_total")
            .help("Links that this node has answered for, by verdict. A retried batch counts again.")
            .labelNames("verdict")
            .withoutExemplars()
            .register(registry);
    private final Counter restamped = Counter.builder()
            .name("windlass_restamped_links_total")
            .help("Accepted links that would have been late, and were given a later time.")
            .withoutExemplars()
            .register(registry);
    private final Counter auditLosses = Counter.builder()
            .name("windlass_audit_losses_total")
            .help("Lines of an audit log that could not be written, and files that were deleted early for their size.")
            .labelNames("log", "cause")
            .withoutExemplars()
            .register(registry);
    private final Gauge auditFill = Gauge.builder()
            .name("windlass_audit_fill_ratio")
            .help("The part of an audit log's size that is taken by lines which may not be deleted.")
            .labelNames("log")
            .withoutExemplars()
            .register(registry);
    private final Counter requests = Counter.builder()
            .name("windlass_http_requests_total")
            .help("Requests that this node has answered.")
            .labelNames("route", "status")
            .withoutExemplars()
            .register(registry);

    /** Caches each outcome's series, since finding a series by its labels costs more than counting in it. */
    private final Map<Outcome, Series> byOutcome = new ConcurrentHashMap<>();

    private final Histogram requestSeconds = Histogram.builder()
            .name("windlass_http_request_seconds")
            .help("Time from a request's first byte to the end of its reply.")
            .labelNames("route")
            .classicOnly()
            .classicUpperBounds(REQUEST_SECONDS)
            .withoutExemplars()
            .register(registry);

    public Metrics() {
        // A series that starts at zero lets an alert see its first increase.
        List.of("accepted", "late", "future", "invalid", "denied").forEach(links::initLabelValues);
        List.of("ingest", "admin").forEach(log -> auditLosses.initLabelValues(log, "unwritten"));
        List.of("read", "admin").forEach(auditFill::initLabelValues);
        Info.builder()
                .name("windlass_release_info")
                .help("The release that this node runs.")
                .labelNames("release")
                .register(registry)
                .addLabelValues(Release.NAME);
        ProcessMetrics.builder().register(registry);
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
    }

    /** Adds the metrics of an engine that has started. */
    public void watch(
            Engine engine,
            EngineSettings settings,
            boolean isVoter,
            ToLongFunction<WindowSummary> links,
            LongFunction<List<ClusterGauge>> ofJob,
            BiPredicate<Room, ClusterStatus.Reserves> holdsUpWork) {
        CounterWithCallback.builder()
                .name("windlass_loop_busy_seconds_total")
                .help("Time spent on this node's own turns in supersteps. The node with the most sets the pace.")
                .callback(counter -> counter.call(Unit.millisToSeconds(engine.loopBusyMillis())))
                .register(registry);
        if (isVoter) {
            registry.register(new ClusterMetrics(engine, settings, links, ofJob, holdsUpWork));
        }
    }

    public void watch(MemoryAccount memory) {
        GaugeWithCallback.builder()
                .name("windlass_heap_reserved_bytes")
                .help("The heap that this node has reserved, by use.")
                .labelNames("use")
                .callback(gauge -> Arrays.stream(Use.values())
                        .forEach(use -> gauge.call(
                                (double) memory.reservedBytes(use), use.name().toLowerCase(Locale.ROOT))))
                .register(registry);
        GaugeWithCallback.builder()
                .name("windlass_heap_reservable_bytes")
                .help("The heap that all uses may reserve together.")
                .callback(gauge -> gauge.call((double) memory.reservableBytes()))
                .register(registry);
    }

    public void showCertificateExpiry(Instant time) {
        GaugeWithCallback.builder()
                .name("windlass_certificate_expiry_seconds")
                .help("When this node's certificate expires, in seconds since 1970.")
                .callback(gauge -> gauge.call((double) time.getEpochSecond()))
                .register(registry);
    }

    public void countLinks(String verdict, long count) {
        links.labelValues(verdict).inc(count);
    }

    public void countRestamped(long count) {
        restamped.inc(count);
    }

    public void countAuditLoss(String log, String cause) {
        auditLosses.labelValues(log, cause).inc();
    }

    public void showAuditFill(String log, double ratio) {
        auditFill.labelValues(log).set(ratio);
    }

    public void countRequest(String route, int status, long nanos) {
        Outcome outcome = new Outcome(route, status);
        Series series = byOutcome.get(outcome);
        if (series == null) {
            series = new Series(
                    requests.labelValues(route, Integer.toString(status)), requestSeconds.labelValues(route));
            byOutcome.put(outcome, series);
        }
        series.count.inc();
        series.seconds.observe(Unit.nanosToSeconds(nanos));
    }

    private record Outcome(String route, int status) {}

    private record Series(CounterDataPoint count, DistributionDataPoint seconds) {}

    public void write(OutputStream out) throws IOException {
        PrometheusTextFormatWriter.create().write(out, registry.scrape());
    }
}
