package dev.windlass.simulation.platform;

import dev.windlass.engine.platform.Network.Lane;
import dev.windlass.engine.platform.Network.PortState;
import dev.windlass.engine.platform.Network.Receiver;
import dev.windlass.simulation.world.NodeProcess;
import dev.windlass.simulation.world.Topology;
import dev.windlass.simulation.world.Topology.Port;
import dev.windlass.simulation.world.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** Carries frames between machines. Each takes a random time, so that frames overtake each other even in calm. */
final class Wires {
    private static final int MIN_LATENCY_MICROS = 50;
    private static final int MAX_LATENCY_MICROS = 500;
    private static final int BYTES_PER_MICRO = 200;
    private static final int MAX_DELAY_MICROS = 3_000_000;

    /** A connection may outlive a cut, and then delivers old frames, perhaps to a process that has started since. */
    private static final double OUTLIVES_CUT_CHANCE = 0.3;

    private static final int MAX_REFUSAL_MICROS = 30_000;
    private static final int CONNECT_TIMEOUT_MICROS = 1_000_000;

    private record Listener(NodeProcess process, Receiver receiver) {}

    private record Watcher(NodeProcess process, IntConsumer ofCrashes) {}

    private final World world;
    private final Topology topology;
    private final Map<Integer, Listener> listeners = new HashMap<>();
    private final Map<Integer, Watcher> watchers = new HashMap<>();

    Wires(World world, Topology topology) {
        this.world = world;
        this.topology = topology;
    }

    void plugIn(NodeProcess process, Receiver receiver) {
        listeners.put(process.node(), new Listener(process, receiver));
    }

    void watchCrashes(NodeProcess process, IntConsumer watcher) {
        watchers.put(process.node(), new Watcher(process, watcher));
    }

    /** Lets one node find that another refuses connections, unless the way there or back is cut. */
    void refuse(int from, int to) {
        NodeProcess process = topology.machine(to).process();
        if (!process.isAlive()) {
            process.closePorts();
        }
        Watcher watcher = watchers.get(from);
        if (watcher != null && from != to && topology.isOpen(from, to) && topology.isOpen(to, from)) {
            watcher.process.after(world.random().nextInt(MAX_REFUSAL_MICROS), () -> watcher.ofCrashes.accept(to));
        }
    }

    /** The kernel accepts connections for a process that is paused. */
    CompletableFuture<PortState> tryClientPort(NodeProcess asker, int to) {
        NodeProcess process = topology.machine(to).process();
        boolean answers = !topology.isCut(Port.CLIENTS, asker.node(), to)
                && topology.isOpen(asker.node(), to)
                && topology.isOpen(to, asker.node())
                && (process.isAlive() || process.refusesConnections());
        PortState answer = process.isAlive() ? PortState.ACCEPTS : PortState.REFUSES;
        CompletableFuture<PortState> outcome = new CompletableFuture<>();
        asker.after(
                answers ? 2 * MAX_LATENCY_MICROS : CONNECT_TIMEOUT_MICROS,
                () -> outcome.complete(answers ? answer : PortState.SILENT));
        return outcome;
    }

    void carry(int from, int to, Lane lane, byte[] frame, Weather weather) {
        world.trace(Arrays.hashCode(frame));
        if (world.chance(weather.frameLoss())
                || topology.isCut(Port.ENGINE, from, to)
                || topology.losesFrame(from, frame.length)
                || (lane == Lane.BULK && topology.isBulkCut(from, to))) {
            return;
        }
        long micros = world.random().nextInt(MIN_LATENCY_MICROS, MAX_LATENCY_MICROS);
        micros = Math.max(
                topology.machine(from).slowed(micros), topology.machine(to).slowed(micros));
        micros += lane == Lane.BULK ? frame.length / BYTES_PER_MICRO : 0;
        micros += topology.machine(from).sendTo(topology.machine(to), frame.length);
        if (world.chance(weather.frameDelay())) {
            micros += world.random().nextInt(MAX_DELAY_MICROS >> world.random().nextInt(8));
        }
        world.after(micros, () -> arrive(from, to, frame));
    }

    private void arrive(int from, int to, byte[] frame) {
        Listener listener = listeners.get(to);
        if (!topology.isOpen(from, to)) {
            if (world.chance(OUTLIVES_CUT_CHANCE)) {
                world.after(world.random().nextInt(MAX_DELAY_MICROS), () -> arrive(from, to, frame));
            }
        } else if (listener != null) {
            listener.process.after(0, () -> listener.receiver.receive(from, frame));
        }
    }
}
