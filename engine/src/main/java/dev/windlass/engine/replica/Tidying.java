package dev.windlass.engine.replica;

import dev.windlass.engine.Kept;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.protocol.ClusterView;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Progress;
import org.jspecify.annotations.Nullable;

/** Skips an idle partition's housekeeping, which takes a task on a compute thread even if there is nothing to do. */
public final class Tidying {
    /**
     * Housekeeping still runs this often when nothing has changed, for what only time brings about, such as the end of
     * a backup's hold.
     */
    private static final long AT_REST_MILLIS = 10_000;

    private final NodeContext node;
    private final Upkeep upkeep;
    private final Timeout sinceLast;
    private @Nullable Circumstances tidiedIn;

    /**
     * Everything whose change can bring new housekeeping. {@code offers} counts the work given to {@link Upkeep}, so it
     * changes while some is under way or was put off.
     */
    private record Circumstances(long epoch, long published, int passes, Kept kept, long offers) {}

    public Tidying(NodeContext node, Upkeep upkeep) {
        this.node = node;
        this.upkeep = upkeep;
        this.sinceLast = new Timeout(node.fibers()::now);
    }

    public void runIfDue(Runnable tidy) {
        ClusterView view = node.view();
        Progress progress = view.progress();
        Circumstances now = new Circumstances(
                progress.epoch(), progress.published(), progress.passes(), view.kept(), upkeep.offers());
        boolean atRest = now.equals(tidiedIn)
                && !view.isLooping()
                && !progress.isRestoring()
                && !view.isDiskScarce()
                && CacheRoom.SPARE.keeps(node.platform().disk().space());
        if (!atRest || !sinceLast.isWithin(AT_REST_MILLIS)) {
            tidiedIn = null;
            tidy.run();
            tidiedIn = now;
            sinceLast.restart();
        }
    }
}
