package dev.windlass.engine.ingest;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.wire.Gate;

/**
 * Bounds the submissions that wait in their owner: for a turn, for their partition to be restored, or for its journal.
 * {@link Admission} counts only those that it has let in, while every other node may send its own, and send them again.
 */
public final class Intake implements Gate<Submit> {
    private static final int HEAP_PER_WAITING_BYTE = 16;

    private final NodeContext node;
    private final Outstanding outstanding;
    private long bytes;

    public Intake(NodeContext node, Outstanding outstanding) {
        this.node = node;
        this.outstanding = outstanding;
    }

    /** A submission that is alone is always taken, so that none is refused for ever. */
    @Override
    public synchronized void enter(Submit request) {
        if (bytes > 0 && bytes + bytesOf(request) > node.settings().memoryBytes() / HEAP_PER_WAITING_BYTE) {
            String key = request.submission().key();
            node.fibers().runInTurn(() -> outstanding.noteUnread(key));
            throw new EngineException(
                    EngineException.Reason.OVERLOADED,
                    "Node " + node.id() + " is full of batches that are waiting for a verdict");
        }
        bytes += bytesOf(request);
    }

    @Override
    public synchronized void leave(Submit request) {
        bytes -= bytesOf(request);
    }

    private static long bytesOf(Submit request) {
        return request.submission().records().encodedBytes();
    }
}
