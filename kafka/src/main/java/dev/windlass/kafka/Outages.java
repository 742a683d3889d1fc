package dev.windlass.kafka;

import dev.windlass.kafka.SourceStats.Dependency;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;

/**
 * Logs each cause of an outage once, however often the source or sink tries again, and one line when the outage is
 * over.
 */
public final class Outages {
    /** Failures with shorter breaks between them are one outage. */
    static final Duration CALM = Duration.ofSeconds(10);

    private static final int MAX_CAUSES = 10;

    private static final class Outage {
        final Set<String> causes = new HashSet<>();
        final long startNanos;

        /** When the failures stopped, or empty while they go on. */
        OptionalLong calmSinceNanos = OptionalLong.empty();

        Outage(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    private final Logger log;
    private final Map<Dependency, Outage> current = new ConcurrentHashMap<>();

    public Outages(Logger log) {
        this.log = log;
    }

    /** Notes that something is failing now. Causes that differ only in their numbers are the same. */
    public void note(Dependency dependency, String cause, long nowNanos) {
        Outage outage = current.computeIfAbsent(dependency, _ -> new Outage(nowNanos));
        outage.calmSinceNanos = OptionalLong.empty();
        if (outage.causes.size() < MAX_CAUSES && outage.causes.add(LogText.withoutNumbers(cause))) {
            log.warn("Waiting for {}: {}", nameOf(dependency), cause);
        }
    }

    /**
     * Ends the outages for which no failure has been noted for a while. Call it only after all the work that they
     * held up has been tried again.
     */
    public void endCalmOnes(long nowNanos) {
        current.forEach((dependency, outage) -> {
            long calmSince = outage.calmSinceNanos.orElse(nowNanos);
            outage.calmSinceNanos = OptionalLong.of(calmSince);
            if (nowNanos - calmSince >= CALM.toNanos()) {
                current.remove(dependency);
                long seconds = Duration.ofNanos(calmSince - outage.startNanos).toSeconds();
                log.info("No longer waiting for {}, {} s after the first warning", nameOf(dependency), seconds);
            }
        });
    }

    /** Returns the services that are failing now. Any thread may call this. */
    public Set<Dependency> waitingFor() {
        return Set.copyOf(current.keySet());
    }

    private static String nameOf(Dependency dependency) {
        return switch (dependency) {
            case CLUSTER -> "the cluster";
            case KAFKA -> "Kafka";
        };
    }
}
