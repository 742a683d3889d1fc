package dev.windlass.engine.protocol;

import dev.windlass.api.JobPlan;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Limit;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.host.Platform;
import dev.windlass.engine.log.Storage;
import dev.windlass.engine.loop.Catalog;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.wire.Rpc;

/** What all parts of one node share. */
public record NodeContext(
        int id,
        EngineSettings settings,
        Tuning tuning,
        Catalog catalog,
        Platform platform,
        Fibers fibers,
        Rpc rpc,
        ClusterView view,
        Router router) {
    /**
     * One read from a journal may take 1/256 of the heap. All of a node's partitions and standbys may read at once, and
     * each holds several reads, packed and unpacked.
     */
    private static final int HEAP_PER_READ_BYTE = 256;

    private static final long MIN_READ_BYTES = 256 << 10;

    public static NodeContext create(int id, EngineSettings settings, Tuning tuning, JobPlan job, Platform platform) {
        Fibers fibers = new Fibers(platform.scheduler(), platform.lineup().get().count());
        Rpc rpc = new Rpc(
                id,
                fibers,
                platform.network(),
                platform.scheduler().random().nextLong(),
                tuning.limit(Limit.LARGE_MESSAGE_BYTES));
        ClusterView view = new ClusterView(fibers, Shape.of(settings, job), settings);
        return new NodeContext(
                id, settings, tuning, Catalog.of(job), platform, fibers, rpc, view, new Router(fibers, rpc, view));
    }

    public Lineup lineup() {
        return platform.lineup().get();
    }

    public MemoryAccount memory() {
        return platform.memory();
    }

    public Storage storage() {
        return new Storage(
                fibers,
                platform.metadata(),
                platform.ledgers(),
                memory(),
                tuning,
                Math.min(
                        Math.max(settings.memoryBytes() / HEAP_PER_READ_BYTE, MIN_READ_BYTES),
                        tuning.limit(Limit.JOURNAL_READ_BYTES)));
    }
}
