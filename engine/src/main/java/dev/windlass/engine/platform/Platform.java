package dev.windlass.engine.platform;

import java.util.function.Supplier;

/** One node's view of the world. */
public record Platform(
        Scheduler scheduler,
        Network network,
        Ledgers ledgers,
        Metadata metadata,
        Scratch scratch,
        Supplier<Lineup> lineup) {}
