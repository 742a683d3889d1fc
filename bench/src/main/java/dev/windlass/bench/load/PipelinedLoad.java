package dev.windlass.bench.load;

import dev.windlass.bench.http.Lookup;
import dev.windlass.bench.http.RequestFailure;
import dev.windlass.client.LatestAccounts;
import dev.windlass.client.Login;
import dev.windlass.client.LookupPipeline;
import dev.windlass.client.WindowReader;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Small lookups at a fixed rate by the Redis protocol, from several of the Java client's pipelines. Each sends what is due once a millisecond. */
public final class PipelinedLoad implements Asker {
    private static final long TICK_NANOS = 1_000_000;

    /** A lookup that takes longer ends the run. */
    private static final Duration DEADLINE = Duration.ofSeconds(60);

    private static final int CLIENTS_PER_THREAD = 4;

    /** A client that has this many lookups under way sends no more, so that an overloaded run still ends. */
    private static final int MOST_UNDER_WAY = 20_000;

    private record Client(LookupPipeline pipeline, Consumer<Lookup> answers, AtomicLong underWay) {}

    private final List<Client> clients = new ArrayList<>();
    private final LongFunction<List<String>> accounts;
    private final AtomicLong drawn = new AtomicLong();
    private final AtomicLong latestShown = new AtomicLong(-1);
    private final CompletableFuture<Void> failure = new CompletableFuture<>();

    /**
     * {@code accounts} gives the accounts to look up for each lookup's number, and is called on any thread. Each client gets its own
     * consumer of answers. The clients of all processes start at the nodes in turn.
     */
    public PipelinedLoad(
            List<URI> nodes,
            Login login,
            int count,
            Share share,
            LongFunction<List<String>> accounts,
            Supplier<Consumer<Lookup>> answers) {
        this.accounts = accounts;
        for (int number = share.index() * count; clients.size() < count; number++) {
            List<URI> order = new ArrayList<>(nodes);
            Collections.rotate(order, -number);
            // Give each client its own order of fallbacks. With one order for all, clients that had once met at a node
            // would stay together.
            Collections.shuffle(order.subList(1, order.size()), new Random(number));
            clients.add(new Client(new LookupPipeline(() -> order, login), answers.get(), new AtomicLong()));
        }
    }

    @Override
    public LookupLoad.Outcome run(int rate, Duration length) throws InterruptedException {
        Latencies latencies = new Latencies();
        AtomicLong unsent = new AtomicLong();
        long repeatsBefore = repeats();
        List<Thread> threads = new ArrayList<>();
        for (int from = 0; from < clients.size(); from += CLIENTS_PER_THREAD) {
            List<Client> own = clients.subList(from, Math.min(clients.size(), from + CLIENTS_PER_THREAD));
            threads.add(Thread.ofPlatform()
                    .start(() -> unsent.addAndGet(send(own, (double) rate / clients.size(), length, latencies))));
        }
        for (Thread thread : threads) {
            thread.join();
        }
        while (clients.stream().anyMatch(client -> client.underWay.get() > 0)) {
            Thread.sleep(1);
        }
        if (failure.isDone()) {
            throw new RequestFailure(String.valueOf(failure.exceptionNow().getMessage()));
        }
        return new LookupLoad.Outcome(latencies, repeats() - repeatsBefore, unsent.get());
    }

    @Override
    public void close() {
        clients.forEach(client -> client.pipeline.close());
    }

    private long repeats() {
        return clients.stream().mapToLong(client -> client.pipeline.repeats()).sum();
    }

    /** Sends lookups on schedule, and times each from when it was due. Returns how many were due but could not be sent. */
    private long send(List<Client> own, double rateOfEach, Duration length, Latencies latencies) {
        long start = System.nanoTime();
        double nanosApart = 1e9 / rateOfEach;
        long sent = 0;
        long unsent = 0;
        for (long elapsed = 0; elapsed < length.toNanos() && !failure.isDone(); elapsed = System.nanoTime() - start) {
            long due = (long) (elapsed / nanosApart);
            long first = drawn.getAndAdd((due - sent) * own.size());
            for (Client client : own) {
                for (long number = sent; number < due; number++, first++) {
                    if (client.underWay.get() < MOST_UNDER_WAY) {
                        ask(client, accounts.apply(first), start + (long) ((number + 1) * nanosApart), latencies);
                    } else {
                        unsent++;
                    }
                }
            }
            sent = due;
            LockSupport.parkNanos(TICK_NANOS - (System.nanoTime() - start) % TICK_NANOS);
        }
        return unsent;
    }

    private void ask(Client client, List<String> ids, long dueNanos, Latencies latencies) {
        long shownBefore = latestShown.get();
        client.underWay.incrementAndGet();
        var _ = client.pipeline
                .lookUp(ids, DEADLINE)
                .thenAccept(found -> {
                    latencies.recordSince(dueNanos);
                    note(client, ids, found, shownBefore);
                })
                .whenComplete((_, cause) -> {
                    if (cause != null) {
                        failure.completeExceptionally(cause);
                    }
                    client.underWay.decrementAndGet();
                });
    }

    /**
     * Checks and records one reply. A reply in which no account exists names no window. It is then judged by the last window that
     * was shown, which is safe since no benchmark retracts all accounts of a lookup.
     */
    private void note(Client client, List<String> ids, LatestAccounts found, long shownBefore) {
        long window = found.window() == null ? shownBefore : found.window();
        if (window < shownBefore) {
            throw new RequestFailure(
                    "a lookup took window %d as the latest, after %d had been shown".formatted(window, shownBefore));
        }
        if (window > latestShown.get()) {
            latestShown.accumulateAndGet(window, Math::max);
        }
        synchronized (client) {
            for (int index = 0; index < ids.size() && window >= 0; index++) {
                WindowReader.Account account = found.accounts().get(index);
                if (!account.account().equals(ids.get(index))) {
                    throw new RequestFailure("a lookup of " + ids + " gave " + found);
                }
                client.answers.accept(
                        new Lookup(window, account.account(), account.label(), account.size(), account.tags()));
            }
        }
    }
}
