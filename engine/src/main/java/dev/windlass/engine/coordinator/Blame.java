package dev.windlass.engine.coordinator;

import dev.windlass.engine.health.Backoff;
import dev.windlass.engine.health.Health;
import dev.windlass.engine.health.Lack;
import dev.windlass.engine.health.NodeHealth;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * Compares the nodes' reports in every round, and tells each node's health what it {@linkplain Lack lacks}.
 *
 * <p>A lack counts against a node only if the others could do better. What most nodes lack is the cluster's trouble, and
 * moving partitions would add to it.
 */
final class Blame {
    /** With fewer, no ledger can be written. */
    private static final int MIN_NODES_WITH_ROOM = 3;

    /** A node whose own job fills all its cores still gets a far larger share of one than this. */
    private static final int SLOW_FACTOR = 10;

    /** Keeps a delay of a few time slices from counting, where the peers are very fast. */
    private static final long MIN_USUAL_MILLIS = 8;

    /** A slow member without partitions is borne with for longer. It is probably a voter that is busy with a failover. */
    private static final int IDLE_MEMBER_FACTOR = 8;

    /** Complaints that would cost more members than this point to congestion, and count only once they have lasted. */
    private static final int WIDESPREAD_MEMBERS = 4;

    private static final int WIDESPREAD_ROUNDS = 240;

    private final Roster roster;
    private final Map<Lack, Backoff> tolerances = new EnumMap<>(Lack.class);
    private final Timeout widespread;

    Blame(Roster roster) {
        this.roster = roster;
        this.widespread = new Timeout(roster::round);
        EnumSet.allOf(Lack.class).forEach(lack -> tolerances.put(lack, lack.newTolerance(roster::round)));
    }

    /**
     * Slowness matters only while windows or reads wait.
     *
     * @param windowsWait whether a window is being run, or is due and not published
     */
    void startRound(Plan plan, boolean windowsWait) {
        Map<Integer, Report> live = new HashMap<>();
        roster.nodes().forEach(node -> roster.live(node).ifPresent(report -> live.put(node, report)));
        Set<Integer> members = plan.members().stream()
                .filter(roster::isLive)
                .map(Plan.Member::node)
                .collect(Collectors.toSet());
        Set<Integer> owners = Arrays.stream(plan.owners()).boxed().collect(Collectors.toSet());
        Map<Lack, Set<Integer>> blamed = new EnumMap<>(Lack.class);
        for (Lack lack : Lack.values()) {
            blamed.put(
                    lack,
                    switch (lack) {
                        case DISK -> fullDisks(live);
                        case PEER -> endsOfBrokenLinks(live, members);
                        case STORAGE -> soleStuckMember(live, members);
                        case CPU -> slowNodes(live);
                    });
        }
        live.forEach((node, report) -> {
            Set<Lack> lacks = EnumSet.allOf(Lack.class);
            lacks.removeIf(lack -> !blamed.getOrDefault(lack, Set.of()).contains(node));
            roster.health(node)
                    .judgeLacks(
                            lacks,
                            lack -> lack != Lack.CPU || windowsWait || report.readsWait(),
                            lack -> tolerance(lack, owners.contains(node)));
        });
    }

    /** Notes the nodes that one plan has dropped. */
    void noteDropped(Collection<NodeHealth> dropped) {
        tolerances.forEach((lack, tolerance) -> {
            if (dropped.stream()
                    .anyMatch(health ->
                            health.state() == Health.UNFIT && health.lacks().contains(lack))) {
                tolerance.fail();
            }
        });
    }

    private long tolerance(Lack lack, boolean ownsPartitions) {
        long rounds = Objects.requireNonNull(tolerances.get(lack)).next();
        return switch (lack) {
            case DISK -> rounds;
            // A ping is late for the same reasons as an answer to the coordinator, and has had only the shortest time.
            case PEER -> rounds + roster.patience().rounds() - Patience.STEADY_ROUNDS;
            case STORAGE -> rounds * roster.patience().factor();
            case CPU -> rounds * (ownsPartitions ? 1 : IDLE_MEMBER_FACTOR);
        };
    }

    private static Set<Integer> fullDisks(Map<Integer, Report> live) {
        Set<Integer> full = matching(live, (_, report) -> report.copies() == Ledgers.Copies.DISK_FULL);
        int withRoom = live.size() - full.size();
        return withRoom >= MIN_NODES_WITH_ROOM && withRoom > full.size() ? full : Set.of();
    }

    private static Set<Integer> soleStuckMember(Map<Integer, Report> live, Set<Integer> members) {
        Set<Integer> stuck = matching(
                live,
                (node, report) -> members.contains(node) && !report.trouble().isEmpty());
        return stuck.size() == 1 && members.size() > 1 && canWriteLedgers(live) ? stuck : Set.of();
    }

    /** Tells whether full disks leave enough of the live nodes for a ledger's copies. */
    static boolean canWriteLedgers(Map<Integer, Report> live) {
        return matching(live, (_, report) -> report.copies() != Ledgers.Copies.DISK_FULL)
                        .size()
                >= Math.min(MIN_NODES_WITH_ROOM, live.size());
    }

    /**
     * A node is judged by its time for a standard piece of work, and never by its time for the job. So neither a heavy
     * partition nor a load on all nodes makes one slow, and one that is out can show that it has recovered.
     */
    private Set<Integer> slowNodes(Map<Integer, Report> live) {
        long[] sorted = live.values().stream()
                .mapToLong(Report::standardWorkMillis)
                .sorted()
                .toArray();
        // The upper median, so that fewer than half of the nodes can be slow.
        long usualMillis = Math.max(MIN_USUAL_MILLIS, sorted.length == 0 ? 0 : sorted[sorted.length / 2]);
        return matching(live, (node, report) -> {
            // A slow node must get well below the limit again, or one near it would come and go.
            boolean wasSlow = roster.health(node).lacks().contains(Lack.CPU);
            return report.standardWorkMillis() > usualMillis * (wasSlow ? SLOW_FACTOR / 2 : SLOW_FACTOR);
        });
    }

    /**
     * Picks nodes until none of the rest complains of another: newcomers before members, and then those in most complaints.
     * A node that the coordinator does not hear either is left to the time-out for silence.
     */
    private Set<Integer> endsOfBrokenLinks(Map<Integer, Report> live, Set<Integer> members) {
        Map<Integer, Report> rest = new HashMap<>(live);
        rest.keySet().removeIf(node -> roster.silentRounds(node) > Patience.LATE_ROUNDS);
        Set<Integer> picked = new HashSet<>();
        for (var counts = countComplaints(rest); !counts.isEmpty(); counts = countComplaints(rest)) {
            int worst = Collections.max(
                            counts.entrySet(),
                            Comparator.<Map.Entry<Integer, Integer>, Boolean>comparing(
                                            entry -> !members.contains(entry.getKey()))
                                    .thenComparing(Map.Entry::getValue)
                                    .thenComparing(Map.Entry::getKey))
                    .getKey();
            picked.add(worst);
            rest.remove(worst);
        }
        widespread.runWhile(picked.stream().filter(members::contains).count() > WIDESPREAD_MEMBERS);
        if (widespread.isWithin(WIDESPREAD_ROUNDS)) {
            picked.removeAll(members);
        }
        return picked;
    }

    private static Map<Integer, Integer> countComplaints(Map<Integer, Report> among) {
        Map<Integer, Integer> counts = new HashMap<>();
        among.forEach((node, report) -> Arrays.stream(report.unreachable())
                .filter(among::containsKey)
                .forEach(accused -> {
                    counts.merge(node, 1, Integer::sum);
                    counts.merge(accused, 1, Integer::sum);
                }));
        return counts;
    }

    private static Set<Integer> matching(Map<Integer, Report> live, BiPredicate<Integer, Report> test) {
        return live.entrySet().stream()
                .filter(entry -> test.test(entry.getKey(), entry.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
