package dev.windlass.checker.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.windlass.checker.traffic.Batch;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One line of a history. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
public sealed interface Event {
    /** The load starts. The cluster holds no account, and has published {@code window}. */
    record Began(long atUs, long window) implements Event {}

    /** A producer made a batch. It is sent, from then on, until it has a verdict. */
    record Queued(Batch batch) implements Event {}

    /** A batch got a verdict. The call runs from the first try, or from when Kafka had it, to the answer. */
    record Answered(int batch, Call call, Verdict verdict) implements Event {}

    /** The indexes of the rejected links are listed by reason, in ascending order. */
    record Verdict(int accepted, Map<String, List<Integer>> rejected) {}

    /** The key of a batch that had its verdict was sent with another body. */
    record KeyReused(int batch, Call call, int status) implements Event {}

    /** The manual clock is about to be moved, or, if {@code confirmed}, has been. */
    record Watermark(long timeMs, long atUs, boolean confirmed) implements Event {}

    /** A named writer has had its first reply, or one that says that the cluster did not know it. */
    record Registered(int writer, long atUs, long firstOpenWindow) implements Event {}

    /** A named writer is about to send a higher mark, or to end if that is the highest long. */
    record Mark(int writer, long timeMs, long atUs) implements Event {}

    /** A group of accounts, and some prefixes with it, has reached a stage on its one way through the deny-list. */
    record Denial(int group, List<String> prefixes, DenialStage stage, long atUs) implements Event {
        public Denial {
            prefixes = Objects.requireNonNullElse(prefixes, List.of());
        }
    }

    enum DenialStage {
        ADDING,
        /** A try got no answer, so it may yet take effect at any time. */
        ADDING_AGAIN,
        ADDED,
        REMOVING,
        REMOVED
    }

    /**
     * A read was answered.
     *
     * @param asked the window asked for, or null for the latest
     * @param named the window that the reply named, or null if it refused
     */
    record Read(
            ReadKind kind,
            Call call,
            @Nullable Long asked,
            @Nullable Long named,
            Result result) implements Event {}

    /** A change of the checker's tag was confirmed for a window. Each is sent only after the one before. */
    record TagChanged(boolean added, List<Integer> accounts, long window) implements Event {}

    /** A retraction or a change of tags was logged for this window, between its first try and its reply. */
    record Logged(String what, long firstTryUs, long replyUs, long window) implements Event {}

    /**
     * A retraction was accepted. Each is sent only after the one before.
     *
     * @param links their times mean nothing, and nor do their kinds unless {@code byKind}
     */
    record Retracted(
            String id,
            long untilMs,
            List<Integer> accounts,
            List<Result.Hop> links,
            boolean byKind,
            @Nullable Seen seen)
            implements Event {}

    record Seen(long fromMs, long toMs, @Nullable String kind, List<String> exceptKinds) {}

    /** All retractions that a cluster listed after its last read, the earliest first. */
    record RetractionsListed(boolean restored, List<ListedRetraction> all) implements Event {}

    /**
     * A retraction as the cluster lists it. {@code expiry} is set if the cluster made it by itself, and {@code forgets} then says
     * whether accounts that it leaves without a link cease to exist.
     */
    record ListedRetraction(
            String id,
            long untilMs,
            @Nullable Long window,
            @Nullable Seen expiry,
            boolean forgets) {}

    record BackupBegan(long atUs) implements Event {}

    /** A node said in which window a retraction took effect, or that it is pending. */
    record RetractionRead(String id, Call call, @Nullable Long window) implements Event {}

    /** A node's status; {@code blocker} is empty if it named nothing that blocks the next window. */
    record Status(Call call, boolean ready, @Nullable Long published, String blocker) implements Event {}

    /** A reply that the interface does not allow, whatever the state of the cluster. */
    record Malformed(Call call, String request, String problem) implements Event {}

    /** The nodes that make up the cluster have changed to these. */
    record Resized(long atUs, List<Integer> members) implements Event {}

    /** A read of a cluster that was restored from a backup, when its latest window had to be {@code window}. */
    record RestoredRead(long window, Read read) implements Event {}

    /** A run of one window's records in a partition of the sink's topic, up to the window's end if it has that. */
    record Sunk(int partition, long window, Digest changes, boolean ended) implements Event {}

    /** The sink's topic has been read, and had time to get every window that was read before. */
    record SinkRead(int partitions) implements Event {}

    /** A reader that follows the sink's topic has got the end of this window, or of a later one, from every partition. */
    record SinkReached(long window, long atUs) implements Event {}

    record Fault(long atUs, String kind, List<Integer> nodes) implements Event {}

    /** The cluster did not do in time what it must do by itself. */
    record Stalled(long atUs, String problem) implements Event {}

    /** The recorder ran to its end. Its timely links all fall in windows up to {@code window}. */
    record Ended(long atUs, long window) implements Event {}
}
