package dev.windlass.engine.node;

import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.engine.BatchArrival;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.InputWindows;
import dev.windlass.engine.Kept;
import dev.windlass.engine.KeyState;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.WriterMark;
import dev.windlass.engine.WriterState;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.backup.Backups;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.calls.Engine;
import dev.windlass.engine.calls.GatheredRead;
import dev.windlass.engine.coordinator.Election;
import dev.windlass.engine.coordinator.SharedVersionReads;
import dev.windlass.engine.coordinator.StoredProgress;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.host.Platform;
import dev.windlass.engine.ingest.Gateway;
import dev.windlass.engine.ingest.InputSearch;
import dev.windlass.engine.protocol.CoordinatorCalls;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Orders;
import dev.windlass.engine.protocol.Progress;
import dev.windlass.engine.protocol.WriterCalls;
import dev.windlass.engine.read.ExportSeats;
import dev.windlass.engine.read.OrderedInput;
import dev.windlass.engine.read.Reads;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.wire.Request;
import dev.windlass.engine.worker.Worker;
import dev.windlass.engine.writers.WriterRelay;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One node of a cluster. It runs until its process ends. There is no clean shutdown, since surviving a crash must work
 * anyway.
 */
public final class Node implements Engine {
    private static final long STATUS_PATIENCE_MILLIS = 1_500;
    private static final long HEALTH_PATIENCE_MILLIS = 1_000;

    private final NodeContext context;
    private final Fibers fibers;
    private final Worker worker;
    private final WriterRelay writers;
    private final Gateway gateway;
    private final InputSearch search;
    private final Reads reads;
    private final RollCall rollCall;
    private final Backups backups;
    private final ExportSeats seats;
    private final SharedVersionReads versions;

    private Node(NodeContext context) {
        this.context = context;
        this.fibers = context.fibers();
        this.worker = new Worker(context);
        this.writers = new WriterRelay(context);
        this.gateway = new Gateway(context, worker.admission(), writers);
        this.search = new InputSearch(context, () -> StoredProgress.read(context));
        this.rollCall = new RollCall(context);
        this.reads = new Reads(context, worker.copies());
        this.seats = new ExportSeats(context);
        this.versions = new SharedVersionReads(context);
        this.backups = new Backups(context, reads, worker.copies());
    }

    /** Starts a node, and returns at once. It answers "unavailable" until it has found its cluster. */
    public static Node start(int id, EngineSettings settings, Tuning tuning, JobPlan job, Platform platform) {
        NodeContext context = NodeContext.create(id, settings, tuning, job, platform);
        Node node = new Node(context);
        Election.join(context, node.reads::noteStored);
        context.rpc().listen();
        return node;
    }

    /** Tells whether the last directive that this node has heard was its own. */
    public boolean seemsToCoordinate() {
        return fibers.enter(() -> context.view().coordinator() == context.id());
    }

    /**
     * Tells whether a coordinator that this node has heard steadily has lately had all nodes at work. Unlike
     * {@link #status}, it asks no other node.
     */
    public boolean seemsToHaveAllNodes() {
        return fibers.enter(() -> context.lineup()
                .nodes()
                .allMatch(node ->
                        context.view().vouchesFor(node) && context.view().wasAtWork(node)));
    }

    public Backups backups() {
        return backups;
    }

    /**
     * Tells the coordinator that a node's process is about to stop on purpose. If that fails within {@code limit}, the stop counts
     * as a crash.
     */
    public void announceStop(int node, Duration limit) {
        fibers.enter(() -> {
            try {
                return context.router().callCoordinator(new CoordinatorCalls.AnnounceStop(node), limit.toMillis());
            } catch (EngineException _) {
                return new Request.Done();
            }
        });
    }

    /**
     * Hands this node's partitions to other nodes before a planned stop, so that reads need not wait for a failover. Announcing the
     * stop and handing over each give up after {@code limit}.
     */
    public void handOver(Duration limit) {
        announceStop(context.id(), limit);
        fibers.enter(() -> {
            worker.handOver(limit.toMillis());
            return true;
        });
    }

    @Override
    public Verdict submit(Submission submission) {
        return gateway.submit(prepared(submission));
    }

    @Override
    public Verdict submitWhileAwaited(Submission ordered) {
        return gateway.submitWhileAwaited(prepared(ordered));
    }

    private Submission prepared(Submission submission) {
        requireFit(submission);
        return submission.notBefore() > 0 ? submission : dated(submission);
    }

    @Override
    public Submission dated(Submission submission) {
        if (Submission.isOrdered(submission.key()) && !Submission.isCovering(submission.key())) {
            return submission.from(Math.max(submission.notBefore(), fibers.enter(this::firstOpenOfReplay)));
        }
        boolean needsWindow = Submission.isCovering(submission.key())
                && submission.notBefore() == 0
                && stateOf(submission.key()).verdict() == null;
        return needsWindow ? submission.from(fibers.enter(() -> search.windowFor(submission))) : submission;
    }

    /**
     * During a replay, asks the coordinator for the first open window, and otherwise returns 0. A replay closes many windows at
     * once, so this node's own view may be behind what the client has already heard.
     */
    private long firstOpenOfReplay() {
        return context.view().progress().isReplaying()
                ? context.router()
                        .callCoordinator(new CoordinatorCalls.ReadProgress())
                        .firstOpen()
                : 0;
    }

    @Override
    public InputWindows windowsInUse() {
        return fibers.enter(search::windowsInUse);
    }

    @Override
    public long timeAfter(Rows covering, long fromWindow) {
        return fibers.enter(() -> search.timeAfter(covering, fromWindow));
    }

    @Override
    public BatchArrival expectBatch(String key) {
        return gateway.expect(key, this::requireFit);
    }

    @Override
    public KeyState stateOf(String key) {
        return gateway.stateOf(key);
    }

    @Override
    public long emptyBefore() {
        return context.view().progress().emptyBefore();
    }

    @Override
    public void readOrdered(long firstWindow, Consumer<Rows> consumer) {
        new OrderedInput(context).read(firstWindow, rows -> {
            consumer.accept(rows);
            return true;
        });
    }

    private void requireFit(Submission submission) {
        Rows records = submission.records();
        if (records.width() != context.catalog().job().inputWidth() || records.encodedBytes() > Submission.MAX_BYTES) {
            throw new IllegalArgumentException("The job cannot take " + records.encodedBytes() + " bytes in rows of "
                    + records.width() + " fields");
        }
    }

    @Override
    public void notePushBack(String key) {
        gateway.noteRefusedUnread(key);
    }

    @Override
    public void noteTurnedAway() {
        gateway.noteTurnedAway();
    }

    @Override
    public Runnable beginCallOf(String writer) {
        return gateway.beginCallOf(writer);
    }

    @Override
    public OptionalLong liveAt() {
        long time = context.view().progress().liveAt();
        return time == 0 ? OptionalLong.empty() : OptionalLong.of(time);
    }

    @Override
    public OptionalLong clusterTime() {
        return fibers.enter(() ->
                context.view().isInContact() ? OptionalLong.of(context.view().clusterTime()) : OptionalLong.empty());
    }

    @Override
    public void advanceWatermark(long time) {
        fibers.enter(() ->
                context.router().callCoordinator(new CoordinatorCalls.AdvanceWatermark(time, /* isByAdmin= */ true)));
    }

    @Override
    public void advanceWatermarkAsSender(long time) {
        fibers.enter(() ->
                context.router().callCoordinator(new CoordinatorCalls.AdvanceWatermark(time, /* isByAdmin= */ false)));
    }

    @Override
    public void confirmSenders() {
        fibers.enter(() -> context.router().callCoordinator(new CoordinatorCalls.ConfirmSenders()));
    }

    @Override
    public void useWallClock() {
        fibers.enter(() -> context.router().callCoordinator(new CoordinatorCalls.UseWallClock()));
    }

    @Override
    public WriterState mark(String writer, long mark, WriterTerms terms) {
        return writers.mark(new WriterCalls.WriterId(writer, /* hold= */ false), mark, terms);
    }

    @Override
    public void endWriter(String writer) {
        writers.end(new WriterCalls.WriterId(writer, /* hold= */ false));
    }

    @Override
    public List<WriterMark> writers() {
        return fibers.enter(() ->
                context.router().callCoordinator(new WriterCalls.ReadMarks()).all());
    }

    @Override
    public void hold(String name, long time, Duration ttl) {
        var _ = writers.mark(new WriterCalls.WriterId(name, /* hold= */ true), time, WriterTerms.lasting(ttl));
    }

    @Override
    public void releaseHold(String name) {
        writers.end(new WriterCalls.WriterId(name, /* hold= */ true));
    }

    @Override
    public void setCancelled(boolean cancelled) {
        new Orders(context).send(basis -> new CoordinatorCalls.SetCancelled(cancelled, basis));
    }

    @Override
    public OptionalLong latestWindow() {
        turnAwayIfSlow();
        long latest = fibers.join(reads.latestWindow());
        return latest == CarriedState.NO_WINDOW ? OptionalLong.empty() : OptionalLong.of(latest);
    }

    @Override
    public WindowSummary summary(long window, Duration wait) {
        turnAwayIfSlow();
        return fibers.enter(() -> reads.summary(window, wait.toMillis()));
    }

    @Override
    public Optional<WindowSummary> nextWithInput(long afterWindow) {
        turnAwayIfSlow();
        return fibers.enter(() -> reads.nextWithInput(afterWindow));
    }

    @Override
    public Kept kept() {
        return reads.kept();
    }

    @Override
    public PublishedWindow open(long window) {
        turnAwayIfSlow();
        return reads.open(window);
    }

    @Override
    public <T> T readLatest(Function<PublishedWindow, T> read) {
        turnAwayIfSlow();
        return reads.readLatest(read);
    }

    @Override
    public <T> CompletableFuture<T> readAsync(
            OptionalLong window, Function<PublishedWindow, CompletableFuture<T>> read) {
        turnAwayIfSlow();
        return reads.readAsync(window, read);
    }

    @Override
    public <T> CompletableFuture<T> readGathered(GatheredRead<T> read) {
        turnAwayIfSlow();
        return reads.readGathered(read);
    }

    @Override
    public void readInput(long window, Consumer<Rows> consumer) {
        turnAwayIfSlow();
        reads.readInput(window, consumer);
    }

    @Override
    public void readInputSoFar(long window, Consumer<Rows> consumer) {
        turnAwayIfSlow();
        reads.readInputSoFar(window, consumer);
    }

    @Override
    public Seat takeExportSeat() {
        return fibers.enter(seats::take)::run;
    }

    @Override
    public void awaitIdle(Duration limit) {
        fibers.enter(() -> context.view().changed().await(() -> !context.view().isLooping(), limit.toMillis()));
    }

    @Override
    public long loopBusyMillis() {
        return worker.loopBusyMillis();
    }

    @Override
    public boolean isServing() {
        return fibers.enter(() -> {
            if (!context.view().wasAtWork(context.id())) {
                return false;
            }
            // Ask the voters for the latest window, as every read does. No status would tell a node that it is cut off
            // from them.
            CompletableFuture<Long> latest = reads.latestWindow();
            return fibers.awaitDone(latest, HEALTH_PATIENCE_MILLIS) && !latest.isCompletedExceptionally();
        });
    }

    @Override
    public CompletableFuture<?> takeTurn() {
        return fibers.begin(() -> true);
    }

    @Override
    public OptionalInt sharedVersion(String key) {
        return fibers.enter(() -> versions.ask(key));
    }

    @Override
    public ClusterStatus status() {
        return askFor(new CoordinatorCalls.ReadStatus(/* recent= */ false));
    }

    @Override
    public ClusterStatus recentStatus() {
        return askFor(new CoordinatorCalls.ReadStatus(/* recent= */ true));
    }

    private ClusterStatus askFor(CoordinatorCalls.ReadStatus status) {
        return fibers.enter(() -> {
            try {
                return confirmed(context.router().callCoordinator(status, STATUS_PATIENCE_MILLIS));
            } catch (EngineException e) {
                return statusWithoutCoordinator(String.valueOf(e.getMessage()));
            }
        });
    }

    /**
     * Confirms the window in a status as for any other read, since a coordinator that has just been replaced may name an earlier
     * window than readers have seen.
     */
    private ClusterStatus confirmed(ClusterStatus told) {
        if (told.coordinator() == null) {
            return told;
        }
        CompletableFuture<Long> latest = reads.latestWindow();
        if (!fibers.awaitDone(latest, STATUS_PATIENCE_MILLIS) || latest.isCompletedExceptionally()) {
            return ClusterStatus.unsure(
                    told.clock(), told.epoch(), "This node cannot reach a majority of the voters", told.nodes());
        }
        return told.showing(latest.join() == CarriedState.NO_WINDOW ? null : latest.join());
    }

    private void turnAwayIfSlow() {
        context.view().turnAwayIfSlow(context.id());
    }

    private ClusterStatus statusWithoutCoordinator(String cause) {
        Progress progress = context.view().progress();
        return ClusterStatus.unsure(progress.clock(), progress.epoch(), cause, rollCall.take());
    }
}
