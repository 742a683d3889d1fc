package dev.windlass.simulation.platform;

import dev.windlass.engine.platform.Network;
import dev.windlass.simulation.world.NodeProcess;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** One process's end of the {@link Wires}. */
record SimNetwork(Site site, NodeProcess process) implements Network {
    @Override
    public void send(int node, Lane lane, byte[] frame) {
        if (node == process.node() || frame.length > MAX_FRAME_BYTES) {
            throw new AssertionError("Node " + process.node() + " sent " + frame.length + " bytes to node " + node);
        }
        if (site.meter().admits(lane == Lane.CONTROL ? Operation.CONTROL_FRAME : Operation.BULK_FRAME, process)) {
            site.wires().carry(process.node(), node, lane, frame.clone(), site.weather());
        }
    }

    @Override
    public void runAmongFrames(long delayNanos, Runnable task) {
        process.after(delayNanos / 1_000, task);
    }

    @Override
    public long quietMillis(int sender) {
        return site.topology().isBulkCut(sender, process.node()) ? Long.MAX_VALUE : 0;
    }

    @Override
    public int packetBytes(int node) {
        return site.topology().packetBytes();
    }

    @Override
    public void listen(Receiver receiver) {
        site.wires().plugIn(process, receiver);
    }

    @Override
    public CompletableFuture<PortState> tryClientPort(int node) {
        return site.wires().tryClientPort(process, node);
    }

    @Override
    public void watchCrashes(IntConsumer watcher) {
        site.wires().watchCrashes(process, watcher);
    }
}
