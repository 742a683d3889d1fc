package dev.windlass.cluster.ledgers;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/**
 * Moves writers off a bookie that has gone silent, within about a second, and off one that the coordinator finds slow.
 *
 * <p>A short time-out would do the same, but when every disk is slow it would fail every append. So the bookies of a
 * stalled writer are probed, and a silent one is dropped only while a healthy one can take its place. Time is counted
 * in ticks, so that a pause of this process is not blamed on the others.
 *
 * <p>A writer whose nodes answer probe after probe, while none of its appends ends, waits for nothing. It is given up.
 * An idle writer is reminded to name a {@link Notary} if it has none.
 */
final class StallWatch {
    static final int TICK_MILLIS = 100;
    private static final int PROBE_AFTER_TICKS = 2;
    private static final int DROP_AFTER_TICKS = 8;
    private static final int DROP_UNHEALTHY_AFTER_TICKS = 2;

    /** If more bookies than this seem silent at once, the cause is likely on this node, and moving writers would only add to the load. */
    private static final int MAX_RECENT_DROPS = 2;

    private static final int RECENT_TICKS = 100;

    /** An append counts as lost once each of its nodes has ended so many probes meanwhile, which takes as many ticks at least. */
    private static final int LOST_AFTER_PROBES = 100;

    /** A ledger's writer, as this class sees it. */
    interface Watched {
        long appendsStarted();

        long appendsFinished();

        /** Returns the nodes to which it writes now. */
        List<Integer> nodes();

        /** Returns the nodes whose answers an append waits for: the {@link #nodes} that it writes to, and any other, such as a notary. */
        default List<Integer> awaited() {
            return nodes();
        }

        default boolean lacksNotary() {
            return false;
        }

        /** Names a notary if a node can be one, as an append would. */
        default void nameNotary() {}

        /** Makes another node take {@code node}'s place, for the entries that are not confirmed yet and all later ones. */
        void replace(int node);

        /** Fails the appends that are under way, and all later ones. */
        void giveUp();
    }

    /**
     * A writer had {@code appendsFinished} at {@code tick}, and has been waiting for the next one since. {@code probesEnded} counts
     * each node's probes in that time.
     */
    private record Progress(long appendsFinished, long tick, Multiset<Integer> probesEnded) {
        Progress(long appendsFinished, long tick) {
            this(appendsFinished, tick, HashMultiset.create());
        }
    }

    private record Probe(CompletableFuture<Void> answer, long tick) {}

    private final Peers peers;
    private final IntFunction<CompletableFuture<Void>> sendProbe;
    private final IntConsumer disconnect;
    private final Map<Watched, Progress> writers = new ConcurrentHashMap<>();
    private final Map<Integer, Probe> probes = new HashMap<>();
    private final Map<Integer, Long> droppedAtTick = new HashMap<>();
    private final AtomicBoolean ticking = new AtomicBoolean();
    private final Executor afterTick;
    private volatile boolean woken;
    private long now;

    StallWatch(
            Peers peers, IntFunction<CompletableFuture<Void>> sendProbe, IntConsumer disconnect, Executor afterTick) {
        this.afterTick = afterTick;
        this.peers = peers;
        this.sendProbe = sendProbe;
        this.disconnect = disconnect;
    }

    /**
     * Starts the periodic checks, which do not run on an idle node. Call it after an append has started, or a node has been found
     * slow. Any thread may call this.
     */
    void wake() {
        if (!woken) {
            woken = true;
        }
        if (!ticking.get() && ticking.compareAndSet(false, true)) {
            afterTick.execute(this::tickAndGoOn);
        }
    }

    private void tickAndGoOn() {
        woken = false;
        try {
            tick();
        } finally {
            boolean isNeeded = peers.isAnySlow()
                    || !probes.isEmpty()
                    || !droppedAtTick.isEmpty()
                    || writers.keySet().stream()
                            .anyMatch(writer -> writer.appendsFinished() < writer.appendsStarted()
                                    || (writer.lacksNotary() && peers.hasMoreNodesThanCopies()));
            ticking.set(false);
            if (isNeeded || woken) {
                wake();
            }
        }
    }

    void watch(Watched writer) {
        writers.put(writer, new Progress(-1, 0));
    }

    void forget(Watched writer) {
        writers.remove(writer);
    }

    /** Tells whether a ledger has no notary although a node is well that could be one. */
    boolean isAnyNotaryDue() {
        return writers.keySet().stream()
                .anyMatch(writer -> writer.lacksNotary() && peers.hasNodeForNotary(writer.nodes()));
    }

    private void tick() {
        now++;
        Set<Integer> ended = Set.copyOf(
                Maps.filterValues(probes, probe -> probe.answer().isDone()).keySet());
        probes.keySet().removeAll(ended);
        droppedAtTick.values().removeIf(tick -> now - tick > RECENT_TICKS);
        probes.entrySet()
                .removeIf(probe ->
                        dropIfSilent(probe.getKey(), now - probe.getValue().tick()));
        Set<Integer> givenUp = new HashSet<>();
        writers.forEach((writer, last) -> lookAt(writer, last, ended, givenUp));
        givenUp.forEach(this::drop);
    }

    private void lookAt(Watched writer, Progress last, Set<Integer> probesEnded, Set<Integer> givenUp) {
        // Move even an idle writer off a slow node, since its next append may be one that a window waits for.
        writer.nodes().stream()
                .filter(node -> peers.isWorthLeaving(node, writer.nodes()))
                .findFirst()
                .ifPresent(writer::replace);
        long finished = writer.appendsFinished();
        if (finished == writer.appendsStarted() && writer.lacksNotary()) {
            writer.nameNotary();
        }
        if (finished != last.appendsFinished() || finished == writer.appendsStarted()) {
            writers.replace(writer, new Progress(finished, now));
            return;
        }
        List<Integer> awaited = writer.awaited();
        for (int node : awaited) {
            if (peers.isAvoided(node) && peers.canSpare(node)) {
                // Give the node up at once: the coordinator has already waited for it, and a window may be waiting for
                // this append.
                givenUp.add(node);
            } else if (now - last.tick() >= PROBE_AFTER_TICKS) {
                probes.computeIfAbsent(node, _ -> new Probe(sendProbe.apply(node), now));
            }
            if (probesEnded.contains(node) || givenUp.contains(node)) {
                last.probesEnded().add(node);
            }
        }
        if (awaited.stream().allMatch(node -> last.probesEnded().count(node) >= LOST_AFTER_PROBES)) {
            writer.giveUp();
        }
    }

    private boolean dropIfSilent(int node, long silentTicks) {
        boolean healthy = peers.isHealthy(node);
        boolean silent = healthy
                ? silentTicks >= DROP_AFTER_TICKS && droppedAtTick.size() < MAX_RECENT_DROPS
                : silentTicks >= DROP_UNHEALTHY_AFTER_TICKS;
        if (!silent || !peers.canSpare(node)) {
            return false;
        }
        if (healthy) {
            droppedAtTick.put(node, now);
        }
        drop(node);
        return true;
    }

    private void drop(int node) {
        peers.dropped(node);
        disconnect.accept(node);
    }
}
