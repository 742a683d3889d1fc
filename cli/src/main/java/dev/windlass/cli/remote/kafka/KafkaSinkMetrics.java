package dev.windlass.cli.remote.kafka;

import dev.windlass.kafka.SourceStats.Dependency;
import dev.windlass.kafka.sink.SinkStats;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.Locale;
import java.util.function.Supplier;

/** The metrics of a Kafka sink. */
record KafkaSinkMetrics(String topic, Supplier<SinkStats> statsNow) implements MultiCollector {
    private static final String PREFIX = "windlass_kafka_sink_";

    @Override
    public MetricSnapshots collect() {
        SinkStats stats = statsNow.get();
        Labels labels = Labels.of("topic", topic);
        GaugeSnapshot.Builder waiting =
                GaugeSnapshot.builder().name(PREFIX + "waiting").help("1 while calls to this dependency fail.");
        for (Dependency dependency : Dependency.values()) {
            waiting.dataPoint(point(
                    labels.add("dependency", dependency.name().toLowerCase(Locale.ROOT)),
                    stats.waitingFor().contains(dependency) ? 1 : 0));
        }
        return MetricSnapshots.of(
                CounterSnapshot.builder()
                        .name(PREFIX + "changes")
                        .help("Changes that have been committed to the topic.")
                        .dataPoint(CounterDataPointSnapshot.builder()
                                .labels(labels)
                                .value((double) stats.changes())
                                .build())
                        .build(),
                GaugeSnapshot.builder()
                        .name(PREFIX + "lag_seconds")
                        .help("Time since the sink was last within one window of the cluster.")
                        .dataPoint(point(labels, Unit.nanosToSeconds(stats.lag().toNanos())))
                        .build(),
                waiting.build());
    }

    private static GaugeDataPointSnapshot point(Labels labels, double value) {
        return GaugeDataPointSnapshot.builder().labels(labels).value(value).build();
    }
}
