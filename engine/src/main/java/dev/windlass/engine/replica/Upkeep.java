package dev.windlass.engine.replica;

import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.protocol.NodeContext;
import java.util.function.BooleanSupplier;

/**
 * Makes one node's heavy background work, such as writing an image or a checkpoint, run one piece at a time, and not at moments when
 * a window or a read would have to wait for the cores. A node with many cores may also run several merges of sets at once.
 */
public final class Upkeep {
    /** The longest that upkeep is put off for late windows. A cluster that is always behind still needs its upkeep. */
    private static final long MAX_POSTPONED_MILLIS = 60_000;

    /**
     * Upkeep may be put off for at least this long, even if windows are short. Ones that are late for longer are not
     * just getting over a failure.
     */
    private static final long LEAST_POSTPONED_MILLIS = 10_000;

    /**
     * A node runs one merge at a time for each this many cores. Merging is about an eighth of the work for a link, so one thread
     * would not keep up on a large node.
     */
    private static final int CORES_PER_MERGE = 8;

    private final NodeContext node;
    private final BooleanSupplier restoring;
    private final Permits oneAtATime;
    private final Permits merging;
    private final Timeout postponed;
    private long offers;

    /** {@code restoring} tells whether this node has yet to load some partition that it owns. */
    Upkeep(NodeContext node, BooleanSupplier restoring) {
        this.node = node;
        this.restoring = restoring;
        this.oneAtATime = new Permits(node.fibers(), 1);
        this.merging = mergesAtOnce(node) == 1 ? oneAtATime : new Permits(node.fibers(), mergesAtOnce(node));
        this.postponed = new Timeout(node.fibers()::now);
    }

    static int mergesAtOnce(NodeContext node) {
        return Math.max(1, node.platform().scheduler().cores() / CORES_PER_MERGE);
    }

    long offers() {
        return offers;
    }

    /** Runs {@code work} once no other upkeep is running. */
    public void run(Runnable work) {
        oneAtATime.hold(work);
    }

    /** Like {@link #run}, but skips the work if this is a bad moment for it. The caller offers it again later. */
    public void offer(Runnable work) {
        offer(oneAtATime, work, LEAST_POSTPONED_MILLIS);
    }

    /**
     * Like {@link #offer}, for merging runs, but it is put off for at most the length of one window. Without merges, late windows
     * would get ever slower.
     */
    public void offerMerge(Replica replica) {
        if (replica.isCrowded()) {
            merging.hold(replica::mergeForAWhile);
            offers++;
        } else {
            offer(merging, replica::mergeForAWhile, 0);
        }
    }

    /**
     * Like {@link #offer}, for loading a standby. With short windows it runs at once: they are late after a handover
     * just because of that, and reads have no second copy until the former owner has loaded its own again. It is still
     * put off while a node is down, since catching up comes first.
     */
    void offerLoad(Runnable work) {
        boolean givesWay = node.settings().window().toMillis() > LEAST_POSTPONED_MILLIS
                || restoring.getAsBoolean()
                || node.lineup().nodes().anyMatch(node.view()::isDown);
        if (givesWay) {
            offer(work);
        } else {
            offers++;
            run(work);
        }
    }

    private void offer(Permits permits, Runnable work, long leastMillis) {
        offers++;
        long forWindows = Math.clamp(node.settings().window().toMillis(), leastMillis, MAX_POSTPONED_MILLIS);
        permits.hold(() -> {
            boolean isRestoring = restoring.getAsBoolean();
            postponed.runWhile(isRestoring || node.view().isNearClose());
            if (!postponed.isWithin(isRestoring ? MAX_POSTPONED_MILLIS : forWindows)) {
                work.run();
            }
        });
    }
}
