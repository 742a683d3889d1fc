package dev.windlass.kafka.source.closing;

import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.brokers.SourceTopic;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the group's writer from lapsing while no broker at all answers, from the start of a source on. The {@link Closer}'s looks renew
 * it otherwise, but they then hang, fail or have not begun. It has a thread of its own until it is closed.
 */
public final class WriterKeeper implements AutoCloseable {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    private final LeftWriter left;
    private final Thread thread = Thread.ofVirtual().name("writer-keeper").unstarted(this::keep);
    private volatile @Nullable SourceTopic topics;
    private volatile @Nullable Closer closer;
    private volatile boolean isClosed;

    public WriterKeeper(SourceSettings settings, WindlassClient client) {
        left = new LeftWriter(settings, client);
    }

    public void start() {
        thread.start();
    }

    /** Gives it the source's new connection to Kafka, or null if no broker's name resolves. */
    public void noteConnection(@Nullable SourceTopic next) {
        closer = null;
        topics = next;
    }

    public void noteCloser(Closer next) {
        closer = next;
    }

    @Override
    public void close() {
        isClosed = true;
        thread.interrupt();
    }

    private void keep() {
        try {
            while (!isClosed) {
                Thread.sleep(CHECK_INTERVAL);
                renewIfNeeded();
            }
        } catch (InterruptedException _) {
            // The source has ended.
        }
    }

    private void renewIfNeeded() throws InterruptedException {
        Closer running = closer;
        try {
            if (running == null || !running.writer().hasRegistered()) {
                if (isKafkaDown()) {
                    left.renew();
                }
            } else if (running.writer().isOverdue() && isKafkaDown()) {
                running.writer().renew(running.cluster());
                running.storedOutage().begin();
            }
        } catch (WindlassException _) {
            // The source calls the cluster too, and reports its failures.
        }
    }

    private boolean isKafkaDown() throws InterruptedException {
        SourceTopic connection = topics;
        return connection == null || !connection.hasAnsweringBroker();
    }
}
