package dev.windlass.bench.load;

import dev.windlass.bench.http.Lookup;
import dev.windlass.client.Login;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Small lookups at a fixed rate. They are shared among several {@linkplain LookupThread threads}, since one manages about 20,000 a second. */
public final class LookupLoad implements Asker {
    private static final int CORES_PER_THREAD = 2;
    private static final int MAX_THREADS = 6;

    private final List<LookupThread> threads = new ArrayList<>();
    private final AtomicLong latestShown = new AtomicLong(-1);
    private final LongFunction<List<String>> accounts;
    private final Consumer<Lookup> answers;
    private long drawn;

    /** How one rate went. {@code refusals} counts the tries that were repeated, and {@code unsent} the lookups that found no connection in time. */
    public record Outcome(Latencies latencies, long refusals, long unsent) {}

    /** {@code accounts} gives the accounts to look up for each lookup's number. Both functions are called by one thread at a time. */
    public LookupLoad(LongFunction<List<String>> accounts, Consumer<Lookup> answers) {
        this.accounts = accounts;
        this.answers = answers;
    }

    /** Each thread gets connections to all nodes, so that it can ask elsewhere. Further ones, up to the {@code most}, are opened as needed. */
    public void connect(List<URI> nodes, Login login, int connections, int most) throws InterruptedException {
        int count = Math.clamp(
                Math.min(Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD, connections / nodes.size()),
                1,
                MAX_THREADS);
        for (int number = 0; number < count; number++) {
            threads.add(new LookupThread(this::draw, this::hear, latestShown));
            threads.getLast().connect(nodes, login, (connections + number) / count, (most + number) / count);
        }
    }

    @Override
    public Outcome run(int rate, Duration length) throws InterruptedException {
        Latencies latencies = new Latencies();
        List<LookupThread.Running> shares = threads.stream()
                .map(thread -> thread.start((double) rate / threads.size(), length, latencies))
                .toList();
        long refusals = 0;
        long unsent = 0;
        for (LookupThread.Running share : shares) {
            Outcome outcome = share.await();
            refusals += outcome.refusals();
            unsent += outcome.unsent();
        }
        return new Outcome(latencies, refusals, unsent);
    }

    @Override
    public void close() {
        threads.forEach(LookupThread::close);
    }

    private synchronized List<String> draw() {
        return accounts.apply(drawn++);
    }

    private synchronized void hear(List<Lookup> found) {
        found.forEach(answers);
    }
}
