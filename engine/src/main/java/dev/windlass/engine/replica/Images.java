package dev.windlass.engine.replica;

import dev.windlass.engine.Limit;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.state.AllSets;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.StateImage;
import java.io.UncheckedIOException;

/**
 * Decides when one replica's <em>image</em>, its snapshot on the local disk, is written or deleted, and writes it.
 *
 * <p>An image falls behind its journal, and a restore replays the difference. Rewriting it whenever the difference
 * reaches a quarter of its size, say, writes four bytes for each byte of the journal. So only an image that a failover
 * would wait for is kept that current.
 */
final class Images {
    /** How far behind an image may fall, as a share of its size. */
    private static final double CLOSE = 0.25;

    private static final double WHILE_GROWING_FAST = 1;
    private static final double SPARE = 2;

    /**
     * How far behind an image may fall once input has stopped, as before a planned stop of all nodes. It is less, since an image
     * written then stays current for long.
     */
    private static final double AT_REST = 0.0625;

    /**
     * An image is not rewritten until it is at least 1/16 of a segment behind. Replaying that megabyte is quicker than
     * syncing an image, however small.
     */
    private static final int LEAST_BEHIND_PER_SEGMENT = 16;

    /**
     * While the journal grows fast, an image must be this many times further behind before it is rewritten. Otherwise a small one
     * would be written and synced every few seconds.
     */
    private static final int LEAST_BEHIND_FACTOR_WHILE_GROWING_FAST = 4;

    /**
     * The journal grows fast, as in a bulk load, if a new image would fall behind by {@link #CLOSE} sooner than this.
     */
    private static final long WORTHWHILE_LIFE_MILLIS = 120_000;

    private final Fibers fibers;
    private final int sliceBytes;
    private final long leastBehindBytes;
    private final DiskCopy disk;
    private final ReplicaSpace space;
    private final Timeout sinceGrowth;
    private long lastSettledBytes;

    /** For how long after its last growth the journal still counts as growing fast. */
    private long fastMillis;

    /**
     * The longest pause so far between two steps of the journal's growth. After twice this, input counts as stopped,
     * which steady traffic soon never does, however slow.
     */
    private long longestStepMillis = 1_000;

    /** The last window of which an image was attempted. A second image of the same window would be no better than the first. */
    private long lastTried = CarriedState.NO_WINDOW;

    /** The bytes in files of runs that have been merged away. Those files must stay for as long as the image refers to them. */
    private volatile long outdatedRunBytes;

    Images(NodeContext node, DiskCopy disk, ReplicaSpace space) {
        this.fibers = node.fibers();
        this.sliceBytes = node.tuning().limit(Limit.IMAGE_SLICE_BYTES);
        this.leastBehindBytes = node.tuning().segmentBytes() / LEAST_BEHIND_PER_SEGMENT;
        this.disk = disk;
        this.space = space;
        this.sinceGrowth = new Timeout(fibers::now);
    }

    /** Tells whether a new image would save a restore enough, given how many of the journal's bytes it would cover. */
    boolean isDue(JournalView journal, long published, long settledBytes) {
        measureGrowth(settledBytes);
        double share = space.isSpare() ? SPARE : sinceGrowth.isWithin(fastMillis) ? WHILE_GROWING_FAST : CLOSE;
        if (sinceGrowth.isRunning() && !sinceGrowth.isWithin(2 * longestStepMillis)) {
            share = AT_REST;
        }
        return published > lastTried
                && (!isWithin(allowedBytes(share), journal, settledBytes) || isOlderThanSets(journal))
                && space.hasRoomOnDisk();
    }

    /**
     * Tells whether the image is older than the journal's merged copy of the sets. The records after such an image lose
     * their sets' entries, so a restore would have to read all of the sets.
     */
    private boolean isOlderThanSets(JournalView journal) {
        return Attachment.Sets.among(journal.attachments())
                .filter(sets -> sets.window() > disk.image().window())
                .isPresent();
    }

    /**
     * Tells whether the image keeps outdated files of the sets alive, so that a new one would free more of the disk
     * than it writes.
     */
    boolean holdsOnToRuns() {
        return disk.image().exists() && outdatedRunBytes > allowedBytes(1) && space.hasRoomOnDisk();
    }

    /** Deletes the files of runs that neither the state nor the image needs. Call it only on a compute thread. */
    void deleteUnusedRuns(MemoryCopy copy) {
        AllSets sets = copy.state().sets();
        if (!disk.image().exists()) {
            sets.noteImage(/* exists= */ false);
        }
        space.tryOnDisk(sets::deleteUnused);
        outdatedRunBytes = sets.outdatedBytes();
    }

    /**
     * Tells whether the image is recent enough for a quick restore. A short journal needs no image, only room for one.
     */
    boolean isNear(JournalView journal, long settledBytes) {
        return (disk.image().exists() || space.hasRoomOnDisk())
                && isWithin(2 * allowedBytes(WHILE_GROWING_FAST), journal, settledBytes);
    }

    /** Replaces the image with one of the last window that the copy knows to be published. */
    void write(MemoryCopy copy) {
        MemoryCopy.Standing standing = copy.standing();
        if (standing.anchor() instanceof Anchor.Start) {
            lastTried = copy.published();
            outdatedRunBytes = 0;
            return;
        }
        Folder.File[] draft = new Folder.File[1];
        try {
            StateImage image = fibers.compute(() -> {
                draft[0] = disk.openDraft();
                return copy.state().image(copy.published());
            });
            for (boolean more = true; more; ) {
                more = fibers.compute(() -> image.pieces().writeSome(draft[0], sliceBytes));
            }
            fibers.compute(1, () -> {
                disk.finishDraft(draft[0], image, standing, space.footprint().pageBytes());
                copy.state().sets().noteImage(/* exists= */ true);
                deleteUnusedRuns(copy);
            });
            lastTried = image.outline().window();
        } catch (UncheckedIOException e) {
            space.restDisk(e);
            fibers.compute(1, () -> space.tryOnDisk(disk::deleteDraft));
        } finally {
            if (draft[0] != null) {
                draft[0].close();
            }
        }
    }

    /** Deletes the image if the ledgers need its room. For compute threads. */
    void giveWayToLedgers() {
        if (disk.image().exists() && !space.keepsImage()) {
            space.tryOnDisk(disk::deleteImage);
            noteDeleted();
        }
    }

    void noteDeleted() {
        lastTried = CarriedState.NO_WINDOW;
    }

    private boolean isWithin(long bytes, JournalView journal, long settledBytes) {
        return disk.image().end().isIn(journal) && settledBytes - disk.image().journalBytes() <= bytes;
    }

    private long allowedBytes(double share) {
        int factor = sinceGrowth.isWithin(fastMillis) ? LEAST_BEHIND_FACTOR_WHILE_GROWING_FAST : 1;
        return Math.max(factor * leastBehindBytes, (long) (share * disk.image().fileBytes()));
    }

    /** Tracks how fast the journal grows. It grows in steps, a window at a time, and counts as calm once the next step is well overdue. */
    private void measureGrowth(long settledBytes) {
        if (settledBytes > lastSettledBytes) {
            long stepMillis = sinceGrowth.elapsed();
            long closeBytes =
                    Math.max(leastBehindBytes, (long) (CLOSE * disk.image().fileBytes()));
            boolean fast = (settledBytes - lastSettledBytes) * WORTHWHILE_LIFE_MILLIS > closeBytes * stepMillis;
            longestStepMillis = Math.max(longestStepMillis, stepMillis);
            fastMillis = fast ? 2 * stepMillis : 0;
            lastSettledBytes = settledBytes;
            sinceGrowth.restart();
        }
    }
}
