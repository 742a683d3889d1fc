package dev.windlass.engine.ingest;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.budget.Allowance;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.protocol.NodeContext;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps the input that a node lets in within its {@link Allowance}, so that the state that comes of it will fit. */
public final class Credit {
    /** Longer than a client waits before it tries again. */
    private static final long WANT_LASTS_MILLIS = 5_000;

    private final NodeContext node;
    private final Outstanding outstanding;
    private final Timeout sinceRefusal;
    private @Nullable Allowance allowance;
    private long admittedBytes;
    private long refusedBytes;

    Credit(NodeContext node, Outstanding outstanding) {
        this.node = node;
        this.outstanding = outstanding;
        this.sinceRefusal = new Timeout(node.fibers()::now);
    }

    public void grant(Allowance latest) {
        allowance = latest;
    }

    /** Returns all the input that this process has ever let in. */
    public long admittedBytes() {
        return admittedBytes;
    }

    /** Returns the size of the batch that was lately turned away, or 0 if one has come in since. */
    public long wantedBytes() {
        return sinceRefusal.isWithin(WANT_LASTS_MILLIS) ? refusedBytes : 0;
    }

    void spend(long bytes) {
        admittedBytes += bytes;
        sinceRefusal.stop();
    }

    /** Returns what the cluster is short of, as far as this node has heard. */
    Optional<Room> shortage() {
        return Optional.ofNullable(allowance).map(Allowance::shortage);
    }

    /**
     * Throws unless there is allowance for a batch. The last one may exceed this node's share if the cluster has room for it, since no share
     * might ever be large enough. Later windows cannot run yet, so they leave as much room as they take.
     */
    void require(String key, long window, long bytes, long backlogBytes) {
        boolean later =
                window != Refusals.NONE && window > node.view().progress().firstOpen();
        long keptFreeBytes = later ? backlogBytes : 0;
        if (allowance == null
                || (admittedBytes + keptFreeBytes < allowance.untilBytes() && bytes <= allowance.clusterBytes())) {
            return;
        }
        refusedBytes = bytes;
        sinceRefusal.restart();
        // A window would gain nothing by waiting for a batch that does not fit.
        outstanding.noteRefused(key, shortage().isPresent() ? Refusals.NONE : window, 0);
        throw new EngineException(
                EngineException.Reason.OVERLOADED,
                shortage()
                        .map(Room::refusal)
                        .orElse("Node " + node.id()
                                + " takes more input once it is known how much room the last needs"));
    }
}
