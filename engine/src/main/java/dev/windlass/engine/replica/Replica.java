package dev.windlass.engine.replica;

import static dev.windlass.engine.replica.ReplicaState.DISCARDED;
import static dev.windlass.engine.replica.ReplicaState.FOLLOWING;
import static dev.windlass.engine.replica.ReplicaState.LOADED;
import static dev.windlass.engine.replica.ReplicaState.OWNED;
import static dev.windlass.engine.replica.ReplicaState.STORED;
import static dev.windlass.engine.replica.ReplicaState.UNREAD;

import dev.windlass.engine.budget.Footprint;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.page.DamagedCopy;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.read.QueryQueue;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.Version;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * What this node has of one partition's state: a {@link DiskCopy}, and perhaps a {@link MemoryCopy}. This class takes them through
 * their {@linkplain ReplicaState states}. {@link Replay} feeds them the journal, and {@link Images} makes the one from the other.
 *
 * <p>It is for the one fiber that {@linkplain #use uses} it. That fiber may be cancelled at any wait, and the next goes on from
 * the state that it left.
 */
public final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    /** A restore that reads this much is logged in detail, since it takes long enough for an operator to ask where the time went. */
    private static final long LARGE_RESTORE_BYTES = 32 << 20;

    /**
     * The longest that merging goes on at a time, since other work, such as a standby following its journal, waits meanwhile. A node
     * can still spend most of a core on merges.
     */
    private static final long MERGE_MILLIS = 200;

    private static final int MERGE_SLICES_PER_STEP = 8;

    /** A merge may take 1/12 of the heap, since a node has only one at work at a time, and the others free theirs. */
    private static final int HEAP_PER_MERGE_BYTE = 12;

    private final NodeContext node;
    private final Fibers fibers;
    private final int partition;
    private final Runnable onDamage;
    private final Folder folder;
    private final PagePool pages;
    private final DiskCopy disk;
    private final ReplicaSpace space;
    private final Replay replay;
    private final Images images;
    private final Permits user;
    private final Reservation indexes;
    private final MergeHorizon mergeHorizon;
    private volatile ReplicaState state = UNREAD;
    private volatile @Nullable MemoryCopy memory;
    private volatile boolean wantsMerge;
    private long loadMillis;

    /** {@code onDamage} is told, on any thread, when a spilled page turns out to be damaged. */
    Replica(NodeContext node, int partition, MergeHorizon mergeHorizon, Runnable onDamage) {
        Identity identity = new Identity(node.platform().cluster().toString(), partition);
        this.node = node;
        this.fibers = node.fibers();
        this.partition = partition;
        this.mergeHorizon = mergeHorizon;
        this.onDamage = onDamage;
        this.folder = node.platform().disk().folderOf(partition);
        this.pages = node.platform().pages().newAccount();
        this.disk = new DiskCopy(folder, identity, pages);
        this.space = new ReplicaSpace(node, partition, pages, disk, () -> state);
        this.replay = new Replay(fibers, space);
        this.images = new Images(node, disk, space);
        this.user = new Permits(fibers, 1);
        this.indexes = node.memory().openGauge(Use.INDEXES);
    }

    /** Runs an action once no other fiber uses this replica. */
    public void use(Runnable action) {
        user.hold(action);
    }

    /**
     * Returns the copy in memory, once it is known to match the journal and has its indexes. Any fiber may ask it about
     * the windows that it knows to be published.
     */
    public Optional<MemoryCopy> memory() {
        return Optional.ofNullable(memory)
                .filter(copy -> state.isProven() && copy.state().isIndexed());
    }

    /** Returns what the state takes while it is in memory. */
    public Footprint footprint() {
        return space.footprint();
    }

    /**
     * Brings the state to the end of a fenced journal, from whatever this node has, and drops all that follows {@code base}.
     */
    public MemoryCopy restore(JournalView journal, Version base) {
        MemoryCopy warm = memory().orElse(null);
        MemoryCopy copy = prove(journal);
        long loaded = fibers.now();
        long bytesRead = replay.toEnd(copy, journal, () -> {
            copy.endAt(base);
            copy.state().dropCaches();
            copy.state().buildIndexes();
            space.tryOnDisk(() -> disk.markAsStandby(false));
            space.tryOnDisk(disk::deleteDraft);
        });
        moveTo(OWNED, copy);
        boolean fromMemory = copy.equals(warm);
        long imageBytes = fromMemory ? 0 : disk.image().fileBytes();
        LOG.atLevel(imageBytes + bytesRead >= LARGE_RESTORE_BYTES ? Level.INFO : Level.DEBUG)
                .log(
                        "Partition {} is restored: {}, and {} KiB of its journal in {} ms",
                        partition,
                        fromMemory
                                ? "from memory"
                                : "with " + (imageBytes >> 20) + " MiB from the disk in " + loadMillis + " ms",
                        bytesRead >> 10,
                        fibers.now() - loaded);
        return copy;
    }

    /**
     * Prepares an owner's copy to become a standby of the next owner. It must hold exactly what it has logged, and no
     * pass may run on it any more.
     */
    public void handOver() {
        moveTo(ReplicaState.HANDED_OVER, memory);
    }

    /** Brings the state in memory to the end of a journal that has a writer, ready to answer and to take over. */
    void followInMemory(JournalView journal, Committed committed) {
        catchUp(journal, committed);
        buildIndexes();
    }

    /** Like {@link #followInMemory}, for a copy that may be needed only to write an image, and then needs no indexes. */
    void catchUp(JournalView journal, Committed committed) {
        MemoryCopy copy = prove(journal);
        var _ = replay.toEnd(copy, journal, () -> copy.applyCommitted(committed));
        settle(committed);
    }

    /**
     * Returns a {@link Shortcut} to the journal's end, if the records that the owner has sent directly are enough, and
     * no fiber uses this replica.
     */
    Optional<Shortcut> shortcut(JournalView journal, Committed committed, HandedRecords handed) {
        if (!user.tryTake()) {
            return Optional.empty();
        }
        Optional<Shortcut> found = findShortcut(journal, committed, handed, user::release);
        if (found.isEmpty()) {
            user.release();
        }
        return found;
    }

    /** Takes the shortcut that {@code findShortcut} finds, if any. Call it on the fiber that uses this replica. */
    void takeShortcut(JournalView journal, Committed committed, HandedRecords handed) {
        Shortcut.takeAll(
                fibers,
                findShortcut(journal, committed, handed, () -> {}).stream().toList());
    }

    private Optional<Shortcut> findShortcut(
            JournalView journal, Committed committed, HandedRecords handed, Runnable release) {
        return memory().filter(copy -> state == FOLLOWING
                        && !copy.isDamaged()
                        && !copy.lacksRuns()
                        && copy.end().isIn(journal))
                .flatMap(copy -> handed.takeRestOf(journal, copy.end().position())
                        .map(records -> new Shortcut(copy, journal, records, committed, release)));
    }

    /** Frees the memory, and keeps the image on the disk only if the journal still goes on from it. */
    void keepOnDisk(JournalView journal) {
        unload();
        survey();
        dropUnlessIn(journal, disk.image().end());
    }

    /**
     * Reads the description of what an earlier process has left on the disk, without the rows, unless that is known.
     */
    void survey() {
        deleteIfDiscarded();
        if (state == UNREAD) {
            readDisk(() -> {
                disk.survey();
                moveTo(STORED, null);
            });
        }
    }

    /** Notes that the state in memory holds exactly what is committed, and frees what it no longer needs in memory. */
    public void settle(Committed committed) {
        MemoryCopy copy = proven();
        long horizon = Math.min(node.view().kept().firstWindow(), committed.published()) - 1;
        copy.extents().expireThrough(horizon);
        copy.notePublished(committed);
        long firstExact = Math.min(
                copy.published(), mergeHorizon.firstExact(node.view().kept().firstInput()));
        long mergeable = mergeableIn(copy);
        fibers.compute(1, () -> {
            space.tryOnDisk(() -> copy.state().forgetBefore(horizon));
            copy.state().sets().forgetTimesBefore(firstExact);
            images.giveWayToLedgers();
            images.deleteUnusedRuns(copy);
            space.spill(copy);
            copy.measure();
            copy.state()
                    .sets()
                    .limitMerges(node.settings().memoryBytes() / HEAP_PER_MERGE_BYTE / Upkeep.mergesAtOnce(node));
            wantsMerge = copy.state().sets().wantsMerge(mergeable, space::hasRoomToMerge);
        });
        countSets(copy);
    }

    private void countSets(MemoryCopy copy) {
        indexes.resize(copy.equals(memory) ? copy.state().indexBytes() : 0);
    }

    /** Tells whether the sets had runs to merge when they were last {@linkplain #settle settled} or merged. */
    public boolean wantsMerge() {
        return wantsMerge && state.isProven();
    }

    public void mergeForAWhile() {
        MemoryCopy copy = proven();
        long mergeable = mergeableIn(copy);
        Timeout sinceStart = Timeout.started(fibers::now);
        while (wantsMerge && sinceStart.isWithin(MERGE_MILLIS)) {
            fibers.compute(1, () -> {
                wantsMerge = false;
                space.tryOnDisk(() -> wantsMerge = IntStream.range(0, MERGE_SLICES_PER_STEP)
                        .allMatch(_ -> copy.state().sets().mergeSome(mergeable, space::hasRoomToMerge)));
            });
            countSets(copy);
        }
        fibers.compute(1, () -> {
            space.tryOnDisk(copy.state().sets()::restMerges);
            images.deleteUnusedRuns(copy);
        });
        countSets(copy);
    }

    /** Tells whether the sets have so many sorted runs that merging must not wait, as in a backfill. */
    boolean isCrowded() {
        return proven().state().sets().areCrowded();
    }

    /** Returns the earliest window that is being backed up, or {@link Long#MAX_VALUE}. */
    public long backedUp() {
        return mergeHorizon.backedUp();
    }

    private long mergeableIn(MemoryCopy copy) {
        return Math.min(copy.published(), mergeHorizon.window());
    }

    /** Tells whether a new image would save a restore enough, given how many of the journal's bytes it would cover. */
    public boolean wantsImage(JournalView journal, long published, long settledBytes) {
        return state != UNREAD
                && (images.isDue(journal, published, settledBytes) || (state.isProven() && images.holdsOnToRuns()));
    }

    /** Replaces the image with one of the last window that has been {@linkplain #settle settled}. */
    public void writeImage() {
        images.write(proven());
    }

    /** Frees the memory, without waiting. */
    public void unload() {
        MemoryCopy copy = memory;
        if (copy != null) {
            moveTo(copy.isDamaged() ? DISCARDED : STORED, null);
            close(copy);
        }
    }

    /** Frees the memory before it returns. */
    void unloadAndWait() {
        MemoryCopy copy = memory;
        unload();
        if (copy != null) {
            fibers.compute(1, copy.state()::close);
        }
    }

    /** Drops all that this node has of the partition. */
    void delete() {
        unloadAndWait();
        if (state != DISCARDED) {
            moveTo(DISCARDED, null);
        }
        deleteIfDiscarded();
    }

    /** Leaves a hint for the next process on this node, which is to load this copy first. */
    void markAsStandby() {
        if (!disk.isMarkedAsStandby()) {
            fibers.compute(1, () -> space.tryOnDisk(() -> disk.markAsStandby(true)));
        }
    }

    /** Tells whether an earlier process has {@linkplain #markAsStandby marked} this copy as a standby's. */
    boolean wasStandby() {
        try {
            return fibers.compute(disk::hasStandbyMark);
        } catch (UncheckedIOException _) {
            return false;
        }
    }

    ReplicaState state() {
        return state;
    }

    ReplicaSpace space() {
        return space;
    }

    boolean isDamaged() {
        MemoryCopy copy = memory;
        return copy != null && copy.isDamaged();
    }

    /** Tells whether the disk has enough for a quick restore, given the journal's bytes for published windows. */
    boolean isOnDisk(JournalView journal, long settledBytes) {
        return images.isNear(journal, settledBytes);
    }

    /** Builds the indexes of whatever is in memory, unless it has them. */
    void buildIndexes() {
        MemoryCopy copy = memory;
        if (copy != null && !copy.state().isIndexed()) {
            fibers.compute(1, copy.state()::buildIndexes);
        }
    }

    /**
     * Loads whatever the disk has, unless something sound is in memory. It needs no journal, and does not check the
     * copy against one.
     */
    public void load() {
        if (isDamaged()) {
            unloadAndWait();
        }
        deleteIfDiscarded();
        if (!state.isInMemory()) {
            readDisk(this::loadFromDisk);
        }
    }

    /**
     * Returns a copy in memory that matches the journal, so that the rest of the journal can be replayed on it: this node's own
     * copy, or else one loaded from the checkpoint.
     */
    private MemoryCopy prove(JournalView journal) {
        load();
        MemoryCopy found = memory;
        if (found != null) {
            dropUnlessIn(journal, found.end());
        }
        if (!state.isInMemory()) {
            MemoryCopy fresh = newCopy();
            try {
                replay.checkpointInto(fresh, journal);
                moveTo(LOADED, fresh);
            } finally {
                if (state != LOADED) {
                    close(fresh);
                }
            }
        }
        moveTo(FOLLOWING, memory);
        return proven();
    }

    private void loadFromDisk() {
        long start = fibers.now();
        MemoryCopy copy = newCopy();
        try {
            disk.loadInto(copy);
            loadMillis = fibers.now() - start;
            moveTo(LOADED, copy);
        } finally {
            if (state != LOADED) {
                copy.state().close();
            }
        }
    }

    private MemoryCopy newCopy() {
        CarriedState fresh = new CarriedState(
                node.catalog().job(), partition, node.settings().partitions(), pages, folder);
        fresh.deferIndexes();
        var _ = fresh.damage().thenAccept(problem -> {
            LOG.warn(
                    "The local copy of partition {} is damaged, and will be made again from the ledgers: {}",
                    partition,
                    problem);
            onDamage.run();
        });
        return new MemoryCopy(fresh, new QueryQueue(fresh, node.platform().scheduler()), node.memory());
    }

    /**
     * Closes a copy on a compute thread, since a superstep or a query may still hold the state's monitor, and a fiber must not wait
     * for that.
     */
    private void close(MemoryCopy copy) {
        indexes.resize(0);
        copy.state().retire();
        var _ = node.platform().scheduler().compute(copy.state()::close);
    }

    private void readDisk(Runnable reading) {
        try {
            fibers.compute(1, reading);
        } catch (DamagedCopy | UncheckedIOException e) {
            drop(String.valueOf(e.getMessage()));
        }
    }

    private void dropUnlessIn(JournalView journal, Anchor end) {
        if (end.isIn(journal)) {
            return;
        }
        if (end.equals(Anchor.EMPTY)) {
            delete();
        } else {
            drop("It ends at a record that the journal does not have");
        }
    }

    private void drop(String why) {
        LOG.info("The local copy of partition {} is made again from the ledgers: {}", partition, why);
        delete();
    }

    /**
     * Deletes the files of a discarded copy. A failure is ignored, since the partition can be restored without them.
     */
    private void deleteIfDiscarded() {
        if (state == DISCARDED) {
            fibers.compute(1, () -> space.tryOnDisk(disk::delete));
            images.noteDeleted();
            moveTo(STORED, null);
        }
    }

    private MemoryCopy proven() {
        return Optional.ofNullable(memory)
                .filter(_ -> state.isProven())
                .orElseThrow(() -> new IllegalStateException("The replica of partition " + partition + " is " + state));
    }

    private void moveTo(ReplicaState next, @Nullable MemoryCopy copy) {
        boolean replacesCopy = memory != null && copy != null && !copy.equals(memory);
        if (!state.successors().contains(next) || next.isInMemory() != (copy != null) || replacesCopy) {
            throw new IllegalStateException(
                    "The replica of partition " + partition + " cannot go from " + state + " to " + next);
        }
        memory = copy;
        state = next;
    }
}
