package dev.windlass.engine.ingest;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Submission;
import dev.windlass.engine.budget.Allowance;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.protocol.NodeContext;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps the input that a node lets in within its {@link Allowance}, so that the state that comes of it will fit. */
public final class Credit {
    /**
     * For this long, a refused batch's size is reported as room that is wanted. That is longer than a client waits
     * before it retries.
     */
    private static final long WANT_LASTS_MILLIS = 5_000;

    private static final int BACKLOG_PER_FREE_BYTE = 3;

    /**
     * A batch for a later window that the next window waits for must leave only 1/8 of the backlog's size free: just
     * enough for that window's own records to get in.
     */
    private static final int AWAITED_BACKLOG_PER_FREE_BYTE = 8;

    /**
     * In a shortage, batches for the open window may carry records for later windows, up to half of the room that the
     * open window could have.
     */
    private static final int OWN_ROOM_PER_CARRIED_BYTE = 2;

    private final NodeContext node;
    private final Outstanding outstanding;
    private final Timeout sinceRefusal;

    /**
     * The bytes of later windows' input that batches of an open window have brought in beyond the forecast, by the last
     * window that they are for.
     */
    private final NavigableMap<Long, Long> carriedBytes = new TreeMap<>();

    private @Nullable Allowance allowance;
    private long admittedBytes;

    // The size of the largest batch that was lately turned away, and the room that it must leave free.
    private long refusedBytes;
    private long refusedSpareBytes;

    /**
     * Until this window is the first open one, batches that the open window waits for are let in if the disks have
     * room, whatever memory they may need later.
     */
    private long onDiskBelow;

    Credit(NodeContext node, Outstanding outstanding) {
        this.node = node;
        this.outstanding = outstanding;
        this.sinceRefusal = new Timeout(node.fibers()::now);
    }

    public void grant(Allowance latest) {
        allowance = latest;
        outstanding.noteAllowance(latest);
    }

    /** Returns all the input that this process has ever let in. */
    public long admittedBytes() {
        return admittedBytes;
    }

    /** Returns the room that the largest batch needs that was lately turned away, or 0 if one as large has come in since. */
    public long wantedBytes() {
        return sinceRefusal.isWithin(WANT_LASTS_MILLIS) ? refusedBytes + refusedSpareBytes : 0;
    }

    /** Counts input that a restored partition has brought, of which the last allowance knew nothing. */
    public void inherit(long bytes) {
        admittedBytes += bytes;
    }

    /** Counts accepted input against the allowance. {@code isPastForecast} is what {@link #require} has returned. */
    void spend(List<Part> parts, boolean isPastForecast) {
        admittedBytes += Backlog.bytesOf(parts);
        if (isPastForecast) {
            parts.forEach(part -> carriedBytes.merge(part.lastWindow(), Backlog.bytesOf(List.of(part)), Long::sum));
        }
        if (Backlog.bytesOf(parts) >= refusedBytes) {
            sinceRefusal.stop();
        }
    }

    /** Returns what the cluster is short of, as far as this node has heard. */
    Optional<Room> shortage() {
        return Optional.ofNullable(allowance).map(Allowance::shortage);
    }

    /**
     * Throws unless there is allowance for a batch. The last batch may exceed this node's share if the cluster has room
     * for it, since no share might ever be large enough. The batch has the priority of {@code window}, or of the first
     * open window if that {@linkplain QueueHeads waits for it}.
     *
     * @return whether it has room only because the later windows' input is left out of the forecast
     */
    boolean require(Submission batch, long window, boolean isAwaited, List<Part> parts, long backlogBytes) {
        long firstOpen = node.view().progress().firstOpen();
        long bytes = Backlog.bytesOf(parts);
        long ownWindow = parts.isEmpty() ? Refusals.NONE : parts.getFirst().firstWindow();
        long rank = isAwaited ? firstOpen : window;
        long spareBytes = rank <= firstOpen && ownWindow > firstOpen
                ? backlogBytes / AWAITED_BACKLOG_PER_FREE_BYTE + outstanding.refusedBytesBefore(window)
                : 0;
        if (allowance == null || allows(allowance, rank, bytes, spareBytes, backlogBytes)) {
            return false;
        }
        if (Submission.isCovering(batch.key()) && bytes > 0 && bytes <= allowance.besideMemoryBytes()) {
            // It removes records, which is how a full cluster gets room.
            return false;
        }
        boolean isUrgent = ownWindow <= firstOpen || ownWindow < allowance.overdrawnBelow();
        if (isUrgent && allowance.shortage() != null && allowsAsOwn(allowance, parts, firstOpen)) {
            return true;
        }
        boolean keepsWindowOpen = rank <= firstOpen
                && (batch.heldTime() != null || node.view().progress().clock() == ClockMode.WALL);
        if (keepsWindowOpen && allowsOnDisk(allowance, bytes, spareBytes, firstOpen)) {
            return true;
        }
        if (bytes >= refusedBytes || !sinceRefusal.isWithin(WANT_LASTS_MILLIS)) {
            refusedBytes = bytes;
            refusedSpareBytes = spareBytes;
            sinceRefusal.restart();
        }
        if (isAwaited
                && outstanding.refusedBytesBefore(firstOpen + 1) == 0
                && needsClose(allowance, bytes, spareBytes)) {
            outstanding.queueHeads().giveUp();
        }
        outstanding.noteRefused(batch.key(), window, bytes, parts);
        throw new EngineException(
                EngineException.Reason.OVERLOADED,
                shortage()
                        .map(Room::refusal)
                        .orElse("Node " + node.id()
                                + " takes more input once it is known how much room the last needs"));
    }

    /**
     * Tells whether a batch of the open window may come in during a shortage. Its sender cannot leave out the records
     * for later windows. No allowance counts those, so this node does, until their window is the first open one.
     */
    private boolean allowsAsOwn(Allowance granted, List<Part> parts, long firstOpen) {
        carriedBytes.headMap(firstOpen, /* inclusive= */ true).clear();
        long takenBytes = parts.getLast().lastWindow() <= firstOpen
                ? 0
                : OWN_ROOM_PER_CARRIED_BYTE
                        * carriedBytes.values().stream()
                                .mapToLong(bytes -> bytes)
                                .sum();
        return admittedBytes + takenBytes < granted.ownUntilBytes()
                && Backlog.bytesOf(parts) <= granted.ownClusterBytes();
    }

    /**
     * Tells whether a batch that the open window waits for may come in on disk room alone. That is allowed if only the
     * window's close would free memory, since each would then wait for the other. Later input needs no memory until it
     * runs.
     */
    private boolean allowsOnDisk(Allowance granted, long bytes, long spareBytes, long firstOpen) {
        if (needsClose(granted, bytes, spareBytes)) {
            onDiskBelow = outstanding.queueHeads().endOfCatchingUp();
        }
        long leftBytes = granted.diskIsScarce() ? spareBytes : 0;
        return firstOpen < onDiskBelow
                && admittedBytes + leftBytes < granted.ownUntilBytes()
                && bytes + leftBytes <= granted.ownClusterBytes();
    }

    /**
     * Tells whether only a window's close, and not the next allowance, would make room for a batch that the window
     * waits for.
     */
    private boolean needsClose(Allowance granted, long bytes, long spareBytes) {
        long shareBytes =
                Math.ceilDiv(granted.nextClusterBytes(), node.view().plan().ownerNodes().length);
        return bytes <= granted.afterCloseBytes()
                && (spareBytes >= shareBytes || bytes + spareBytes > granted.nextClusterBytes());
    }

    private boolean allows(Allowance granted, long window, long bytes, long spareBytes, long backlogBytes) {
        if (window == Refusals.NONE) {
            // A batch without accepted records needs room only for its verdict. Windows wait for it, so it must not
            // wait for a close.
            return admittedBytes < granted.untilBytes() || granted.afterCloseBytes() > 0;
        }
        if (window <= node.view().progress().firstOpen()) {
            return admittedBytes + spareBytes < granted.nextUntilBytes()
                    && bytes + spareBytes <= granted.nextClusterBytes();
        }
        // Input for a later window cannot run yet, and so gives no room back. It leaves some for the batches of earlier
        // windows that were turned away, and for the next window, whose passes use it over and over.
        long promisedBytes = admittedBytes + outstanding.refusedBytesBefore(window);
        long forPassesBytes = Math.max(Math.min(bytes, backlogBytes), backlogBytes / BACKLOG_PER_FREE_BYTE);
        return promisedBytes < granted.untilBytes()
                && promisedBytes + forPassesBytes < granted.nextUntilBytes()
                && bytes <= granted.clusterBytes();
    }
}
