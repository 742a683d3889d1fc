package dev.windlass.engine.ingest;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Submission;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Senders;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Keeps a node's input within its memory.
 *
 * <p>A window waits for the batches that were turned away, and room comes free only when a window closes or a pass takes
 * from the next one. So room goes to the earliest windows first, or later ones would take it and wait for ever behind those that they keep out.
 * A batch ranks by the first window that waits for it: that of its first record, or an earlier one that its sender keeps open or
 * may have records for.
 */
public final class Admission {
    /**
     * Waiting input gets 1/10 of the heap, since prepared loops and messages take some multiples of the input itself.
     */
    private static final int HEAP_PER_BACKLOG_BYTE = 10;

    /** The next window to close may take this many times the room that all others share. */
    private static final int NEXT_WINDOW_ROOMS = 2;

    private final NodeContext node;
    private final Supplier<List<InputLog>> logs;
    private final Outstanding outstanding;
    private final Credit credit;
    private final KeyRoom keyRoom;
    private final Screening screening;
    private final Reservation reservation;
    private Senders senders = Senders.NONE;

    /** {@code logs} gives the open input logs of this node. */
    public Admission(NodeContext node, Supplier<List<InputLog>> logs, Outstanding outstanding) {
        this.node = node;
        this.logs = logs;
        this.outstanding = outstanding;
        this.reservation = node.memory().openGauge(Use.INPUT);
        this.credit = new Credit(node, outstanding);
        this.keyRoom = new KeyRoom(node, () -> logs.get().size());
        this.screening = new Screening(node);
    }

    public Outstanding outstanding() {
        return outstanding;
    }

    public Credit credit() {
        return credit;
    }

    /** Returns whose batches have lately been accepted through this node. */
    public Senders senders() {
        return senders;
    }

    void noteAccepted(String writer, long clusterTime) {
        senders = senders.and(new Senders(writer, clusterTime, 0));
    }

    public long backlogBytes() {
        return sum(InputLog::backlogBytes);
    }

    /** Brings the node's account up to date with the input and the verdicts that it holds. */
    public void recount() {
        reservation.resize(sum(log -> log.backlog().heapBytes() + log.decisionBytes()));
    }

    /** Returns how much of the input that it finds a partition that is being restored may keep in the heap. */
    long restoreRoomBytes() {
        return NEXT_WINDOW_ROOMS * roomBytes() / PassSize.ownedPartitions(node);
    }

    /**
     * Like {@link #lastWindowInHeap}, for a partition that is being restored and would then have {@code heapBytes} of
     * input in the heap.
     */
    long lastRestoredWindowInHeap(long heapBytes) {
        return node.catalog().job().isIncremental() || heapBytes <= roomBytes() / PassSize.ownedPartitions(node)
                ? Long.MAX_VALUE
                : node.view().progress().firstOpen();
    }

    /** Returns how much of the backlog cannot run before the first open window has closed. */
    public long laterBytes() {
        long firstOpen = node.view().progress().firstOpen();
        return sum(log -> log.backlog().bytesAfter(firstOpen));
    }

    /** Tells whether the first open window has as much input waiting here as a pass can take. */
    public boolean holdsFullPass() {
        long firstOpen = node.view().progress().firstOpen();
        return sum(log -> log.backlog().grossWeight(firstOpen)) >= PassSize.bytesForNode(node);
    }

    /** Returns the pages that the filters of idempotency keys take. */
    public long filterBytes() {
        return keyRoom.filterBytes();
    }

    KeyRoom keyRoom() {
        return keyRoom;
    }

    public Screening screening() {
        return screening;
    }

    /** Lets in a new submission, whose accepted input is given in the order of its windows, or throws. */
    void admit(Submission submission, List<Part> parts) {
        String key = submission.key();
        long window = parts.isEmpty() ? Refusals.NONE : firstWaitingWindow(submission, parts);
        if (screening.isOutdated(submission)) {
            // The batch was checked against an old deny-list. Only a retry by its sender has it checked again, so the
            // node that forwarded it must not repeat it.
            outstanding.noteRefused(key, window, 0, parts);
            throw overloaded("got the batch only after the rules for what is denied had changed: send it again");
        }
        boolean isAwaited = outstanding.queueHeads().isAwaited(key, parts);
        boolean isPastForecast = credit.require(submission, window, isAwaited, parts, backlogBytes());
        requireRoomForKey(key, window, parts);
        requireRoomForInput(key, window, isAwaited, parts);
        requireRoomInLaterWindows(key, parts);
        keyRoom.rate().take();
        credit.spend(parts, isPastForecast);
    }

    /** Returns the last window whose input may take more of the heap. That of later ones has to wait in scratch space. */
    long lastWindowInHeap() {
        // Without passes the next window needs all of its room at once, so later ones may not borrow from it.
        int rooms = node.catalog().job().isIncremental() ? NEXT_WINDOW_ROOMS + 1 : 1;
        return sum(log -> log.backlog().heapBytes()) <= rooms * roomBytes()
                ? Long.MAX_VALUE
                : node.view().progress().firstOpen();
    }

    private long firstWaitingWindow(Submission submission, List<Part> parts) {
        long own = parts.getFirst().firstWindow();
        Long heldTime = submission.heldTime();
        if (heldTime == null) {
            return own;
        }
        return Math.min(
                own,
                Math.max(
                        node.settings().windowOf(heldTime),
                        node.view().progress().firstOpen()));
    }

    private void requireRoomForKey(String key, long window, List<Part> parts) {
        KeyRate rate = keyRoom.rate();
        if (!rate.allows(Part.recordsIn(parts))) {
            outstanding.noteRefused(key, window, 0, parts);
            throw overloaded(
                    "takes " + rate.perSecond() + " new idempotency keys a second: send fewer and larger requests");
        }
        if (sum(InputLog::decisionBytes) > keyRoom.recentBytes()) {
            outstanding.noteRefused(key, window, 0, parts);
            throw overloaded("is full of verdicts that are waiting to be stored");
        }
    }

    private void requireRoomForInput(String key, long window, boolean isAwaited, List<Part> parts) {
        long room = roomBytes();
        long firstOpen = node.view().progress().firstOpen();
        boolean next = isAwaited || window <= firstOpen;
        long taken = sum(InputLog::roomTaken);
        if (parts.isEmpty()
                || (next
                        ? taken <= NEXT_WINDOW_ROOMS * room
                        : taken + outstanding.refusedBytesBefore(window) <= room)) {
            return;
        }
        boolean passesLeft =
                node.catalog().job().isIncremental() && node.view().progress().passes() < Batch.MAX_EARLY_PASSES;
        if (logs.get().stream().anyMatch(log -> log.isDraining(firstOpen)) || (passesLeft && holdsFullPass())) {
            outstanding.noteRefused(key, window, Backlog.bytesOf(parts), parts);
            throw overloaded("is full of input that is waiting to be logged, run or published");
        }
        // No room will come free before the next window closes or fills a pass, so later windows' input must not count
        // against that window.
        if (next
                && (passesLeft
                        || parts.getFirst().firstWindow() > firstOpen
                        || (sum(InputLog::heapTaken) <= (NEXT_WINDOW_ROOMS + 1) * room
                                && sum(log -> log.backlog().bytes(firstOpen)) <= NEXT_WINDOW_ROOMS * room))) {
            return;
        }
        if (next) {
            outstanding.noteNeverFits(key, firstOpen + 1);
        } else {
            outstanding.noteRefused(key, window, Backlog.bytesOf(parts), parts);
        }
        throw overloaded("is full of input for open windows, and has room again when one closes");
    }

    /**
     * Refuses a batch that would give a later window more input than the next one to close may have. It applies to jobs
     * without passes, which run a window whole.
     */
    private void requireRoomInLaterWindows(String key, List<Part> parts) {
        if (node.catalog().job().isIncremental()) {
            return;
        }
        long firstOpen = node.view().progress().firstOpen();
        long limit = NEXT_WINDOW_ROOMS * roomBytes();
        for (Part part : parts) {
            long window = part.firstWindow();
            if (window > firstOpen && sum(log -> log.backlog().bytes(window)) > limit) {
                // The batch will never fit, so no window gains by waiting for it.
                outstanding.noteNeverFits(key, window);
                throw overloaded("has as much input for window " + window
                        + " as a job without passes can run. Raise --memory, or add nodes");
            }
        }
    }

    private long roomBytes() {
        return node.settings().memoryBytes() / HEAP_PER_BACKLOG_BYTE;
    }

    private long sum(ToLongFunction<InputLog> bytes) {
        long sum = 0;
        for (InputLog log : logs.get()) {
            sum += bytes.applyAsLong(log);
        }
        return sum;
    }

    private EngineException overloaded(String why) {
        return new EngineException(EngineException.Reason.OVERLOADED, "Node " + node.id() + " " + why);
    }
}
