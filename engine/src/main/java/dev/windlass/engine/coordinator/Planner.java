package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.health.Backoff;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when one plan must give way to another: for other {@linkplain Membership members}, for a more even
 * {@link Assignment}, to replace a damaged copy, or to end an attempt that has failed or been cancelled.
 */
final class Planner {
    private static final Logger LOG = LoggerFactory.getLogger(Planner.class);
    private static final long FIRST_RETRY_MILLIS = 500;
    private static final long MAX_RETRY_MILLIS = 10_000;

    private final NodeContext node;
    private final Roster roster;
    private final Membership membership;
    private final PlanPreparation placement;
    private final Budget budget;
    private final Damage damage;
    private final Backoff retries;
    private final Backoff mendings;
    private final Set<Integer> troubledSinceCommit = new HashSet<>();
    private boolean hasPlanned;
    private boolean cancelled;
    private long cancelledEpoch;
    private Report.@Nullable Failure failure;
    private boolean awaitsRetry;

    Planner(
            NodeContext node,
            Roster roster,
            Membership membership,
            PlanPreparation placement,
            Budget budget,
            Damage damage) {
        this.damage = damage;
        this.budget = budget;
        this.placement = placement;
        this.node = node;
        this.roster = roster;
        this.membership = membership;
        this.retries = new Backoff(node.fibers()::now, FIRST_RETRY_MILLIS, MAX_RETRY_MILLIS, Backoff.NEVER_FORGETS);
        this.mendings = new Backoff(node.fibers()::now, FIRST_RETRY_MILLIS, MAX_RETRY_MILLIS, MAX_RETRY_MILLIS);
    }

    /** Tells whether this coordinator has made the stored plan, or has taken it over. */
    boolean hasPlanned() {
        return hasPlanned;
    }

    /** Returns why the last attempt at the next window failed, if it did. */
    Report.@Nullable Failure failure() {
        return failure;
    }

    boolean awaitsRetry() {
        return awaitsRetry;
    }

    boolean isCancelled() {
        return cancelled;
    }

    /**
     * Cancels the job or lets it go on. Cancelling ends the running attempt with a new plan, as a failure would, and no
     * windows run under that plan.
     */
    void setCancelled(boolean wanted, Plan running) {
        if (wanted && !cancelled) {
            cancelledEpoch = running.epoch();
            awaitsRetry = true;
            retries.reset();
        }
        cancelled = wanted;
    }

    boolean stillRunsCancelledAttempt(Plan stored) {
        return cancelled && stored.epoch() <= cancelledEpoch;
    }

    /**
     * Returns the next plan, if one is due, or the same one with other members if none of those owns a partition.
     *
     * @param moment how well this moment suits a move of partitions
     */
    Optional<Plan> replan(Control control, Committer committer, HandoverTiming.Moment moment) {
        Plan plan = control.plan();
        Optional<List<Plan.Member>> chosen = membership.choose(plan);
        if (!hasPlanned && chosen.filter(members -> keepsOwners(plan, members)).isPresent()) {
            hasPlanned = takeOver(control, committer);
        }
        if (!awaitsRetry() && hasPlanned) {
            noteFirstFailure(plan);
        }
        // Without room on the disks, another attempt would fail like the last.
        boolean retry = awaitsRetry && !retries.isWaiting() && (cancelled || budget.canWriteLedgers());
        boolean renew = !hasPlanned || retry || isTimeToMend(plan) || placement.isTimeToHandOver(control, moment);
        Predicate<List<Plan.Member>> isDue = members -> renew || !members.equals(plan.members());
        budget.setOverload(null);
        if (chosen.filter(isDue).isEmpty()) {
            return Optional.empty();
        }
        Optional<Plan> next = planFor(chosen.orElseThrow(), control, renew);
        if (next.isPresent()) {
            return next;
        }
        // The partitions do not fit the chosen members, so try all live nodes. One that is slow, or has only just
        // returned, is better than no place at all.
        budget.setOverload(null);
        return Optional.of(membership.everyone()).filter(isDue).flatMap(everyone -> planFor(everyone, control, renew));
    }

    /**
     * Tries to go on with an earlier coordinator's plan, and tells whether it could. All owners must run this node's
     * build of the job, since another may have changed the plan's shape.
     */
    private boolean takeOver(Control control, Committer committer) {
        Plan plan = control.plan();
        List<Report> owners = plan.ownerMembers().stream()
                .flatMap(member -> roster.live(member.node()).stream())
                .toList();
        return owners.stream()
                        .allMatch(report ->
                                report.program().build() == node.catalog().job().build())
                && committer.resume(
                        control,
                        owners.stream()
                                .filter(report -> report.epoch() == plan.epoch())
                                .toList());
    }

    private static boolean keepsOwners(Plan plan, List<Plan.Member> members) {
        return plan.epoch() > 0 && Set.copyOf(members).containsAll(plan.ownerMembers());
    }

    /** Returns nothing if the partitions do not fit into these members' memory. */
    private Optional<Plan> planFor(List<Plan.Member> members, Control control, boolean renew) {
        if (!renew && keepsOwners(control.plan(), members)) {
            return Optional.of(control.plan().withMembers(members));
        }
        Control kept = mayGoOn(control.passes(), members) ? control : control.afresh();
        Assignment assignment = placement.assignment(control.plan(), members);
        assignment.noteDamaged(damage.partitionsUnder(control.plan()));
        Plan next = assignment.next(members.size() >= node.tuning().gridFromNodes(), kept.base(), kept.cut());
        Optional<Room> overload = assignment.overload();
        budget.setOverload(overload.orElse(null));
        return overload.isEmpty() ? Optional.of(next) : Optional.empty();
    }

    /**
     * Tells whether to make a new plan to replace damaged copies. Damage is no failure of the attempt, so its passes
     * are kept, and the plan is delayed only if damage keeps recurring.
     */
    private boolean isTimeToMend(Plan plan) {
        damage.review(plan);
        return !damage.partitionsUnder(plan).isEmpty() && !(damage.hasRecurredUnder(plan) && mendings.isWaiting());
    }

    /**
     * Tells whether a new plan may keep the finished passes. Not after a failure, since the job may have been
     * corrected, and must not go on from the old code's work.
     */
    private boolean mayGoOn(Passes passes, List<Plan.Member> members) {
        return !awaitsRetry()
                && members.stream()
                        .allMatch(member -> passes.canBeContinuedBy(
                                roster.live(member.node()).orElseThrow()));
    }

    /** Notes that a new plan has been stored, or the same with other members. */
    void noteReplanned(Control before, Control after) {
        boolean isNew = after.plan().epoch() > before.plan().epoch();
        if (isNew) {
            hasPlanned = true;
            awaitsRetry = false;
            if (damage.hasRecurredUnder(before.plan())) {
                mendings.fail();
            }
        }
        membership.noteReplanned(before.plan(), after.plan());
        LOG.info(
                "Epoch {}{}: {} of {} nodes work on from window {}",
                after.plan().epoch(),
                isNew ? "" : " goes on",
                after.plan().members().size(),
                roster.lineup().count(),
                after.published() + 1);
    }

    void noteCommitted() {
        failure = null;
        troubledSinceCommit.clear();
        retries.reset();
    }

    /** Ends the attempt as if a member had reported the failure. */
    void noteCommitFailed(EngineException cause) {
        if (!awaitsRetry()) {
            noteFailure(Report.Failure.of(cause));
            LOG.warn("The attempt has failed at its commit: {}", cause.getMessage(), cause.getCause());
        }
    }

    /**
     * Notes the first failure that a member reports. A node's own trouble, such as damaged scratch space, lengthens the
     * pause before the retry only if that node has had some since the last commit.
     */
    private void noteFirstFailure(Plan plan) {
        for (Plan.Member member : plan.members()) {
            Optional<Report.Failure> reported =
                    roster.current(member, plan).map(report -> report.loop().failure());
            if (reported.isPresent()) {
                if (!reported.get().ofJob() && troubledSinceCommit.add(member.node())) {
                    retries.reset();
                }
                noteFailure(reported.get());
                return;
            }
        }
    }

    private void noteFailure(Report.Failure cause) {
        failure = cause;
        awaitsRetry = true;
        retries.fail();
    }
}
