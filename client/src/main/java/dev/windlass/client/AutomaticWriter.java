package dev.windlass.client;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a client a named writer. From the first batch on, a thread tells the cluster the mark of a {@link Progress}: whenever that
 * passes the end of a window, and once a second. Batches are plain for as long as the cluster does not register the writer.
 */
final class AutomaticWriter implements AutoCloseable {
    /** A client that dies holds windows up for this long. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final long SIGN_OF_LIFE_MILLIS = 1_000;

    /** A new coordinator has to hear the mark again, so it is repeated until its windows have closed. */
    private static final long REPEAT_MILLIS = 200;

    /** How often it looks, while a window is due and waits for this writer. */
    private static final long LOOK_MILLIS = 3;

    /** A plain batch is better than none, since windows wait for it too. */
    private static final Duration LONGEST_REGISTRATION = Duration.ofMillis(500);

    /**
     * After this long without a batch the writer ends, so that a program that is left lying about can die at no cost. One that the program has
     * {@linkplain #register asked for} stays, or no window would wait for its next batch.
     */
    static final Duration IDLE_LIMIT = Duration.ofMinutes(5);

    private final Transport transport;
    private final ClientOptions options;
    private final Runnable learnNodes;
    private final long idleMillis;
    private final Progress progress;
    private @Nullable Registration registration;
    private long lastBatchAt;
    private boolean isAskedFor;
    private boolean closed;

    AutomaticWriter(Transport transport, ClientOptions options, Runnable learnNodes, Duration idleLimit) {
        this.idleMillis = idleLimit.toMillis();
        this.learnNodes = learnNodes;
        this.transport = transport;
        this.options = options;
        progress = new Progress(AutomaticWriter::millis, options.patience());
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
                try {
                    progress.send(entry, times);
                    writer.awaitFirstReply(LONGEST_REGISTRATION);
                    return transport.json(new BatchAttempts(batch, entry, writer.name), Verdict.class);
                } finally {
                    progress.end(entry);
                }
            }

            @Override
            public void giveUp() {
                progress.send(entry, LongStream::empty);
                progress.end(entry);
            }
        };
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
        if (registration == null) {
            registration = new Registration();
            registration.keeper.start();
            Thread.startVirtualThread(Transport.inBackground(this::learnNodes));
        }
        return registration;
    }

    /** A writer that knows one node would lapse with it. */
    private void learnNodes() {
        try {
            learnNodes.run();
        } catch (WindlassException _) {
            // The batches report what is wrong with the cluster.
        }
    }

    private synchronized boolean goesOn(Registration writer) {
        if (writer.equals(registration) && !isAskedFor && millis() - lastBatchAt > idleMillis && progress.isIdle()) {
            registration = null;
        }
        if (writer.equals(registration) && writer.isAheadOfCluster) {
            registration = new Registration();
            registration.keeper.start();
        }
        return writer.equals(registration);
    }

    private static long millis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private final class BatchAttempts implements Transport.Attempts {
        private final Progress.Entry entry;
        private Call call;

        BatchAttempts(Call batch, Progress.Entry entry, String writer) {
            this.call = batch.withHeader(Call.WRITER, writer);
            this.entry = entry;
        }

        @Override
        public Call next() {
            return call;
        }

        /** The cluster cannot tell from a batch which window waits for it, if it rejects the oldest links. */
        @Override
        public void noteOverload() {
            progress.noteFullCluster();
            Progress.Timing timing = progress.timing();
            OptionalLong held = timing == null ? OptionalLong.empty() : entry.oldestOwedLink(timing);
            held.ifPresent(time -> call = call.withHeldTime(time));
        }
    }

    /** One name's life. The next has another name, so that no call of this one can end it. */
    private final class Registration {
        final String name = "java-" + UUID.randomUUID();
        final Thread keeper = Thread.ofVirtual().name("windlass-writer").unstarted(Transport.inBackground(this::keep));
        private final CountDownLatch replied = new CountDownLatch(1);
        private final CountDownLatch stopped = new CountDownLatch(1);

        /** The cluster's clock has been set back. A mark cannot be, and keeps nothing open. */
        boolean isAheadOfCluster;

        private long toldMark;
        private long toldAt;
        private boolean needsNoRepeat;

        void awaitFirstReply(Duration limit) {
            try {
                if (!replied.await(TimeUnit.NANOSECONDS.convert(limit), TimeUnit.NANOSECONDS)) {
                    replied.countDown();
                }
            } catch (InterruptedException e) {
                throw WindlassException.interrupted(e);
            }
        }

        /** A call that is under way is left to finish, or it could register the writer after its end. */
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
                transport.lastWord(Writers.endCall(name));
            } catch (InterruptedException | WindlassException _) {
                // It lapses.
            }
        }

        private void tell() {
            try {
                Writers.Receipt receipt = transport.json(this::markCall, Writers.Receipt.class);
                if (receipt.windowMs() > 0) {
                    progress.learn(new Progress.Timing(offsetAfter(receipt), receipt.windowMs(), receipt.graceMs()));
                }
                isAheadOfCluster = receipt.windowMs() > 0 && toldMark > receipt.clusterTime() + SIGN_OF_LIFE_MILLIS;
                needsNoRepeat = (receipt.firstOpenWindow() + 1) * receipt.windowMs() > toldMark;
            } catch (WindlassException _) {
                // The batches report what is wrong with the cluster, and the next call tries again.
                needsNoRepeat = true;
            }
        }

        private Call markCall() {
            toldMark = Math.max(toldMark, progress.mark());
            toldAt = millis();
            return Writers.markCall(name, toldMark, TIMEOUT, /* sole= */ false);
        }

        /** The cluster read its clock between the call and the reply. An estimate that fits there stays, so a slow reply spoils nothing. */
        private long offsetAfter(Writers.Receipt receipt) {
            Progress.Timing known = progress.timing();
            long estimate = known == null ? System.currentTimeMillis() - millis() : known.offset();
            return Math.clamp(estimate, receipt.clusterTime() - millis(), receipt.clusterTime() - toldAt);
        }

        /** Returns once the mark has moved, or is due to be repeated, or the writer is to end. */
        private void awaitNews() throws InterruptedException {
            long repeatAt = toldAt + (needsNoRepeat ? SIGN_OF_LIFE_MILLIS : REPEAT_MILLIS);
            for (long now = millis(); now < repeatAt && progress.mark() <= toldMark; now = millis()) {
                Progress.Timing timing = progress.timing();
                long dueAt =
                        timing == null ? repeatAt : toldMark + timing.windowMs() + timing.slack() - timing.offset();
                long wakeAt = Math.min(repeatAt, Math.max(dueAt, now + LOOK_MILLIS));
                if (stopped.await(wakeAt - now, TimeUnit.MILLISECONDS)) {
                    return;
                }
                if (millis() - wakeAt > Progress.LEAST_SLACK_MILLIS / 2) {
                    progress.noteStall(now);
                }
            }
        }
    }
}
