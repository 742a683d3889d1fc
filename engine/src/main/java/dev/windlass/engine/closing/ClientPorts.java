package dev.windlass.engine.closing;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.platform.Network.PortState;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.wire.Rpc;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Tries the client ports of nodes that seem to be gone, since only a refusal there proves that a node holds no requests. Every
 * voter does so from the moment of a crash, so the next coordinator knows of it too.
 */
public final class ClientPorts {
    /**
     * The state in which a port has been since a monotonic time. {@code isFirst} tells that it was never seen in
     * another.
     */
    record Finding(PortState state, long since, boolean isFirst) {
        Finding followedBy(Finding next) {
            return state == next.state ? this : new Finding(next.state, next.since, /* isFirst= */ false);
        }

        boolean hasAlwaysAccepted() {
            return isFirst && state == PortState.ACCEPTS;
        }
    }

    private final Fibers fibers;
    private final Network network;
    private final Map<Integer, Long> watchedUntil = new HashMap<>();
    private final Map<Integer, Finding> findings = new HashMap<>();

    public ClientPorts(Fibers fibers, Network network) {
        this.fibers = fibers;
        this.network = network;
    }

    /** Keeps trying a node's port for some seconds more. */
    public void watch(int node) {
        if (watchedUntil.put(node, fibers.now() + TimeLimits.RECENTLY_LEFT_MILLIS) == null) {
            fibers.spawn(() -> keepTrying(node));
        }
    }

    Optional<Finding> of(int node) {
        return Optional.ofNullable(findings.get(node));
    }

    private void keepTrying(int node) {
        while (fibers.now() < watchedUntil.getOrDefault(node, 0L)) {
            PortState state = fibers.await(network.tryClientPort(node));
            findings.merge(node, new Finding(state, fibers.now(), /* isFirst= */ true), Finding::followedBy);
            fibers.sleep(Rpc.PING_MILLIS);
        }
        watchedUntil.remove(node);
        findings.remove(node);
    }
}
