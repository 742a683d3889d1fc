package dev.windlass.engine.platform;

import dev.windlass.engine.page.PagePool;
import java.util.function.Supplier;

/** One node's view of the world. */
public record Platform(
        Scheduler scheduler,
        Network network,
        Ledgers ledgers,
        Metadata metadata,
        Scratch scratch,
        PagePool pages,
        Disk disk,
        Supplier<Lineup> lineup) {}
