package dev.windlass.engine.calls;

import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.engine.BatchArrival;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.InputWindows;
import dev.windlass.engine.Kept;
import dev.windlass.engine.KeyState;
import dev.windlass.engine.Requester;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Turn;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.WriterMark;
import dev.windlass.engine.WriterState;
import dev.windlass.engine.WriterTerms;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A cluster, as a client sees it through any one node.
 *
 * <p>Any thread but a fiber may call these methods. They block, for a few seconds at most unless they say otherwise,
 * and throw {@link EngineException} when they have no answer.
 */
public interface Engine {
    /**
     * How old a shared read of the control record may be. The coordinator renews its lease more often than this, so such a read
     * costs the voters no write.
     */
    Duration SHARED_VERSION_AGE = Duration.ofMillis(500);

    /**
     * Logs a batch of records, and returns once the verdict on them is durable. A repeat with the same key, on any node,
     * gets the same verdict for at least {@link EngineSettings#keyRetention} and adds nothing.
     */
    Verdict submit(Submission submission);

    /**
     * Like {@link #submit}, for an ordered submission without a {@link Turn}. If its client ({@link Requester}) gives
     * up, it never takes effect after that client's later requests.
     */
    default Verdict submitWhileAwaited(Submission ordered) {
        Requester.requireCurrentWaiting();
        return submit(ordered);
    }

    /**
     * Finds the window for a {@linkplain Submission#covering covering} submission, as {@link #submit} would, and may
     * refuse it because of that window. It stores nothing under the key. One that has been given a window keeps it.
     */
    default Submission dated(Submission submission) {
        return submission;
    }

    KeyState stateOf(String key);

    /** Returns the {@link Turn} of the submission whose verdict an idempotency key holds, or {@link Turn#NONE}. */
    default Turn turnOf(String key) {
        return stateOf(key).turn();
    }

    /** Returns the verdict on the {@linkplain Submission#covering covering submission} with a key. */
    default Optional<Verdict> verdictOnCovering(String key) {
        return Optional.ofNullable(stateOf(Submission.coveringKey(key)).verdict());
    }

    /** Returns the windows from the first that had input, or that of a restored backup, up to the last with input or the first open one. */
    InputWindows windowsInUse();

    /**
     * Returns a time that is after every accepted record which some rows {@linkplain Submission#covering cover}, and not before the start
     * of {@code fromWindow}. It reads all input from that window on.
     */
    long timeAfter(Rows covering, long fromWindow);

    /** Hands over the records of ordered submissions from a window on, published or not, in order. Other records may come with them. */
    void readOrdered(long firstWindow, Consumer<Rows> consumer);

    /** Notes that a batch has begun to arrive, so that due windows stay open for it. It does not block. */
    BatchArrival expectBatch(String key);

    /** Notes that the caller has turned away the batch with this key, so that its windows stay open for the retry. */
    default void notePushBack(String key) {}

    /** Like {@link #notePushBack}, for a batch without a key or from an unknown sender. Windows wait only briefly for those. */
    default void noteTurnedAway() {}

    /**
     * Keeps a named writer from lapsing while the caller delays or refuses one of its calls. Running the result ends
     * that. Neither step blocks.
     */
    default Runnable beginCallOf(String writer) {
        return () -> {};
    }

    /** Returns when the cluster switched to the wall clock, if this node has heard of a switch. It does not block. */
    default OptionalLong liveAt() {
        return OptionalLong.empty();
    }

    /** Returns the time by which the wall clock closes windows, unless this node has no contact with a coordinator. */
    default OptionalLong clusterTime() {
        return OptionalLong.empty();
    }

    /**
     * Closes every window that ends at or before {@code time}. Needs the manual clock. In a restored cluster it first {@linkplain
     * #confirmSenders confirms the senders}, and is refused if it would pass a writer's mark.
     */
    void advanceWatermark(long time);

    /** Like {@link #advanceWatermark}, for a caller that is not an admin. A restored cluster refuses such a call until it has gone live. */
    default void advanceWatermarkAsSender(long time) {
        advanceWatermark(time);
    }

    /**
     * Switches to the wall clock for good. A restored cluster first {@linkplain #confirmSenders confirms the senders}, and refuses
     * while a writer is over a minute behind the present.
     */
    void useWallClock();

    /** Says that every sender of a restored cluster has registered as a writer. From then on their marks close its windows. */
    void confirmSenders();

    /**
     * Registers or renews a named writer, which says that each of its records before {@code mark} has its verdict. Until it ends or
     * lapses, the wall clock closes no window that ends after its mark, whatever fails. A mark never moves back.
     */
    WriterState mark(String writer, long mark, WriterTerms terms);

    /** Ends the named writer with this name, if there is one. */
    void endWriter(String writer);

    /** Returns the registered writers, by name. */
    List<WriterMark> writers();

    /**
     * Keeps the wall clock from closing the window of {@code time}, and any later one, until the hold of this name is
     * moved on, is released or expires. A hold never moves back, and reopens nothing. It outlasts any failure, and time
     * in which the cluster is down does not count against {@code ttl}.
     */
    void hold(String name, long time, Duration ttl);

    /** Ends the hold with this name, if there is one, and all holds whose names start with that name and a dot. */
    void releaseHold(String name);

    /**
     * Cancels the job, or lets it go on from the last published window. Cancelling drops the window that is running and
     * starts no other, while input is still accepted. It lasts as long as the coordinator does, so a restart ends it.
     */
    void setCancelled(boolean cancelled);

    /** Returns the latest published window, which is no older than any that a client was shown before this call. */
    OptionalLong latestWindow();

    /** Returns a window that is published and still kept, after waiting up to {@code wait} for its publication. */
    WindowSummary summary(long window, Duration wait);

    /** Returns the first published and kept window after the given one that had input, or a loop that the job had asked for. */
    Optional<WindowSummary> nextWithInput(long afterWindow);

    /** Returns what has not expired, as far as this node has heard. That covers all that {@link #nextWithInput} has passed over. */
    Kept kept();

    /**
     * Returns a window number such that all earlier windows were published without input, whether or not they have
     * expired.
     */
    default long emptyBefore() {
        return 0;
    }

    /** Opens a window that is published and still kept. */
    PublishedWindow open(long window);

    /** Reads the {@linkplain #latestWindow latest window}. The read may be tried on an earlier one first, and discarded. */
    default <T> T readLatest(Function<PublishedWindow, T> read) {
        return read.apply(open(latestWindow().orElseThrow(EngineException::nonePublished)));
    }

    /**
     * Reads a window, or else the latest, without blocking: {@code read} may only {@linkplain PublishedWindow#followAsync follow}
     * rows. Like {@link #readLatest}, it may be tried twice. It and whatever depends on the future may run on the network's threads.
     */
    default <T> CompletableFuture<T> readAsync(
            OptionalLong window, Function<PublishedWindow, CompletableFuture<T>> read) {
        return window.isPresent() ? read.apply(open(window.getAsLong())) : readLatest(read);
    }

    /**
     * Like {@link #readAsync} of the latest window, but further callers may join the read until this node next asks the voters which
     * window is the latest. They share that question and the read's messages. None of them gets an earlier window than any client
     * had been shown when it joined.
     */
    default <T> CompletableFuture<T> readGathered(GatheredRead<T> read) {
        var _ = read.close();
        return readAsync(OptionalLong.empty(), read::read);
    }

    /** Hands over the accepted records of a published window, in no particular order, on the calling thread. */
    void readInput(long window, Consumer<Rows> consumer);

    /** Like {@link #readInput}, also for a window that is not published. It has at least the records that were accepted before the call. */
    void readInputSoFar(long window, Consumer<Rows> consumer);

    /** Waits a little until the cluster has room for one more export, or throws. */
    default Seat takeExportSeat() {
        return () -> {};
    }

    /** An export's permission to run, which lasts until it is closed. */
    interface Seat extends AutoCloseable {
        @Override
        void close();
    }

    /** Waits up to {@code limit} for a moment at which no loop runs, so that bulk work can give way to windows. */
    default void awaitIdle(Duration limit) {}

    /** Returns how long this node has been busy with its own work in supersteps. The busiest node sets the pace. */
    long loopBusyMillis();

    /** Tells whether clients do well to call this node. It asks no coordinator, so the loss of one does not make all nodes say no. */
    default boolean isServing() {
        return true;
    }

    /** Completes once the engine's control code has run a task, which shows that it does not hang. */
    default CompletableFuture<?> takeTurn() {
        return CompletableFuture.completedFuture(null);
    }

    /**
     * Returns the version of a key in the metadata, with every change that was confirmed {@link #SHARED_VERSION_AGE} before this call, by a
     * read that many nodes share. It returns nothing if that takes long.
     */
    default OptionalInt sharedVersion(String key) {
        return OptionalInt.empty();
    }

    /** Describes the cluster as well as this node can. It never fails. */
    ClusterStatus status();

    /** Like {@link #status}, without waiting for each node's next report. So it may not show a failure from just before the call. */
    default ClusterStatus recentStatus() {
        return status();
    }
}
