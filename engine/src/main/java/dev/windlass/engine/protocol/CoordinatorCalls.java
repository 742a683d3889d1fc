package dev.windlass.engine.protocol;

import dev.windlass.engine.ClusterStatus;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.wire.Request;
import org.jspecify.annotations.Nullable;

/** The requests that the coordinator answers. It answers reads only while it is sure to be the only coordinator. */
public final class CoordinatorCalls {
    private CoordinatorCalls() {}

    public record ReadProgress() implements Request<Progress> {}

    /** Asks for the commit that published a window. */
    public record ReadCommit(long window) implements Request<Commit> {}

    /** Asks for the first kept commit with input after a window. */
    public record ReadNextWithInput(long afterWindow) implements Request<MaybeCommit> {}

    /** A commit, or none. */
    public record MaybeCommit(@Nullable Commit commit) {}

    public record ReadStatus() implements Request<ClusterStatus> {}

    /** Answered once no node accepts input for the windows that end by that time. */
    public record AdvanceWatermark(long time) implements Request<Request.Done> {}

    public record UseWallClock() implements Request<Request.Done> {}

    /** Answered once the hold is stored. */
    public record Hold(String name, long time, long ttlMillis) implements Request<Request.Done> {}

    public record ReleaseHold(String name) implements Request<Request.Done> {}

    /** Cancelling is answered once a new plan has ended the running attempt. */
    public record SetCancelled(boolean cancelled) implements Request<Request.Done> {}

    /** Says that every partition has stored a cut. Answered once a later plan would resume from it. */
    public record RecordCut(Attachment.Cut cut, int pass) implements Request<Request.Done> {}
}
