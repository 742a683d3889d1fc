package dev.windlass.engine.coordinator;

import dev.windlass.engine.Limit;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.budget.Loads;
import dev.windlass.engine.health.Lack;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.protocol.Copy;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.Duties;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.replica.CacheRoom;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the next plan while the present one runs: it keeps standbys in place, and has the new owners in handovers
 * load their partitions.
 */
final class PlanPreparation {

    /** The time between two reviews while everything is in its place and no change is reported, so that there is nothing to find. */
    private static final long AT_REST_MILLIS = 5_000;

    private final NodeContext node;
    private final Roster roster;
    private final Quarantine quarantine;
    private final Damage damage;
    private final Budget budget;
    private final Standbys standbys;
    private final Paces paces;
    private final Sidelines sidelines;
    private final WarmUps warmUps;
    private final Machines machines;
    private final Timeout sinceReview;
    private final Timeout sinceLoss;
    private final HandoverTiming timing;
    private @Nullable Map<Integer, Duties> duties;
    private @Nullable Plan reviewed;
    private List<Assignment.Handover> handovers = List.of();
    private Set<Integer> opening = Set.of();
    private Set<Integer> loading = Set.of();
    private int unprotected;
    private long reviewedChanges;

    PlanPreparation(
            NodeContext node, Roster roster, Quarantine quarantine, Damage damage, Budget budget, Machines machines) {
        this.machines = machines;
        this.paces = new Paces(node.fibers()::now, roster, node.view().paces());
        this.sidelines = new Sidelines(
                node.fibers()::now,
                node.id(),
                roster,
                budget,
                paces,
                node.view().nodesSetAside());
        this.warmUps = new WarmUps(node.fibers()::now, roster);
        this.damage = damage;
        this.quarantine = quarantine;
        this.budget = budget;
        this.node = node;
        this.roster = roster;
        this.standbys = new Standbys(node.settings().partitions());
        this.sinceReview = new Timeout(node.fibers()::now);
        this.sinceLoss = Timeout.started(node.fibers()::now);
        this.timing =
                new HandoverTiming(node.fibers()::now, node.settings().window().toMillis());
    }

    /** Returns an {@link Assignment} of a plan's partitions to these members. */
    Assignment assignment(Plan plan, List<Plan.Member> members) {
        Set<Integer> leaving = new HashSet<>(roster.lineup().retiring());
        roster.nodes()
                .filter(other -> roster.live(other)
                                .filter(report -> report.program().leaving())
                                .isPresent()
                        || quarantine.isSlow(other)
                        || damage.keepsOut(other))
                .forEach(leaving::add);
        Assignment assignment = new Assignment(plan, members, leaving, roster.copies(), budget.loadsAfter(plan));
        assignment.noteBegun(handovers);
        assignment.noteAwaitsReturn(awaitsReturn(plan));
        members.stream().filter(warmUps::isCold).forEach(member -> assignment.noteCold(member.node()));
        assignment.noteSlowness(paces::slownessOf);
        assignment.noteSetAside(sidelines.nodes());
        return assignment;
    }

    /**
     * Tells whether a member is slow, and yet quicker than a failover: it serves a partition that any other node would have to
     * replay from its journal. Such partitions are handed over first.
     */
    boolean isSlowButNeeded(Plan.Member member, Plan plan) {
        if (!quarantine.isSlow(member.node())
                || !roster.health(member.node()).overdue().equals(Set.of(Lack.SPEED))
                || roster.live(member.node())
                        .filter(report -> report.loop().ready())
                        .isEmpty()) {
            return false;
        }
        Copies copies = roster.copies();
        return IntStream.range(0, plan.owners().length)
                .filter(partition -> plan.owners()[partition] == member.node())
                .anyMatch(partition -> copies.holdersOf(partition).stream()
                        .noneMatch(holder ->
                                !quarantine.isSlow(holder) && copies.has(holder, partition, Copy.Warmth.ON_DISK)));
    }

    /** Brings each node's {@link Duties} up to date with the stored plan and the latest reports. */
    void review(Plan plan) {
        if (sidelines.review(plan, loading)) {
            sinceReview.stop();
        }
        // Review once in each round at most, since that reads every node's report. Skip it while a member is dead,
        // whose duties must stay until the next plan.
        if ((isReviewed(plan)
                        && sinceReview.isWithin(
                                isAtRest(plan) ? AT_REST_MILLIS : Directive.roundMillis(roster.lineup())))
                || !plan.members().stream().allMatch(roster::isLive)) {
            return;
        }
        if (reviewed != null && plan.members().size() < reviewed.members().size()) {
            sinceLoss.restart();
        }
        if (!isReviewed(plan)) {
            // Restart the wait under a new plan. Otherwise each handover that has just missed a plan would get one of
            // its own, and undo the running pass again.
            timing.reset();
        }
        reviewed = plan;
        reviewedChanges = roster.changes();
        sinceReview.restart();

        paces.review(plan);
        warmUps.review(plan, paces.areLoopsBusy(), node.view().progress().published());
        Assignment assignment = assignment(plan, plan.members());
        handovers = assignment.handovers();
        loading = handovers.stream()
                .filter(handover -> !assignment.isReady(handover))
                .map(Assignment.Handover::to)
                .collect(Collectors.toSet());
        timing.review(handovers.stream().anyMatch(assignment::isReady), purposeOfHandovers(plan, assignment.workers()));

        boolean wanted = node.tuning().standbys() != Tuning.Standbys.NONE;
        Copies copies = assignment.copies();
        standbys.setZones(roster.lineup().failureDomains());
        standbys.keep(plan, wanted ? candidates(plan, copies) : List.of(), copies);
        if (!awaitsReturn(plan)) {
            standbys.create(plan, handovers, copies, roomForStandbys());
        }
        opening = nextToOpen(plan);
        duties = standbys.duties(plan, handovers, copies, wanted);
        unprotected = wanted && assignment.workers().size() > 1 ? standbys.unprotected(copies) : 0;
    }

    /** Returns a node's duties under a plan, unless that has not been reviewed yet. */
    Optional<Duties> dutiesOf(int target, Plan plan) {
        return Optional.ofNullable(duties)
                .filter(_ -> isReviewed(plan))
                .map(all -> all.getOrDefault(target, Duties.NONE).withTurnToOpen(opening.contains(target)));
    }

    /** Returns how many partitions a failure would have to restore from their journals. */
    int unprotected() {
        return unprotected;
    }

    List<Directive.Pace> paces() {
        return paces.describe();
    }

    /** Returns the nodes that are too slow to get new copies of ledgers, but remain members of the plan. */
    IntStream sparedNodes() {
        return sidelines.sparedOfCopies();
    }

    int[] nodesSetAside() {
        return sidelines.nodes().stream().mapToInt(Integer::intValue).toArray();
    }

    List<String> zoneWarnings() {
        if (roster.lineup().zones().isEmpty()) {
            return List.of();
        }
        long crowdedCopies = roster.nodes()
                .mapToLong(other -> roster.live(other)
                        .map(report -> report.holdings().crowdedLedgers())
                        .orElse(0))
                .sum();
        return ZoneWarnings.of(
                roster.lineup(), crowdedCopies, reviewed == null ? 0 : standbys.besideTheirOwner(reviewed));
    }

    /** Tells whether all partitions are where they are to stay, for as long as a plan has these members. */
    boolean isSettled(Plan plan) {
        return isReviewed(plan)
                && Objects.requireNonNull(reviewed).members().equals(plan.members())
                && handovers.isEmpty()
                && !warmUps.isAnyUnderWay(plan);
    }

    /** Tells whether to make a new plan for the same members, to carry out handovers. */
    boolean isTimeToHandOver(Control control, HandoverTiming.Moment moment) {
        Plan plan = control.plan();
        return isReviewed(plan)
                && timing.isTime(control, moment, () -> areAllReady(plan))
                && roster.all(plan, report -> report.loop().ready());
    }

    /** Tells whether handovers wait only for a good moment. */
    boolean awaitsHandover(Plan plan) {
        return isReviewed(plan) && timing.isDue(() -> areAllReady(plan));
    }

    private boolean areAllReady(Plan plan) {
        return loading.isEmpty() && !awaitsRestOfAMachine(plan);
    }

    private HandoverTiming.Purpose purposeOfHandovers(Plan plan, List<Integer> workers) {
        Set<Integer> givers = handovers.stream()
                .map(handover -> plan.owners()[handover.partition()])
                .collect(Collectors.toSet());
        boolean changesWorkers = !Set.copyOf(workers).containsAll(givers)
                || handovers.stream().map(Assignment.Handover::to).distinct().anyMatch(warmUps::hasRunNoLoop);
        if (changesWorkers || budget.isShortOfMemory()) {
            return HandoverTiming.Purpose.CAPACITY;
        }
        return Collections.disjoint(givers, sidelines.nodes())
                ? HandoverTiming.Purpose.BALANCE
                : HandoverTiming.Purpose.RELIEF;
    }

    private boolean awaitsReturn(Plan plan) {
        return plan.members().size() != roster.lineup().count()
                && !sinceLoss.hasReached(TimeLimits.WAIT_FOR_RETURN_MILLIS);
    }

    private boolean awaitsRestOfAMachine(Plan plan) {
        return !Objects.requireNonNull(reviewed).members().equals(plan.members())
                || machines.areReturning(
                        plan, handovers.stream().map(Assignment.Handover::to).toList());
    }

    /**
     * Returns the nodes that may own partitions or be standbys. A node that only restarts is among them, since it will be back with
     * its copies.
     */
    private List<Integer> candidates(Plan plan, Copies copies) {
        Set<Integer> unwanted = new HashSet<>(roster.lineup().retiring());
        roster.nodes().filter(damage::keepsOut).forEach(unwanted::add);
        return new Assignment(plan, plan.members(), unwanted, copies, Loads.UNKNOWN).workers();
    }

    /**
     * Returns a test of whether a node has disk room for a standby. It asks for twice the room that a node itself
     * requires, so that a standby never moves to a node that has none either.
     */
    private IntPredicate roomForStandbys() {
        long bytes = budget.footprints().all().stream()
                .mapToLong(size -> size.pageBytes() + size.spilledBytes())
                .max()
                .orElse(0);
        return other -> roster.live(other)
                .filter(report -> CacheRoom.NEEDED.takes(report.usage().disk(), 2 * bytes))
                .isPresent();
    }

    /** Returns the first owners that have journals to open, as many as may do so at once. */
    private Set<Integer> nextToOpen(Plan plan) {
        return plan.ownerMembers().stream()
                .filter(member -> roster.current(member, plan)
                        .filter(report -> report.input().accepting())
                        .isEmpty())
                .limit(node.tuning().limit(Limit.JOURNALS_OPENED_AT_ONCE))
                .map(Plan.Member::node)
                .collect(Collectors.toSet());
    }

    private boolean isAtRest(Plan plan) {
        return reviewedChanges == roster.changes()
                && isSettled(plan)
                && unprotected == 0
                && opening.isEmpty()
                && !quarantine.hasSlowNodes()
                && !damage.hasIncidents();
    }

    private boolean isReviewed(Plan plan) {
        return reviewed != null && reviewed.epoch() == plan.epoch();
    }
}
