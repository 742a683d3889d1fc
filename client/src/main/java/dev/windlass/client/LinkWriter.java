package dev.windlass.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers links into batches and sends them in the background. Any number of threads may write at once.
 *
 * <p>A batch leaves when it is full or 20 ms after its first link. Up to eight are under way at once, in no particular
 * order, and beyond that {@link #write} blocks, so memory is bounded. A link is safe only once {@link #flush} or {@link
 * #close} has returned.
 *
 * <p>If a batch gets no verdict, or the callback for rejections throws, every later call throws too. No link is dropped:
 * after {@link #close}, {@link #unconfirmed} has the rest.
 */
public final class LinkWriter implements AutoCloseable {
    private static final Duration LINGER = Duration.ofMillis(20);
    private static final int MAX_UNDER_WAY = 8;

    /** A batch that is being gathered or has no verdict yet. It can be encoded again to the same bytes. */
    private static final class Pending {
        final String key = UUID.randomUUID().toString();
        final List<Link> links = new ArrayList<>();

        /**
         * The handle that keeps windows open for this batch from its first link on. Null before that, and once it
         * is sent or given up.
         */
        @Nullable
        Sending sending;

        Batch batch() {
            return Batch.compact(key, links);
        }

        void giveUp() {
            if (sending != null) {
                sending.giveUp();
                sending = null;
            }
        }
    }

    private final Supplier<Sending> sender;
    private final BiConsumer<Link, Verdict.Rejection> onRejection;
    private final Object callbackLock = new Object();
    private final Set<Pending> underWay = new LinkedHashSet<>();
    private final List<Pending> failed = new ArrayList<>();
    private Pending open = new Pending();
    private @Nullable RuntimeException failure;
    private long accepted;
    private boolean closed;

    LinkWriter(Supplier<Sending> sender, BiConsumer<Link, Verdict.Rejection> onRejection) {
        this.sender = sender;
        this.onRejection = onRejection;
    }

    /** Adds a link. If this throws, the link was not added. */
    public synchronized void write(Link link) {
        while (open.links.size() == Batch.SAFE_LINKS && failure == null) {
            dispatch(open);
        }
        throwIfFailed();
        if (closed) {
            throw new IllegalStateException("The writer is closed");
        }
        open.links.add(link);
        if (open.links.size() == 1) {
            open.sending = sender.get();
            Pending lingering = open;
            Thread.startVirtualThread(() -> dispatchLater(lingering));
        }
    }

    /** Returns once every link written before this call has its verdict. */
    public synchronized void flush() {
        dispatch(open);
        List<Pending> awaited = List.copyOf(underWay);
        while (awaited.stream().anyMatch(underWay::contains)) {
            await();
        }
        throwIfFailed();
    }

    /** Returns how many links the cluster has accepted so far. */
    public synchronized long accepted() {
        return accepted;
    }

    /** Returns the batches with no verdict, which {@link WindlassClient#send} can send again without counting any twice. */
    public synchronized List<Batch> unconfirmed() {
        if (!closed) {
            throw new IllegalStateException("Close the writer first");
        }
        return Stream.of(failed, underWay, List.of(open))
                .flatMap(Collection::stream)
                .filter(pending -> !pending.links.isEmpty())
                .map(Pending::batch)
                .toList();
    }

    @Override
    public synchronized void close() {
        closed = true;
        flush();
    }

    private void dispatchLater(Pending pending) {
        try {
            Thread.sleep(LINGER);
        } catch (InterruptedException e) {
            throw WindlassException.interrupted(e);
        }
        dispatch(pending);
    }

    /** Sends a batch once there is room, unless another thread has done so or the writer has failed. */
    private synchronized void dispatch(Pending pending) {
        while (open == pending && failure == null && !pending.links.isEmpty()) {
            if (underWay.size() < MAX_UNDER_WAY) {
                open = new Pending();
                underWay.add(pending);
                Thread.startVirtualThread(() -> send(pending));
            } else {
                await();
            }
        }
    }

    private void send(Pending pending) {
        try {
            Call call = pending.batch().call();
            Sending sending = Objects.requireNonNull(pending.sending);
            pending.sending = null;
            Verdict verdict = sending.send(call, () -> pending.links.stream().mapToLong(Link::time));
            synchronized (callbackLock) {
                verdict.rejected()
                        .forEach(rejection -> onRejection.accept(pending.links.get(rejection.index()), rejection));
            }
            finish(pending, verdict.accepted(), null);
        } catch (RuntimeException e) {
            finish(pending, 0, e);
        } catch (Error e) {
            finish(pending, 0, new IllegalStateException(e));
        }
    }

    private synchronized void finish(Pending pending, int acceptedLinks, @Nullable RuntimeException problem) {
        accepted += acceptedLinks;
        underWay.remove(pending);
        if (problem != null) {
            failed.add(pending);
            failure = problem;
            Stream.of(pending, open).forEach(Pending::giveUp);
        }
        notifyAll();
    }

    @SuppressWarnings("WaitNotInLoop") // Each caller has the loop.
    private void await() {
        try {
            wait();
        } catch (InterruptedException e) {
            throw WindlassException.interrupted(e);
        }
    }

    private void throwIfFailed() {
        if (failure != null) {
            int status = failure instanceof WindlassException known ? known.status() : WindlassException.NO_ANSWER;
            throw new WindlassException(status, "A batch failed: " + failure.getMessage(), failure);
        }
    }
}
