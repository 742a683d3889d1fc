package dev.windlass.engine.read;

import dev.windlass.api.Rows;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.wire.Request;
import java.util.List;

/**
 * Puts a query to some partitions of one node.
 *
 * @param epoch one in which, or before which, the window was published
 * @param bulk whether it is for an export, which waits its turn and is never refused
 */
public record Ask(long epoch, long window, String query, List<PartitionRows> requests, boolean bulk)
        implements Request<Ask.Answers> {
    /** The answer to each request, in order. */
    public record Answers(List<Rows> rows) {}

    @Override
    public Network.Lane lane() {
        return Network.Lane.BULK;
    }
}
