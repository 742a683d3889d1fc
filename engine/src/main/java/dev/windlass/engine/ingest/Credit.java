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
    /** Longer than a client waits before it tries again. */
    private static final long WANT_LASTS_MILLIS = 5_000;

    private static final int BACKLOG_PER_FREE_BYTE = 3;

    /** Later input that ranks with the next window leaves less: just enough for that window's own records to get in. */
    private static final int AWAITED_BACKLOG_PER_FREE_BYTE = 8;

    /** The later records of the open window's batches may be half of what that window could have for its own. */
    private static final int OWN_ROOM_PER_CARRIED_BYTE = 2;

    private final NodeContext node;
    private final Outstanding outstanding;
    private final Timeout sinceRefusal;

    /** The later input that has come in past the forecast, in batches of an open window, by the last window that it is for. */
    private final NavigableMap<Long, Long> carriedBytes = new TreeMap<>();

    private @Nullable Allowance allowance;
    private long admittedBytes;

    // The largest batch that was lately turned away, and the room that it has to leave.
    private long refusedBytes;
    private long refusedSpareBytes;

    /** The earlier windows get what they wait for whatever memory the later input may need. */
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

    /** {@code isPastForecast} is what {@link #require} has returned. */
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
     * Throws unless there is allowance for a batch. The last one may exceed this node's share if the cluster has room for it, since no share
     * might ever be large enough. The batch ranks with {@code window}, or with the first open one if that {@linkplain QueueHeads awaits} it.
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
        if (ownWindow <= firstOpen && allowance.shortage() != null && allowsAsOwn(allowance, parts, firstOpen)) {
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
     * Judges a batch of the open window in a shortage. Its sender cannot leave out the records for later windows. No allowance counts
     * those, so this node does, until their windows' turn has come.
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
     * Judges a batch that the open window waits for. If only that window's close would make room, each would wait for the other. Later
     * input needs no memory until it runs, so it then comes in as far as the disks take it.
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

    /** Tells whether a close would make room for an awaited batch, and the next allowance will not. */
    private boolean needsClose(Allowance granted, long bytes, long spareBytes) {
        long shareBytes =
                Math.ceilDiv(granted.nextClusterBytes(), node.view().plan().ownerNodes().length);
        return bytes <= granted.afterCloseBytes()
                && (spareBytes >= shareBytes || bytes + spareBytes > granted.nextClusterBytes());
    }

    private boolean allows(Allowance granted, long window, long bytes, long spareBytes, long backlogBytes) {
        if (window == Refusals.NONE) {
            // Only its verdict needs room. Windows wait for it, so it must not wait for a close.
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
