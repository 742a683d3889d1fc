package dev.windlass.engine.coordinator;

import dev.windlass.engine.health.Effort;
import dev.windlass.engine.health.Outliers;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.platform.Zones;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.Plan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the machines that are somewhat slow, so that they get fewer partitions. Every superstep waits for them, but they are not
 * slow enough for the {@link Quarantine}.
 *
 * <p>It compares their time for each message row, over periods in which loops have taken long enough to matter. A machine with far
 * more rows than its share is left out, since a busy partition would be as slow anywhere.
 *
 * <p>Fewer partitions help little where each has a core of its own. So the slowest machines go to the {@link Sidelines}
 * instead. See journal/decisions/loop/what-a-window-waits-for.md.
 */
final class Paces {
    private static final Logger LOG = LoggerFactory.getLogger(Paces.class);

    private static final long PERIOD_MILLIS = 30_000;
    private static final long LEAST_EFFORT_MILLIS = 3_000;
    private static final int FEWEST_MACHINES = 3;
    private static final double FAIR_SHARE_OF_ROWS = 1.25;
    private static final double SLOW = 1.5;
    private static final double RECOVERED = 1.2;

    private static final double MOST_SLOWNESS = 3;

    private static final double FAR_SLOWER = 2.5;

    /** A machine counts as slow only after so many slow periods in a row, since a new process is slow until its code is compiled. */
    private static final int PERIODS_TO_BE_SLOW = 2;

    /** Below this slowness it takes more periods, since the time for a row often swings that much for a minute. */
    private static final double PLAINLY_SLOW = 1.7;

    private static final int PERIODS_TO_BE_A_LITTLE_SLOW = 6;

    /** A slow machine counts as recovered only after so many good periods in a row, since it may only look better for having less work. */
    private static final int PERIODS_TO_RECOVER = 4;

    /**
     * With few partitions, fixed costs can make a machine look slow for good. So it gets its full share again on trial after so many
     * periods, and each further time after twice as many.
     */
    private static final int FIRST_PERIODS_TO_TRIAL = 10;

    private static final int MOST_PERIODS_TO_TRIAL = 160;

    private final Roster roster;
    private final Timeout sinceLook;

    private final Map<Integer, Pace> paces = new HashMap<>();
    private Map<Plan.Member, Effort> atStart = Map.of();
    private List<Directive.Pace> described;
    private long epoch;
    private boolean areLoopsBusy;

    Paces(LongSupplier millis, Roster roster, List<Directive.Pace> inherited) {
        this.roster = roster;
        this.sinceLook = new Timeout(millis);
        this.described = inherited;
        inherited.forEach(pace -> paces.put(pace.node(), Pace.from(pace)));
    }

    /** Returns what the next coordinator needs in order to carry on. */
    List<Directive.Pace> describe() {
        return described;
    }

    /** Returns how many times as long as a typical node one is reckoned to take. */
    double slownessOf(int node) {
        Pace pace = paces.get(node);
        return pace == null ? 1 : pace.slowness;
    }

    /** Tells whether loops took long enough to matter, in the last period that no plan cut short. */
    boolean areLoopsBusy() {
        return areLoopsBusy;
    }

    boolean isFarSlower(int node) {
        return slownessOf(node) >= FAR_SLOWER;
    }

    /** Ends the period if it is due, or if a new plan has cut it short. */
    void review(Plan plan) {
        if (plan.epoch() == epoch && sinceLook.isWithin(PERIOD_MILLIS)) {
            return;
        }
        sinceLook.restart();
        Map<Plan.Member, Effort> latest = new HashMap<>();
        plan.ownerMembers().stream()
                .filter(roster::isLive)
                .forEach(owner -> latest.put(
                        owner, roster.live(owner.node()).orElseThrow().answer().effort()));
        if (plan.epoch() == epoch && latest.keySet().equals(atStart.keySet())) {
            endPeriod(plan, latest);
            described = paces.entrySet().stream()
                    .flatMap(pace -> pace.getValue().describe(pace.getKey()).stream())
                    .toList();
        }
        epoch = plan.epoch();
        atStart = latest;
    }

    private void endPeriod(Plan plan, Map<Plan.Member, Effort> latest) {
        Map<Integer, Effort> efforts = new TreeMap<>();
        latest.forEach((owner, effort) -> efforts.put(owner.node(), effort.since(atStart.getOrDefault(owner, effort))));
        efforts.values().removeIf(effort -> effort.rows() == 0);
        areLoopsBusy = !efforts.isEmpty()
                && Outliers.lowerMedian(
                                efforts.values().stream().map(Effort::millis).toList())
                        >= LEAST_EFFORT_MILLIS;
        if (!areLoopsBusy) {
            return;
        }
        // A node that was relieved of all work gives no new measurement. Repeat its old one, so that the period counts
        // towards its next trial with a full share.
        paces.keySet().stream()
                .filter(node -> slownessOf(node) > 1 && !efforts.containsKey(node))
                .forEach(node -> judge(List.of(node), slownessOf(node)));
        List<Machine> machines = machinesOf(efforts, plan);
        if (machines.size() >= FEWEST_MACHINES) {
            double usualMillis = Outliers.lowerMedian(
                    machines.stream().map(Machine::millisForARow).toList());
            double mostRows = FAIR_SHARE_OF_ROWS
                    * Outliers.lowerMedian(
                            machines.stream().map(Machine::rowsForAPartition).toList());
            machines.forEach(machine -> judge(
                    machine.nodes(),
                    machine.rowsForAPartition() > mostRows ? 1 : machine.millisForARow() / usualMillis));
        }
    }

    private List<Machine> machinesOf(Map<Integer, Effort> efforts, Plan plan) {
        Zones hosts = roster.lineup().separateMachines();
        Map<Integer, Integer> partitions = plan.partitionsByOwner();
        Map<String, Machine> machines = new TreeMap<>();
        efforts.forEach((node, effort) -> machines.merge(
                hosts.of(node).orElse("node " + node),
                new Machine(List.of(node), effort, partitions.getOrDefault(node, 1)),
                Machine::plus));
        return List.copyOf(machines.values());
    }

    private void judge(List<Integer> machine, double ratio) {
        double before = slownessOf(machine.getFirst());
        machine.forEach(node -> paces.computeIfAbsent(node, _ -> new Pace()).note(ratio));
        double after = slownessOf(machine.getFirst());
        if (after > before) {
            LOG.warn(
                    "Nodes {} take {} times as long as the others for their work, and get fewer partitions",
                    machine,
                    after);
        } else if (after < before) {
            LOG.info("Nodes {} get their full share of the partitions again", machine);
        }
    }

    /** What the owners on one machine have done in a period. */
    private record Machine(List<Integer> nodes, Effort effort, int partitions) {
        Machine plus(Machine more) {
            return new Machine(
                    Stream.concat(nodes.stream(), more.nodes.stream()).toList(),
                    effort.plus(more.effort),
                    partitions + more.partitions);
        }

        double millisForARow() {
            return (double) effort.millis() / effort.rows();
        }

        double rowsForAPartition() {
            return (double) effort.rows() / partitions;
        }
    }

    /** One node's slowness. It moves in steps of a half, since each change moves partitions. */
    static final class Pace {
        private final Deque<Double> ratios = new ArrayDeque<>();
        private int periodsToTrial = FIRST_PERIODS_TO_TRIAL;
        private int slowPeriods;
        /**
         * The first ratio of the node's time for a row to the usual time that was measured with the node's present,
         * smaller share, or 0. Recovery is judged against it, since fixed costs then fall on fewer rows, and the node
         * may never look typical.
         */
        private double firstRatio;

        double slowness = 1;

        static Pace from(Directive.Pace inherited) {
            Pace pace = new Pace();
            pace.slowness = inherited.slownessHalves() / 2.0;
            pace.slowPeriods = inherited.slowPeriods();
            pace.periodsToTrial = inherited.periodsToTrial();
            // Start with one slow ratio, or a single good period would count as a recovery.
            pace.ratios.add(pace.slowness);
            return pace;
        }

        Optional<Directive.Pace> describe(int node) {
            return Optional.of(new Directive.Pace(node, (int) (2 * slowness), slowPeriods, periodsToTrial))
                    .filter(_ -> slowness > 1 || periodsToTrial > FIRST_PERIODS_TO_TRIAL);
        }

        void note(double ratio) {
            double before = slowness;
            if (slowness > 1 && firstRatio == 0) {
                firstRatio = ratio;
            }
            ratios.addFirst(ratio);
            if (ratios.size() > PERIODS_TO_BE_A_LITTLE_SLOW) {
                ratios.removeLast();
            }
            double least = leastOf(PERIODS_TO_BE_SLOW) >= PLAINLY_SLOW
                    ? leastOf(PERIODS_TO_BE_SLOW)
                    : leastOf(PERIODS_TO_BE_A_LITTLE_SLOW);
            slowPeriods = slowness > 1 ? slowPeriods + 1 : 0;
            if (slowPeriods >= periodsToTrial) {
                periodsToTrial = Math.min(2 * periodsToTrial, MOST_PERIODS_TO_TRIAL);
                slowness = 1;
            } else if (least >= SLOW) {
                slowness = Math.max(slowness, Math.floor(2 * least) / 2);
            } else if (ratios.stream()
                    .limit(PERIODS_TO_RECOVER)
                    .allMatch(recent -> recent < Math.max(RECOVERED, firstRatio / SLOW))) {
                slowness = 1;
            }
            if (slowness != before) {
                firstRatio = 0;
            }
            if (slowness < before) {
                ratios.clear();
            }
        }

        /** Returns the least of the last so many ratios, or 0 if there are fewer. */
        private double leastOf(int periods) {
            return ratios.size() < periods ? 0 : ratios.stream().limit(periods).reduce(MOST_SLOWNESS, Math::min);
        }
    }
}
