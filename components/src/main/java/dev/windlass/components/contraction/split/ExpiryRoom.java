package dev.windlass.components.contraction.split;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.Headroom;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.NodeTable;

/**
 * Reserves memory and disk in a cluster whose links expire. Without that, links could fill the cluster so far that no expiry can
 * take effect, and nothing would ever be freed.
 *
 * <p>A {@link Rebuild} can apply any removal, so the room for one is reserved, as far as the second forest has yet to grow. Heights
 * and moved accounts only make removals quicker, and get {@linkplain Headroom#unreservedBytes what is beyond that}.
 */
public final class ExpiryRoom {
    /**
     * Further bytes for what an expiry needs before its rebuild begins: the bit masks of expired accounts, and tables'
     * unfilled pages.
     */
    private static final int SLACK_BYTES_PER_ACCOUNT = 6;

    private ExpiryRoom() {}

    public static void declareIn(Dataflow flow) {
        flow.declare(Finish.RESERVED_MEMORY, Finish.RESERVED_DISK, Finish.FREES_MEMORY_FROM);
    }

    public static void reserve(Finish finish, long window) {
        NodeTable second = ForestPhase.nodes(ForestPhase.building(finish));
        finish.publish(
                Finish.RESERVED_MEMORY,
                (long) second.missingRows() * (Rebuild.MEMORY_PER_ACCOUNT + SLACK_BYTES_PER_ACCOUNT));
        finish.publish(Finish.RESERVED_DISK, Rebuild.diskToBuild(ForestPhase.live(finish, window)));
    }
}
