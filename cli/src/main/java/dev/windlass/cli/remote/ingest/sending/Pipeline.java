package dev.windlass.cli.remote.ingest.sending;

import dev.windlass.cli.remote.InFlightLimit;
import dev.windlass.client.Status;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends batches in the order of their windows, several at a time.
 *
 * <p>On the manual clock the watermark follows the verdicts: it moves to the first window that still has a batch without
 * one, and never further. So a file's own rows are never late, wherever a run stops.
 */
public final class Pipeline implements AutoCloseable {
    /** The heap allowed for each batch under way. A batch of text ids takes about a third of this. */
    private static final long HEAP_BYTES_PER_BATCH = 32 << 20;

    static final int MOST_EVER_UNDER_WAY = 32;

    private static final int MAX_UNDER_WAY =
            Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_BATCH, 1, MOST_EVER_UNDER_WAY);

    /**
     * The longest jump of the watermark into the future. It is well within the year by which a watermark may pass the latest
     * accepted link.
     */
    private static final Duration MAX_STEP_INTO_FUTURE = Duration.ofDays(180);

    public interface Sender {
        /**
         * Sends a batch, on another thread. The times are null on the wall clock.
         *
         * @param from the start of the window that stays open until the verdict is there
         * @param until the time until which to have the batch accepted, or a sparse file would need a round trip for every
         *     few windows
         */
        Verdict send(@Nullable Long from, @Nullable Long until);
    }

    private record UnderWay(long firstWindow, Future<Verdict> verdict, Consumer<Verdict> settle) {}

    /** Closes the windows that end by a time, unless the wall clock does so by itself. */
    private final Optional<LongConsumer> watermark;

    private final Status cluster;
    private final LongSupplier lastToClose;
    private final LongSupplier lastToAccept;
    private final Deque<UnderWay> underWay = new ArrayDeque<>();
    private final ExecutorService senders = Executors.newCachedThreadPool();
    private final InFlightLimit pace = new InFlightLimit(MAX_UNDER_WAY);
    private CompletableFuture<?> watermarkCalls = CompletableFuture.completedFuture(null);
    private volatile long firstOpenWindow;
    private long sentUntil;

    /** Creates a pipeline whose watermark follows the rows with no upper limit. */
    public Pipeline(WindlassClient client, Status cluster) {
        this(
                cluster.isOnManualClock() ? Optional.of(client::advanceWatermark) : Optional.empty(),
                cluster,
                () -> Long.MAX_VALUE,
                () -> Long.MAX_VALUE);
    }

    public Pipeline(Optional<LongConsumer> watermark, Status cluster, WatermarkLimit watermarkLimit) {
        this(watermark, cluster, () -> watermarkLimit.lastToClose().orElse(0), watermarkLimit::lastToAccept);
    }

    private Pipeline(
            Optional<LongConsumer> watermark, Status cluster, LongSupplier lastToClose, LongSupplier lastToAccept) {
        this.watermark = watermark;
        this.cluster = cluster;
        this.lastToClose = lastToClose;
        this.lastToAccept = lastToAccept;
    }

    public static long endOf(Status cluster, long window) {
        return cluster.startOf(window == Long.MAX_VALUE ? window : window + 1);
    }

    /**
     * Starts sending a batch, once few enough are under way.
     *
     * @param settle gets the verdict on the caller's thread, in the order of the batches
     */
    public void add(long firstWindow, long lastWindow, Sender sender, Consumer<Verdict> settle)
            throws InterruptedException {
        long start = cluster.startOf(Math.min(firstWindow, lastToClose.getAsLong()));
        boolean leaps = watermark.isPresent()
                && start > System.currentTimeMillis()
                && start - sentUntil > MAX_STEP_INTO_FUTURE.toMillis();
        // After a long jump into the future, the watermark can follow only once those links are accepted, so it stays
        // at what has been sent. Later batches would take those links' room meanwhile.
        long openFrom = leaps ? cluster.windowOf(sentUntil) : firstWindow;
        followVerdicts(() -> pace.allowed() - 1, openFrom);
        long end = endOf(cluster, Math.min(lastWindow, lastToAccept.getAsLong()));
        Long until = watermark.isPresent() ? end : null;
        Long from = watermark.isPresent() ? cluster.startOf(Math.min(openFrom, lastToClose.getAsLong())) : null;
        underWay.add(new UnderWay(openFrom, senders.submit(() -> timed(sender, from, until)), settle));
        sentUntil = Math.max(sentUntil, end);
        if (leaps) {
            followVerdicts(() -> 0, firstWindow);
        }
    }

    private Verdict timed(Sender sender, @Nullable Long from, @Nullable Long until) {
        int allowed = pace.allowed();
        long start = System.nanoTime();
        Verdict verdict = sender.send(from, until);
        pace.note(Duration.ofNanos(System.nanoTime() - start), allowed);
        return verdict;
    }

    /** Waits for all verdicts, and closes the windows before the given one. */
    public void finish(long lastWindow) throws InterruptedException {
        followVerdicts(() -> 0, lastWindow);
        resultOf(watermarkCalls);
    }

    @Override
    public void close() {
        senders.shutdownNow();
    }

    /** Collects verdicts until few enough batches are under way, and keeps the watermark just behind the oldest of those. */
    private void followVerdicts(IntSupplier maxUnderWay, long firstUnsentWindow) throws InterruptedException {
        while (!underWay.isEmpty()) {
            UnderWay oldest = underWay.getFirst();
            openFrom(oldest.firstWindow());
            if (underWay.size() <= maxUnderWay.getAsInt() && !oldest.verdict().isDone()) {
                return;
            }
            oldest.settle().accept(resultOf(underWay.removeFirst().verdict()));
        }
        openFrom(firstUnsentWindow);
    }

    /** Moves the watermark in the background. Moves that queue up behind a call become one. */
    private void openFrom(long wanted) throws InterruptedException {
        long window = Math.min(wanted, lastToClose.getAsLong());
        if (watermarkCalls.isDone()) {
            resultOf(watermarkCalls);
        }
        if (watermark.isPresent() && window > firstOpenWindow) {
            firstOpenWindow = window;
            watermarkCalls = watermarkCalls.thenRunAsync(
                    () -> {
                        if (window == firstOpenWindow) {
                            watermark.orElseThrow().accept(cluster.startOf(window));
                        }
                    },
                    senders);
        }
    }

    private static <T> T resultOf(Future<T> call) throws InterruptedException {
        try {
            return call.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        }
    }
}
