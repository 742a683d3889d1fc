package dev.windlass.server.endpoints;

import dev.windlass.server.http.Access;
import dev.windlass.server.http.CallHead;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Route;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** Keeps a client that waits out an outage from going on in a new cluster that has taken the address, as for a restore or a drill. */
record SameCluster(Backend backend) {
    static final String HEADER = "Windlass-Cluster";

    /** Returns the cluster's id, unless this node has yet to learn it. */
    Optional<String> id() {
        return backend.node().identity().get().map(UUID::toString);
    }

    /** Returns a route that refuses a call which names another cluster, and names this one in its replies. */
    Route guarding(Route route) {
        Route naming =
                route.withReplyHeaders(() -> id().map(id -> Map.of(HEADER, id)).orElse(Map.of()));
        if (route.access() == Access.PUBLIC) {
            return naming;
        }
        return naming.answeredBy((call, reply) -> {
                    require(call);
                    route.endpoint().answer(call, reply);
                })
                .beforeQuick(this::require);
    }

    private void require(CallHead call) {
        call.header(HEADER, id -> id).ifPresent(meant -> {
            String id = id().orElseThrow(() -> new Problem(503, "This node does not know its cluster yet"));
            if (!id.equals(meant)) {
                throw new Problem(412, "This is cluster " + id + ", and the header " + HEADER + " names another");
            }
        });
    }
}
