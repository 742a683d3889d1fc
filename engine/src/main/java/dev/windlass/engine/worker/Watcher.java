package dev.windlass.engine.worker;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.health.Outliers;
import dev.windlass.engine.health.Timings;
import dev.windlass.engine.health.WakeUps;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.platform.Pulse;
import dev.windlass.engine.platform.Scheduler;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Probe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Measures this node's {@link Timings}. It {@linkplain Probe probes} the next few nodes after this one, so that every node
 * has that many watchers at a cost that does not grow with the cluster.
 */
final class Watcher {
    private static final int PEERS = 4;
    private static final int PEER_SAMPLES = 4;
    private static final int OWN_SAMPLES = 6;

    /** Everything is measured about this often. */
    private static final long INTERVAL_MILLIS = 1_000;

    private static final long NAP_MILLIS = 25;
    private static final int NAPS_AT_ONCE = 20;

    private final NodeContext node;
    private final Fibers fibers;
    private final Scheduler scheduler;
    private final Map<Integer, Samples> peers = new TreeMap<>();
    private final Samples processor = new Samples(OWN_SAMPLES);
    private final Samples cpuMicros = new Samples(OWN_SAMPLES);
    private final Samples disk = new Samples(OWN_SAMPLES);
    private WakeUps wakeUps = WakeUps.NONE;
    private int[] downNodes = {};
    private volatile Stall lastStall = new Stall(0, 0, 0);

    /** Counts this process's stalls. Only the thread of the {@link dev.windlass.engine.platform.Pulse} uses it. */
    private int stalls;

    /**
     * How long the running test computation has taken so far. If it drags on while this node reports, that is no single
     * pause, and it keeps further samples from being taken.
     */
    private IntSupplier unfinishedWork = () -> 0;

    private record Stall(int number, long millis, long endedAt) {}

    Watcher(NodeContext node) {
        this.node = node;
        this.fibers = node.fibers();
        this.scheduler = node.platform().scheduler();
        Probe.serveOn(node);
        scheduler.followPulse((_, lateMillis) -> noteBeat(Pulse.INTERVAL.toMillis() + lateMillis));
        fibers.spawn(this::probePeers);
        fibers.spawn(this::timeOwnMachine);
        fibers.spawn(this::timeWakeUps);
    }

    /** A node that is down is forgotten, so that its silence does not count as slowness when it returns. */
    void noteDown(int[] nodes) {
        downNodes = nodes;
        Arrays.stream(nodes).forEach(peers::remove);
    }

    /**
     * Returns the measurements. A peer's figure is a mean, which also shows one that stalls only now and then. This
     * node's own figures leave a single pause out.
     */
    Timings timings() {
        Stall stall = lastStall;
        return new Timings(
                peers.entrySet().stream()
                        .map(peer ->
                                new Timings.Peer(peer.getKey(), peer.getValue().mean()))
                        .toList(),
                processor.median(),
                Math.max(processor.secondLongest(), unfinishedWork.getAsInt()),
                disk.secondLongest(),
                stall.number() == 0
                        ? null
                        : new Timings.Stall(stall.number(), stall.millis(), fibers.now() - stall.endedAt()),
                cpuMicros.least(),
                node.platform().disk().hasHungCall(),
                wakeUps);
    }

    private void probePeers() {
        node.view().changed().await(() -> node.view().term() > 0);
        // Start after a random delay. All nodes hear their first coordinator at once, and must not probe in step.
        fibers.sleep(scheduler.random().nextLong(INTERVAL_MILLIS));
        while (true) {
            List<Integer> watched = nextNodes();
            peers.keySet().retainAll(watched);
            // Probe all peers at once, since waking up with cold caches costs more than a probe.
            for (int peer : watched) {
                Samples samples = peers.computeIfAbsent(peer, _ -> new Samples(PEER_SAMPLES));
                fibers.spawn(() -> probe(peer, samples));
            }
            if (!node.view().isInContact()) {
                // Drop the samples while there is no coordinator to say which nodes are down, or their silence would
                // pass for a typical delay.
                peers.clear();
            }
            fibers.sleep(fibers.spaced(INTERVAL_MILLIS / 2 + about(INTERVAL_MILLIS / 2)));
        }
    }

    private void noteBeat(long sinceLastMillis) {
        if (sinceLastMillis >= INTERVAL_MILLIS) {
            lastStall = new Stall(++stalls, sinceLastMillis, scheduler.monotonicMillis());
        }
    }

    private List<Integer> nextNodes() {
        Lineup lineup = node.lineup();
        return IntStream.range(1, lineup.size())
                .map(steps -> (node.id() + steps) % lineup.size())
                .filter(other -> lineup.contains(other) && Arrays.binarySearch(downNodes, other) < 0)
                .limit(PEERS)
                .boxed()
                .toList();
    }

    /**
     * Keeps timing a fixed computation on this machine. The time to wake up counts too, since a process that runs only
     * now and then is fast whenever it does.
     */
    private void timeOwnMachine() {
        while (true) {
            long pauseMillis = about(INTERVAL_MILLIS);
            long dueAt = fibers.now() + pauseMillis;
            CompletableFuture<Long> work = scheduler.doStandardWork(pauseMillis);
            IntSupplier workMillis = stopwatch(dueAt, work);
            unfinishedWork = workMillis;
            int usedMicros = Math.clamp(fibers.await(work), 0, Integer.MAX_VALUE);
            unfinishedWork = () -> 0;
            processor.add(workMillis);
            cpuMicros.add(() -> usedMicros);
            disk.add(stopwatch(fibers.now(), node.platform().disk().probe(0)));
        }
    }

    /**
     * Times how late this process wakes while the cluster runs passes, which is when others wait for it. An idle cluster
     * is spared the cost, but for the nodes that have to show that they are well again.
     */
    private void timeWakeUps() {
        while (true) {
            node.view()
                    .changed()
                    .await(() -> node.view().hasBatch() || node.view().isSetAside(node.id()));
            long lateMicros = fibers.await(scheduler.nap(NAPS_AT_ONCE, NAP_MILLIS));
            wakeUps = wakeUps.plus(new WakeUps(NAPS_AT_ONCE, lateMicros));
        }
    }

    private void probe(int peer, Samples samples) {
        CompletableFuture<Void> ended = new CompletableFuture<>();
        samples.add(stopwatch(fibers.now(), ended));
        Probe.time(node, peer, Probe.smallBytes(node, peer));
        ended.complete(null);
    }

    /**
     * Returns how long some work has taken so far. Its end is timed on its own thread, so that any wait for other
     * fibers is left out.
     */
    private IntSupplier stopwatch(long start, CompletableFuture<?> work) {
        CompletableFuture<Long> end = work.thenApply(_ -> fibers.now());
        return () -> Math.clamp(end.getNow(fibers.now()) - start, 0, Probe.LIMIT_MILLIS);
    }

    /**
     * Returns a random time around {@code millis}. A fixed rhythm could keep step with a process that is stopped at
     * intervals, and never meet a stop.
     */
    private long about(long millis) {
        return scheduler.random().nextLong(millis / 2, millis * 3 / 2);
    }

    /** The last few times of one measurement. One that is still going on counts with its time so far. */
    private static final class Samples {
        private final List<IntSupplier> recent;

        Samples(int count) {
            recent = new ArrayList<>(Collections.nCopies(count, () -> 0));
        }

        void add(IntSupplier latest) {
            recent.removeFirst();
            recent.add(latest);
        }

        int mean() {
            return times().sum() / recent.size();
        }

        int least() {
            return times().min().orElseThrow();
        }

        int secondLongest() {
            return times().sorted().toArray()[recent.size() - 2];
        }

        int median() {
            return Outliers.lowerMedian(times().boxed().toList());
        }

        private IntStream times() {
            return recent.stream().mapToInt(IntSupplier::getAsInt);
        }
    }
}
