package dev.windlass.server.endpoints;

import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import java.util.Optional;
import java.util.UUID;

/** Keeps a sender that waits out an outage from writing to a new cluster that has taken the address, as for a restore. */
final class SameCluster {
    private static final String HEADER = "Windlass-Cluster";

    private SameCluster() {}

    /** Returns the cluster's id, unless this node has yet to learn it. */
    static Optional<String> idOf(Backend backend) {
        return backend.node().identity().get().map(UUID::toString);
    }

    /** Refuses a call that names another cluster. */
    static void require(Call call, Backend backend) {
        call.header(HEADER, id -> id).ifPresent(meant -> {
            String id = idOf(backend).orElseThrow(() -> new Problem(503, "This node does not know its cluster yet"));
            if (!id.equals(meant)) {
                throw new Problem(412, "This is cluster " + id + ", and the header " + HEADER + " names another");
            }
        });
    }
}
