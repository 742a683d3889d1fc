package dev.windlass.simulation.random;

import dev.windlass.simulation.check.Clients;
import dev.windlass.simulation.check.Watermark;
import dev.windlass.simulation.cluster.Cluster;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.platform.SimDisk;
import dev.windlass.simulation.platform.Weather;
import dev.windlass.simulation.world.Machine;
import dev.windlass.simulation.world.NodeProcess;
import dev.windlass.simulation.world.Slowness;
import dev.windlass.simulation.world.Topology;
import dev.windlass.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Inflicts faults, which overlap, and undoes each after a while. A run uses only some kinds, because a mix of all keeps
 * the cluster too broken to get into the deeper states.
 */
final class Nemesis {
    private static final int MAX_FAULT_MILLIS = 16_000;
    private static final int MAX_FLAP_MILLIS = 2_500;
    private static final int FLAPS = 5;
    private static final long MAX_CLOCK_JUMP_MILLIS = 86_400_000;

    private static final List<Fault> FLAPPING = List.of(Fault.KILL, Fault.PAUSE, Fault.ISOLATE);
    private static final List<Fault> LASTING = List.of(
            Fault.KILL,
            Fault.PAUSE,
            Fault.FLAP,
            Fault.ONE_WAY_CUT,
            Fault.BROKEN_LINK,
            Fault.FIREWALL,
            Fault.SLOW_NODE,
            Fault.SLOW_PART,
            Fault.FULL_DISK);

    /** Sealing and reading ledgers is what a node in recovery does, and writing metadata what the coordinator does. */
    private static final List<Operation> AMBUSHED = List.of(
            Operation.LEDGER_SEAL,
            Operation.LEDGER_READ,
            Operation.LEDGER_CREATE,
            Operation.LEDGER_APPEND,
            Operation.LEDGER_DELETE,
            Operation.METADATA_WRITE,
            Operation.COMPUTE,
            Operation.BULK_FRAME);

    private final Cluster cluster;
    private final Clients clients;
    private final IntFunction<List<Integer>> companyOf;
    private final World world;
    private final Topology topology;
    private final List<Fault> kinds = new ArrayList<>();
    private final List<Runnable> cures = new ArrayList<>();
    private boolean stopped;
    private boolean clockIsWrong;
    private int faults;

    Nemesis(Cluster cluster, Clients clients) {
        this(cluster, clients, List::of);
    }

    /** {@code companyOf} returns the nodes that are killed, paused or isolated when one is, itself included. */
    Nemesis(Cluster cluster, Clients clients, IntFunction<List<Integer>> companyOf) {
        this.companyOf = companyOf;
        this.cluster = cluster;
        this.clients = clients;
        this.world = cluster.world();
        this.topology = cluster.site().topology();
        for (int i = world.random().nextInt(1, 8); i > 0; i--) {
            kinds.add(world.pick(List.of(Fault.values())));
        }
        cluster.nodes().forEach(node -> topology.machine(node).setClockErrorMillis(smallClockError()));
    }

    int faults() {
        return faults;
    }

    /** Inflicts faults until {@link #stop}. */
    void run() {
        int maxGapMillis = world.pick(List.of(1_500, 4_000, 10_000));
        while (!stopped) {
            world.sleep(world.random().nextInt(maxGapMillis));
            Fault fault = world.pick(kinds);
            switch (world.random().nextInt(4)) {
                case 0 -> inflict(fault, cluster.anyNode());
                case 1 -> inflict(fault, coordinator());
                default -> ambush(fault, world.pick(AMBUSHED));
            }
        }
    }

    /** Undoes every fault. */
    void stop() {
        stopped = true;
        world.logFault("all faults end");
        cures.forEach(Runnable::run);
        cures.clear();
    }

    /** Breaks one node or one link for good. */
    void leaveOneFault() {
        int node = world.chance(0.5) ? cluster.anyNode() : coordinator();
        Fault fault = world.pick(LASTING);
        world.logFault("the next fault stays");
        if (fault == Fault.FLAP) {
            Fault flapping = world.pick(FLAPPING);
            world.start(() -> flapForEver(flapping, node));
        } else {
            strike(fault, node);
        }
    }

    /** Kills, pauses or isolates one node and its company for good. */
    void leaveCompanyOut() {
        world.logFault("the next fault stays");
        strike(world.pick(FLAPPING), world.chance(0.5) ? cluster.anyNode() : coordinator());
    }

    /** Adds the kinds of fault that strike a whole company to those that were drawn. */
    void favourCompanies() {
        kinds.addAll(FLAPPING);
    }

    private void flapForEver(Fault fault, int node) {
        while (true) {
            Runnable cure = strike(fault, node);
            world.sleep(world.random().nextInt(MAX_FLAP_MILLIS));
            cure.run();
            world.sleep(world.random().nextInt(MAX_FLAP_MILLIS));
        }
    }

    private int coordinator() {
        Integer coordinator = clients.status().coordinator();
        return coordinator == null ? cluster.anyNode() : coordinator;
    }

    /** Strikes the node that starts one of the next few operations of a kind, just before or just after it does. */
    private void ambush(Fault fault, Operation awaited) {
        cluster.site().meter().set((operation, process) -> {
            if (operation != awaited || world.chance(0.7)) {
                return false;
            }
            if (fault == Fault.KILL && world.chance(0.3)) {
                inflict(fault, process.node());
            } else {
                world.after(world.random().nextInt(2_000), () -> inflict(fault, process.node()));
            }
            return true;
        });
    }

    private void inflict(Fault fault, int node) {
        if (fault == Fault.FLAP) {
            flap(world.pick(FLAPPING), node, FLAPS);
        } else {
            inflictFor(
                    fault,
                    node,
                    world.random().nextInt(MAX_FAULT_MILLIS >> world.random().nextInt(6)));
        }
    }

    private void flap(Fault fault, int node, int times) {
        int millis = world.random().nextInt(MAX_FLAP_MILLIS);
        inflictFor(fault, node, millis);
        if (times > 1) {
            world.after(
                    1_000L * (millis + world.random().nextInt(MAX_FLAP_MILLIS)), () -> flap(fault, node, times - 1));
        }
    }

    private void inflictFor(Fault fault, int node, long millis) {
        if (stopped) {
            return;
        }
        Runnable cure = strike(fault, node);
        cures.add(cure);
        world.after(millis * 1_000, () -> {
            if (cures.remove(cure)) {
                world.logFault("end of " + fault + " at node " + node);
                cure.run();
            }
        });
    }

    /** Starts a fault, and returns what ends it. */
    private Runnable strike(Fault fault, int node) {
        faults++;
        world.logFault(fault + " at node " + node);
        Machine machine = topology.machine(node);
        List<Integer> victim = List.of(node);
        return switch (fault) {
            case KILL, FLAP -> kill(companyOf.apply(node));
            case KILL_ALL -> kill(cluster.nodes());
            case PAUSE -> pause(companyOf.apply(node));
            case ISOLATE -> isolate(companyOf.apply(node));
            case PARTITION -> partition(node);
            case ONE_WAY_CUT ->
                world.chance(0.5) ? cut(victim, cluster.nodes(), false) : cut(cluster.nodes(), victim, false);
            case BROKEN_LINK -> cut(victim, List.of(cluster.anyNode()), world.chance(0.5));
            case FIREWALL -> firewall(node);
            case SLOW_NODE -> {
                machine.setSlowdown(world.pick(List.of(10, 100, 500)));
                yield () -> machine.setSlowdown(1);
            }
            case SLOW_PART -> {
                Slowness slowness = world.pick(List.of(Slowness.values()));
                world.logFault("  " + slowness);
                yield slowness.inflictOn(world, machine);
            }
            case CLOCK_JUMP -> jumpClock(machine);
            case FULL_DISK -> {
                machine.setDiskFull(true);
                yield () -> machine.setDiskFull(false);
            }
            case HARMED_FILES -> {
                harmFiles(node);
                machine.damageScratchReadAfter(world.random().nextInt(20));
                yield () -> harmFiles(node);
            }
            case SEAL_LEDGERS -> {
                cluster.site().ledgers().sealLedgersOn(node);
                yield () -> cluster.site().ledgers().sealLedgersOn(node);
            }
            case BAD_WEATHER -> badWeather();
        };
    }

    private Runnable kill(List<Integer> nodes) {
        if (world.chance(0.5)) {
            world.logFault("  with the power");
            nodes.forEach(node -> cluster.process(node).kill());
        } else {
            nodes.forEach(cluster::crash);
        }
        return () -> nodes.forEach(this::restart);
    }

    /** A node's local copies are only a cache, so any number of them may have come to harm. */
    private void restart(int node) {
        if (!cluster.process(node).isAlive()) {
            if (world.chance(0.5)) {
                harmFiles(node);
            } else {
                cluster.site().disk(node).remember();
            }
        }
        cluster.start(node);
    }

    private void harmFiles(int node) {
        SimDisk.Harm harm = world.pick(List.of(SimDisk.Harm.values()));
        world.logFault("  the files of node " + node + " are " + harm);
        cluster.site().disk(node).harm(harm, world.pick(List.of(0.1, 0.5, 1.0)), world.random());
    }

    private Runnable firewall(int node) {
        List<Integer> refused = world.chance(0.5) ? cluster.nodes() : List.of(cluster.anyNode());
        cluster.site().refuseConnections(refused, node);
        return cut(refused, List.of(node), world.chance(0.5));
    }

    private Runnable pause(List<Integer> nodes) {
        List<NodeProcess> processes = nodes.stream().map(cluster::process).toList();
        processes.forEach(NodeProcess::pause);
        return () -> processes.forEach(NodeProcess::resume);
    }

    private Runnable isolate(List<Integer> side) {
        return cut(side, allBut(side), true);
    }

    private Runnable partition(int node) {
        List<Integer> side = cluster.nodes().stream()
                .filter(other -> other == node || world.chance(0.4))
                .toList();
        return cut(side, allBut(side), world.chance(0.8));
    }

    private List<Integer> allBut(List<Integer> side) {
        return cluster.nodes().stream().filter(other -> !side.contains(other)).toList();
    }

    private Runnable cut(List<Integer> from, List<Integer> to, boolean bothWays) {
        world.logFault("  cutting " + from + (bothWays ? " <-> " : " -> ") + to);
        List<Integer> backFrom = bothWays ? to : List.of();
        topology.cut(from, to);
        topology.cut(backFrom, from);
        return () -> {
            topology.mend(from, to);
            topology.mend(backFrom, from);
        };
    }

    /** Only one clock at a time is far off, and only among three or more, since the median must stay right. */
    private Runnable jumpClock(Machine machine) {
        if (clockIsWrong || topology.voters() < 3) {
            return () -> machine.setClockErrorMillis(smallClockError());
        }
        long error = world.random().nextLong(-MAX_CLOCK_JUMP_MILLIS, MAX_CLOCK_JUMP_MILLIS)
                >> world.random().nextInt(16);
        world.logFault("  by " + error + " ms");
        machine.setClockErrorMillis(error);
        clockIsWrong = true;
        return () -> {
            machine.setClockErrorMillis(smallClockError());
            // Other nodes may go on using this one's last reading for a while.
            world.after(MAX_FAULT_MILLIS * 1_000L, () -> clockIsWrong = false);
        };
    }

    private long smallClockError() {
        return world.random().nextLong(-Watermark.MAX_CLOCK_ERROR_MILLIS / 2, Watermark.MAX_CLOCK_ERROR_MILLIS / 2);
    }

    private Runnable badWeather() {
        List<Double> rates = List.of(0.0, 0.01, 0.05, 0.2);
        Weather weather = new Weather(world.pick(rates), world.pick(rates), world.pick(rates), world.pick(rates));
        world.logFault("  " + weather);
        cluster.site().setWeather(weather);
        return () -> cluster.site().setWeather(Weather.CALM);
    }
}
