package dev.windlass.bench.load;

import dev.windlass.bench.http.Batch;
import dev.windlass.bench.http.BatchConnection;
import dev.windlass.bench.http.ClusterClient;
import dev.windlass.client.Login;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Many senders, each with a connection of its own to one node, and one batch under way at a time. */
public final class Producers implements AutoCloseable {
    private final ClusterClient cluster;
    private final Login login;
    private final List<Producer> all;
    private final long nanosApart;
    private final Latencies acknowledgements = new Latencies();
    private final LongAdder repeated = new LongAdder();

    /** With a {@code rate} of 0 they send at full speed. Otherwise a batch is timed from when it was due. */
    public Producers(ClusterClient cluster, List<URI> nodes, Login login, int count, int rate) {
        this.cluster = cluster;
        this.login = login;
        this.all = IntStream.range(0, count)
                .mapToObj(number -> new Producer(nodes.get(number % nodes.size())))
                .toList();
        this.nanosApart = rate == 0 ? 0 : Duration.ofSeconds(1).toNanos() / rate;
    }

    public void send(int count, IntFunction<Batch> batches) throws InterruptedException {
        AtomicInteger next = new AtomicInteger();
        long startNanos = System.nanoTime();
        try (Tasks tasks = new Tasks(all.size(), Thread.ofVirtual())) {
            for (Producer producer : all) {
                tasks.start(() -> {
                    for (int number = next.getAndIncrement(); number < count; number = next.getAndIncrement()) {
                        Batch batch = batches.apply(number);
                        long dueNanos = nanosApart == 0 ? System.nanoTime() : startNanos + number * nanosApart;
                        Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
                        producer.send(batch);
                        acknowledgements.recordSince(dueNanos);
                    }
                });
            }
            tasks.awaitAll();
        }
    }

    /** Describes the batches since the previous lap. */
    public String lap() {
        return String.format(
                Locale.ROOT,
                "acknowledgement: %s; %,d had to be repeated",
                acknowledgements.lap(),
                repeated.sumThenReset());
    }

    @Override
    public void close() {
        all.forEach(Producer::disconnect);
    }

    private final class Producer {
        private final URI node;
        private @Nullable BatchConnection connection;

        Producer(URI node) {
            this.node = node;
        }

        /** The full client takes over at any trouble. It retries, and reports a rejection. */
        void send(Batch batch) throws InterruptedException {
            try {
                if (connection == null) {
                    connection = new BatchConnection(node, login);
                }
                connection.send(batch);
            } catch (IOException _) {
                disconnect();
                repeated.increment();
                var _ = cluster.send(batch, null);
            }
        }

        void disconnect() {
            try (var _ = connection) {
                connection = null;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
