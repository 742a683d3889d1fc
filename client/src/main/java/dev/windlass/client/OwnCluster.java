package dev.windlass.client;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that a client keeps to, by whichever protocol: the one that answers first, unless it is told of another. Links that one
 * cluster has acknowledged are in no other, so a client must not mix two. Any thread may use this.
 */
final class OwnCluster {
    static final int OTHER_CLUSTER = 412;

    private final AtomicReference<@Nullable String> id = new AtomicReference<>();

    Optional<String> id() {
        return Optional.ofNullable(id.get());
    }

    void stayWith(String given) {
        id.set(given);
    }

    /** Notes an answer of a cluster, and tells whether that is the client's own. */
    boolean admits(String answering) {
        String own = id.get();
        return answering.equals(
                own != null ? own : Objects.requireNonNullElse(id.compareAndExchange(null, answering), answering));
    }

    static WindlassException refusalOf(Object node, String detail) {
        return new WindlassException(
                OTHER_CLUSTER,
                node
                        + " is in another cluster than the one that this client began with. After a restore, start anew, and"
                        + " send again what came after the backup. " + detail,
                null);
    }
}
