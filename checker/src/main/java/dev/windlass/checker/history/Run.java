package dev.windlass.checker.history;

import dev.windlass.checker.traffic.Traffic;
import java.net.URI;
import java.util.List;
import java.util.Set;

/** The settings that a history cannot be read without. */
public record Run(Traffic traffic, Clock clock, List<URI> urls, Set<ReadKind> reads) {
    public enum Clock {
        WALL,
        MANUAL,
        /** The manual clock, moved by live Kafka sources that bring all the links. To a client it acts as the wall clock. */
        KAFKA
    }
}
