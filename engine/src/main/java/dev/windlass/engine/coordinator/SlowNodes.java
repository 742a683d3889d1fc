package dev.windlass.engine.coordinator;

import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Finds the nodes that answer, but are so slow that the cluster is better off without them.
 *
 * <p>A node is judged by its time for a standard piece of work against its peers', and never by its time for the job. So
 * neither a heavy partition nor a load on all nodes makes one slow, and one that is out can show that it has recovered.
 */
final class SlowNodes {
    /** A node whose own job fills all its cores still gets a far larger share of one than this. */
    private static final int SLOW_FACTOR = 10;

    /** Keeps a delay of a few time slices from counting, where the peers are very fast. */
    private static final long MIN_USUAL_MILLIS = 8;

    /** Dropping a node costs a restore, so windows must have waited for 5 s on end. */
    private static final int DROP_AFTER_ROUNDS = 20;

    /** A member without partitions is borne with for longer. It is probably a voter that is busy with a failover. */
    private static final int IDLE_MEMBER_FACTOR = 8;

    private static final int MAX_DOUBLINGS = 10;
    private static final int FORGET_AFTER_ROUNDS = 2_400;

    private final Roster roster;

    /** The nodes that were slow in the last round. */
    private Map<Integer, Integer> waitedRoundsOfSlow = new HashMap<>();

    private long usualMillis = MIN_USUAL_MILLIS;
    private int recentDrops;
    private long lastDropRound;

    SlowNodes(Roster roster) {
        this.roster = roster;
    }

    /** Compares the nodes anew. {@code windowsWait} says that a window is being run, or is due and not published. */
    void startRound(boolean windowsWait, Plan plan) {
        long[] sorted = roster.nodes()
                .boxed()
                .flatMap(node -> roster.live(node).stream())
                .mapToLong(Report::standardWorkMillis)
                .sorted()
                .toArray();
        // The upper median, so that fewer than half of the nodes can be slow.
        usualMillis = Math.max(MIN_USUAL_MILLIS, sorted.length == 0 ? 0 : sorted[sorted.length / 2]);
        waitedRoundsOfSlow = roster.nodes()
                .filter(this::isSlow)
                .boxed()
                .collect(Collectors.toMap(
                        node -> node, node -> windowsWait ? waitedRounds(node) + weight(node, plan) : 0));
        if (roster.round() - lastDropRound > FORGET_AFTER_ROUNDS + roundsBeforeDrop()) {
            recentDrops = 0;
        }
    }

    boolean isSlow(int node) {
        boolean wasSlow = waitedRoundsOfSlow.containsKey(node);
        // A slow node must get well below the limit again, or one near it would come and go.
        long limitMillis = usualMillis * (wasSlow ? SLOW_FACTOR / 2 : SLOW_FACTOR);
        return roster.live(node)
                .map(report -> report.standardWorkMillis() > limitMillis)
                .orElse(wasSlow);
    }

    /** Tells whether windows have waited for so long, while a node was slow, that it should lose its work. */
    boolean holdsUpWindows(int node) {
        return waitedRounds(node) >= roundsBeforeDrop();
    }

    /** Doubles the wait before the next drop, in case slowness follows the partitions, as a full heap would. */
    void noteDrop() {
        recentDrops++;
        lastDropRound = roster.round();
        waitedRoundsOfSlow.replaceAll((_, _) -> 0);
    }

    private int waitedRounds(int node) {
        return waitedRoundsOfSlow.getOrDefault(node, 0);
    }

    private int weight(int node, Plan plan) {
        boolean ownsPartitions = Arrays.stream(plan.owners()).anyMatch(owner -> owner == node);
        return ownsPartitions || roster.round() % IDLE_MEMBER_FACTOR == 0 ? 1 : 0;
    }

    private int roundsBeforeDrop() {
        return DROP_AFTER_ROUNDS << Math.min(recentDrops, MAX_DOUBLINGS);
    }
}
