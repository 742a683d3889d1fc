package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.api.unstable.CoveringInput;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.wire.Request;
import java.util.List;

/**
 * Asks the owner of some partitions for the latest time of any accepted record that some rows {@linkplain CoveringInput cover}. Unlike
 * {@link FindInput}, it also looks into windows that have closed.
 *
 * @param epoch of a plan that gives it those partitions
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
public record FindLatest(long epoch, int[] partitions, Rows covering, long fromWindow)
        implements Request<FindLatest.Found> {
    /** The time is just before {@code fromWindow} if no record is covered. */
    public record Found(long time) {}

    @Override
    public Network.Lane lane() {
        return Network.Lane.BULK;
    }

    @Override
    public boolean outlastsTimeOut() {
        return true;
    }

    public Found answer(NodeContext node, List<InputLog> logs) {
        CoveringInput.Cover cover = CoverScan.coverOf(covering, node);
        long[] latest = {node.settings().startOf(fromWindow) - 1};
        for (InputLog log : logs) {
            var _ = log.windows();
            log.readJournalAfter(
                    fromWindow - 1, batches -> latest[0] = CoverScan.latestTimeIn(batches, cover, latest[0], node));
        }
        return new Found(latest[0]);
    }
}
