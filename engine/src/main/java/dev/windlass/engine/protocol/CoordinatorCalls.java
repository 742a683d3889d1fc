package dev.windlass.engine.protocol;

import dev.windlass.engine.Kept;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.wire.Request;
import org.jspecify.annotations.Nullable;

/**
 * The requests that the coordinator answers. A coordinator that has been replaced may still answer, from an earlier
 * record.
 */
public final class CoordinatorCalls {
    private CoordinatorCalls() {}

    /**
     * Asks for the progress from a control record that is sure to be current. The coordinator writes the record at once to prove that,
     * so this is only for restores and replays.
     */
    public record ReadProgress() implements Request<Progress> {}

    public record ReadFollowers() implements Request<Followers> {}

    /** Asks for the commit of a window that is known to be published. */
    public record ReadCommit(long window) implements Request<Commit> {}

    /** Asks for the first kept commit with input after a window, and up to one that is known to be published. */
    public record ReadNextWithInput(long afterWindow, long lastWindow) implements Request<MaybeCommit> {}

    /** A commit, or none. */
    public record MaybeCommit(@Nullable Commit commit, Kept kept) {}

    /** Asks for the cluster's status. With {@code recent}, the coordinator may answer from the nodes' last reports. */
    public record ReadStatus(boolean recent) implements Request<ClusterStatus> {}

    /** Asks to close the windows that end by {@code time}. It is answered once no node accepts input for them. */
    public record AdvanceWatermark(long time, boolean isByAdmin) implements Request<Request.Done> {}

    public record UseWallClock() implements Request<Request.Done> {}

    /** Says that every sender of a restored cluster has registered. Answered once that is stored. */
    public record ConfirmSenders() implements Request<Request.Done> {}

    /** Cancels the job or lets it go on. Cancelling is answered once a new plan has ended the running attempt. */
    public record SetCancelled(boolean cancelled, Orders.Basis basis) implements Request<Request.Done> {}

    /** Says that the end of a node's process will be no failure. Answered once that is stored. */
    public record AnnounceStop(int node) implements Request<Request.Done> {}

    /**
     * Says that every partition has stored a <em>cut</em>, its loop saved part-way. Answered once a later plan would
     * resume from it.
     */
    public record RecordCut(Attachment.Cut cut, int pass, long build, boolean usedCache)
            implements Request<Request.Done> {}
}
