package dev.windlass.bench.load;

import dev.windlass.bench.http.Lookup;
import dev.windlass.bench.http.LookupConnection;
import dev.windlass.bench.http.RequestFailure;
import dev.windlass.client.Login;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Small lookups at a fixed rate, from one thread, over connections to all nodes. It is an open loop: a lookup is timed from when it
 * is due, however long it waits for a free connection.
 */
public final class LookupLoad implements AutoCloseable {
    private static final Duration TIME_TO_DRAIN = Duration.ofSeconds(30);

    private final EventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final EventLoop thread = threads.next();
    private final Queue<LookupConnection> idle = new ArrayDeque<>();
    private final Map<LookupConnection, Asked> busy = new HashMap<>();
    private final LongFunction<List<String>> accounts;
    private final Consumer<Lookup> answers;
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private @Nullable Step step;
    private long drawn;
    private long latestShown = -1;

    /** How one rate went. Lookups that were not sent by the end of its time are left out. */
    public record Outcome(Latencies latencies, long refusals) {}

    private record Asked(List<String> accounts, long dueNanos, long shownBefore) {}

    /** {@code accounts} gives the accounts for each lookup's number. It and {@code answers} are called by one thread. */
    public LookupLoad(LongFunction<List<String>> accounts, Consumer<Lookup> answers) {
        this.accounts = accounts;
        this.answers = answers;
    }

    public void connect(List<URI> nodes, Login login, int connections) throws InterruptedException {
        for (int number = 0; number < connections; number++) {
            idle.add(LookupConnection.open(nodes.get(number % nodes.size()), login, thread, new Events()));
        }
    }

    public Outcome run(int rate, Duration length) throws InterruptedException {
        Step next = new Step(rate, length);
        thread.execute(() -> step = next);
        Future<?> ticks = thread.scheduleAtFixedRate(next::sendDue, 0, 1, TimeUnit.MILLISECONDS);
        try {
            CompletableFuture.anyOf(next.drained, failure)
                    .get(length.plus(TIME_TO_DRAIN).toMillis(), TimeUnit.MILLISECONDS);
            return new Outcome(next.latencies, next.refusals);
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

    private final class Step {
        final Latencies latencies = new Latencies();
        final CompletableFuture<Void> drained = new CompletableFuture<>();
        final Queue<Asked> refused = new ArrayDeque<>();
        final long startNanos = System.nanoTime();
        final double nanosApart;
        final long lengthNanos;
        long sent;
        long refusals;

        Step(int rate, Duration length) {
            this.nanosApart = 1e9 / rate;
            this.lengthNanos = length.toNanos();
        }

        void sendDue() {
            long elapsed = System.nanoTime() - startNanos;
            while (!idle.isEmpty() && !refused.isEmpty()) {
                send(refused.remove());
            }
            while (!idle.isEmpty() && elapsed < lengthNanos && (sent + 1) * nanosApart <= elapsed) {
                send(new Asked(accounts.apply(drawn++), startNanos + (long) (++sent * nanosApart), latestShown));
            }
            if (elapsed >= lengthNanos && busy.isEmpty()) {
                drained.complete(null);
            }
        }

        private void send(Asked asked) {
            LookupConnection connection = idle.remove();
            busy.put(connection, asked);
            connection.lookUp(asked.accounts());
        }
    }

    private final class Events implements LookupConnection.Listener {
        @Override
        public void onAnswer(LookupConnection connection, List<Lookup> found) {
            Lookup answer = found.getFirst();
            Asked asked = release(connection);
            if (answer.window() < asked.shownBefore()) {
                onFailure(new RequestFailure("a lookup took window %d as the latest, after %d had been shown"
                        .formatted(answer.window(), asked.shownBefore())));
            }
            latestShown = Math.max(latestShown, answer.window());
            running().latencies.recordSince(asked.dueNanos());
            found.forEach(answers);
            running().sendDue();
        }

        @Override
        public void onRefusal(LookupConnection connection) {
            running().refused.add(release(connection));
            running().refusals++;
        }

        @Override
        public void onFailure(RequestFailure cause) {
            failure.completeExceptionally(cause);
        }

        private Asked release(LookupConnection connection) {
            idle.add(connection);
            return Objects.requireNonNull(busy.remove(connection));
        }

        private Step running() {
            return Objects.requireNonNull(step);
        }
    }
}
