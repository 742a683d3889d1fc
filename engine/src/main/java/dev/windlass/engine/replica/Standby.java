package dev.windlass.engine.replica;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.budget.MemoryForecast;
import dev.windlass.engine.budget.PartitionHeap;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.protocol.Copy;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.Version;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica up with a partition that another node owns: in memory while there is room, and otherwise as an image that
 * is not far behind. The owner never waits for it.
 *
 * <p>One in memory catches up as soon as it hears of a commit, so that it can answer for that window. It has been told of the
 * journal's end before, so that works even if the owner has died since. After a small window that takes only a
 * {@link Shortcut}. All else is done in <em>rounds</em> on the standby's own fiber.
 */
final class Standby {
    private static final Logger LOG = LoggerFactory.getLogger(Standby.class);
    private static final long POLL_MILLIS = 1_000;

    /**
     * The least time between two reads of the journal. A backfill commits hundreds of times a second, and a standby
     * gains nothing by reading each commit alone.
     */
    private static final long MIN_POLL_MILLIS = POLL_MILLIS / 10;

    /** Once no pass has run for this long, rounds are this much further apart. Only expiry changes a journal then. */
    private static final long QUIET_MILLIS = 4_000;

    /**
     * Shares of the node's pages that may be in use with standbys in memory. The rest is for its own partitions to
     * grow, and for those that it may be given.
     */
    private static final double FULL_TO_LOAD = 0.65;

    private static final double FULL_TO_UNLOAD = 0.75;

    private final NodeContext node;
    private final int partition;
    private final Replica replica;
    private final Upkeep upkeep;
    private final PagePool pages;
    private final LongSupplier wantedPageBytes;
    private final IntSupplier wantedCopies;
    private final HandedRecords handed = new HandedRecords();
    private final Signal changed;
    private Scope scope;
    private boolean wantsRound;

    /** Whether there has been a pass or a new plan since the last round began. */
    private boolean hasNews;

    private long newsAt;

    private boolean takingOver;
    private boolean caughtUp;
    private Follow.@Nullable End end;

    /** The latest {@linkplain Follow.Foretold foretold} news, until it is known to be true. */
    private Follow.@Nullable Move foretold;

    /** The window that was published when this standby last began to read the journal. */
    private long soughtWindow = CarriedState.NO_WINDOW;

    /** How many of the journal's bytes are about published windows, as its owner last said. */
    private long settledBytes;

    /**
     * Starts to follow.
     *
     * @param wantedPageBytes the pages that the node uses, and those that it is about to restore its own partitions into
     * @param wantedCopies how many partitions those pages are for
     */
    Standby(
            NodeContext node,
            int partition,
            Replica replica,
            Upkeep upkeep,
            LongSupplier wantedPageBytes,
            IntSupplier wantedCopies) {
        this.wantedCopies = wantedCopies;
        this.wantedPageBytes = wantedPageBytes;
        this.node = node;
        this.partition = partition;
        this.replica = replica;
        this.upkeep = upkeep;
        this.pages = node.platform().pages();
        this.caughtUp = replica.state() == ReplicaState.HANDED_OVER;
        this.newsAt = node.fibers().now();
        this.changed = new Signal(node.fibers());
        this.scope = node.fibers().newScope();
        scope.spawn(this::run);
    }

    /**
     * Says whether this standby is about to take over. If so it loads the state into memory, whatever room there is.
     */
    void setTakingOver(boolean soon) {
        wantsRound |= soon != takingOver;
        takingOver = soon;
        changed.raise();
    }

    void noteMove(Follow.Move move) {
        Follow.Foretold ahead = move.foretold();
        long epoch = move.end().moment().epoch();
        if (ahead == null) {
            if (move.end().moment().rolledBack()) {
                takeForetoldIfProvenBy(epoch, move.end().committed().lastPass());
            }
            take(move);
        } else {
            takeForetoldIfProvenBy(epoch, ahead.lastSynced());
            foretold = foretold == null || move.end().isAfter(foretold.end()) ? move : foretold;
        }
    }

    private void takeForetoldIfProvenBy(long epoch, Version pass) {
        if (foretold != null && foretold.isProvenBy(epoch, pass)) {
            take(foretold);
            foretold = null;
        }
    }

    private void take(Follow.Move move) {
        noteEnd(move.end());
        if (move.record() != null && isLoaded()) {
            handed.add(move.record());
        }
        noteNews();
    }

    void noteNews() {
        hasNews = true;
        newsAt = node.fibers().now();
        changed.raise();
    }

    /**
     * Returns a {@link Shortcut} to the latest commit, if this standby lacks that commit and has been sent its records.
     */
    Optional<Shortcut> shortcut() {
        takeForetoldIfProvenBy(
                node.view().progress().epoch(), node.view().progress().lastPass());
        Follow.End known = end;
        return known == null || !knowsEndOfCommit()
                ? Optional.empty()
                : replica.shortcut(
                        new JournalView(node.storage(), known.journal()),
                        known.committedAsOf(node.view().progress()),
                        handed);
    }

    /** Starts catching up, unless this standby holds the latest commit. */
    void seekCommit() {
        wantsRound |= lacksCommit();
        changed.raise();
    }

    /** Takes in where an owner says that its journal ends, unless later news has come first. */
    private void noteEnd(Follow.End told) {
        if (end == null || told.isAfter(end)) {
            end = told;
        }
    }

    Copy.Warmth warmth() {
        if (!caughtUp || replica.isDamaged()) {
            boolean blocked = !takingOver && !isLoaded() && !replica.space().hasRoomOnDisk();
            return blocked ? Copy.Warmth.NO_ROOM : Copy.Warmth.CATCHING_UP;
        }
        return replica.memory().isPresent() ? Copy.Warmth.IN_MEMORY : Copy.Warmth.ON_DISK;
    }

    /** Frees this standby's memory now, whatever it is doing, and keeps only a copy on the disk from then on. */
    void giveWay() {
        stop();
        caughtUp = false;
        scope = node.fibers().newScope();
        scope.spawn(() -> {
            replica.use(replica::unloadAndWait);
            run();
        });
    }

    /** Stops following the journal, and leaves the replica as it is. */
    void stop() {
        scope.cancel();
    }

    private void run() {
        while (true) {
            boolean isSettled = false;
            try {
                isSettled = makeRound();
                node.fibers().sleep(node.fibers().spaced(MIN_POLL_MILLIS));
            } catch (EngineException e) {
                LOG.debug("The standby of partition {} will try again: {}", partition, e.getMessage());
            }
            if (isSettled && node.fibers().now() - newsAt >= QUIET_MILLIS) {
                changed.await(() -> wantsRound || hasNews, QUIET_MILLIS);
            }
            changed.await(() -> wantsRound, node.fibers().spaced(POLL_MILLIS) - MIN_POLL_MILLIS);
        }
    }

    /** Catches up with the journal once, and tells whether nothing is left to do until there is news. */
    private boolean makeRound() {
        wantsRound = false;
        if (!takingOver && replica.space().crowdsLedgers()) {
            caughtUp = false;
            replica.use(replica::delete);
        }
        findEnd();
        boolean[] isSettled = {false};
        replica.use(() -> {
            // Read the journal's end only now. During the wait, a shortcut may have moved the copy past an earlier end.
            Follow.End known = Objects.requireNonNull(end);
            replica.space().noteOwners(known.footprint());
            settledBytes = known.settledBytes();
            isSettled[0] = follow(
                    new JournalView(node.storage(), known.journal()),
                    known.committedAsOf(node.view().progress()));
        });
        return isSettled[0];
    }

    private void findEnd() {
        boolean isTold =
                hasNews && isLoaded() && end != null && end.covers(node.view().progress());
        hasNews = false;
        try {
            if (!isTold && !knowsEndOfCommit()) {
                int owner = node.view().plan().owners()[partition];
                Follow request = new Follow(partition, node.id());
                noteEnd(node.rpc().call(owner, request, TimeLimits.RESEND_MILLIS, () -> !knowsEndOfCommit()));
            }
        } catch (EngineException e) {
            if (!knowsEndOfCommit()) {
                throw e;
            }
        } finally {
            soughtWindow = node.view().progress().published();
        }
    }

    private boolean lacksCommit() {
        long published = node.view().progress().published();
        return published > soughtWindow
                && replica.memory().filter(copy -> copy.published() < published).isPresent();
    }

    private boolean knowsEndOfCommit() {
        return lacksCommit() && end != null && end.covers(node.view().progress());
    }

    private boolean follow(JournalView journal, Committed committed) {
        if (replica.isDamaged()) {
            caughtUp = false;
            replica.delete();
        }
        replica.markAsStandby();
        if (isLoaded()) {
            replica.takeShortcut(journal, committed, handed);
            replica.followInMemory(journal, committed);
            caughtUp = true;
        } else if (takingOver) {
            caughtUp = false;
            // Run it at once, even near a window's close. A cluster that is behind is always near one, and may need
            // this very handover to catch up.
            upkeep.run(() -> replica.followInMemory(journal, committed));
            caughtUp = true;
        } else {
            replica.keepOnDisk(journal);
            caughtUp = replica.isOnDisk(journal, settledBytes);
        }
        if (replica.wantsMerge()) {
            upkeep.offerMerge(replica);
        }
        if (!isLoaded() && belongsInMemory(journal)) {
            upkeep.offerLoad(() -> rearrange(journal, committed));
            return false;
        }
        if (wantsImage(journal, committed) || belongsInMemory(journal) != isLoaded()) {
            upkeep.offer(() -> rearrange(journal, committed));
            return false;
        }
        return isLoaded() && !replica.wantsMerge() && !node.view().isDiskScarce();
    }

    private void rearrange(JournalView journal, Committed committed) {
        boolean wantsImage = wantsImage(journal, committed);
        if (!isLoaded() && belongsInMemory(journal)) {
            replica.followInMemory(journal, committed);
        } else if (!isLoaded() && wantsImage) {
            replica.catchUp(journal, committed);
        }
        if (wantsImage) {
            // Merge the sets now if the copy is about to leave memory, since it has no other chance.
            while (replica.wantsMerge() && !belongsInMemory(journal)) {
                replica.mergeForAWhile();
            }
            replica.writeImage();
        }
        if (!belongsInMemory(journal)) {
            replica.unloadAndWait();
        }
        caughtUp = replica.memory().isPresent() || replica.isOnDisk(journal, settledBytes);
    }

    /** Tells whether to write an image now. That needs the state in memory, so there must be room for it there. */
    private boolean wantsImage(JournalView journal, Committed committed) {
        return replica.wantsImage(journal, committed.published(), settledBytes)
                && (isLoaded() || fitsWithin(MemoryForecast.LIMIT_SHARE));
    }

    private boolean belongsInMemory(JournalView journal) {
        if (takingOver) {
            return true;
        }
        if (isLoaded() && !replica.isOnDisk(journal, settledBytes)) {
            return fitsWithin(MemoryForecast.LIMIT_SHARE);
        }
        return node.tuning().standbys() == Tuning.Standbys.IN_MEMORY
                && (replica.memory().isPresent()
                        ? fitsWithin(FULL_TO_UNLOAD)
                        : fitsWithin(FULL_TO_LOAD) && replica.space().hasRoomOnDisk());
    }

    private boolean isLoaded() {
        return replica.state().isInMemory();
    }

    private boolean fitsWithin(double share) {
        long wanted =
                wantedPageBytes.getAsLong() + (isLoaded() ? 0 : replica.space().memoryBytes());
        int copies = wantedCopies.getAsInt() + (isLoaded() ? 0 : 1);
        return wanted <= pages.capacityBytes() * share
                && PartitionHeap.roomOf(node.id(), copies, node.memory().heapBytes())
                                .share()
                        <= share;
    }
}
