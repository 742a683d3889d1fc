package dev.windlass.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.bench.check.Audit;
import dev.windlass.bench.desk.Windlass;
import dev.windlass.bench.http.RequestFailure;
import dev.windlass.bench.load.Batches;
import dev.windlass.bench.load.Encoding;
import dev.windlass.bench.load.Plan;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Fills a topic, and times one source from the start of its process until it has committed the last offset. */
public final class KafkaBenchmark {
    private static final int LINKS_PER_TURN = 1_000;
    static final long POLL_MS = 50;

    private final Run run;
    private final String brokers;
    private final int partitions;
    private final String topic = "windlass-bench-" + UUID.randomUUID();
    private final String changes = topic + "-changes";

    public KafkaBenchmark(Run run, String brokers, int partitions) {
        this.run = run;
        this.brokers = brokers;
        this.partitions = partitions;
    }

    public void measure(boolean timesSink) throws IOException, InterruptedException {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers))) {
            admin.createTopics(List.of(
                            new NewTopic(topic, partitions, (short) 1), new NewTopic(changes, partitions, (short) 1)))
                    .all()
                    .get();
            try {
                String figure = timeSource(admin, fill());
                run.cluster()
                        .moveWatermark(run.plan().endMs(run.plan().measured().getLast()));
                run.cluster().awaitWindow(run.plan().measured().getLast().number());
                run.out().println(run.check(new Audit(run.plan())));
                run.out().println(figure);
                if (timesSink) {
                    run.out().println(new SinkBenchmark(run, admin, brokers, changes, partitions).measure());
                }
            } finally {
                var _ = admin.deleteTopics(List.of(topic, topic + "-rejected", changes));
            }
        } catch (ExecutionException e) {
            throw new IOException("Kafka at " + brokers + " failed: " + e.getMessage(), e);
        }
    }

    private long fill() {
        Batches batches = new Batches(run.plan(), Encoding.NDJSON, LINKS_PER_TURN);
        Map<String, Object> config = Map.of("bootstrap.servers", brokers, "batch.size", 256 << 10);
        long links = 0;
        try (var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
            for (Plan.Window window : run.plan().measured()) {
                for (int turn = 0; turn < batches.count(window); turn++) {
                    int partition = turn % 2 == 0 || partitions == 1 ? 0 : 1 + turn / 2 % (partitions - 1);
                    for (String link : new String(batches.make(window, turn).body(), UTF_8)
                            .lines()
                            .toList()) {
                        var _ = producer.send(new ProducerRecord<>(topic, partition, null, link));
                    }
                }
                links += window.traffic().links();
            }
        }
        return links;
    }

    private String timeSource(Admin admin, long links) throws IOException, InterruptedException, ExecutionException {
        Windlass command = new Windlass(
                "kafka",
                topic,
                "--group=" + topic,
                "--brokers=" + brokers,
                "--url=" + run.target().urls().getFirst());

        long startNanos = System.nanoTime();
        Process source = command.start(Redirect.INHERIT);
        try {
            long early = awaitCommitted(admin, source, links / 4);
            long warmNanos = System.nanoTime();
            var _ = awaitCommitted(admin, source, links);
            double seconds = Run.secondsSince(startNanos);
            return String.format(
                    Locale.ROOT,
                    "%,d links committed in %.1f s (%,.0f a second, and %,.0f after the first quarter), for %d s of the source's CPU; %s",
                    links,
                    seconds,
                    links / seconds,
                    (links - early) / Run.secondsSince(warmNanos),
                    source.info().totalCpuDuration().orElseThrow().toSeconds(),
                    Machine.load());
        } finally {
            source.destroy();
            source.waitFor();
        }
    }

    /** Returns how many links are committed by then. */
    private long awaitCommitted(Admin admin, Process source, long links)
            throws InterruptedException, ExecutionException {
        long committed = committed(admin);
        for (; committed < links; committed = committed(admin)) {
            if (!source.isAlive()) {
                throw new RequestFailure("windlass kafka has ended");
            }
            Thread.sleep(POLL_MS);
        }
        return committed;
    }

    private long committed(Admin admin) throws InterruptedException, ExecutionException {
        return admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata().get().values().stream()
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }
}
