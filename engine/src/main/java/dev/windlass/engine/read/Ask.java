package dev.windlass.engine.read;

import dev.windlass.api.Rows;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.wire.Request;
import dev.windlass.engine.wire.Rpc;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Puts a query to some partitions of one node.
 *
 * @param epoch one in which, or before which, the window was published
 * @param bulk whether it is for an export, which waits in line and is never refused
 * @param rank the same in all of a read's requests. A node that cannot answer all takes the lowest first.
 */
public record Ask(long epoch, long window, String query, List<PartitionRows> requests, boolean bulk, long rank)
        implements Request<Ask.Answers> {
    /** The answers of the partitions whose window the node has. It waits for none of the others. */
    public record Answers(List<PartitionRows> found) {
        List<Rows> rows() {
            return found.stream().map(PartitionRows::rows).toList();
        }
    }

    /** Scrambles a read's number, so that no node's reads are favoured, and a client that tries again has a new chance. */
    static long rankOf(int node, long read) {
        return new SplittableRandom(((long) node << Integer.SIZE) + read).nextLong();
    }

    Ask of(List<PartitionRows> share) {
        return new Ask(epoch, window, query, share, bulk, rank);
    }

    /**
     * The request does not time out while its node is at work on it, since it would have to begin again, and take as
     * long.
     */
    @Override
    public boolean outlastsTimeOut() {
        return true;
    }

    /** The caller suspects a silent node early, since another may have the same partitions. */
    @Override
    public long doubtAfterMillis() {
        return Rpc.LATE_MILLIS;
    }

    @Override
    public Network.Lane lane() {
        return Network.Lane.BULK;
    }
}
