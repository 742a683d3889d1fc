package dev.windlass.cluster.ledgers;

import io.netty.channel.ChannelPipeline;
import java.util.Optional;
import org.apache.bookkeeper.proto.PerChannelBookieClient;
import org.apache.bookkeeper.util.collections.SynchronizedHashMultiMap;
import org.apache.commons.lang3.reflect.FieldUtils;

/**
 * Replaces the map in which BookKeeper's client keeps a request while another for the same entry is under way.
 *
 * <p>When a connection closes, the client fails these for as long as it finds any. The map of BookKeeper 4.18 looks
 * only into its first bucket, and keeps those that have become empty. The other requests would then wait for an hour,
 * and hold up a seal or a repair.
 */
final class RepeatedRequests<K, V> extends SynchronizedHashMultiMap<K, V> {
    private static final String FIELD = "completionObjectsV2Conflicts";

    private RepeatedRequests() {}

    /** Installs this map in a connection's client. Call it before the connection is made, while no request is out. */
    static void trackIn(ChannelPipeline pipeline) {
        PerChannelBookieClient client = pipeline.get(PerChannelBookieClient.class);
        try {
            if (!(FieldUtils.readField(client, FIELD, /* forceAccess= */ true) instanceof RepeatedRequests)) {
                FieldUtils.writeField(client, FIELD, new RepeatedRequests<>(), /* forceAccess= */ true);
            }
        } catch (IllegalAccessException e) {
            throw new LinkageError("BookKeeper's client has changed", e);
        }
    }

    @Override
    public synchronized Optional<K> getAnyKey() {
        // This removes no request, but drops the empty buckets.
        removeIf((_, _) -> false);
        return super.getAnyKey();
    }
}
