package dev.windlass.cluster;

import java.net.ProtocolException;
import java.util.UUID;

/** The node at the other end of a connection has another {@link ClusterIdentity}. */
public final class OtherClusterException extends ProtocolException {
    private final UUID cluster;

    OtherClusterException(int node, UUID cluster, UUID own) {
        super("node %d's data directory belongs to cluster %s, and this node's to cluster %s"
                .formatted(node, cluster, own));
        this.cluster = cluster;
    }

    public UUID cluster() {
        return cluster;
    }
}
