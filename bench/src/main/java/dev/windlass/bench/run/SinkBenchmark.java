package dev.windlass.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import dev.windlass.bench.desk.Windlass;
import dev.windlass.bench.http.RequestFailure;
import dev.windlass.bench.load.Plan;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Times a sink from the start of its process until it has committed the published windows, and compares its topic with their merges. */
record SinkBenchmark(Run run, Admin admin, String brokers, String topic, int partitions) {
    String measure() throws IOException, InterruptedException, ExecutionException {
        String url = "--url=" + run.target().urls().getFirst();
        LongSummaryStatistics expected = new LongSummaryStatistics();
        for (Plan.Window window : run.plan().measured()) {
            expected.combine(recordsOf(window.number(), url));
        }
        long changes =
                expected.getCount() - (long) partitions * run.plan().measured().size();
        String from = "--from=" + run.plan().measured().getFirst().number();

        long startNanos = System.nanoTime();
        Process sink = new Windlass("kafka-sink", topic, "--brokers=" + brokers, from, url).start(Redirect.INHERIT);
        try {
            while (committedOffsets() < expected.getCount()) {
                if (!sink.isAlive()) {
                    throw new RequestFailure("windlass kafka-sink has ended");
                }
                Thread.sleep(KafkaBenchmark.POLL_MS);
            }
            double seconds = Run.secondsSince(startNanos);
            requireInTopic(expected);
            return String.format(
                    Locale.ROOT,
                    "%,d changes written in %.1f s (%,.0f a second), for %d s of the sink's CPU",
                    changes,
                    seconds,
                    changes / seconds,
                    sink.info().totalCpuDuration().orElseThrow().toSeconds());
        } finally {
            sink.destroy();
            sink.waitFor();
        }
    }

    /** Sums the checksums of the values that a window must have. No id of the traffic needs quotes or escapes. */
    private LongSummaryStatistics recordsOf(long window, String url) throws InterruptedException {
        LongSummaryStatistics sums = new Windlass("merges", "--window=" + window, url)
                .run(csv -> new BufferedReader(new InputStreamReader(csv, UTF_8))
                        .lines()
                        .skip(1)
                        .map(row -> row.split(",", -1))
                        .map(row -> "{\"type\":\"merge\",\"window\":" + window + ",\"old_label\":\"" + row[0]
                                + "\",\"label\":\"" + row[1] + "\",\"size\":" + row[2] + "}")
                        .mapToLong(value -> checksumOf(value.getBytes(UTF_8)))
                        .summaryStatistics())
                .output();
        byte[] end = ("{\"type\":\"end\",\"window\":" + window + "}").getBytes(UTF_8);
        IntStream.range(0, partitions).forEach(_ -> sums.accept(checksumOf(end)));
        return sums;
    }

    private void requireInTopic(LongSummaryStatistics expected) {
        Map<String, Object> config = Map.of(
                "bootstrap.servers",
                brokers,
                "isolation.level",
                "read_committed",
                "max.poll.records",
                100_000,
                "receive.buffer.bytes",
                -1);
        LongSummaryStatistics found = new LongSummaryStatistics();
        try (var reader = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            reader.assign(allPartitions());
            reader.seekToBeginning(allPartitions());
            var ends = reader.endOffsets(allPartitions()).entrySet();
            while (ends.stream().anyMatch(end -> reader.position(end.getKey()) < end.getValue())) {
                reader.poll(Duration.ofSeconds(1)).forEach(record -> found.accept(checksumOf(record.value())));
            }
        }
        if (found.getCount() != expected.getCount() || found.getSum() != expected.getSum()) {
            throw new RequestFailure("the sink's " + found.getCount() + " records are not the " + expected.getCount()
                    + " that the merges give");
        }
    }

    private long committedOffsets() throws InterruptedException, ExecutionException {
        var ends = allPartitions().stream().collect(toMap(partition -> partition, _ -> OffsetSpec.latest()));
        return admin
                .listOffsets(ends, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                .all()
                .get()
                .values()
                .stream()
                .mapToLong(ListOffsetsResultInfo::offset)
                .sum();
    }

    private List<TopicPartition> allPartitions() {
        return IntStream.range(0, partitions)
                .mapToObj(number -> new TopicPartition(topic, number))
                .toList();
    }

    private static long checksumOf(byte[] value) {
        CRC32 checksum = new CRC32();
        checksum.update(value);
        return checksum.getValue();
    }
}
