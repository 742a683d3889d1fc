package dev.windlass.cluster;

import java.io.IOException;
import java.util.Optional;
import java.util.UUID;

/**
 * Which cluster this node belongs to. Addresses cannot say, since a later cluster may have the same ones.
 *
 * <p>The identity is drawn once, and committed to the metadata. A node with an empty disk belongs to no cluster until it first
 * takes something from one. From then on it never changes sides, and has no dealings with the nodes of another.
 */
public final class ClusterIdentity {
    private volatile Optional<UUID> cluster = Optional.empty();
    private Store store = _ -> {};

    /** Makes an identity outlast this process. */
    @FunctionalInterface
    public interface Store {
        void save(UUID cluster) throws IOException;
    }

    ClusterIdentity() {}

    public Optional<UUID> get() {
        return cluster;
    }

    /** Tells whether this node and the other side both have an identity, and these differ. */
    public boolean conflictsWith(Optional<UUID> other) {
        Optional<UUID> own = cluster;
        return own.isPresent() && other.isPresent() && !own.equals(other);
    }

    /** Has the identity saved to {@code durable} from now on, before anything acts on it. */
    public synchronized void keepIn(Store durable) throws IOException {
        store = durable;
        if (cluster.isPresent()) {
            store.save(cluster.get());
        }
    }

    /**
     * Makes this a node of a cluster, unless it is one already.
     *
     * @param source what is known to be of that cluster, for the message
     * @throws IOException if this node belongs to another
     */
    public synchronized void bind(UUID committed, String source) throws IOException {
        if (cluster.isEmpty()) {
            store.save(committed);
            cluster = Optional.of(committed);
        } else if (!cluster.get().equals(committed)) {
            throw new IOException("%s belongs to cluster %s, but this node's data directory to cluster %s"
                    .formatted(source, committed, cluster.get()));
        }
    }
}
