package dev.windlass.engine.coordinator;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Finish;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.budget.Allowance;
import dev.windlass.engine.budget.DiskForecast;
import dev.windlass.engine.budget.Footprints;
import dev.windlass.engine.budget.Forecast;
import dev.windlass.engine.budget.Layout;
import dev.windlass.engine.budget.Loads;
import dev.windlass.engine.budget.MemoryForecast;
import dev.windlass.engine.budget.MetadataForecast;
import dev.windlass.engine.budget.Resource;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.budget.RowForecast;
import dev.windlass.engine.budget.Spare;
import dev.windlass.engine.budget.Usage;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.state.Version;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forecasts from the nodes' reports how near the cluster is to four limits: memory, disk, the number of rows that a
 * partition's table or archive can hold, and the voters' heap for metadata. It shares out the input for which there is
 * room.
 */
final class Budget {
    private static final Logger LOG = LoggerFactory.getLogger(Budget.class);

    /**
     * A lack of room counts as a shortage only once no input has run for this long. Input mostly needs less than is set aside for
     * it, and a pass holds pages until they are spilled.
     */
    private static final long SETTLE_MILLIS = 3_000;

    /** After this long without a pass, the nodes' reports show the room that the last pass has given back. */
    private static final long IDLE_MILLIS = 500;

    /** A shortage ends only below this share of the limit, so that it does not come and go with a few pages. */
    private static final double RELIEVED_SHARE = 0.95;

    /** How many copies of the data the disks hold: three in ledgers, the owner's and the standby's. */
    private static final int DISK_COPIES = 5;

    /**
     * A window that has been overdue for this long in a shortage may {@linkplain #overdraftBytes overdraw} the memory. The wait keeps
     * a sender that is not behind from overdrawing more than a batch at a time.
     */
    private static final long OVERDUE_MILLIS = 10_000;

    private static final long REMINDER_MILLIS = 3_600_000;
    private static final long AT_REST_MILLIS = 2_000;

    /** The stored sizes of one node's partitions may be wrong by 1/32 of its memory. */
    private static final int CAPACITY_PER_TOLERATED_BYTE = 32;

    /**
     * Nodes are set aside only if the rest would then need less than this share of their memory, after a further loss.
     * It is under the share that brings a warning.
     */
    private static final double SHARE_TO_SET_ASIDE = 0.7;

    /**
     * The same, where the rest get more partitions than memory is reserved for. That takes from the job's spare room,
     * which must stay as large as the state.
     */
    private static final double SHARE_TO_SET_ASIDE_UNRESERVED = 0.5;

    /** Nodes stay aside until the need is this many times what allowed it. */
    private static final double GROWTH_WHILE_ASIDE = 1.2;

    private final NodeContext node;
    private final Roster roster;
    private final Footprints footprints;
    private final Timeout sinceReview;
    private final Timeout starved;
    private final Timeout idle;
    private final Timeout sinceProgress;
    private final Timeout sinceWarning;
    private final Map<Resource, Forecast> forecasts = new EnumMap<>(Resource.class);
    private final Map<Resource, Room> roomsWithAllUp = new EnumMap<>(Resource.class);

    /** The bytes of each resource that the job has asked to reserve for its own work. They are included in what the cluster needs. */
    private final Map<Resource, Long> reserved = new EnumMap<>(Resource.class);

    /** How full each resource is for the job's own work, without the reserve. */
    private final Map<Resource, Room> roomsForJob = new EnumMap<>(Resource.class);

    private final Map<Integer, Allowance> allowances = new HashMap<>();
    private Version reached = Version.EMPTY;
    private long pendingBytes;
    private long reviewedChanges;
    private @Nullable Room overload;
    private @Nullable Room shortage;
    private @Nullable Room diskAfterAnyLoss;
    private int[] nodesToSpare = {};

    /** The share of the fullest node's memory that one partition needs without waiting input, or 0 until that is known. */
    private double shareOfAPartition;

    Budget(NodeContext node, Roster roster) {
        this.node = node;
        this.roster = roster;
        this.footprints = new Footprints(
                node.fibers(), node.platform().metadata(), node.settings().partitions());
        node.view().warnings().forEach(room -> roomsWithAllUp.put(room.resource(), room));
        this.sinceReview = new Timeout(node.fibers()::now);
        this.sinceProgress = new Timeout(node.fibers()::now);
        this.starved = new Timeout(node.fibers()::now);
        this.idle = new Timeout(node.fibers()::now);
        this.sinceWarning = new Timeout(node.fibers()::now);
    }

    Footprints footprints() {
        return footprints;
    }

    /**
     * Updates the forecasts and the nodes' allowances, if that is due. {@code running} tells whether a pass is under way, and
     * {@code firstHeld} is the first window that a writer keeps open.
     */
    void review(Control control, boolean running, long firstHeld) {
        Plan plan = control.plan();
        Version next = new Version(control.published() + 1, control.passes().count());
        if (!next.equals(reached)) {
            reached = next;
            if (pendingBytes > 0) {
                sinceProgress.restart();
            }
        }
        // A review reads every node's report, so limit how often one is made.
        if (sinceReview.isWithin(millisApart(plan)) || plan.epoch() == 0 || !roster.hearsMajorityOfVoters()) {
            return;
        }
        sinceReview.restart();
        reviewedChanges = changesUnder(plan);
        Map<Integer, Report> reports = liveReports();
        Map<Integer, Usage> live = new TreeMap<>();
        reports.forEach((node, report) -> live.put(node, report.usage()));
        noteFootprints(live.values(), plan);

        Layout layout = new Layout(
                footprints.all(),
                plan.owners(),
                Assignment.workersIfAllUp(plan, roster.lineup()),
                roster.lineup().losableZones());
        pendingBytes = live.values().stream().mapToLong(Usage::pendingBytes).sum();
        noteReserve(Resource.MEMORY, Finish.RESERVED_MEMORY, control);
        noteReserve(Resource.DISK, Finish.RESERVED_DISK, control);
        forecasts.clear();
        Optional.ofNullable(overload)
                .map(room -> new Forecast(room, 0))
                .or(() -> MemoryForecast.of(layout, live, pendingBytes).map(this::settle))
                .ifPresent(memory -> forecasts.put(Resource.MEMORY, memory));
        MemoryForecast.of(layout, live, 0)
                .map(forecast -> forecast.reserving(reservedOf(Resource.MEMORY)).room())
                .ifPresent(room -> shareOfAPartition = room.share() / layout.mostOf(room.node()));
        boolean allUp = live.size() == roster.lineup().count();
        Forecast plainDisk = DiskForecast.of(layout, live, allUp, pendingBytes);
        roomsForJob.clear();
        roomsForJob.put(Resource.DISK, plainDisk.room());
        Optional.ofNullable(overload)
                .or(() -> MemoryForecast.forJob(layout, live, pendingBytes).map(Forecast::room))
                .ifPresent(memory -> roomsForJob.put(Resource.MEMORY, memory));
        Forecast disk = settle(plainDisk);
        forecasts.put(Resource.DISK, disk);
        diskAfterAnyLoss =
                DiskForecast.afterAnyLoss(layout, live, allUp, pendingBytes).needing(reservedOf(Resource.DISK));
        nodesToSpare = DiskForecast.nodesToSpare(layout, live);
        Stream.of(RowForecast.of(layout, pendingBytes), MetadataForecast.of(layout, live, pendingBytes))
                .flatMap(Optional::stream)
                .forEach(notable -> forecasts.put(notable.room().resource(), settle(notable)));
        Forecast besideMemory = forecasts.values().stream()
                .filter(forecast -> forecast.room().resource() != Resource.MEMORY)
                .reduce(disk, Forecast::orTighter);
        if (allUp) {
            roomsWithAllUp.clear();
            rooms().forEach(room -> roomsWithAllUp.put(room.resource(), room));
        }
        Forecast tightest =
                forecasts.values().stream().reduce(Forecast::orTighter).orElseThrow();
        starved.runWhile(
                live.values().stream().anyMatch(usage -> tightest.inputBytes() < Math.max(1, usage.wantedBytes())));
        // A pass that takes long will still give memory back, but one that waits for a full disk never ends.
        boolean mayEase = running && overload == null && tightest.room().resource() != Resource.DISK;
        boolean settled = starved.hasReached(SETTLE_MILLIS) && !sinceProgress.isWithin(SETTLE_MILLIS) && !mayEase;
        shortage = starved.isRunning() && (settled || shortage != null || overload != null) ? tightest.room() : null;
        long laterBytes = live.values().stream().mapToLong(Usage::laterBytes).sum();
        Forecast nextWindow = overload != null
                ? tightest
                : MemoryForecast.forNextWindow(layout, live, pendingBytes, laterBytes, this::settle)
                        .map(besideMemory::orTighter)
                        .orElse(besideMemory);
        // The memory that later windows' input needs is a guess until it runs, and it cannot run until the next
        // window's sender has finished. So once nothing else moves, the next window's room is worked out without that
        // input. If the guess was right, the state overflows to disk.
        long ownBytes = overload != null
                ? 0
                : MemoryForecast.of(layout, live, pendingBytes - laterBytes)
                        .map(this::settle)
                        .map(besideMemory::orTighter)
                        .orElse(besideMemory)
                        .inputBytes();
        long overdrawnBelow = overload == null ? overdrawnBelow(control, firstHeld) : 0;
        if (overdrawnBelow > 0) {
            ownBytes = Math.min(besideMemory.inputBytes(), overdraftBytes(layout, live, pendingBytes - laterBytes));
        }
        idle.runWhile(!running
                && control.published() + 1 >= control.watermark().firstOpen()
                && !EarlyPasses.isPossible(node, control, reports.values()));
        long afterCloseBytes =
                overload == null && idle.hasReached(IDLE_MILLIS) ? roomWithoutInput(layout, live, allUp) : 0;
        shareOut(
                tightest,
                nextWindow,
                ownBytes,
                afterCloseBytes,
                overload == null ? besideMemory.inputBytes() : 0,
                overdrawnBelow,
                reports,
                plan);
        log();
    }

    /**
     * Returns the least time between two reviews. In a large cluster the reports come in, and the allowances go out, over a whole
     * round.
     */
    private long millisApart(Plan plan) {
        boolean atRest =
                reviewedChanges == changesUnder(plan) && pendingBytes == 0 && !starved.isRunning() && overload == null;
        return atRest
                ? AT_REST_MILLIS
                : Math.max(Coordinator.TICK_MILLIS, roster.lineup().count() / 4);
    }

    private long changesUnder(Plan plan) {
        return plan.epoch() + roster.changes() + roster.usageChanges();
    }

    private long roomWithoutInput(Layout layout, Map<Integer, Usage> live, boolean allUp) {
        return Stream.of(
                        MemoryForecast.of(layout, live, 0),
                        Optional.of(DiskForecast.of(layout, live, allUp, 0)),
                        RowForecast.of(layout, 0),
                        MetadataForecast.of(layout, live, 0))
                .flatMap(Optional::stream)
                .mapToLong(forecast -> settle(forecast).inputBytes())
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /**
     * Returns the end of the windows that may overdraw the memory, or 0 if none may. They may if a writer has long been holding one
     * open in a shortage, while the clock has reached those in which the job frees memory. The writer would otherwise wait for room
     * that only its own progress can bring.
     */
    private long overdrawnBelow(Control control, long firstHeld) {
        if (shortage == null || control.watermark().clock() != ClockMode.WALL) {
            return 0;
        }
        long dueTime = node.view().clusterTime() - node.settings().grace().toMillis();
        long overdueBelow = node.settings().windowOf(dueTime - OVERDUE_MILLIS);
        boolean keepsJobWaiting = firstHeld != Long.MIN_VALUE
                && firstHeld < overdueBelow
                && control.results().latest(Finish.FREES_MEMORY_FROM)
                        < node.settings().windowOf(dueTime);
        return keepsJobWaiting ? overdueBelow : 0;
    }

    /** Returns how much more input fits into the memory above the limit. */
    private long overdraftBytes(Layout layout, Map<Integer, Usage> live, long waitingBytes) {
        return MemoryForecast.withOverdraft(layout, live, waitingBytes)
                .map(forecast -> forecast.reserving(reservedOf(Resource.MEMORY)).inputBytes())
                .orElse(0L);
    }

    /**
     * Returns by how much every partition may grow before a resource runs short, the job's reserve included. It is 0 until there is
     * a forecast.
     */
    long spareForEachPartition(Resource resource, Plan plan) {
        Room room = roomsForJob.get(resource);
        if (room == null) {
            return 0;
        }
        // Pages can overflow, so the reserve of memory holds even if input has taken more than was forecast.
        long reserve = resource == Resource.MEMORY
                ? reservedOf(resource)
                : Math.min(reservedOf(resource), room.limitBytes() - room.neededBytes());
        long spare = Math.max((long) (room.limitBytes() * RELIEVED_SHARE) - room.neededBytes(), reserve);
        return Math.max(0, spare) / takersOf(resource, plan);
    }

    /** Returns how much of {@link #spareForEachPartition} is the job's reserve. */
    long reservedForEachPartition(Resource resource, Plan plan) {
        return Math.min(reservedOf(resource) / takersOf(resource, plan), spareForEachPartition(resource, plan));
    }

    /**
     * Returns by how much to multiply the job's reserve for one partition: all copies of all partitions for disk, and for memory the
     * most partitions on one node, now or after a loss.
     */
    private long takersOf(Resource resource, Plan plan) {
        int partitions = plan.owners().length;
        return resource == Resource.DISK
                ? (long) partitions * DISK_COPIES
                : Math.max(reservedPartitions(plan), Math.ceilDiv(partitions, plan.ownerNodes().length));
    }

    /** Returns for how many partitions each node keeps memory. */
    private int reservedPartitions(Plan plan) {
        return Layout.mostAfterLoss(
                plan.owners().length,
                Assignment.workersIfAllUp(plan, roster.lineup()),
                roster.lineup().losableZones());
    }

    /**
     * Tells whether these nodes alone have ample memory for all partitions, also after the loss of some of them.
     *
     * @param haveThem whether they were found to before, and so need less to spare
     */
    boolean hasMemoryOn(List<Integer> nodes, Plan plan, boolean haveThem) {
        if (shareOfAPartition == 0) {
            return haveThem;
        }
        int partitions = plan.owners().length;
        int reserved = reservedPartitions(plan);
        int afterLoss = Layout.mostAfterLoss(partitions, nodes, roster.lineup().losableZones());
        boolean isReserved = Math.ceilDiv(partitions, nodes.size()) <= reserved;
        double limit =
                (isReserved ? SHARE_TO_SET_ASIDE : SHARE_TO_SET_ASIDE_UNRESERVED) * (haveThem ? GROWTH_WHILE_ASIDE : 1);
        return afterLoss <= reserved || (afterLoss * shareOfAPartition < limit && (isReserved || !isShortOfMemory()));
    }

    boolean isShortOfMemory() {
        return shortage != null && shortage.resource() == Resource.MEMORY;
    }

    /** Tells whether the other nodes' disks could hold all copies of ledgers if so many nodes held none. */
    boolean haveDisksRoomWithout(int nodes) {
        Room disks = roomsForJob.get(Resource.DISK);
        int all = roster.lineup().count();
        return nodesToSpare.length == 0 && (disks == null || disks.share() * all < RELIEVED_SHARE * (all - nodes));
    }

    private void noteReserve(Resource resource, Aggregate forEachPartition, Control control) {
        long bytes = control.results().latest(forEachPartition);
        reserved.put(resource, bytes <= 0 ? 0 : bytes * takersOf(resource, control.plan()));
    }

    /**
     * Returns the bytes that the job has reserved of a resource. While a node has too little memory for its partitions, the need
     * that is shown leaves that out.
     */
    private long reservedOf(Resource resource) {
        return resource == Resource.MEMORY && overload != null ? 0 : reserved.getOrDefault(resource, 0L);
    }

    /** Returns what fits where after a plan, by the latest reports. */
    Loads loadsAfter(Plan plan) {
        Map<Integer, Long> capacities = new HashMap<>();
        Map<Integer, Long> heaps = new HashMap<>();
        liveReports().forEach((node, report) -> {
            capacities.put(node, report.usage().pageCapacityBytes());
            heaps.put(node, report.usage().heapBytes());
        });
        return Loads.of(footprints.all(), capacities, heaps, plan.owners(), footprints.leastCapacityBytes());
    }

    /** Notes the node that the next plan would overload, if that is what keeps it from being made. */
    void setOverload(@Nullable Room room) {
        overload = room;
    }

    /** Returns the nodes whose disks are to get no new copies. */
    IntStream nodesToSpare() {
        return IntStream.of(nodesToSpare);
    }

    /** Tells whether full disks leave enough nodes for a ledger's copies. */
    boolean canWriteLedgers() {
        return NodeComparison.canWriteLedgers(liveReports());
    }

    /**
     * Returns how much input a node may accept. A node without an allowance accepts any, so in a shortage a process that has started
     * since the last review gets an allowance of nothing.
     */
    Optional<Allowance> allowanceOf(int node) {
        Allowance last = allowances.get(node);
        return roster.live(node)
                .filter(report -> shortage != null && (last == null || last.incarnation() != report.incarnation()))
                .map(report -> emptyAllowance(report.incarnation()))
                .or(() -> Optional.ofNullable(last));
    }

    private Allowance emptyAllowance(long incarnation) {
        return new Allowance(incarnation, 0, 0, shortage, isDiskScarce(), 0, 0, warnings(), 0, 0, 0, 0, 0);
    }

    private boolean isDiskScarce() {
        return forecasts.values().stream()
                .map(Forecast::room)
                .anyMatch(room -> room.resource() == Resource.DISK && room.deservesWarning());
    }

    private List<Room> warnings() {
        return roomsWithAllUp.values().stream().filter(Room::deservesWarning).toList();
    }

    ClusterStatus.Reserves reserves(Control control, int partitionsWithoutStandby, List<String> zoneWarnings) {
        return new ClusterStatus.Reserves(
                rooms().stream().map(this::toShow).toList(),
                shortage,
                partitionsWithoutStandby,
                zoneWarnings,
                new Spare(
                        spareForEachPartition(Resource.MEMORY, control.plan()),
                        spareForEachPartition(Resource.DISK, control.plan()),
                        control.history().totals().stream()
                                .map(total -> new Spare.Total(total.name(), total.value()))
                                .toList()));
    }

    /**
     * Returns the figure to show for a resource. While a node is down, the forecast no longer allows for losing one, and so falls.
     * That must not end a warning.
     */
    private Room toShow(Room room) {
        Room before = roomsWithAllUp.getOrDefault(room.resource(), room);
        return before.deservesWarning() && before.share() > room.share() && !room.equals(shortage) ? before : room;
    }

    /**
     * Adds the job's reserve to a forecast. During a shortage of that resource, the result allows no input until the need has fallen
     * below {@link #RELIEVED_SHARE}.
     */
    private Forecast settle(Forecast plain) {
        Forecast forecast = plain.reserving(reservedOf(plain.room().resource()));
        Room room = forecast.room();
        return shortage != null && shortage.resource() == room.resource() && room.share() > RELIEVED_SHARE
                ? new Forecast(room, 0)
                : forecast;
    }

    private List<Room> rooms() {
        return forecasts.values().stream()
                .map(Forecast::room)
                .map(room -> room.resource() == Resource.DISK && !room.equals(shortage) && diskAfterAnyLoss != null
                        ? diskAfterAnyLoss
                        : room)
                .toList();
    }

    private void noteFootprints(Collection<Usage> usages, Plan plan) {
        usages.forEach(usage -> usage.owned().forEach(footprints::note));
        usages.stream()
                .filter(usage -> !usage.owned().isEmpty())
                .mapToLong(Usage::pageCapacityBytes)
                .min()
                .ifPresent(footprints::noteLeastCapacity);
        // While all members live, each reports its own sizes, and no partition has to be placed.
        if (!plan.members().stream().allMatch(roster::isLive)) {
            footprints.recallIfUnknown();
        }
        int partitionsEach = Math.ceilDiv(plan.owners().length, plan.ownerNodes().length);
        usages.stream()
                .mapToLong(Usage::pageCapacityBytes)
                .min()
                .ifPresent(least -> footprints.setToleranceBytes(least / CAPACITY_PER_TOLERATED_BYTE / partitionsEach));
    }

    private void shareOut(
            Forecast tightest,
            Forecast nextWindow,
            long ownBytes,
            long afterCloseBytes,
            long besideMemoryBytes,
            long overdrawnBelow,
            Map<Integer, Report> reports,
            Plan plan) {
        long shareBytes = Math.ceilDiv(tightest.inputBytes(), plan.ownerNodes().length);
        long nextShareBytes = Math.ceilDiv(nextWindow.inputBytes(), plan.ownerNodes().length);
        long ownShareBytes = Math.ceilDiv(ownBytes, plan.ownerNodes().length);
        boolean diskIsScarce = isDiskScarce();
        List<Room> warnings = warnings();
        reports.forEach((node, report) -> allowances.put(
                node,
                new Allowance(
                        report.incarnation(),
                        report.usage().admittedBytes() + shareBytes,
                        tightest.inputBytes(),
                        shortage,
                        diskIsScarce,
                        report.usage().admittedBytes() + nextShareBytes,
                        nextWindow.inputBytes(),
                        warnings,
                        ownBytes == 0 ? 0 : report.usage().admittedBytes() + ownShareBytes,
                        ownBytes,
                        afterCloseBytes,
                        besideMemoryBytes,
                        overdrawnBelow)));
    }

    /** Logs a warning now and then while a resource is nearly used up. An actual shortage goes to the {@link FailureLog} instead. */
    private void log() {
        if (shortage == null && !sinceWarning.isWithin(REMINDER_MILLIS)) {
            rooms().stream().filter(Room::deservesWarning).findFirst().ifPresent(room -> {
                LOG.warn("{}", room.warning());
                sinceWarning.restart();
            });
        }
    }

    private Map<Integer, Report> liveReports() {
        Map<Integer, Report> reports = new TreeMap<>();
        roster.nodes().forEach(node -> roster.live(node).ifPresent(report -> reports.put(node, report)));
        return reports;
    }
}
