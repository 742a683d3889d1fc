package dev.windlass.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a {@link Hold} while the cluster delays a client's batches, since the cluster's own waiting has a bound. The hold follows
 * the oldest link that is under way. It ends once the client has worked off the queue that has formed, or has nothing to send.
 */
final class AutomaticHold implements AutoCloseable {
    /** A client that dies holds windows up for this long. */
    private static final Duration TTL = Duration.ofSeconds(30);

    private static final int LOOKS_PER_ATTEMPT = 4;

    /** A batch on its way. Its times are read only if a hold is needed, and only by the keeper. */
    private static final class Sending {
        final long startNanos = System.nanoTime();
        final Call call;
        long @Nullable [] sortedTimes;

        /** What the hold keeps open for it. The cluster cannot tell that from the batch if it rejects the oldest links. */
        volatile @Nullable Long heldTime;

        Sending(Call call) {
            this.call = call;
        }

        long[] sortedTimes() {
            if (sortedTimes == null) {
                sortedTimes = BatchTimes.of(call).sorted().toArray();
            }
            return sortedTimes;
        }

        OptionalLong firstTimeFrom(long time) {
            return Arrays.stream(sortedTimes()).filter(own -> own >= time).findFirst();
        }
    }

    private final WindlassClient client;
    private final ClientOptions options;
    private final Set<Sending> underWay = new HashSet<>();

    /** The batches that have ended since the last look. Others may be queued behind them. */
    private final List<Sending> ended = new ArrayList<>();

    private @Nullable Thread keeper;
    private volatile @Nullable Hold hold;
    private volatile boolean closed;
    private long delayedAtNanos;
    private long keptFrom;

    AutomaticHold(WindlassClient client, ClientOptions options) {
        this.client = client;
        this.options = options;
    }

    /** {@code send} gets the call for each of its attempts. */
    Verdict during(Call call, Function<Supplier<Call>, Verdict> send) {
        Sending sending = new Sending(call);
        begin(sending);
        try {
            return send.apply(() -> call.withHeldTime(sending.heldTime));
        } finally {
            end(sending);
        }
    }

    /** Releases the hold, if a node answers. Otherwise it expires. */
    @Override
    public void close() {
        closed = true;
        synchronized (this) {
            if (keeper != null) {
                keeper.interrupt();
            }
        }
        try {
            release();
        } catch (WindlassException _) {
            // It expires.
        }
    }

    private synchronized void begin(Sending sending) {
        underWay.add(sending);
        if (keeper == null && options.automaticHolds()) {
            keeper = Thread.startVirtualThread(this::keep);
        }
    }

    private synchronized void end(Sending sending) {
        underWay.remove(sending);
        if (hold != null) {
            ended.add(sending);
        }
    }

    private void keep() {
        do {
            try {
                Thread.sleep(options.attemptTimeout().dividedBy(LOOKS_PER_ATTEMPT));
                look();
            } catch (InterruptedException _) {
                return;
            } catch (WindlassException _) {
                // The batches report what is wrong with the cluster, and the next look tries again.
            }
        } while (goesOn());
    }

    private synchronized boolean goesOn() {
        if (closed || (underWay.isEmpty() && hold == null)) {
            keeper = null;
        }
        return keeper != null;
    }

    private void look() {
        if (hold == null && !anyIsDelayed()) {
            return;
        }
        Status cluster = client.status();
        Long firstOpen = cluster.firstOpenWindow();
        if (firstOpen == null) {
            return;
        }
        boolean delayed = anyIsDelayed();
        List<Sending> recent = takeRecent();
        long openFrom = cluster.startOf(firstOpen);
        long oldest = recent.stream()
                .flatMapToLong(sending -> sending.firstTimeFrom(openFrom).stream())
                .reduce(Long.MAX_VALUE, Math::min);
        if (cluster.isOnManualClock() || oldest == Long.MAX_VALUE || !(delayed || isCatchingUp(recent))) {
            release();
            return;
        }
        recent.forEach(sending -> sending.firstTimeFrom(openFrom).ifPresent(time -> sending.heldTime = time));
        keepFrom(cluster.startOf(cluster.windowOf(oldest)));
    }

    /** A hold never moves back, so an earlier time takes a new one. The old one ends only once that is in force. */
    private void keepFrom(long time) {
        Hold old = hold;
        Hold kept = old == null || time < keptFrom ? new Hold(client, "sender-" + UUID.randomUUID(), TTL) : old;
        hold = kept;
        keptFrom = time;
        kept.keepFrom(time);
        if (old != null && !kept.equals(old)) {
            old.release();
        }
    }

    private synchronized boolean anyIsDelayed() {
        long now = System.nanoTime();
        boolean delayed = underWay.stream()
                .anyMatch(sending ->
                        now - sending.startNanos > options.attemptTimeout().toNanos());
        delayedAtNanos = delayed ? now : delayedAtNanos;
        return delayed;
    }

    private synchronized List<Sending> takeRecent() {
        List<Sending> recent = new ArrayList<>(underWay);
        recent.addAll(ended);
        ended.clear();
        return recent;
    }

    /** A few old links in a batch are stragglers and no queue. A sender that never catches up is behind by its own fault. */
    private boolean isCatchingUp(List<Sending> recent) {
        long oldBefore = System.currentTimeMillis() - options.attemptTimeout().toMillis();
        return System.nanoTime() - delayedAtNanos < options.patience().toNanos()
                && recent.stream()
                        .map(Sending::sortedTimes)
                        .anyMatch(times -> times.length > 0 && times[times.length / 2] < oldBefore);
    }

    private void release() {
        Hold held = hold;
        hold = null;
        if (held != null) {
            held.release();
        }
    }
}
