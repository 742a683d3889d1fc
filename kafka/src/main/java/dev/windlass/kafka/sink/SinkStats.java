package dev.windlass.kafka.sink;

import dev.windlass.kafka.SourceStats.Dependency;
import java.time.Duration;
import java.util.Set;

/**
 * What a {@link KafkaSink} has done since it started, and how it is doing.
 *
 * @param changes how many changes it has written in committed transactions
 * @param lag the time since it was last within one window of the cluster
 */
public record SinkStats(long changes, Duration lag, Set<Dependency> waitingFor) {}
