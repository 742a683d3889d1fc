package dev.windlass.cli.remote.kafka;

import dev.windlass.kafka.SourceStats;
import dev.windlass.kafka.SourceStats.Dependency;
import dev.windlass.kafka.source.brokers.PartitionLag;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The metrics of a Kafka source. */
public record KafkaMetrics(
        String topic, String group, Supplier<SourceStats> statsNow, Supplier<List<PartitionLag>> lagsNow)
        implements MultiCollector {
    private static final String PREFIX = "windlass_kafka_";

    private record Point(Labels labels, double value) {}

    @Override
    public MetricSnapshots collect() {
        List<PartitionLag> lags = lagsNow.get();
        SourceStats stats = statsNow.get();
        return MetricSnapshots.of(
                counter(
                        "records",
                        "Records that were accepted, or got a dead letter for this reason.",
                        stats.records().entrySet().stream()
                                .map(count -> new Point(
                                        Labels.of("verdict", count.getKey()),
                                        count.getValue().doubleValue()))),
                counter("log_losses", "How often Kafka was found to have lost records.", only((double) stats.losses())),
                gauge("lag_records", "Offsets that the group has yet to deliver.", each(lags, PartitionLag::records)),
                gauge(
                        "committed_offset",
                        "The offset up to which the group has delivered.",
                        each(lags, PartitionLag::committedOffset)),
                gauge("assigned_partitions", "Partitions that this source reads.", only(stats.partitions())),
                gauge(
                        "waiting",
                        "1 while calls to this dependency fail or are refused.",
                        Arrays.stream(Dependency.values())
                                .map(dependency -> new Point(
                                        Labels.of(
                                                "dependency", dependency.name().toLowerCase(Locale.ROOT)),
                                        stats.waitingFor().contains(dependency) ? 1 : 0))),
                gauge(
                        "stalled_seconds",
                        "Time since the source last got through a round of its work.",
                        only(Unit.nanosToSeconds(stats.sinceLastRound().toNanos()))));
    }

    private static Stream<Point> only(double value) {
        return Stream.of(new Point(Labels.EMPTY, value));
    }

    private static Stream<Point> each(List<PartitionLag> lags, ToLongFunction<PartitionLag> value) {
        return lags.stream()
                .map(lag -> new Point(
                        Labels.of("partition", Integer.toString(lag.partition())), (double) value.applyAsLong(lag)));
    }

    private CounterSnapshot counter(String name, String help, Stream<Point> points) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + name).help(help);
        points.forEach(point -> counter.dataPoint(CounterDataPointSnapshot.builder()
                .labels(labelsOf(point))
                .value(point.value())
                .build()));
        return counter.build();
    }

    private GaugeSnapshot gauge(String name, String help, Stream<Point> points) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + name).help(help);
        points.forEach(point -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(labelsOf(point))
                .value(point.value())
                .build()));
        return gauge.build();
    }

    private Labels labelsOf(Point point) {
        return point.labels().merge(Labels.of("topic", topic, "consumer_group", group));
    }
}
