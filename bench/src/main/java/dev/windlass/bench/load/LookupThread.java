package dev.windlass.bench.load;

import dev.windlass.bench.http.Lookup;
import dev.windlass.bench.http.LookupConnection;
import dev.windlass.bench.http.RequestFailure;
import dev.windlass.bench.load.LookupLoad.Outcome;
import dev.windlass.client.Login;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread of a {@link LookupLoad}, over connections to all nodes. It is an open loop: a lookup is timed from when it
 * is due, however long it waits for a free connection. One that is refused, or whose connection breaks, is sent again on another. So are those
 * on a node that has fallen silent, which gets no more until it answers. While lookups wait, it may open further connections to the nodes that answer.
 */
final class LookupThread implements AutoCloseable {
    private static final Duration TIME_TO_DRAIN = Duration.ofMinutes(5);
    private static final Duration TIME_TO_RECONNECT = Duration.ofMillis(500);

    /** A node is silent if others have answered a lookup that was sent so much later than one of its own, and it has answered none since. */
    private static final Duration SILENCE = Duration.ofMillis(100);

    /** A node that is starting refuses at once, and would otherwise be asked far more often than the others. */
    private static final Duration REST_AFTER_REFUSAL = Duration.ofMillis(100);

    /** A stall must not be followed by a storm of handshakes. */
    private static final int MOST_OPENING = 8;

    private static final long FIRST_BACKOFF_MILLIS = 8;
    private static final int BACKOFF_DOUBLINGS = 7;

    private final EventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final EventLoop thread = threads.next();
    private final Queue<LookupConnection> idle = new ArrayDeque<>();
    private final SequencedMap<LookupConnection, Sent> busy = new LinkedHashMap<>();
    private final Map<URI, Long> lastHeardNanos = new HashMap<>();
    private final Map<URI, List<LookupConnection>> idleOnSilentNodes = new HashMap<>();
    private final Supplier<List<String>> accounts;
    private final Consumer<List<Lookup>> answers;
    private final CompletableFuture<Void> failure = new CompletableFuture<>();

    /** The nodes that have refused a lookup or lost a connection since their last answer. */
    private final Set<URI> failing = new HashSet<>();

    private @Nullable Step step;
    private Runnable openAnother = () -> {};
    private int unopened;
    private int opening;
    private int turn;
    private final AtomicLong latestShown;

    private record Sent(Asked asked, long nanos) {}

    private record Asked(List<String> accounts, long dueNanos, long shownBefore, int refusals) {}

    LookupThread(Supplier<List<String>> accounts, Consumer<List<Lookup>> answers, AtomicLong latestShown) {
        this.latestShown = latestShown;
        this.accounts = accounts;
        this.answers = answers;
    }

    void connect(List<URI> nodes, Login login, int connections, int most) throws InterruptedException {
        CountDownLatch tried = new CountDownLatch(connections);
        unopened = most - connections;
        openAnother = () -> openIfAnswering(nodes.get(turn++ % nodes.size()), login, tried);
        for (int number = 0; number < connections; number++) {
            LookupConnection.open(
                    nodes.get(number % nodes.size()), login, thread, new Events(login, tried, /* isFurther= */ false));
        }
        tried.await();
    }

    /** Starts a step, and returns what waits for its end. */
    Running start(double rate, Duration length, Latencies latencies) {
        Step next = new Step(rate, length, latencies);
        thread.execute(() -> step = next);
        Future<?> ticks = thread.scheduleAtFixedRate(next::sendDue, 0, 1, TimeUnit.MILLISECONDS);
        return () -> await(next, ticks);
    }

    interface Running {
        Outcome await() throws InterruptedException;
    }

    private Outcome await(Step next, Future<?> ticks) throws InterruptedException {
        try {
            CompletableFuture.anyOf(next.drained, failure)
                    .get(TIME_TO_DRAIN.plusNanos(next.lengthNanos).toMillis(), TimeUnit.MILLISECONDS);
            return new Outcome(next.latencies, next.refusals, next.unsent);
        } catch (ExecutionException e) {
            throw new RequestFailure(
                    String.valueOf(Objects.requireNonNull(e.getCause()).getMessage()));
        } catch (TimeoutException e) {
            throw new RequestFailure("a lookup had no answer for " + TIME_TO_DRAIN.toSeconds() + " s");
        } finally {
            ticks.cancel(false);
        }
    }

    @Override
    public void close() {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void openIfAnswering(URI node, Login login, CountDownLatch tried) {
        if (opening < MOST_OPENING && !failing.contains(node) && !idleOnSilentNodes.containsKey(node)) {
            unopened--;
            opening++;
            LookupConnection.open(node, login, thread, new Events(login, tried, /* isFurther= */ true));
        }
    }

    private boolean hasIdleConnection() {
        for (LookupConnection next = idle.peek(); next != null; next = idle.peek()) {
            List<LookupConnection> aside = idleOnSilentNodes.get(next.node());
            if (aside == null && next.isOpen()) {
                return true;
            }
            idle.remove();
            if (aside != null) {
                aside.add(next);
            }
        }
        return false;
    }

    /** Judges by other nodes' answers, so that a cluster or a client that is merely slow gets no further load. */
    private void leaveNodesSilentSince(long nanos) {
        for (var waiting : busy.entrySet()) {
            if (waiting.getValue().nanos() - nanos > 0) {
                return;
            }
            URI node = waiting.getKey().node();
            if (lastHeardNanos.getOrDefault(node, nanos) - nanos <= 0) {
                idleOnSilentNodes.putIfAbsent(node, new ArrayList<>());
                busy.keySet().stream()
                        .filter(connection -> connection.node().equals(node))
                        .toList()
                        .forEach(this::sendElsewhere);
                return;
            }
        }
    }

    private void hearFrom(URI node) {
        lastHeardNanos.put(node, System.nanoTime());
        idle.addAll(Objects.requireNonNullElse(idleOnSilentNodes.remove(node), List.of()));
    }

    private void sendElsewhere(LookupConnection connection) {
        Sent unanswered = busy.remove(connection);
        if (unanswered != null) {
            running().refused.add(unanswered.asked());
            running().refusals++;
        }
    }

    private Step running() {
        return Objects.requireNonNull(step);
    }

    private final class Step {
        final Latencies latencies;
        final CompletableFuture<Void> drained = new CompletableFuture<>();
        final Queue<Asked> refused = new ArrayDeque<>();
        final long startNanos = System.nanoTime();
        final double nanosApart;
        final long lengthNanos;
        long sent;
        long refusals;
        long unsent;
        int backingOff;

        Step(double rate, Duration length, Latencies latencies) {
            this.latencies = latencies;
            this.nanosApart = 1e9 / rate;
            this.lengthNanos = length.toNanos();
        }

        void sendDue() {
            long elapsed = System.nanoTime() - startNanos;
            while (!refused.isEmpty() && hasIdleConnection()) {
                send(refused.remove());
            }
            while (elapsed < lengthNanos && (sent + 1) * nanosApart <= elapsed && hasIdleConnection()) {
                send(new Asked(accounts.get(), startNanos + (long) (++sent * nanosApart), latestShown.get(), 0));
            }
            if (elapsed < lengthNanos) {
                unsent = (long) (elapsed / nanosApart) - sent;
                if (unsent > 0 && unopened > 0) {
                    openAnother.run();
                }
            } else if (busy.isEmpty() && refused.isEmpty() && backingOff == 0) {
                drained.complete(null);
            }
        }

        private void send(Asked asked) {
            LookupConnection connection = idle.remove();
            busy.put(connection, new Sent(asked, System.nanoTime()));
            connection.lookUp(asked.accounts());
        }
    }

    private final class Events implements LookupConnection.Listener {
        private final Login login;
        private final CountDownLatch tried;
        private boolean countsAsOpening;

        Events(Login login, CountDownLatch tried, boolean isFurther) {
            this.countsAsOpening = isFurther;
            this.login = login;
            this.tried = tried;
        }

        @Override
        public void onOpen(LookupConnection connection) {
            idle.add(connection);
            noteTried();
        }

        @Override
        public void onLoss(LookupConnection connection) {
            hearFrom(connection.node());
            failing.add(connection.node());
            sendElsewhere(connection);
            noteTried();
            later(TIME_TO_RECONNECT, () -> LookupConnection.open(connection.node(), login, thread, this));
        }

        @Override
        public void onAnswer(LookupConnection connection, List<Lookup> found) {
            Lookup answer = found.getFirst();
            failing.remove(connection.node());
            hearFrom(connection.node());
            idle.add(connection);
            Sent sent = busy.remove(connection);
            if (sent == null) {
                return;
            }
            Asked asked = sent.asked();
            if (answer.window() < asked.shownBefore()) {
                onFailure(new RequestFailure("a lookup took window %d as the latest, after %d had been shown"
                        .formatted(answer.window(), asked.shownBefore())));
            }
            latestShown.accumulateAndGet(answer.window(), Math::max);
            running().latencies.recordSince(asked.dueNanos());
            answers.accept(found);
            leaveNodesSilentSince(sent.nanos() - SILENCE.toNanos());
            running().sendDue();
        }

        @Override
        public void onRefusal(LookupConnection connection) {
            failing.add(connection.node());
            hearFrom(connection.node());
            Sent sent = busy.remove(connection);
            boolean mayBeTheNode = sent == null || sent.asked().refusals() == 0;
            later(mayBeTheNode ? REST_AFTER_REFUSAL : Duration.ZERO, () -> idle.add(connection));
            if (sent != null) {
                backOff(sent.asked());
            }
        }

        /** As the Java client does, so that lookups which all nodes refuse leave the connections to the others. */
        private void backOff(Asked asked) {
            Step own = running();
            own.refusals++;
            own.backingOff++;
            later(Duration.ofMillis(FIRST_BACKOFF_MILLIS << Math.min(asked.refusals(), BACKOFF_DOUBLINGS)), () -> {
                own.backingOff--;
                own.refused.add(
                        new Asked(asked.accounts(), asked.dueNanos(), asked.shownBefore(), asked.refusals() + 1));
            });
        }

        @Override
        public void onFailure(RequestFailure cause) {
            failure.completeExceptionally(cause);
        }

        private void noteTried() {
            tried.countDown();
            opening -= countsAsOpening ? 1 : 0;
            countsAsOpening = false;
        }

        private void later(Duration delay, Runnable action) {
            if (!thread.isShuttingDown()) {
                var _ = thread.schedule(action, delay.toMillis(), TimeUnit.MILLISECONDS);
            }
        }
    }
}
