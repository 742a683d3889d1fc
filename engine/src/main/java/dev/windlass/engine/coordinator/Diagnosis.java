package dev.windlass.engine.coordinator;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Failure;
import dev.windlass.engine.ReplayStage;
import dev.windlass.engine.WriterSummary;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.calls.ClusterStatus.NodeState;
import dev.windlass.engine.calls.ClusterStatus.NodeStatus;
import dev.windlass.engine.health.Bottleneck;
import dev.windlass.engine.health.Lack;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.Origin;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.SlowNode;
import dev.windlass.engine.protocol.WriterCalls;
import dev.windlass.engine.state.CarriedState;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Puts the coordinator's knowledge into a {@link ClusterStatus}.
 *
 * @param failure why the last attempt at the next window failed, if it did
 * @param reasonToWait why the first open window is open, if it is due and waits for no writer
 * @param remarkOnClock sentences that name a clock which may be wrong, or nothing
 * @param settled whether no partition is waiting to be handed over
 * @param leastEcho a member is up only if it has answered the directive with this sequence, or a later one
 */
record Diagnosis(
        Control control,
        Roster roster,
        Quarantine quarantine,
        EngineSettings settings,
        @Nullable Batch batch,
        Report.@Nullable Failure failure,
        boolean cancelled,
        WriterSummary writers,
        String reasonToWait,
        String remarkOnClock,
        ClusterStatus.Reserves reserves,
        boolean settled,
        long leastEcho) {
    static final long ANY_ECHO = 0;

    private static final int COPIES = 3;
    private static final int MAX_NAMED_CUTS = 4;

    ClusterStatus status(long clusterTime, List<Failure> failures) {
        Plan plan = control.plan();
        Map<Integer, Integer> partitions = plan.partitionsByOwner();
        Set<Plan.Member> members = Set.copyOf(plan.members());
        List<NodeStatus> nodes = roster.nodes()
                .mapToObj(node -> describe(node, partitions.getOrDefault(node, 0), members))
                .toList();
        Origin origin = control.origin();
        return new ClusterStatus(
                !control.progress().isRestoring()
                        && reserves.shortage() == null
                        && roster.all(plan, report -> report.input().accepting()),
                settled && !roster.lineup().changing() && nodes.stream().allMatch(node -> node.state() == NodeState.UP),
                control.published() == CarriedState.NO_WINDOW ? null : control.published(),
                control.watermark().firstOpen(),
                control.watermark().clock(),
                control.coordinator(),
                plan.epoch(),
                roster.nodes()
                        .mapToLong(node -> roster.live(node)
                                .map(report -> report.input().backlogBytes())
                                .orElse(0L))
                        .sum(),
                (reserves.shortage() == null ? "" : reserves.shortage().refusal() + ". ")
                        + remarkOnClock
                        + blocker(clusterTime),
                reserves,
                nodes,
                failure != null && failure.ofJob() && !cancelled ? failure.message() : "",
                failures,
                origin != null && origin.announced(),
                writers);
    }

    NodeState stateOf(int node) {
        return describe(node, 0, control.plan().members()).state();
    }

    private NodeStatus describe(int node, int partitions, Collection<Plan.Member> members) {
        Report report = roster.live(node).orElse(null);
        if (report == null) {
            return new NodeStatus(node, NodeState.DOWN, partitions, whyDown(node));
        }
        BiFunction<NodeState, String, NodeStatus> status =
                (state, detail) -> statusOf(node, state, partitions, detail, null, report);
        Bottleneck slow = quarantine.find(node).map(SlowNode::bottleneck).orElse(null);
        if (slow != null) {
            return statusOf(node, NodeState.EXCLUDED, partitions, slow.inWords(), slow, report);
        }
        if (roster.lineup().retiring().contains(node)) {
            return status.apply(NodeState.RETIRING, "is handing over its partitions and copies");
        }
        if (!members.contains(new Plan.Member(node, report.incarnation()))) {
            String why = roster.health(node).lacks().stream()
                    .findFirst()
                    .map(lack -> inWords(lack, report))
                    .orElse("waits to be given partitions");
            return statusOf(node, NodeState.EXCLUDED, 0, why, null, report);
        }
        String problem = problemOf(report)
                .orElseGet(() -> switch (report.holdings().copies()) {
                    case COMPLETE -> report.echo() >= leastEcho ? "" : "is slow to answer the coordinator";
                    case REPAIRING -> "is checking or restoring copies";
                    case DISK_FULL -> inWords(Lack.DISK, report);
                });
        String doing = problem.isEmpty() ? report.loop().activity() : problem;
        return status.apply(
                problem.isEmpty() ? NodeState.UP : NodeState.RECOVERING,
                report.program().leaving() ? NodeStatus.STOPPING : doing);
    }

    private static NodeStatus statusOf(
            int node, NodeState state, int partitions, String detail, @Nullable Bottleneck slow, Report report) {
        return new NodeStatus(
                node,
                state,
                partitions,
                detail,
                slow,
                report.program().release(),
                report.holdings().copies(),
                report.usage().pageCapacityBytes(),
                report.incarnation());
    }

    private String whyDown(int node) {
        return roster.health(node).hasCrashed() ? "is not running" : "does not answer the coordinator";
    }

    /** Returns the rest of a sentence that begins with the node. */
    String inWords(Lack lack, Report report) {
        return switch (lack) {
            case DISK -> NodeStatus.DISK_FULL;
            case PEER ->
                report.answer().unreachable().length > 0
                        ? "cannot reach nodes "
                                + Arrays.toString(report.answer().unreachable())
                        : "cannot be reached by some nodes";
            case STORAGE ->
                lacksNodesToWrite()
                        ? "waits for other nodes, since every write is stored on " + copies()
                        : "reports that " + report.trouble();
            case SPEED -> "has yet to show that it is as fast as the other nodes";
        };
    }

    private boolean lacksNodesToWrite() {
        IntStream live = roster.nodes().filter(node -> roster.live(node).isPresent());
        return live.limit(COPIES).count() < copies();
    }

    private int copies() {
        return Math.min(COPIES, roster.lineup().count());
    }

    private Optional<String> problemOf(Report report) {
        if (report.epoch() != control.plan().epoch()) {
            return Optional.of("has not taken up the latest plan");
        }
        if (!report.trouble().isEmpty()) {
            return Optional.of(inWords(Lack.STORAGE, report));
        }
        return report.loop().ready() && report.loop().damaged().length == 0
                ? Optional.empty()
                : Optional.of("is " + report.loop().activity());
    }

    private String blocker(long clusterTime) {
        long next = control.published() + 1;
        if (control.origin() != null && control.progress().isRestoring()) {
            return "Window " + control.origin().window() + " is being restored. If that has stopped, run it again";
        }
        if (cancelled) {
            return "The job is cancelled, and goes on when it is resumed."
                    + (failure == null ? "" : " " + failure.message());
        }
        if (failure != null) {
            return "The job has failed, and will be tried again. " + failure.message();
        }
        if (control.plan().epoch() == 0 || !roster.hearsMajorityOfVoters() || lacksNodesToWrite()) {
            return "Waiting for nodes "
                    + roster.nodes()
                            .filter(node -> roster.live(node).isEmpty())
                            .boxed()
                            .limit(20)
                            .toList() + " to start";
        }
        // Name a slow node first, since the nodes that wait for it look busy too.
        Optional<String> slowMember = control.plan().members().stream()
                .flatMap(member -> quarantine.blame(member.node()).stream())
                .filter(slow -> quarantine.isSlow(slow.node()) || isAwaited(slow.node(), next))
                .map(SlowNode::inWords)
                .filter(_ -> batch != null || next < control.watermark().firstOpen())
                .findFirst();
        return cutOffNodes()
                .or(() -> slowMember)
                .or(() -> firstMember(this::problemOf))
                .or(() -> batch == null
                        ? Optional.empty()
                        : firstMember(report -> busyWith(report, false))
                                .or(() -> firstMember(report -> busyWith(report, true))))
                .or(() -> firstMember(report -> Optional.of("is still logging input for window " + next)
                        .filter(_ -> next < control.watermark().firstOpen()
                                && report.input().sealedBelow() <= next)))
                .orElseGet(() -> openWindow(next, clusterTime));
    }

    /**
     * Describes the nodes that the network has cut off, if any. A stuck node blames the nodes that it cannot reach, whichever side
     * of the cut it is on.
     */
    private Optional<String> cutOffNodes() {
        boolean isAnyStuck = control.plan().members().stream()
                .flatMap(member -> roster.live(member.node()).stream())
                .anyMatch(report -> !report.trouble().isEmpty());
        return roster.nodes()
                .filter(node -> isAnyStuck && roster.health(node).lacks().contains(Lack.STORAGE))
                .boxed()
                .flatMap(node -> roster.live(node).filter(Report::isCutOff).stream()
                        .map(report -> "Node " + node + " " + inWords(Lack.STORAGE, report)))
                .limit(MAX_NAMED_CUTS)
                .reduce((first, second) -> first + ". " + second);
    }

    /**
     * Tells whether a node has yet to do its part of a window, while most owners have done theirs or have been waiting
     * for a while.
     */
    private boolean isAwaited(int node, long window) {
        Predicate<Report> isDone = report -> batch == null
                ? report.input().sealedBelow() > window
                : report.loop().finishedBatch() == batch.number();
        int[] owners = control.plan().ownerNodes();
        long ahead = Arrays.stream(owners)
                .filter(owner -> owner != node
                        && roster.live(owner)
                                .filter(isDone.or(report -> report.loop().waiting()))
                                .isPresent())
                .count();
        return Arrays.binarySearch(owners, node) >= 0
                && roster.live(node).filter(isDone).isEmpty()
                && 2 * ahead >= owners.length;
    }

    private static Optional<String> busyWith(Report report, boolean evenIfWaiting) {
        return Optional.of(report.loop().activity())
                .filter(activity ->
                        !activity.isEmpty() && (evenIfWaiting || !report.loop().waiting()))
                .map(activity -> "is " + activity);
    }

    private String openWindow(long window, long clusterTime) {
        if (window < control.watermark().firstOpen()) {
            return batch == null
                    ? "Window " + window + " is closed, and about to be run or committed"
                    : "The nodes have been told to run window " + window;
        }
        if (writers.replay() == ReplayStage.AWAITING_SENDERS) {
            return "Window " + window + " is open until all senders are there, since this cluster is restored. It has "
                    + writers.writers() + (writers.writers() == 1 ? " writer" : " writers")
                    + ". Start every sender, and then run 'windlass replay'";
        }
        if (writers.replay() == ReplayStage.FOLLOWING_MARKS) {
            return writers.awaited() != null
                    ? "Window " + window + " is held open by " + inWords(writers.awaited())
                    : "Window " + window
                            + " is open until it has ended and a writer's mark has passed it, or until 'windlass go-live'";
        }
        if (control.watermark().clock() == ClockMode.MANUAL) {
            return "Window " + window + " is open until the watermark reaches "
                    + Instant.ofEpochMilli(settings.startOf(window + 1));
        }
        long dueAt = settings.startOf(window + 1) + settings.grace().toMillis();
        if (clusterTime < dueAt) {
            return "Window " + window + " is open until " + Instant.ofEpochMilli(dueAt);
        }
        return "Window " + window + " is held open "
                + (writers.awaited() == null ? reasonToWait : "by " + inWords(writers.awaited()));
    }

    private static String inWords(WriterSummary.Awaited awaited) {
        String subject = new WriterCalls.WriterId(awaited.name(), awaited.hold()).inWords();
        long leftSeconds = Math.ceilDiv(awaited.leftMillis(), 1_000);
        if (awaited.hold()) {
            return subject + ", which expires in " + leftSeconds + " s unless it is renewed";
        }
        String marked = subject + ", whose mark is " + Instant.ofEpochMilli(awaited.mark());
        if (awaited.replays()) {
            return marked
                    + ". It does not lapse before its replay is over. If it will not come back, run 'windlass replay --end "
                    + awaited.name() + "'";
        }
        return marked + ". Unless it calls, it lapses "
                + (awaited.sole() ? "once another sender's batch is accepted, and no sooner than " : "") + "in "
                + leftSeconds + " s";
    }

    /** Names the first member that is silent, or of which there is something to say. */
    private Optional<String> firstMember(Function<Report, Optional<String>> remark) {
        return control.plan().members().stream()
                .flatMap(member -> roster
                        .live(member.node())
                        .map(remark)
                        .orElse(Optional.of("does not answer"))
                        .map(said -> "Node " + member.node() + " " + said)
                        .stream())
                .findFirst();
    }
}
