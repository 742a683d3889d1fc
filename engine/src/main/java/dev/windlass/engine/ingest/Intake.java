package dev.windlass.engine.ingest;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.protocol.NodeContext;
import java.util.List;

/**
 * Limits the memory of submissions that wait in their owner: for earlier ones, for their partition to be restored, or
 * for its journal. {@link Admission} counts only those that it has let in, while every other node may send its own, and
 * send them again.
 */
public final class Intake {
    /**
     * A batch that is being logged is in memory three times: as rows, as its journal's record, and as that record's
     * ledger entries.
     */
    private static final int COPIES = 3;

    private static final String FULL = "is full of batches that are waiting for a verdict";

    /** About the memory of the fiber that waits for the verdict. */
    private static final int CALL_BYTES = 2 << 10;

    private final NodeContext node;
    private final Outstanding outstanding;

    public Intake(NodeContext node, Outstanding outstanding) {
        this.node = node;
        this.outstanding = outstanding;
    }

    /**
     * Counts submissions that have just arrived, or refuses them. They are taken if no others are waiting, or if there
     * is room to log them soon.
     */
    public Reservation enter(List<Submit> requests) {
        MemoryAccount memory = node.memory();
        long bytes = 0;
        for (Submit request : requests) {
            bytes += CALL_BYTES + memory.sizeOf(request.submission().records());
        }
        Reservation room = memory.open(Use.INTAKE);
        room.resize(bytes);
        if (!room.isOldest() && !hasRoomFor(bytes)) {
            room.close();
            throw refusal(requests, FULL);
        }
        return room;
    }

    /** Has a fiber wait for the room that logging a batch takes, or throws. */
    public void awaitRoom(List<Submit> requests, Reservation room) {
        long bytes = room.bytes();
        for (Submit request : requests) {
            long recordBytes = request.submission().records().encodedBytes();
            long restampedBytes = request.submission().restamps() ? recordBytes : 0;
            bytes += node.memory().sizeOfArray(recordBytes) + recordBytes + restampedBytes;
        }
        if (!room.canEverHave(bytes)) {
            // Refuse it as temporary although it can never fit here, since a node with more memory may have accepted
            // the batch before.
            throw refusal(requests, "needs more --memory for a batch of this size");
        }
        if (!room.tryResize(bytes) && !node.fibers().awaitDone(room.growWhenFree(bytes), MemoryAccount.WAIT_MILLIS)) {
            throw refusal(requests, FULL);
        }
    }

    /**
     * Tells whether more rows may wait here. While other submissions are waiting for memory, these may take only a
     * small part of the limit, since they are in the heap already.
     */
    private boolean hasRoomFor(long bytes) {
        long limitBytes = node.memory().limitBytes(Use.INTAKE);
        long reservedBytes = node.memory().reservedBytes(Use.INTAKE);
        return node.memory().isAwaited(Use.INTAKE)
                ? reservedBytes <= limitBytes / COPIES
                : reservedBytes + (COPIES - 1) * bytes <= limitBytes;
    }

    private EngineException refusal(List<Submit> requests, String why) {
        List<String> keys =
                requests.stream().map(request -> request.submission().key()).toList();
        node.fibers().runInTurn(() -> keys.forEach(outstanding::noteUnread));
        return new EngineException(EngineException.Reason.OVERLOADED, "Node " + node.id() + " " + why);
    }
}
