package dev.windlass.server.http;

import dev.windlass.engine.memory.Use;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.eclipse.jetty.http.HttpStatus;

/** Bounds the number and the rate of one kind of request, so that no kind starves another. Past a bound a request is refused at once. */
public final class Lane {
    private static final int CALLS_A_SECOND_PER_PLACE = 100;
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

    private static final Lane LIFE_SIGNS = new Lane("checks for life", 0, Use.CONTROL);

    private final String kind;
    private final int maxRequests;
    private final Use use;
    private final Consumer<String> onRefusal;
    private final Function<String, Runnable> beginWritersCall;
    private final RefusedKeys refused = new RefusedKeys();
    private int requests;
    private int heldThreads;

    /**
     * The rate limiter's state: when the calls so far would have ended, had they come evenly at the highest rate.
     * It may run a second ahead.
     */
    private long paidUntilNanos = System.nanoTime();

    /** Creates a lane for a {@code kind} of requests, which is named in the plural. */
    public Lane(String kind, int maxRequests, Use use) {
        this(kind, maxRequests, use, _ -> {});
    }

    /** Creates a lane that reports each request that it refuses or keeps waiting, with the request's idempotency key. {@code onRefusal} must not block. */
    public Lane(String kind, int maxRequests, Use use, Consumer<String> onRefusal) {
        this(kind, maxRequests, use, onRefusal, _ -> () -> {});
    }

    /** Creates a lane that also reports the writer of such a request, and runs the result when the request ends. Neither may block. */
    public Lane(
            String kind,
            int maxRequests,
            Use use,
            Consumer<String> onRefusal,
            Function<String, Runnable> beginWritersCall) {
        this.onRefusal = onRefusal;
        this.beginWritersCall = beginWritersCall;
        this.kind = kind;
        this.maxRequests = maxRequests;
        this.use = use;
    }

    /**
     * Returns the lane of probes whose failure gets the node restarted, and which no load may therefore keep out. Their endpoints must
     * never wait, since they run on the thread that watches the connections.
     */
    public static Lane ofLifeSigns() {
        return LIFE_SIGNS;
    }

    int maxRequests() {
        return maxRequests;
    }

    Use use() {
        return use;
    }

    /** Tells whether its requests do little but wait, and so can do with virtual threads. */
    boolean onlyWaits() {
        return use == Use.WAITS || use == Use.WINDOWS;
    }

    Pass enter(Sender sender, CallThreads threads) {
        return enter(sender, onlyWaits() ? Optional.empty() : Optional.of(threads));
    }

    Pass enterWithoutThread(Sender sender) {
        return enter(sender, Optional.empty());
    }

    private synchronized Pass enter(Sender sender, Optional<CallThreads> threads) {
        if (requests == maxRequests) {
            throw refusal(sender, "This node is already serving its limit of %d %s".formatted(maxRequests, kind));
        }
        long now = System.nanoTime();
        int maxRate = maxRequests * CALLS_A_SECOND_PER_PLACE;
        long aheadNanos = Math.max(0, paidUntilNanos - now) + SECOND_NANOS / maxRate;
        if (aheadNanos > SECOND_NANOS) {
            throw refusal(sender, "This node is already serving its limit of %d %s a second".formatted(maxRate, kind));
        }
        if (threads.isPresent() && !threads.get().tryTake(heldThreads)) {
            throw refusal(
                    sender,
                    "This node is serving %d %s, and its memory allows no more threads for them"
                            .formatted(requests, kind));
        }
        paidUntilNanos = now + aheadNanos;
        requests++;
        heldThreads += threads.isPresent() ? 1 : 0;
        return new Pass(sender, threads, requests);
    }

    /** Notes a request that was temporarily refused before it reached this lane. */
    void noteTurnedAway(Sender sender) {
        onRefusal.accept(sender.key());
        beginCallOf(sender).run();
    }

    private Runnable beginCallOf(Sender sender) {
        return sender.writer().isEmpty() ? () -> {} : beginWritersCall.apply(sender.writer());
    }

    private Problem refusal(Sender sender, String detail) {
        noteTurnedAway(sender);
        return new Problem(HttpStatus.TOO_MANY_REQUESTS_429, detail);
    }

    /** One request's place in the lane. */
    final class Pass implements AutoCloseable {
        /** How many requests the lane had once this one had entered. */
        final int company;

        private final Sender sender;
        private final Optional<CallThreads> threads;
        private Runnable endWritersCall = () -> {};
        private boolean closed;

        private Pass(Sender sender, Optional<CallThreads> threads, int company) {
            this.company = company;
            this.sender = sender;
            this.threads = threads;
        }

        Optional<Long> firstRefusal() {
            return refused.numberOf(sender.request());
        }

        /** Notes that the request found no memory, so that its retry need not start at the back of the queue. */
        void keepPlace() {
            refused.add(sender.request());
        }

        /**
         * Reports that this request is kept waiting or refused, so that windows wait for its sender. Call it at
         * most once.
         */
        void noteDelay() {
            onRefusal.accept(sender.key());
            endWritersCall = beginCallOf(sender);
        }

        @Override
        public void close() {
            synchronized (Lane.this) {
                if (closed) {
                    return;
                }
                closed = true;
                endWritersCall.run();
                threads.ifPresent(CallThreads::give);
                requests--;
                heldThreads -= threads.isPresent() ? 1 : 0;
            }
        }
    }
}
