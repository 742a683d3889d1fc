package dev.windlass.engine.worker;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Kept;
import dev.windlass.engine.Limit;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.budget.Usage;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.ingest.Admission;
import dev.windlass.engine.ingest.Backlog;
import dev.windlass.engine.ingest.BatchRoom;
import dev.windlass.engine.ingest.InputLog;
import dev.windlass.engine.ingest.Outstanding;
import dev.windlass.engine.log.OpeningLimit;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.platform.Disk;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.Duties;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.protocol.WindowCount;
import dev.windlass.engine.replica.Replicas;
import dev.windlass.engine.state.CarriedState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The partitions that this process owns under the last plan that it has adopted. */
final class OwnedPartitions {
    private final NodeContext node;
    private final Map<Integer, Partition> partitions = new TreeMap<>();
    private final Admission admission;
    private final Partition.Shared shared;
    private final Replicas replicas;
    private final Signal changed;
    private long adoptedEpoch;
    private Disk.@Nullable Space reportedSpace;

    /** Measures for how long every partition has been able to log input. */
    private final Timeout accepting;

    /** {@code onChange} is told when what the node has to report may have changed, and must raise {@code changed}. */
    OwnedPartitions(NodeContext node, Signal changed, Runnable onChange) {
        this.node = node;
        this.changed = changed;
        this.accepting = new Timeout(node.fibers()::now);
        this.admission = new Admission(node, this::inputLogs, new Outstanding(node, onChange));
        this.replicas = new Replicas(node);
        this.shared = new Partition.Shared(
                admission,
                new OpeningLimit(node.fibers(), node.tuning().limit(Limit.JOURNALS_OPENED_AT_ONCE)),
                replicas.loading(),
                new Permits(node.fibers(), node.platform().scheduler().cores()),
                replicas.upkeep(),
                onChange);
    }

    /** Closes the partitions that a plan takes away, and begins to restore those that it adds. */
    void adopt(Plan plan, boolean member) {
        shareOpeningLimit(plan);
        boolean mayFollow =
                member && plan.epoch() == adoptedEpoch + 1 && node.tuning().standbys() == Tuning.Standbys.IN_MEMORY;
        adoptedEpoch = plan.epoch();
        for (int number = 0; number < plan.owners().length; number++) {
            boolean owned = member && plan.owners()[number] == node.id();
            Partition held = partitions.get(number);
            if (held != null && (!owned || held.ownedSince() != plan.ownedSince()[number])) {
                boolean follows = mayFollow && !owned && held.handOver(plan);
                held.close();
                partitions.remove(number);
                replicas.disown(number);
                if (follows) {
                    replicas.follow(number);
                }
            }
            if (owned) {
                partitions.computeIfAbsent(
                        number, added -> new Partition(node, shared, plan, added, replicas.own(added)));
            }
        }
        partitions.values().forEach(partition -> partition.state().ifPresent(StateLog::expectRollBack));
        replicas.makeRoom();
        reviewAccepting();
    }

    void direct(Duties duties) {
        replicas.direct(duties);
        if (duties.turnToOpen()) {
            shared.opening().takeTurn();
        }
    }

    long epoch() {
        return adoptedEpoch;
    }

    List<Partition> all() {
        return List.copyOf(partitions.values());
    }

    Admission admission() {
        return admission;
    }

    Replicas replicas() {
        return replicas;
    }

    void dropPublished() {
        partitions.values().forEach(Partition::dropPublished);
    }

    /**
     * Fails unless this node has adopted a plan of that epoch or a later one. Only then does it hold exactly what was committed, up
     * to any window published by then.
     */
    void requireEpoch(long epoch) {
        if (adoptedEpoch < epoch) {
            throw EngineException.unavailable("Node " + node.id() + " has not heard of the latest plan");
        }
    }

    /** Returns a partition's input log or its state log, after a short wait for it to be restored. */
    <T> T restored(int number, Function<Partition, Optional<T>> side) {
        Supplier<Optional<T>> current =
                () -> Optional.ofNullable(partitions.get(number)).flatMap(side);
        changed.await(() -> !partitions.containsKey(number) || current.get().isPresent(), TimeLimits.RESEND_MILLIS / 2);
        return current.get()
                .orElseThrow(() -> EngineException.unavailable("Partition " + number + " is being moved or restored"));
    }

    /** Returns a partition's input if this node can log there now. */
    Optional<InputLog> openInput(int number) {
        return Optional.ofNullable(partitions.get(number))
                .filter(Partition::isAccepting)
                .flatMap(Partition::input);
    }

    /** Returns why some partition cannot use its journals, or nothing. */
    String trouble() {
        return partitions.values().stream()
                .map(Partition::trouble)
                .filter(trouble -> !trouble.isEmpty())
                .findFirst()
                .orElse("");
    }

    Kept kept() {
        return partitions.values().stream().map(Partition::kept).reduce(Kept.ALL, Kept::and);
    }

    /**
     * Reports the owned partitions' input to the coordinator. The next batch is chosen while the windows of the {@code last} one are
     * still listed, so those do not count towards its size.
     */
    Report.Input reportInput(@Nullable Batch last) {
        List<InputLog> logs = inputLogs();
        long firstOpen = node.view().progress().firstOpen();
        long sealedBelow = logs.size() < partitions.size()
                ? 0
                : logs.stream().mapToLong(InputLog::sealedBelow).reduce(firstOpen, Math::min);
        long firstToFillBatch = Backlog.firstToFillBatch(
                logs.stream().map(InputLog::backlog).toList(),
                last == null ? Long.MIN_VALUE : last.lastWindow(),
                BatchRoom.of(node, last == null ? 0 : last.halvings()));
        int listedWindows = node.tuning().listedWindows();
        List<WindowCount> waiting = WindowCount.merge(
                logs.stream()
                        .flatMap(log -> log.backlog().waitingBelow(sealedBelow).stream())
                        .toList(),
                listedWindows);
        reviewAccepting();
        return new Report.Input(
                accepting.isRunning(),
                accepting.isRunning()
                        ? Math.min(accepting.elapsed(), node.view().contactMillis())
                        : 0,
                admission.outstanding().report(),
                sealedBelow,
                waiting,
                waiting.size() < listedWindows ? sealedBelow : waiting.getLast().window() + 1,
                logs.stream().mapToLong(InputLog::firstToEndBatch).reduce(firstToFillBatch, Math::min),
                new WindowCount(
                        firstOpen,
                        logs.stream()
                                .mapToLong(log -> log.backlog().records(firstOpen))
                                .sum()),
                // Ask for a pass also when a batch was refused for lack of room. A pass shows how much room the input
                // really needs, which mostly leaves some for more.
                admission.holdsFullPass() || admission.credit().wantedBytes() > 0,
                logs.stream().mapToLong(log -> log.backlog().lastWindow()).reduce(CarriedState.NO_WINDOW, Math::max),
                admission.backlogBytes(),
                admission.senders());
    }

    Usage reportUsage() {
        admission.recount();
        return new Usage(
                node.platform().pages().capacityBytes() - admission.filterBytes(),
                replicas.footprints(),
                roughDiskSpace(),
                admission.credit().admittedBytes(),
                admission.backlogBytes(),
                admission.credit().wantedBytes(),
                admission.laterBytes(),
                node.memory().reservedBytes(Use.METADATA),
                node.memory().heapBytes());
    }

    /**
     * Returns the disk's space, but repeats the last reported value while it is close. Free space changes with every log line, and
     * that is not worth an update.
     */
    private Disk.Space roughDiskSpace() {
        Disk.Space space = node.platform().disk().space();
        if (reportedSpace == null || !space.isNear(reportedSpace)) {
            reportedSpace = space;
        }
        return reportedSpace;
    }

    /**
     * Takes this node's share of the limit on opening journals. It counts the moves of plans that this node has missed
     * too, since other nodes may still be opening those partitions.
     */
    private void shareOpeningLimit(Plan plan) {
        long ownFirstMove = IntStream.range(0, plan.owners().length)
                .filter(partition -> plan.owners()[partition] == node.id())
                .mapToLong(partition -> plan.ownedSince()[partition])
                .filter(since -> since > adoptedEpoch)
                .reduce(Long.MAX_VALUE, Math::min);
        List<Integer> opening = IntStream.range(0, plan.owners().length)
                .filter(partition -> plan.ownedSince()[partition] >= ownFirstMove)
                .mapToObj(partition -> plan.owners()[partition])
                .distinct()
                .sorted()
                .toList();
        if (!opening.isEmpty()) {
            shared.opening().shareWith(opening.size(), opening.indexOf(node.id()));
        }
    }

    private void reviewAccepting() {
        accepting.runWhile(partitions.values().stream().allMatch(Partition::isAccepting));
    }

    private List<InputLog> inputLogs() {
        List<InputLog> logs = new ArrayList<>(partitions.size());
        for (Partition partition : partitions.values()) {
            partition.input().ifPresent(logs::add);
        }
        return logs;
    }
}
