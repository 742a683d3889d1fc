package dev.windlass.engine.host;

import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Disk;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.platform.Scheduler;
import dev.windlass.engine.platform.Scratch;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * One node's view of the world.
 *
 * @param cluster drawn at random when the cluster was created. One that is restored from a backup has its own.
 * @param release names the program that the node runs, for operators
 */
public record Platform(
        UUID cluster,
        String release,
        Scheduler scheduler,
        Network network,
        Ledgers ledgers,
        Metadata metadata,
        Scratch scratch,
        PagePool pages,
        MemoryAccount memory,
        Disk disk,
        Supplier<Lineup> lineup) {}
