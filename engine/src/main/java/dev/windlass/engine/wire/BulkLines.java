package dev.windlass.engine.wire;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Network;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Tells whether the connection for large messages (the bulk lane) to a node is only slow or is lost, while that node
 * still answers in the control lane. Both ends send something in the bulk lane, and tell each other in the control lane
 * what has arrived. A connection on which any byte arrives is only slow.
 */
final class BulkLines {
    private static final long CHECK_MILLIS = 500;

    /** A connection whose bytes go unacknowledged for this long is replaced. */
    private static final long STALL_MILLIS = 3_000;

    /**
     * A connection counts as lost after so many failed checks. Checks are counted and not time, so that a pause of
     * either node does not make it look lost.
     */
    private static final int LOST_AFTER_CHECKS = 12;

    private final Rpc rpc;
    private final Fibers fibers;
    private final Network network;
    private final Set<Integer> watched = new HashSet<>();
    private final Set<Integer> lost = new ConcurrentSkipListSet<>();

    /** Asks a node to send something back in the bulk lane, and to say what it has lately received there. */
    record Check(int asker) implements Request<Quiet> {}

    record Quiet(long millis) {}

    BulkLines(Rpc rpc, Fibers fibers, Network network) {
        this.rpc = rpc;
        this.fibers = fibers;
        this.network = network;
    }

    CompletableFuture<Quiet> answer(Check check) {
        rpc.tell(check.asker(), new Transit.Chaser(null));
        return CompletableFuture.completedFuture(new Quiet(network.quietMillis(check.asker())));
    }

    /** Checks the bulk connections to and from a node, until both have carried something. */
    void watch(int self, int node) {
        if (watched.add(node)) {
            fibers.spawn(() -> {
                try {
                    for (int checks = 1; isStalled(self, node); checks++) {
                        if (checks == LOST_AFTER_CHECKS) {
                            lost.add(node);
                        }
                        fibers.sleep(CHECK_MILLIS);
                    }
                } finally {
                    lost.remove(node);
                    watched.remove(node);
                }
            });
        }
    }

    /** Returns the nodes whose bulk connection is lost. Any thread may call this. */
    Set<Integer> lost() {
        return lost;
    }

    /**
     * Tells whether the bulk connection with a node has carried nothing for long, in either direction. A node that does
     * not answer at all is left to the pings.
     */
    private boolean isStalled(int self, int node) {
        rpc.tell(node, new Transit.Chaser(null));
        try {
            Quiet there = rpc.call(node, new Check(self), STALL_MILLIS, () -> true);
            return Math.max(there.millis(), network.quietMillis(node)) >= STALL_MILLIS;
        } catch (EngineException _) {
            return false;
        }
    }
}
