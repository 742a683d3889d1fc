package dev.windlass.engine.replica;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.protocol.Copy;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Router;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica up with a partition that another node owns: in memory while there is room, and otherwise on the disk. The
 * owner never waits for it.
 */
final class Standby {
    private static final Logger LOG = LoggerFactory.getLogger(Standby.class);
    private static final long POLL_MILLIS = 1_000;

    /** Shares of the node's pages. The rest is for its own partitions to grow, and for those that it may be given. */
    private static final double FULL_TO_LOAD = 0.65;

    private static final double FULL_TO_UNLOAD = 0.75;

    private final NodeContext node;
    private final int partition;
    private final Replica replica;
    private final Permits heavyWork;
    private final PagePool pages;
    private final Scope scope;
    private final Signal directed;
    private boolean takingOver;
    private boolean caughtUp;

    /** {@code heavyWork} is held while loading state or writing an image. */
    Standby(NodeContext node, int partition, Replica replica, Permits heavyWork) {
        this.node = node;
        this.partition = partition;
        this.replica = replica;
        this.heavyWork = heavyWork;
        this.pages = node.platform().pages();
        this.scope = node.fibers().newScope();
        this.directed = new Signal(node.fibers());
        scope.spawn(this::run);
    }

    /** A standby that is about to take over is in memory, whatever room there is. */
    void setTakingOver(boolean soon) {
        takingOver = soon;
        directed.raise();
    }

    Copy.Warmth warmth() {
        if (!caughtUp) {
            return Copy.Warmth.CATCHING_UP;
        }
        return replica.memory().isPresent() ? Copy.Warmth.IN_MEMORY : Copy.Warmth.ON_DISK;
    }

    /** Leaves the replica as it is. */
    void stop() {
        scope.cancel();
    }

    private void run() {
        while (true) {
            boolean wasTakingOver = takingOver;
            try {
                int owner = node.view().plan().owners()[partition];
                Follow.End end = node.rpc().call(owner, new Follow(partition), Router.RESEND_MILLIS, () -> true);
                replica.use(() -> follow(new JournalView(node.storage(), end.journal()), end.published()));
            } catch (EngineException e) {
                LOG.debug("The standby of partition {} will try again: {}", partition, e.getMessage());
            }
            directed.await(() -> takingOver != wasTakingOver, POLL_MILLIS);
        }
    }

    private void follow(JournalView journal, long published) {
        if (replica.memory().isPresent()) {
            replica.followInMemory(journal, published);
            caughtUp = true;
        } else if (!takingOver) {
            caughtUp = replica.followOnDisk(journal);
        }
        boolean wantsImage = replica.wantsImage(journal, published);
        if (wantsImage || belongsInMemory(journal) != replica.memory().isPresent()) {
            heavyWork.hold(() -> rearrange(journal, published, wantsImage));
        }
    }

    private void rearrange(JournalView journal, long published, boolean wantsImage) {
        if (replica.memory().isEmpty() && (wantsImage || belongsInMemory(journal))) {
            caughtUp = false;
            replica.followInMemory(journal, published);
            caughtUp = true;
        }
        if (wantsImage) {
            replica.writeImage();
        }
        if (!belongsInMemory(journal)) {
            replica.unloadAndWait();
        }
    }

    private boolean belongsInMemory(JournalView journal) {
        if (takingOver) {
            return true;
        }
        boolean loaded = replica.memory().isPresent();
        if (loaded && !replica.isOnDisk(journal)) {
            return pages.usedBytes() <= pages.capacityBytes();
        }
        long wanted = pages.usedBytes() + (loaded ? 0 : replica.memoryBytes());
        return node.tuning().standbys() == Tuning.Standbys.IN_MEMORY
                && wanted <= pages.capacityBytes() * (loaded ? FULL_TO_UNLOAD : FULL_TO_LOAD);
    }
}
