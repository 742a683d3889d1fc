package dev.windlass.cluster.resize;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.Successions;
import dev.windlass.cluster.ledgers.NodeRegister;
import dev.windlass.cluster.metadata.PeerCalls;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores a new list of nodes, and tells the nodes at once. One that misses this learns it a little later. */
record ListWriter(NodeConfig config, NodeRegister register) {
    private static final Logger LOG = LoggerFactory.getLogger(ListWriter.class);

    /** Stores {@code next} in place of {@code before}, and tells whether that is known to have succeeded. */
    boolean write(NodeList before, NodeList next) throws IOException, InterruptedException {
        NodeList after = config.tls().isPresent()
                ? new Successions(config.tls().get(), config.identity().get().orElseThrow()).sign(before, next)
                : next;
        if (!register.replace(before, after)) {
            return false;
        }
        config.known().adoptConfirmed(after);
        try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, after.size()).forEach(node -> {
                callers.execute(() -> tell(node, after.addressOf(node)));
                if (!before.addressOf(node).equals(after.addressOf(node))) {
                    callers.execute(() -> tell(node, before.addressOf(node)));
                }
            });
        }
        return true;
    }

    void tell(int node, NodeAddress address) {
        try {
            if (!address.equals(NodeAddress.NONE)) {
                PeerCalls.exchangeLists(config, node, address);
            }
        } catch (IOException e) {
            LOG.debug("Node {} could not be told of the list of nodes", node, e);
        }
    }
}
