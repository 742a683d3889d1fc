package dev.windlass.client;

import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a client a named writer. From the first batch on, a thread tells the cluster the writer's <em>mark</em>, the time before
 * which all its links have their verdicts. It does so whenever the mark passes the end of a window, and once a second. Until the
 * cluster has registered the writer, batches are sent without its name. The mark comes from a {@link Progress}, or in a restored
 * cluster from the {@link ReplayProgress} until the program has caught up.
 */
final class AutomaticWriter implements AutoCloseable, Transport.Watcher {
    /**
     * The writer's time-out. A client may be cut off for this long without losing its links, and one that dies holds windows up for
     * as long.
     */
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /**
     * How long windows wait for a program whose backlog of links does not shrink. It does not depend on the
     * client's retry time, since a program that gives its calls up sooner has the same backlog.
     */
    private static final Duration QUEUE_PATIENCE = Duration.ofMinutes(10);

    private static final long SIGN_OF_LIFE_MILLIS = 1_000;

    /** How often a mark is repeated until its windows have closed, since a new coordinator has to hear it again. */
    private static final long REPEAT_MILLIS = 200;

    /** How often the writer checks whether its mark can advance, while a due window waits for it. */
    private static final long LOOK_MILLIS = 3;

    /**
     * After this long without a batch the writer ends, so that an idle program holds no window up if it dies. A writer that the
     * program has {@linkplain #register asked for} stays, or no window would wait for its next batch.
     */
    static final Duration IDLE_LIMIT = Duration.ofMinutes(5);

    private final Transport transport;
    private final ClientOptions options;
    private final Runnable learnNodes;
    private final long idleMillis;
    private final Progress progress;
    private final ReplayProgress replay;

    /** Whether a thread has started writing, or handed over a link. */
    @SuppressWarnings("ThreadLocalUsage") // A thread may write through one client, and only read through another.
    private final ThreadLocal<Boolean> writes = ThreadLocal.withInitial(() -> false);

    private volatile @Nullable Registration registration;
    private long lastBatchAt;
    private boolean isAskedFor;
    private boolean closed;

    AutomaticWriter(Transport transport, ClientOptions options, Runnable learnNodes, Duration idleLimit) {
        this.idleMillis = idleLimit.toMillis();
        this.learnNodes = learnNodes;
        this.transport = transport;
        this.options = options;
        progress = new Progress(AutomaticWriter::millis, QUEUE_PATIENCE);
        replay = new ReplayProgress(
                AutomaticWriter::millis,
                () -> tellProgram(
                        "This restored cluster's windows wait for this client until the program calls caughtUp()"));
        transport.reportTo(this);
    }

    /** Registers the writer ahead of its first batch, and waits for the cluster's reply up to a limit. */
    void register(Duration limit) {
        Registration writer;
        synchronized (this) {
            if (closed || !options.automaticHolds()) {
                return;
            }
            isAskedFor = true;
            writer = renew();
        }
        writer.awaitFirstReply(limit);
    }

    /** Tells a restored cluster that the program has the verdicts of all its links before a time. */
    void noteSentUntil(long time) {
        replay.noteSentUntil(time);
        replayingWriter().ifPresent(writer -> transport.json(writer.callFor(time), Object.class));
    }

    /** Tells a restored cluster that the program has no more old links. */
    void noteCaughtUp() {
        replay.noteCaughtUp();
        replayingWriter().ifPresent(writer -> transport.json(writer.callFor(mark()), Object.class));
    }

    private Optional<Registration> replayingWriter() {
        Optional<Registration> writer = Optional.ofNullable(registration);
        writer.ifPresent(known -> known.awaitFirstReply(options.patience()));
        return writer.filter(_ -> replay.isReplaying());
    }

    private long mark() {
        return replay.isBehind() ? replay.sentUntil() : progress.mark();
    }

    /** Begins a batch whose first link the program has handed over. Windows wait for it until the result is used. */
    synchronized Sending begin() {
        if (closed || !options.automaticHolds()) {
            return (batch, _) -> transport.json(batch, Verdict.class);
        }
        Progress.Entry entry = progress.begin();
        Registration writer = renew();
        return new Sending() {
            @Override
            public Verdict send(Call batch, Supplier<LongStream> times) {
                Consumer<Boolean> endInReplay = replay.beginBatch(times, progress.timing());
                Verdict verdict = null;
                try {
                    progress.send(entry, times);
                    // The batch does not wait for the writer's registration, since its window could close meanwhile.
                    verdict = transport.json(batch.withHeader(Call.WRITER, writer.name), Verdict.class);
                    return verdict;
                } catch (WindlassException e) {
                    if (e.status() == WindlassException.NO_ANSWER) {
                        progress.noteUnanswered(entry);
                    }
                    throw e;
                } finally {
                    progress.end(entry);
                    endInReplay.accept(verdict != null);
                }
            }

            @Override
            public void giveUp() {
                progress.send(entry, LongStream::empty);
                progress.end(entry);
            }
        };
    }

    /**
     * Makes windows wait for a call that links may be queued behind. A slow read on a thread that only reads does
     * not count, since it must not hold the whole cluster's windows.
     */
    @Override
    public Runnable begin(Call call) {
        boolean mayHoldUpLinks = registration != null
                && !call.headers().containsKey(Call.WRITER)
                && (call.isForScoring() || call.changesTags() || (writes.get() && !call.waitsForWindow()));
        return mayHoldUpLinks ? progress.beginOtherCall() : () -> {};
    }

    /** Makes windows wait for a lookup that does not go through the transport, as {@link #begin(Call)} does for those that do. */
    <T> CompletableFuture<T> waitingFor(CompletableFuture<T> lookup) {
        if (registration != null) {
            Runnable end = progress.beginOtherCall();
            var _ = lookup.whenComplete((_, _) -> end.run());
        }
        return lookup;
    }

    /**
     * Marks a call as one that the writer's mark waits for. The cluster then gives it the room of the mark's window, instead of
     * keeping it waiting for that window to close. A batch of links names its writer, which does the same until it is refused.
     */
    @Override
    public Call beforeAttempt(Call call, boolean wasOverloaded) {
        Registration writer = registration;
        boolean isOwn = writer != null
                && call.isBatch()
                && call.headers().getOrDefault(Call.WRITER, writer.name).equals(writer.name);
        if (writer != null && isOwn && wasOverloaded) {
            writer.noteOverload();
        }
        boolean namesMark = isOwn && (wasOverloaded || !call.isSubmission());
        return namesMark && progress.timing() != null ? call.withHeldTime(mark()) : call;
    }

    /** Ends the writer, if a node answers soon. Otherwise it lapses. */
    @Override
    public void close() {
        Registration last;
        synchronized (this) {
            closed = true;
            last = registration;
            registration = null;
        }
        if (last != null) {
            last.stop();
        }
    }

    private synchronized Registration renew() {
        lastBatchAt = millis();
        writes.set(true);
        Registration writer = registration;
        if (writer == null) {
            writer = registerAnew();
            Thread.startVirtualThread(Transport.inBackground(this::learnNodes));
        }
        return writer;
    }

    private Registration registerAnew() {
        Registration writer = new Registration();
        registration = writer;
        writer.keeper.start();
        return writer;
    }

    /** Learns the cluster's other nodes. A writer that knew only one node would lapse when that node fails. */
    private void learnNodes() {
        try {
            learnNodes.run();
        } catch (WindlassException _) {
            // Ignored: the program's batches will report what is wrong with the cluster.
        }
    }

    private synchronized boolean goesOn(Registration writer) {
        boolean isLeftLying = !isAskedFor && !replay.isBehind() && millis() - lastBatchAt > idleMillis;
        if (writer.equals(registration) && isLeftLying && progress.isIdle()) {
            registration = null;
        }
        if (writer.equals(registration) && writer.isAheadOfCluster) {
            var _ = registerAnew();
        }
        return writer.equals(registration);
    }

    private void tellProgram(String warning) {
        // On its own thread, so that marks keep being sent whatever the listener does.
        Thread.startVirtualThread(() -> options.onWriterFailure().accept(warning));
    }

    private static long millis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /** One registration of the writer, under a random name. The next gets another name, so that no late call of this one can end it. */
    private final class Registration implements Transport.Attempts {
        final String name = "java-" + UUID.randomUUID();
        final Thread keeper = Thread.ofVirtual().name("windlass-writer").unstarted(Transport.inBackground(this::keep));
        private final CountDownLatch replied = new CountDownLatch(1);
        private final CountDownLatch stopped = new CountDownLatch(1);

        /**
         * Whether the writer's mark is ahead of the cluster, because the cluster's clock has been set back or a restore has begun. A
         * mark cannot move back, so it then keeps no window open.
         */
        boolean isAheadOfCluster;

        private long toldMark;
        private long toldAt;
        private boolean needsNoRepeat;
        private volatile Writers.@Nullable Receipt lastReceipt;
        private final AtomicBoolean hasNamedReplay = new AtomicBoolean();
        private long answeredAt = millis();
        private boolean hasWarned;

        void awaitFirstReply(Duration limit) {
            try {
                if (!replied.await(TimeUnit.NANOSECONDS.convert(limit), TimeUnit.NANOSECONDS)) {
                    replied.countDown();
                }
            } catch (InterruptedException e) {
                throw WindlassException.interrupted(e);
            }
        }

        /**
         * Stops the thread that renews the writer. A running call is left to finish, or it could register the writer again after its
         * end.
         */
        void stop() {
            stopped.countDown();
            boolean interrupted = Thread.interrupted();
            try {
                keeper.join(options.attemptTimeout().multipliedBy(2));
            } catch (InterruptedException _) {
                interrupted = true;
            }
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }

        private void keep() {
            try {
                do {
                    tell();
                    replied.countDown();
                    awaitNews();
                } while (goesOn(this));
                progress.expectNoLook();
                // A program that stops in the middle of a replay leaves its writer registered, so that windows wait for
                // its next run. An admin ends it then.
                if (isAheadOfCluster || !replay.isInterrupted()) {
                    transport.lastWord(Writers.endCall(name));
                }
            } catch (InterruptedException | WindlassException _) {
                // Ignored: the writer will lapse by its time-out.
            }
        }

        /**
         * Sends the mark to the cluster. The wait for the reply counts as a delay of the program, since whatever
         * delays a mark also delays the program's calls, even those that are not tracked.
         */
        private void tell() {
            Runnable endCall = lastReceipt == null ? () -> {} : progress.beginOtherCall();
            progress.expectNoLook();
            try {
                Writers.Receipt receipt = transport.json(this, Writers.Receipt.class);
                noteReceipt(receipt);
                if (receipt.windowMs() > 0) {
                    progress.learn(new Progress.Timing(offsetAfter(receipt), receipt.windowMs(), receipt.graceMs()));
                }
                isAheadOfCluster = replay.isBehind()
                        ? toldMark > replay.sentUntil()
                        : !receipt.replaying()
                                && receipt.windowMs() > 0
                                && toldMark > receipt.clusterTime() + SIGN_OF_LIFE_MILLIS;
                needsNoRepeat = receipt.replaying() || (receipt.firstOpenWindow() + 1) * receipt.windowMs() > toldMark;
            } catch (WindlassException e) {
                warnOfFailure(String.valueOf(e.getMessage()));
                needsNoRepeat = true;
            } finally {
                progress.expectLook(millis());
                endCall.run();
            }
        }

        private void noteReceipt(Writers.Receipt receipt) {
            if (lastReceipt != null && receipt.promisedFromWindow() != lastReceipt.promisedFromWindow()) {
                warn("The cluster did not hear from this client in time, so links before window "
                        + receipt.promisedFromWindow() + " may be late");
            }
            replay.learn(receipt.replaying());
            if (lastReceipt != null && receipt.registered()) {
                replay.noteEnded();
            }
            lastReceipt = receipt;
            answeredAt = millis();
            hasWarned = false;
        }

        /**
         * Is called when the cluster refuses links for lack of room. If that is a restored cluster waiting for an admin, which
         * closes no window and so stays full, it tells the program once.
         */
        void noteOverload() {
            Writers.Receipt receipt = lastReceipt;
            if (receipt != null && receipt.awaitingSenders() && !hasNamedReplay.getAndSet(true)) {
                tellProgram("This restored cluster has no room for more links until an admin runs 'windlass replay'");
            }
        }

        @Override
        public void noteFailure(String failure, boolean wasOverloaded) {
            if ((lastReceipt == null && wasOverloaded) || millis() - answeredAt > TIMEOUT.toMillis()) {
                warnOfFailure(failure);
            }
        }

        private void warnOfFailure(String failure) {
            warn("This client's marks fail, so windows may not wait for its links: " + failure);
        }

        private void warn(String warning) {
            if (hasWarned || stopped.getCount() == 0) {
                return;
            }
            hasWarned = true;
            tellProgram(warning);
        }

        @Override
        public Call next() {
            toldMark = Math.max(toldMark, mark());
            toldAt = millis();
            return callFor(toldMark);
        }

        Call callFor(long mark) {
            return replay.isReplaying() && !replay.isBehind()
                    ? Writers.caughtUpCall(name, mark, TIMEOUT, /* sole= */ false)
                    : Writers.markCall(name, mark, TIMEOUT, /* sole= */ false);
        }

        /**
         * Estimates the offset of the cluster's clock, which was read between the call and the reply. An earlier estimate that fits
         * that span is kept, so a slow reply does not spoil it.
         */
        private long offsetAfter(Writers.Receipt receipt) {
            Progress.Timing known = progress.timing();
            long estimate = known == null ? System.currentTimeMillis() - millis() : known.offset();
            return Math.clamp(estimate, receipt.clusterTime() - millis(), receipt.clusterTime() - toldAt);
        }

        /** Waits until the mark has moved, or is due to be repeated, or the writer is to end. */
        private void awaitNews() throws InterruptedException {
            long repeatAt = toldAt + (needsNoRepeat ? SIGN_OF_LIFE_MILLIS : REPEAT_MILLIS);
            for (long now = millis(); now < repeatAt && mark() <= toldMark; now = millis()) {
                Progress.Timing timing = progress.timing();
                long dueAt = timing == null || replay.isBehind()
                        ? repeatAt
                        : toldMark + timing.windowMs() + timing.slack() - timing.offset();
                long wakeAt = Math.min(repeatAt, Math.max(dueAt, now + LOOK_MILLIS));
                progress.expectLook(wakeAt);
                if (stopped.await(wakeAt - now, TimeUnit.MILLISECONDS)) {
                    return;
                }
            }
        }
    }
}
