package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Failure;
import dev.windlass.engine.Failure.Cause;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.calls.ClusterStatus.NodeState;
import dev.windlass.engine.health.Health;
import dev.windlass.engine.health.Lack;
import dev.windlass.engine.health.NodeHealth;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.health.Timings;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.SlowNode;
import dev.windlass.engine.protocol.TimeLimits;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Tells the {@link FailureLog} when a failure begins, what it costs and when it ends. It only looks on, and decides nothing. */
final class FailureWatch {
    private static final long REVIEW_MILLIS = 100;

    /**
     * A shortage counts as over after this long without one, since a new coordinator takes some seconds to find it
     * again.
     */
    private static final long SHORTAGE_OVER_MILLIS = 10_000;

    private final NodeContext node;
    private final Roster roster;
    private final DirectiveSender directives;
    private final Supplier<Diagnosis> diagnosis;
    private final FailureLog log;
    private final long predecessorAliveAt;
    private final Map<Integer, Long> heardAt = new HashMap<>();
    private final Map<Integer, Long> lastDownAt = new HashMap<>();
    private final Timeout withoutShortage;

    /** {@code claimed} is the control record with which the term has begun. */
    FailureWatch(
            NodeContext node,
            Roster roster,
            DirectiveSender directives,
            Control claimed,
            Supplier<Diagnosis> diagnosis) {
        this.node = node;
        this.roster = roster;
        this.directives = directives;
        this.diagnosis = diagnosis;
        this.log = new FailureLog(node.fibers(), node.platform().metadata(), claimed.term());
        this.predecessorAliveAt = claimed.office().aliveAt();
        this.withoutShortage = new Timeout(node.fibers()::now);
    }

    FailureLog log() {
        return log;
    }

    /** Runs until it is cancelled. It goes on while the coordinator cannot write, which is when the log matters most. */
    void keepWatching() {
        while (true) {
            node.fibers().sleep(REVIEW_MILLIS);
            Diagnosis now = diagnosis.get();
            notice(now);
            List<Commit> recent = now.control().history().recent();
            log.all().forEach(failure -> noteLags(failure, recent));
            log.ongoing().forEach(failure -> follow(failure, now));
        }
    }

    /**
     * Records the failures that lead to a new plan. It is called before the old plan is replaced, while that still
     * shows who has failed.
     */
    void noteReplanning() {
        Diagnosis now = diagnosis.get();
        Plan plan = now.control().plan();
        if (plan.epoch() > 0 && plan.members().stream().noneMatch(roster::isLive)) {
            Failure.Cost cost = Failure.Cost.of(plan.owners().length);
            String detail = "All nodes have been down, and are starting again.";
            log.begin(new Failure(null, 0, Cause.ALL_DOWN, detail, predecessorAliveAt, null, cost));
        }
        notice(now);
    }

    /** Notes that a node's process is about to end on purpose, and waits until a successor would know that too. */
    void notePlannedStop(int leaver) {
        Plan plan = diagnosis.get().control().plan();
        plan.members().stream()
                .filter(member -> member.node() == leaver && roster.isLive(member))
                .forEach(member -> begin(member, plan, Cause.PLANNED_STOP, "stops as planned", time()));
        if (!log.awaitStored(TimeLimits.RESEND_MILLIS / 2)) {
            throw EngineException.unavailable("The stop is not recorded yet");
        }
    }

    private void notice(Diagnosis now) {
        Plan plan = now.control().plan();
        // Until one member is heard, all may have been down, which is one failure and not one for each.
        if (plan.members().stream().anyMatch(roster::isLive)) {
            plan.members().stream()
                    .filter(member -> roster.lineup().contains(member.node()))
                    .forEach(member -> judge(member, now));
        }
        // Leave out this node. A slow coordinator steps down before it could store that, so its successor notes it.
        now.quarantine().slowNodes().stream()
                .filter(slow -> slow.node() != node.id())
                .forEach(slow -> noteSlow(slow, plan));

        Room shortage = now.reserves().shortage();
        withoutShortage.runWhile(shortage == null);
        if (shortage != null) {
            Cause cause = switch (shortage.resource()) {
                case MEMORY, METADATA -> Cause.SHORT_OF_MEMORY;
                case DISK -> Cause.SHORT_OF_DISK;
                case ROWS -> Cause.SHORT_OF_ROWS;
            };
            log.begin(
                    new Failure(shortage.node(), 0, cause, shortage.refusal() + ".", time(), null, Failure.Cost.of(0)));
        }
    }

    private void noteSlow(SlowNode slow, Plan stored) {
        // Use the plan under which the node was found slow, since an earlier coordinator may have moved its partitions
        // already.
        Plan plan = node.view()
                .planWhenFoundSlow(slow.node())
                .filter(known -> known.epoch() > 0)
                .orElse(stored);
        // Date the failure back by at least the time for which slowness is tolerated, since an earlier coordinator may
        // have watched that.
        long since = Math.min(
                lackingSince(slow.node(), Lack.SPEED), time() - Lack.SPEED.firstRounds() * directives.roundMillis());
        roster.live(slow.node())
                .map(report -> new Plan.Member(slow.node(), report.incarnation()))
                .ifPresent(process ->
                        begin(process, plan, Cause.SLOW, slow.bottleneck().inWords(), since));
    }

    private void judge(Plan.Member member, Diagnosis now) {
        Plan plan = now.control().plan();
        NodeHealth health = roster.health(member.node());
        if (roster.isLive(member)) {
            heardAt.put(member.node(), roster.heardAt(member.node()));
            if (health.state() == Health.UNFIT) {
                Report report = roster.live(member.node()).orElseThrow();
                health.overdue().stream()
                        .filter(lack -> lack != Lack.SPEED)
                        .forEach(lack -> begin(
                                member,
                                plan,
                                causeOf(lack),
                                now.inWords(lack, report),
                                lackingSince(member.node(), lack)));
            }
        } else if (health.hasCrashed() || health.state().answers()) {
            begin(member, plan, Cause.CRASH, "has crashed", lastHeard(member));
        } else if (health.state() == Health.DOWN && roster.hearsMajorityOfVoters()) {
            // Blame the silent node only while this one hears a majority. Otherwise it is more likely this node that is
            // cut off.
            begin(member, plan, Cause.SILENCE, "has fallen silent", lastHeard(member));
        }
    }

    private void begin(Plan.Member process, Plan plan, Cause cause, String predicate, long beganAt) {
        int partitions = (int) Arrays.stream(plan.owners())
                .filter(owner -> owner == process.node())
                .count();
        String detail = "Node " + process.node() + " " + predicate + ".";
        log.begin(new Failure(
                process.node(), process.incarnation(), cause, detail, beganAt, null, Failure.Cost.of(partitions)));
    }

    private void follow(Failure before, Diagnosis now) {
        Failure failure =
                before.isRecovering() && hasRecovered(before, now.control().plan())
                        ? before.recoveredAt(time())
                        : before;
        log.replace(before, failure);
        if (failure.cause().isShortage()) {
            if (withoutShortage.hasReached(SHORTAGE_OVER_MILLIS)) {
                log.end(failure, time() - withoutShortage.elapsed(), "The cluster has room for writes again");
            }
        } else if (failure.node() == null) {
            if (!failure.isRecovering()) {
                log.end(failure, time(), "The cluster is back");
            }
        } else if (!roster.lineup().contains(failure.node())) {
            log.end(failure, time(), "Node " + failure.node() + " has been retired");
        } else if (roster.isDown(failure.node())) {
            // The node counts as away until the next review, which may find it back.
            lastDownAt.put(failure.node(), time() + REVIEW_MILLIS);
        } else if (isBack(failure, failure.node(), now)) {
            String outcome = "Node " + failure.node() + " is up again, with its copies in place,";
            log.end(failure, time(), outcome, explain(failure, failure.node()).strip());
        }
    }

    private String explain(Failure failure, int other) {
        return switch (failure.cause()) {
            case CRASH -> timeAway(failure, other);
            case SILENCE ->
                timeAway(failure, other) + " "
                        + explainSilence(failure, roster.live(other).orElseThrow());
            default -> "";
        };
    }

    /**
     * Returns a sentence on how long a node was away, apart from the check of its copies, which can take far longer. It
     * is empty unless this coordinator saw the node return.
     */
    private String timeAway(Failure failure, int other) {
        long millis = lastDownAt.getOrDefault(other, failure.beganAt()) - failure.beganAt();
        return millis > 0 ? "It was away for " + Failure.inSeconds(millis) + "." : "";
    }

    /**
     * Returns a sentence on why a node was silent, such as a restart or a pause. Only its own report afterwards can
     * tell.
     */
    private String explainSilence(Failure silence, Report report) {
        if (report.incarnation() != silence.incarnation()) {
            return "It came back as a new process.";
        }
        Timings.Stall stall = report.timings().lastStall();
        return stall != null && time() - stall.ageMillis() > silence.beganAt() + directives.roundMillis()
                ? "Its process was paused for " + Failure.inSeconds(stall.millis()) + "."
                : "Its process noticed no pause, which points to the network.";
    }

    private boolean isBack(Failure failure, int other, Diagnosis now) {
        boolean hasYetToStop =
                failure.cause() == Cause.PLANNED_STOP && roster.isLive(new Plan.Member(other, failure.incarnation()));
        return !hasYetToStop && roster.health(other).state().keepsWork() && now.stateOf(other) == NodeState.UP;
    }

    /**
     * Notes a failure's worst lag, over the recent windows that were due before it ended and published after it began.
     */
    private void noteLags(Failure failure, List<Commit> recent) {
        recent.stream()
                .filter(commit -> failure.overlaps(dueAt(commit), commit.publishedAt()))
                .mapToLong(commit -> commit.publishedAt() - dueAt(commit))
                .max()
                .ifPresent(worst -> log.replace(failure, failure.withLag(worst)));
    }

    private long dueAt(Commit commit) {
        return commit.dueAt(commit.first(), node.settings());
    }

    private boolean hasRecovered(Failure failure, Plan plan) {
        return isRunning(plan)
                && (failure.node() == null
                        || !plan.hasPartitionsOn(new Plan.Member(failure.node(), failure.incarnation())));
    }

    private boolean isRunning(Plan plan) {
        return roster.all(
                plan, report -> report.input().accepting() && report.loop().ready());
    }

    private long lastHeard(Plan.Member member) {
        return Optional.ofNullable(heardAt.get(member.node()))
                .map(moment -> time() - (node.fibers().now() - moment))
                .orElse(predecessorAliveAt);
    }

    private long lackingSince(int other, Lack lack) {
        return time() - roster.health(other).lackingRounds(lack) * directives.roundMillis();
    }

    private static Cause causeOf(Lack lack) {
        return switch (lack) {
            case DISK -> Cause.FULL_DISK;
            case PEER -> Cause.BROKEN_LINK;
            case STORAGE -> Cause.UNUSABLE_JOURNALS;
            case SPEED -> Cause.SLOW;
        };
    }

    private long time() {
        return directives.clusterTime();
    }
}
