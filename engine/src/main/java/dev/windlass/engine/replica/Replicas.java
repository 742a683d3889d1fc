package dev.windlass.engine.replica;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.budget.Footprint;
import dev.windlass.engine.budget.MemoryForecast;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.protocol.ClusterView;
import dev.windlass.engine.protocol.Copy;
import dev.windlass.engine.protocol.Duties;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Progress;
import dev.windlass.engine.read.LocalCopies;
import dev.windlass.engine.read.QueryQueue;
import dev.windlass.engine.wire.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** All of this node's replicas, and the standbys among them. */
public final class Replicas implements LocalCopies {
    /** A node keeps spare pages of 1/16 of those in use, so that a window's growth never waits for the system. */
    private static final int USED_BYTES_PER_SPARE_BYTE = 16;

    private final NodeContext node;
    private final Upkeep upkeep;
    private final MergeHorizon mergeHorizon;
    private final Scrubber scrubber;
    private final Permits loading;
    private final Preloader preloader;
    private final Map<Integer, Replica> replicas = new ConcurrentSkipListMap<>();
    private final Map<Integer, Standby> standbys = new TreeMap<>();
    private final Set<Integer> owned = new TreeSet<>();

    /** The partitions of which this node has, or is making, a copy. */
    private final Set<Integer> held = new TreeSet<>();

    public Replicas(NodeContext node) {
        this.node = node;
        this.upkeep = new Upkeep(node, () -> owned.stream().map(this::replicaOf).anyMatch(Replicas::isRestoring));
        this.mergeHorizon = new MergeHorizon(
                node.fibers()::now, () -> node.view().progress().published());
        this.scrubber = new Scrubber(
                node,
                () -> replicas.values().stream()
                        .flatMap(replica -> replica.memory().stream())
                        .toList());
        node.platform().disk().partitionsAtStart().stream()
                .filter(partition -> partition < node.settings().partitions())
                .forEach(held::add);
        held.forEach(this::replicaOf);
        this.loading = new Permits(node.fibers(), node.platform().scheduler().cores() + 1);
        this.preloader = new Preloader(node, loading, new TreeMap<>(replicas));
        node.rpc().serveAside(Follow.Moved.class, moved -> {
            node.fibers().runInTurn(() -> moved.moves().forEach(this::noteMove));
            return CompletableFuture.allOf(moved.moves().stream()
                            .map(move -> new JournalView(
                                            node.storage(), move.end().journal())
                                    .prepareToReadEnd(move.confirmedBelow()))
                            .toArray(CompletableFuture<?>[]::new))
                    .thenApply(_ -> new Request.Done());
        });
        node.fibers().spawn(this::followCommits);
        node.fibers().spawn(this::keepPagesSpare);
    }

    public Upkeep upkeep() {
        return upkeep;
    }

    /** Limits the states that are read at once, since each holds buffers outside the heap. */
    public Permits loading() {
        return loading;
    }

    /** Makes this node a partition's owner, and returns its replica, with whatever it had loaded as a standby. */
    public Replica own(int partition) {
        stopStandby(partition);
        owned.add(partition);
        held.add(partition);
        return replicaOf(partition);
    }

    /**
     * Ends this node's ownership of a partition, and unloads its replica. The stopped owner does that itself only if it
     * had started to use it.
     */
    public void disown(int partition) {
        owned.remove(partition);
        whenIdle(partition, Replica::unload);
    }

    /** Makes this node a partition's standby, until its next duties say otherwise. */
    public void follow(int partition) {
        held.add(partition);
        standbys.computeIfAbsent(
                partition,
                _ -> new Standby(
                        node, partition, replicaOf(partition), upkeep, this::wantedPageBytes, this::wantedCopies));
    }

    /** Unloads as many standbys as it takes to restore the partitions that have just been {@linkplain #own taken}. */
    public void makeRoom() {
        if (!owned.isEmpty()) {
            stopPreloading();
        }
        long excess = wantedPageBytes() - (long) (node.platform().pages().capacityBytes() * MemoryForecast.LIMIT_SHARE);
        for (Map.Entry<Integer, Standby> standby : standbys.entrySet()) {
            long bytes = replicaOf(standby.getKey()).footprint().pageBytes();
            if (excess > 0 && bytes > 0) {
                standby.getValue().giveWay();
                excess -= bytes;
            }
        }
    }

    /** Returns the sizes of the owned partitions that are restored. */
    public List<Footprint> footprints() {
        return owned.stream()
                .map(this::replicaOf)
                .filter(replica -> !isRestoring(replica))
                .map(Replica::footprint)
                .toList();
    }

    /** Starts and stops standbys, and deletes copies. */
    public void direct(Duties duties) {
        Set<Integer> loaded = notOwned(duties.load());
        Set<Integer> followed = notOwned(duties.follow());
        followed.addAll(loaded);
        for (int partition : List.copyOf(standbys.keySet())) {
            if (!followed.contains(partition)) {
                stopStandby(partition);
                whenIdle(partition, Replica::unload);
            }
        }
        followed.forEach(this::follow);
        standbys.forEach((partition, standby) -> standby.setTakingOver(loaded.contains(partition)));
        stopPreloading();
        boolean keepsIdleCopies = CacheRoom.SPARE.keeps(node.platform().disk().space());
        for (int partition : notOwned(
                keepsIdleCopies
                        ? duties.delete()
                        : held.stream().mapToInt(Integer::intValue).toArray())) {
            if (!followed.contains(partition) && held.remove(partition)) {
                whenIdle(partition, Replica::delete);
            }
        }
    }

    public List<Copy> report() {
        return held.stream()
                .map(partition -> new Copy(
                        partition,
                        Optional.ofNullable(standbys.get(partition))
                                .map(Standby::warmth)
                                .orElse(preloader.hasChosen(partition) ? Copy.Warmth.CATCHING_UP : Copy.Warmth.STORED)))
                .toList();
    }

    /**
     * Returns the queue for a partition's queries, if this node has the window in memory, as owner or as standby. Any
     * thread may call this.
     */
    @Override
    public Optional<QueryQueue> queriesOf(int partition, long window, long epoch) {
        return Optional.ofNullable(replicas.get(partition))
                .flatMap(Replica::memory)
                .filter(copy -> copy.holds(window, epoch))
                .map(MemoryCopy::queries);
    }

    @Override
    public void holdForBackup(long window, long millis) {
        mergeHorizon.hold(window, millis);
    }

    @Override
    public void setHoldsUnknown(boolean unknown) {
        mergeHorizon.setHoldsUnknown(unknown);
    }

    private void noteMove(Follow.Move move) {
        Optional.ofNullable(standbys.get(move.partition())).ifPresent(standby -> standby.noteMove(move));
    }

    private void followCommits() {
        ClusterView view = node.view();
        Progress followed = view.progress();
        while (true) {
            Progress last = followed;
            view.changed()
                    .await(() -> view.progress().published() != last.published()
                            || view.progress().epoch() != last.epoch());
            followed = view.progress();
            if (followed.epoch() != last.epoch()) {
                standbys.values().forEach(Standby::noteNews);
            }
            takeShortcuts();
        }
    }

    private void takeShortcuts() {
        List<Shortcut> shortcuts = new ArrayList<>();
        standbys.values().forEach(standby -> standby.shortcut().ifPresentOrElse(shortcuts::add, standby::seekCommit));
        try {
            Shortcut.takeAll(node.fibers(), shortcuts);
        } catch (EngineException _) {
            // Leave it to the standbys' own fibers, which meet the same trouble and keep trying.
            standbys.values().forEach(Standby::seekCommit);
        }
    }

    /**
     * Returns the pages in use, plus those that the partitions being restored will need. One of unknown size counts as
     * large as the node's largest.
     */
    private long wantedPageBytes() {
        long largest = replicas.values().stream()
                .mapToLong(replica -> replica.footprint().pageBytes())
                .max()
                .orElse(0);
        return node.platform().pages().usedBytes()
                + owned.stream()
                        .map(this::replicaOf)
                        .filter(Replicas::isRestoring)
                        .mapToLong(replica -> Math.max(
                                0,
                                (replica.space().memoryBytes() > 0
                                                ? replica.space().memoryBytes()
                                                : largest)
                                        - replica.footprint().pageBytes()))
                        .sum();
    }

    /** Counts the copies that are in memory, and the node's own partitions that are about to be. */
    private int wantedCopies() {
        return (int) replicas.entrySet().stream()
                .filter(copy ->
                        owned.contains(copy.getKey()) || copy.getValue().state().isInMemory())
                .count();
    }

    private static boolean isRestoring(Replica owned) {
        return owned.state() != ReplicaState.OWNED;
    }

    private void stopPreloading() {
        preloader.stop().stream()
                .filter(partition -> !owned.contains(partition) && !standbys.containsKey(partition))
                .forEach(partition -> whenIdle(partition, Replica::unload));
    }

    private void stopStandby(int partition) {
        Optional.ofNullable(standbys.remove(partition)).ifPresent(Standby::stop);
    }

    private Replica replicaOf(int partition) {
        return replicas.computeIfAbsent(partition, _ -> new Replica(node, partition, mergeHorizon, this::noteDamage));
    }

    /** Notes that a spilled page was found damaged, so that all others get checked. Any thread may call this. */
    private void noteDamage() {
        scrubber.noteDamage();
        node.fibers().runInTurn(() -> standbys.values().forEach(Standby::noteNews));
    }

    private Set<Integer> notOwned(int[] partitions) {
        return Arrays.stream(partitions)
                .filter(partition -> !owned.contains(partition))
                .boxed()
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Acts on a replica once its last user has let go, unless it has a new one by then. */
    private void whenIdle(int partition, Consumer<Replica> action) {
        Replica replica = replicaOf(partition);
        node.fibers()
                .spawn(() -> replica.use(() -> {
                    if (!owned.contains(partition) && !standbys.containsKey(partition)) {
                        action.accept(replica);
                    }
                }));
    }

    /**
     * Keeps enough memory taken from the system for the state that this node would load if any one other node failed.
     */
    private void keepPagesSpare() {
        PagePool pages = node.platform().pages();
        while (true) {
            node.fibers().awaitHousekeeping();
            Map<Integer, Long> bytesByOwner = new HashMap<>();
            standbys.keySet().stream()
                    .filter(partition -> replicaOf(partition).memory().isEmpty())
                    .forEach(partition -> bytesByOwner.merge(
                            node.view().plan().owners()[partition],
                            replicaOf(partition).space().memoryBytes(),
                            Long::sum));
            long spare = pages.usedBytes() / USED_BYTES_PER_SPARE_BYTE
                    + bytesByOwner.values().stream().reduce(0L, Math::max);
            try {
                while (!pages.hasSpare(spare)) {
                    node.fibers().compute(1, pages::reserveMore);
                }
            } catch (EngineException _) {
                // Whoever needs a page meets the same refusal, and reports it.
            }
        }
    }
}
