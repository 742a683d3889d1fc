package dev.windlass.components.contraction.split;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.HeightParts;
import dev.windlass.components.contraction.store.NodeTable;
import dev.windlass.components.contraction.store.Nodes;

/**
 * Reserves memory and disk in a cluster whose links expire. Without that, links could fill the cluster so far that no expiry can
 * take effect, and nothing would ever be freed.
 *
 * <p>A {@link Rebuild} can apply any removal, so the room for one is reserved. Heights, and the extra nodes of moved accounts, would
 * use that room up first, so theirs is reserved too. Tables never shrink, so only the memory by which they have yet to grow is
 * reserved.
 */
public final class ExpiryRoom {
    private static final int BYTES_PER_HEIGHT = 8;

    /** The bytes of memory for an extra node's row, with its index. */
    private static final int BYTES_PER_EXTRA_ROW = 40;

    /**
     * Further bytes for what an expiry needs before its rebuild begins: the bit masks of expired accounts, and tables'
     * unfilled pages. They are counted for each row that the rebuild has yet to add, so they stay reserved after
     * heights and moved accounts have used up their own reserves.
     */
    private static final int SLACK_BYTES_PER_ACCOUNT = 6;

    private ExpiryRoom() {}

    public static void declareIn(Dataflow flow) {
        flow.declare(Finish.RESERVED_MEMORY, Finish.RESERVED_DISK);
    }

    public static void reserve(Finish finish, long window) {
        ForestPhase live = ForestPhase.live(finish, window);
        NodeTable second = ForestPhase.nodes(ForestPhase.building(finish));
        long slots = second.size();
        long heights = slots - live.table(HeightParts.ROWS).size();
        long extraRows = slots / Rebuild.ACCOUNTS_PER_EXTRA_NODE_IF_TIGHT
                - live.table(Nodes.EXTRA).size();
        finish.publish(
                Finish.RESERVED_MEMORY,
                (long) second.missingRows() * (Rebuild.MEMORY_PER_ACCOUNT + SLACK_BYTES_PER_ACCOUNT)
                        + Math.max(0, heights) * BYTES_PER_HEIGHT
                        + Math.max(0, extraRows) * BYTES_PER_EXTRA_ROW);
        finish.publish(Finish.RESERVED_DISK, slots * Rebuild.DISK_PER_ACCOUNT);
    }
}
