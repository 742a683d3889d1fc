package dev.windlass.engine.coordinator;

import dev.windlass.engine.Tuning;
import dev.windlass.engine.health.Effort;
import dev.windlass.engine.health.LateWakers;
import dev.windlass.engine.health.Outliers;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.health.WakeUps;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.platform.Zones;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes are <em>set aside</em>: those that are {@linkplain LateWakers slow to wake} or {@linkplain Paces
 * compute far slower} than the rest, as far as the others can do without them.
 *
 * <p>Such a node owns no partition, and so no barrier waits for it. It gets no new copies of ledgers and gives up the
 * office of coordinator. Unlike one in {@link Quarantine} it serves clients, stays a standby, and takes partitions
 * whenever the others lack room. See journal/decisions/cluster/setting-machines-aside.md.
 */
final class Sidelines {
    private static final Logger LOG = LoggerFactory.getLogger(Sidelines.class);

    private static final long LOOK_MILLIS = 1_000;

    /** A smaller cluster has no node to spare beside a ledger's copies, their notary and a failure. */
    private static final int FEWEST_NODES = 6;

    /** At most one node in so many is set aside. */
    private static final int NODES_PER_ONE_ASIDE = 3;

    /** At most one node in so many is set aside for computing slowly, so that the cluster loses under a tenth of its capacity. */
    private static final int NODES_PER_FAR_SLOWER = 6;

    /** Ledgers keep at least this many zones or machines for their copies. */
    private static final int DOMAINS_FOR_COPIES = 3;

    /** A typical owner that computes for more than this share of the time has no idle cores for more partitions. */
    private static final double BUSY_SHARE = 0.5;

    /** From this share on, the cluster needs the cores of the machines that are set aside. */
    private static final double SHORT_OF_CORES_SHARE = 0.75;

    /** The weight of one look in the average of that share. */
    private static final double BUSY_WEIGHT = 0.1;

    /** An owner with this many times a typical one's rows has a busy partition, which may keep all its cores busy. */
    private static final int ROWS_OF_A_BUSY_OWNER = 3;

    /** A machine takes the place of one that is set aside only if it is this many times as late. */
    private static final double LEAD_TO_REPLACE = 2;

    /** A new plan delays a window by up to a second, so changes are this far apart unless they are urgent. */
    private static final long CHANGES_APART_MILLIS = 60_000;

    /** It is urgent to set aside a machine that wakes this late. */
    private static final double URGENT_MILLIS = 3;

    /** Once machines have had to come back for lack of room, no further one is set aside for this long. */
    private static final long AFTER_LACK_OF_ROOM_MILLIS = 60_000;

    /** The coordinator of a large cluster has far more to do than other nodes, which may make each wake-up this much later. */
    private static final long MICROS_FOR_THE_OFFICE = 3_000;

    private final int self;
    private final Roster roster;
    private final Budget budget;
    private final Paces paces;
    private final LateWakers wakers = new LateWakers();
    private final Timeout sinceLook;
    private final Timeout sinceChange;
    private final Timeout sinceLackOfRoom;
    private Map<Integer, Report.Answer> lastAnswers = Map.of();
    private Set<Integer> aside = new TreeSet<>();
    private Set<Integer> sparedOfCopies;
    private double busyShare;

    /** Begins with the nodes that the previous coordinator had set aside. */
    Sidelines(LongSupplier millis, int self, Roster roster, Budget budget, Paces paces, int[] inherited) {
        this.self = self;
        this.roster = roster;
        this.budget = budget;
        this.paces = paces;
        this.sinceLook = Timeout.started(millis);
        this.sinceChange = new Timeout(millis);
        this.sinceLackOfRoom = new Timeout(millis);
        IntStream.of(inherited).forEach(aside::add);
        this.sparedOfCopies = chooseSparedOfCopies();
        machines().values().stream()
                .filter(nodes -> aside.containsAll(nodes) && !paces.isFarSlower(nodes.getFirst()))
                .forEach(nodes -> wakers.inherit(nodes.getFirst()));
    }

    Set<Integer> nodes() {
        return aside;
    }

    /** Returns those of the {@link #nodes} that are to get no new copies of ledgers. */
    IntStream sparedOfCopies() {
        return sparedOfCopies.stream().mapToInt(Integer::intValue);
    }

    /**
     * Spares no node if the other disks lack room, and at most half of a zone if fewer than three zones would otherwise be left for
     * the copies.
     */
    private Set<Integer> chooseSparedOfCopies() {
        Lineup lineup = roster.lineup();
        if (aside.isEmpty() || !budget.haveDisksRoomWithout(aside.size())) {
            return Set.of();
        }
        var domains =
                lineup.failureDomains().group(lineup.nodes().boxed().toList()).values();
        List<List<Integer>> mostlyAside = domains.stream()
                .filter(nodes -> 2 * nodes.stream().filter(aside::contains).count() > nodes.size())
                .toList();
        Set<Integer> spared = new TreeSet<>(aside);
        if (domains.size() - mostlyAside.size() < DOMAINS_FOR_COPIES) {
            mostlyAside.forEach(nodes -> nodes.stream()
                    .filter(aside::contains)
                    .skip(nodes.size() / 2)
                    .forEach(spared::remove));
        }
        return spared;
    }

    /**
     * Looks at the latest reports if that is due, and tells whether the {@link #nodes} have changed.
     *
     * @param loading the nodes that are loading partitions, which may make them late
     */
    boolean review(Plan plan, Set<Integer> loading) {
        if (sinceLook.isWithin(LOOK_MILLIS) || (roster.lineup().count() < FEWEST_NODES && aside.isEmpty())) {
            return false;
        }
        Map<Integer, List<Integer>> machines = machines();
        look(plan, machines, loading);
        Set<Integer> before = aside;
        aside = choose(plan, machines);
        sparedOfCopies = chooseSparedOfCopies();
        machines.values().forEach(nodes -> logChange(nodes, before));
        if (aside.equals(before)) {
            return false;
        }
        sinceChange.restart();
        return true;
    }

    private void look(Plan plan, Map<Integer, List<Integer>> machines, Set<Integer> loading) {
        Map<Integer, Report.Answer> answers = new HashMap<>();
        roster.nodes().forEach(node -> roster.live(node).ifPresent(report -> answers.put(node, report.answer())));
        Map<Integer, WakeUps> wakeUps = new HashMap<>();
        Map<Integer, Effort> efforts = new HashMap<>();
        answers.forEach((node, answer) -> {
            Report.Answer last = lastAnswers.get(node);
            if (last != null && last.incarnation() == answer.incarnation()) {
                wakeUps.put(
                        node, answer.timings().wakeUps().since(last.timings().wakeUps()));
                efforts.put(node, answer.effort().since(last.effort()));
            }
        });
        if (roster.lineup().count() >= Tuning.SPARE_VOTERS_FROM_NODES) {
            wakeUps.computeIfPresent(self, (_, own) -> own.allowing(MICROS_FOR_THE_OFFICE));
        }
        efforts.keySet().retainAll(plan.partitionsByOwner().keySet());
        Effort usual = efforts.isEmpty()
                ? Effort.NONE
                : new Effort(
                        Outliers.lowerMedian(
                                efforts.values().stream().map(Effort::millis).toList()),
                        Outliers.lowerMedian(
                                efforts.values().stream().map(Effort::rows).toList()));
        busyShare += BUSY_WEIGHT * ((double) usual.millis() / sinceLook.elapsed() - busyShare);
        lastAnswers = answers;
        sinceLook.restart();

        Map<Integer, WakeUps> byMachine = new TreeMap<>();
        Set<Integer> excused = new HashSet<>();
        machines.forEach((first, nodes) -> {
            nodes.stream()
                    .map(node -> wakeUps.getOrDefault(node, WakeUps.NONE))
                    .filter(measured -> measured.count() > 0)
                    .forEach(measured -> byMachine.merge(first, measured, WakeUps::plus));
            if (busyShare > BUSY_SHARE
                    || nodes.stream().anyMatch(loading::contains)
                    || nodes.stream()
                            .map(node -> efforts.getOrDefault(node, Effort.NONE))
                            .anyMatch(effort -> effort.rows() > ROWS_OF_A_BUSY_OWNER * usual.rows()
                                    && effort.millis() > BUSY_SHARE * LOOK_MILLIS)) {
                excused.add(first);
            }
        });
        wakers.review(byMachine, excused, busyShare > SHORT_OF_CORES_SHARE);
        if (LOG.isDebugEnabled() && !byMachine.isEmpty()) {
            LOG.debug(
                    "Machines woke late by {} µs. Loops computed for {}% of the time, and {} are excused",
                    byMachine.entrySet().stream()
                            .map(each -> each.getKey() + ":"
                                    + Math.round(1_000 * each.getValue().meanMillis()))
                            .toList(),
                    Math.round(100 * busyShare),
                    excused);
        }
    }

    /** Takes the slow machines in turn, the worst first, for as long as the rest can carry all partitions. */
    private Set<Integer> choose(Plan plan, Map<Integer, List<Integer>> machines) {
        List<Integer> late = new ArrayList<>(lateMachines(machines));
        late.sort(Comparator.<Integer>comparingDouble(
                        first -> wakers.millisOf(first) * (aside.contains(first) ? LEAD_TO_REPLACE : 1))
                .reversed());
        List<List<Integer>> slow = Stream.concat(farSlower(machines), late.stream())
                .distinct()
                .flatMap(first -> Stream.ofNullable(machines.get(first)))
                .toList();
        int count = roster.lineup().count();
        int most = count < FEWEST_NODES ? 0 : count / NODES_PER_ONE_ASIDE;
        List<Integer> members = Assignment.workersOf(plan, roster.lineup());
        Set<Integer> chosen = new TreeSet<>();
        for (List<Integer> nodes : slow) {
            boolean isAside = aside.containsAll(nodes);
            if (chosen.size() + nodes.size() > most
                    || (!isAside && sinceLackOfRoom.isWithin(AFTER_LACK_OF_ROOM_MILLIS))) {
                continue;
            }
            List<Integer> rest = members.stream()
                    .filter(node -> !chosen.contains(node) && !nodes.contains(node))
                    .toList();
            boolean costsNothing = nodes.stream().noneMatch(members::contains);
            if (costsNothing || (2 * rest.size() > members.size() && budget.hasMemoryOn(rest, plan, isAside))) {
                chosen.addAll(nodes);
            } else if (isAside) {
                sinceLackOfRoom.restart();
            }
        }
        return chosen;
    }

    /** Returns the machines that are slow to wake, or those that were at the last change, if it is too soon for another. */
    private List<Integer> lateMachines(Map<Integer, List<Integer>> machines) {
        List<Integer> late = wakers.worstFirst();
        boolean isUrgent =
                late.stream().anyMatch(first -> !aside.contains(first) && wakers.millisOf(first) >= URGENT_MILLIS);
        return isUrgent || !sinceChange.isWithin(CHANGES_APART_MILLIS)
                ? late
                : machines.keySet().stream().filter(aside::contains).toList();
    }

    /** Returns the machines that compute far slower. They are found in busy loops, whose cores the cluster can spare less. */
    private Stream<Integer> farSlower(Map<Integer, List<Integer>> machines) {
        boolean areFew = roster.nodes().filter(paces::isFarSlower).count() * NODES_PER_FAR_SLOWER
                <= roster.lineup().count();
        return machines.keySet().stream()
                .filter(first -> paces.isFarSlower(first) && (areFew || aside.contains(first)));
    }

    private void logChange(List<Integer> nodes, Set<Integer> before) {
        int first = nodes.getFirst();
        if (aside.contains(first) && !before.contains(first)) {
            LOG.warn(
                    "Nodes {} are set aside, and get no partitions: they {}",
                    nodes,
                    wakers.isLate(first)
                            ? "wake %.1f ms late on average, and a typical node %.1f ms"
                                    .formatted(wakers.millisOf(first), wakers.usualMillis())
                            : "compute far slower than the others");
        } else if (before.contains(first) && !aside.contains(first)) {
            LOG.info("Nodes {} are no longer set aside", nodes);
        }
    }

    /** Returns each machine's nodes, by the first of them. */
    private Map<Integer, List<Integer>> machines() {
        Zones hosts = roster.lineup().separateMachines();
        Map<Integer, List<Integer>> machines = new TreeMap<>();
        List<Integer> nodes = roster.nodes().boxed().toList();
        hosts.group(nodes).values().forEach(together -> machines.put(together.getFirst(), together));
        nodes.stream().filter(node -> hosts.of(node).isEmpty()).forEach(node -> machines.put(node, List.of(node)));
        return machines;
    }
}
