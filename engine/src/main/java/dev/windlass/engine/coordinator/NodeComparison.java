package dev.windlass.engine.coordinator;

import dev.windlass.engine.budget.Footprint;
import dev.windlass.engine.health.Backoff;
import dev.windlass.engine.health.Health;
import dev.windlass.engine.health.Lack;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * Compares the nodes' reports in every round, and tells each node's health what it {@linkplain Lack lacks}.
 *
 * <p>A lack counts against a node only if the others could do better. What most nodes lack is the cluster's trouble, and
 * moving partitions would add to it.
 */
final class NodeComparison {
    /** With fewer nodes that have disk room, no ledger can be written. */
    private static final int MIN_NODES_WITH_ROOM = 3;

    /**
     * If dropping the nodes that others cannot reach would cost more members than this, the cause is probably
     * congestion. The complaints then count only once they have lasted.
     */
    private static final int WIDESPREAD_MEMBERS = 4;

    private static final int WIDESPREAD_ROUNDS = 240;

    private final Roster roster;
    private final Quarantine quarantine;
    private final Loading loading;
    private final Map<Lack, Backoff> tolerances = new EnumMap<>(Lack.class);
    private final Timeout widespread;

    NodeComparison(Roster roster, Quarantine quarantine, Loading loading) {
        this.roster = roster;
        this.quarantine = quarantine;
        this.loading = loading;
        this.widespread = new Timeout(roster::round);
        EnumSet.complementOf(EnumSet.of(Lack.SPEED))
                .forEach(lack -> tolerances.put(lack, lack.newTolerance(roster::round)));
    }

    /** Compares the nodes' latest reports, once in each round. {@code sizes} has all partitions, in order. */
    void startRound(Plan plan, List<Footprint> sizes) {
        Map<Integer, Report> live = new HashMap<>();
        roster.nodes().forEach(node -> roster.live(node).ifPresent(report -> live.put(node, report)));
        Set<Integer> members = plan.members().stream()
                .filter(roster::isLive)
                .map(Plan.Member::node)
                .collect(Collectors.toSet());
        Set<Integer> excused =
                loading.review(eachOf(live, (node, report) -> Loading.partitionsOf(node, report, plan)), sizes);
        excused.addAll(loading.reviewOwners(
                plan.ownerMembers().stream()
                        .filter(roster::isLive)
                        .map(Plan.Member::node)
                        .toList(),
                node -> roster.live(node).orElseThrow().epoch() == plan.epoch()
                        && roster.live(node).orElseThrow().loop().ready()));
        // Loading may make a disk slow, but a load whose call hangs would never end.
        excused.removeAll(matching(live, (_, report) -> report.timings().diskHangs()));
        Map<Lack, Set<Integer>> blamed = new EnumMap<>(Lack.class);
        for (Lack lack : Lack.values()) {
            blamed.put(
                    lack,
                    switch (lack) {
                        case DISK -> fullDisks(live);
                        case PEER -> endsOfBrokenLinks(live, members);
                        case STORAGE -> withoutStorage(live, members);
                        case SPEED ->
                            quarantine.startRound(
                                    eachOf(live, (_, report) -> report.timings()),
                                    excused,
                                    loading.isAnyOwnerRestoring());
                    });
        }
        for (int node : live.keySet()) {
            Set<Lack> lacks = EnumSet.allOf(Lack.class);
            lacks.removeIf(lack -> !blamed.getOrDefault(lack, Set.of()).contains(node));
            roster.health(node).judgeLacks(lacks, lack -> tolerance(lack, node));
        }
    }

    /** Notes the members that one plan has dropped. */
    void noteDropped(List<Plan.Member> dropped) {
        tolerances.forEach((lack, tolerance) -> {
            if (dropped.stream()
                    .map(member -> roster.health(member.node()))
                    .anyMatch(health ->
                            health.state() == Health.UNFIT && health.lacks().contains(lack))) {
                tolerance.fail();
            }
        });
        for (Plan.Member member : dropped) {
            roster.health(member.node()).noteDropped();
            quarantine.noteDropped(member);
        }
    }

    private long tolerance(Lack lack, int node) {
        return switch (lack) {
            case DISK -> earnedRounds(lack);
            // Allow the extra rounds that silence gets at present, since pings are late for the same reasons as answers
            // to the coordinator.
            case PEER -> earnedRounds(lack) + roster.patience().rounds() - SilenceLimit.STEADY_ROUNDS;
            // A node that is cut off gets only the first, short wait. Moving partitions does not spread a network
            // fault, so earlier drops are no reason to wait longer.
            case STORAGE ->
                (roster.live(node).orElseThrow().isCutOff() ? lack.firstRounds() : earnedRounds(lack))
                        * roster.patience().factor();
            case SPEED -> quarantine.isSlow(node) ? 0 : Long.MAX_VALUE;
        };
    }

    private long earnedRounds(Lack lack) {
        return Objects.requireNonNull(tolerances.get(lack)).next();
    }

    private static <T> Map<Integer, T> eachOf(Map<Integer, Report> live, BiFunction<Integer, Report, T> view) {
        return live.entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, entry -> view.apply(entry.getKey(), entry.getValue())));
    }

    private static Set<Integer> fullDisks(Map<Integer, Report> live) {
        Set<Integer> full = matching(live, (_, report) -> report.holdings().copies() == Ledgers.Copies.DISK_FULL);
        int withRoom = live.size() - full.size();
        return withRoom >= MIN_NODES_WITH_ROOM && withRoom > full.size() ? full : Set.of();
    }

    /**
     * Returns the nodes to blame for not reaching storage. A stuck member is blamed only if none is cut off, since it
     * may just be waiting for that one.
     */
    private Set<Integer> withoutStorage(Map<Integer, Report> live, Set<Integer> members) {
        Set<Integer> blamed = new HashSet<>(cutOffNodes(live));
        if (Collections.disjoint(blamed, members)) {
            blamed.addAll(soleStuckMember(live, members));
        }
        return blamed;
    }

    /**
     * Returns the nodes that are cut off from storage. It blames none if most voters say so, or many nodes in several
     * zones, since the stores themselves are then down or overloaded.
     */
    private Set<Integer> cutOffNodes(Map<Integer, Report> live) {
        Set<Integer> cutOff = matching(live, (_, report) -> report.isCutOff());
        int voters = roster.lineup().voters();
        int soundVoters = matching(live, (node, report) -> node < voters && !report.isCutOff())
                .size();
        boolean isConfined = cutOff.size() <= WIDESPREAD_MEMBERS
                || roster.lineup().losableZones().stream()
                        .anyMatch(zone -> Set.copyOf(zone).containsAll(cutOff));
        return isConfined && 2 * soundVoters > voters && canWriteLedgers(live) ? cutOff : Set.of();
    }

    private static Set<Integer> soleStuckMember(Map<Integer, Report> live, Set<Integer> members) {
        Set<Integer> stuck = matching(
                live,
                (node, report) -> members.contains(node) && !report.trouble().isEmpty());
        return stuck.size() == 1 && members.size() > 1 && canWriteLedgers(live) ? stuck : Set.of();
    }

    /** Tells whether full disks leave enough of the live nodes for a ledger's copies. */
    static boolean canWriteLedgers(Map<Integer, Report> live) {
        return matching(live, (_, report) -> report.holdings().copies() != Ledgers.Copies.DISK_FULL)
                        .size()
                >= Math.min(MIN_NODES_WITH_ROOM, live.size());
    }

    /**
     * Picks nodes to exclude until all the rest can reach each other: newcomers before members, then those that look
     * slow, and then those in most complaints. A node that the coordinator does not hear either is left to the time-out
     * for silence.
     */
    private Set<Integer> endsOfBrokenLinks(Map<Integer, Report> live, Set<Integer> members) {
        Map<Integer, Report> rest = new HashMap<>(live);
        rest.keySet().removeIf(node -> roster.silentRounds(node) > SilenceLimit.LATE_ROUNDS);
        Optional<List<Integer>> zone = zoneAtOneEndOfAll(rest, members);
        Set<Integer> picked = new HashSet<>();
        for (var counts = countComplaints(rest); !counts.isEmpty(); counts = countComplaints(rest)) {
            int worst = Collections.max(
                            counts.entrySet(),
                            Comparator.<Map.Entry<Integer, Integer>, Boolean>comparing(
                                            entry -> !members.contains(entry.getKey()))
                                    .thenComparing(entry -> roster.health(entry.getKey())
                                            .lacks()
                                            .contains(Lack.SPEED))
                                    .thenComparing(Map.Entry::getValue)
                                    .thenComparing(Map.Entry::getKey))
                    .getKey();
            picked.add(worst);
            rest.remove(worst);
        }
        if (picked.size() > WIDESPREAD_MEMBERS && zone.isPresent()) {
            widespread.stop();
            return Set.copyOf(zone.get());
        }
        widespread.runWhile(picked.stream().filter(members::contains).count() > WIDESPREAD_MEMBERS);
        if (widespread.isWithin(WIDESPREAD_ROUNDS)) {
            picked.removeAll(members);
        }
        return picked;
    }

    /**
     * Finds a zone that has exactly one end of every broken connection between nodes, which points to a network
     * partition and not to congestion. Of two, it prefers one that is excluded already. The whole zone is returned,
     * since its other nodes may just not have called outside it yet.
     */
    private Optional<List<Integer>> zoneAtOneEndOfAll(Map<Integer, Report> among, Set<Integer> members) {
        if (countComplaints(among).isEmpty()) {
            return Optional.empty();
        }
        return roster.lineup().losableZones().stream()
                .filter(zone -> hasOneEndOfAll(Set.copyOf(zone), among))
                .min(Comparator.comparingLong(
                        zone -> zone.stream().filter(members::contains).count()));
    }

    private static boolean hasOneEndOfAll(Set<Integer> zone, Map<Integer, Report> among) {
        return among.entrySet().stream()
                .allMatch(node -> Arrays.stream(node.getValue().answer().unreachable())
                        .filter(among::containsKey)
                        .allMatch(accused -> zone.contains(accused) != zone.contains(node.getKey())));
    }

    private static Map<Integer, Integer> countComplaints(Map<Integer, Report> among) {
        Map<Integer, Integer> counts = new HashMap<>();
        among.forEach((node, report) -> Arrays.stream(report.answer().unreachable())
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
