package dev.windlass.cluster.metadata;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.engine.platform.Metadata;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.slf4j.LoggerFactory;

/** Records in the {@link Lineage} that this voter has started, and then regularly that it is still running. */
public final class LineageKeeper implements AutoCloseable {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
    private static final Duration BEAT_INTERVAL = Duration.ofSeconds(10);

    private final Thread thread = Thread.ofPlatform().name("lineage").daemon().unstarted(this::keep);
    private final Semaphore votersChanged = new Semaphore(0);
    private final NodeConfig config;
    private final Metadata metadata;

    private LineageKeeper(NodeConfig config, Metadata metadata) {
        this.config = config;
        this.metadata = metadata;
    }

    /** Starts the keeper, which does nothing on a node that does not vote. */
    public static LineageKeeper start(NodeConfig config, Metadata metadata) {
        LineageKeeper keeper = new LineageKeeper(config, metadata);
        if (config.isVoter()) {
            config.known().onChange((before, after) -> {
                if (after.voterChanges() != before.voterChanges()) {
                    keeper.votersChanged.release();
                }
            });
            keeper.thread.start();
        }
        return keeper;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void keep() {
        try {
            long name = new SecureRandom().nextLong();
            change(lineage -> lineage.withLink(name));
            while (true) {
                int electorate = electorate();
                change(lineage -> lineage.links().isEmpty() ? lineage.withLink(name) : lineage.withBeat(electorate));
                var _ = votersChanged.tryAcquire(BEAT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            }
        } catch (InterruptedException _) {
            // The node is stopping.
        }
    }

    private int electorate() {
        return config.known().list().voterChanges();
    }

    private void change(UnaryOperator<Lineage> change) throws InterruptedException {
        while (true) {
            try {
                Optional<Metadata.Versioned> stored = metadata.read(Lineage.KEY).get();
                Lineage next = change.apply(Lineage.of(stored.map(Metadata.Versioned::value)));
                int version = stored.map(Metadata.Versioned::version).orElse(Metadata.ABSENT);
                if (metadata.compareAndSet(Lineage.KEY, version, Lineage.FORMAT.encode(next))
                        .get()) {
                    return;
                }
            } catch (ExecutionException e) {
                LoggerFactory.getLogger(LineageKeeper.class).debug("The lineage could not be changed yet", e);
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }
}
