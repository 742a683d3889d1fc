package dev.windlass.checker.history;

import dev.windlass.checker.traffic.Traffic;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** The settings that a history cannot be read without. */
public record Run(Traffic traffic, Clock clock, List<URI> urls, Set<ReadKind> reads, BindingRules binding) {
    /** A history in an earlier format has no binding rules, which means that all links bind. */
    public Run {
        binding = Objects.requireNonNullElse(binding, BindingRules.NONE);
    }

    public Run(Traffic traffic, Clock clock, List<URI> urls, Set<ReadKind> reads) {
        this(traffic, clock, urls, reads, BindingRules.NONE);
    }

    public enum Clock {
        WALL,
        MANUAL,
        /** The manual clock, moved by live Kafka sources that bring all the links. To a client it acts as the wall clock. */
        KAFKA,
        /** The wall clock, with all the links brought by Kafka sources, which hold the windows open. */
        KAFKA_WALL;

        public boolean usesKafka() {
            return this == KAFKA || this == KAFKA_WALL;
        }

        /** Returns the value of the cluster's own option. */
        public String ofCluster() {
            return this == WALL || this == KAFKA_WALL ? "wall" : "manual";
        }
    }
}
