package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import java.util.Arrays;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when one plan must give way to another: for other {@linkplain Membership members}, for a more even
 * {@link Assignment}, or to end an attempt that has failed or been cancelled.
 */
final class Planner {
    private static final Logger LOG = LoggerFactory.getLogger(Planner.class);
    private static final long FIRST_RETRY_MILLIS = 500;
    private static final long MAX_RETRY_MILLIS = 10_000;
    private static final long NEVER = Long.MAX_VALUE;

    private final NodeContext node;
    private final Fibers fibers;
    private final Roster roster;
    private final SlowNodes slowNodes;
    private final Membership membership;
    private boolean hasPlanned;
    private boolean cancelled;
    private long cancelledEpoch;
    private String failure = "";
    private long retryMillis = FIRST_RETRY_MILLIS;
    private long retryAt = NEVER;

    Planner(NodeContext node, Roster roster, SlowNodes slowNodes) {
        this.node = node;
        this.fibers = node.fibers();
        this.roster = roster;
        this.slowNodes = slowNodes;
        this.membership = new Membership(fibers, roster, slowNodes);
    }

    /** Tells whether the stored plan is this coordinator's own. */
    boolean hasPlanned() {
        return hasPlanned;
    }

    /** Returns why the last attempt at the next window failed, or nothing. */
    String failure() {
        return failure;
    }

    boolean awaitsRetry() {
        return retryAt != NEVER;
    }

    boolean isCancelled() {
        return cancelled;
    }

    /** Cancelling has the running attempt replaced, like one that failed. Its successor is to get no batch. */
    void setCancelled(boolean wanted, Plan running) {
        if (wanted && !cancelled) {
            cancelledEpoch = running.epoch();
            retryAt = fibers.now();
        }
        cancelled = wanted;
    }

    boolean stillRunsCancelledAttempt(Plan stored) {
        return cancelled && stored.epoch() <= cancelledEpoch;
    }

    /**
     * Returns the next plan, if one is due. A new coordinator always makes one, because it does not know which batch its
     * predecessor began.
     *
     * @param lull whether this is a good moment to move partitions
     */
    Optional<Plan> replan(Control control, boolean lull) {
        Plan plan = control.plan();
        if (!awaitsRetry() && hasPlanned) {
            plan.members().stream()
                    .flatMap(member -> roster.current(member, plan).stream())
                    .map(report -> report.loop().failure())
                    .filter(text -> !text.isEmpty())
                    .findFirst()
                    .ifPresent(this::noteFailure);
        }
        boolean renew = !hasPlanned || fibers.now() >= retryAt || membership.isTimeToEvenOut(plan, lull);
        return membership
                .choose(plan, lull)
                .filter(members -> renew || !members.equals(plan.members()))
                // A job that failed may have been mended since, and must not resume from the old code's cut.
                .map(members -> Assignment.next(
                        plan,
                        members,
                        members.size() >= node.tuning().gridFromNodes(),
                        control.base(),
                        awaitsRetry() ? null : control.cut()));
    }

    /** Notes that a new plan has been stored. */
    void noteReplanned(Control before, Control after) {
        hasPlanned = true;
        retryAt = NEVER;
        membership.noteReplanned(before.plan(), after.plan());
        LOG.info(
                "Epoch {}: {} of {} nodes work on from window {}; down: {}; slow: {}; unreachable: {}; patience: {}",
                after.plan().epoch(),
                after.plan().members().size(),
                roster.lineup().count(),
                after.published() + 1,
                roster.nodes().filter(roster::isDown).boxed().toList(),
                roster.nodes().filter(slowNodes::isSlow).boxed().toList(),
                roster.nodes()
                        .filter(other -> roster.live(other).isPresent())
                        .flatMap(other -> Arrays.stream(roster.unreachableFrom(other)))
                        .distinct()
                        .boxed()
                        .toList(),
                roster.patience().factor());
    }

    void noteCommitted() {
        failure = "";
        retryMillis = FIRST_RETRY_MILLIS;
    }

    /** Ends the attempt as if a member had reported the failure. */
    void noteCommitFailed(EngineException cause) {
        if (!awaitsRetry()) {
            noteFailure(String.valueOf(cause.getMessage()));
            LOG.warn("The attempt has failed at its commit: {}", failure, cause.getCause());
        }
    }

    private void noteFailure(String cause) {
        failure = cause;
        retryAt = fibers.now() + retryMillis;
        retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
    }
}
