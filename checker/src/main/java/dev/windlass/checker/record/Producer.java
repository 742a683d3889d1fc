package dev.windlass.checker.record;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.traffic.Batch;
import dev.windlass.checker.traffic.Encoding;
import dev.windlass.checker.traffic.Traffic;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Makes batches at a steady rate whatever the cluster does, and keeps track of those that have no verdict yet. */
final class Producer {
    private static final int LINKS_PER_ACCOUNT = 3;
    private static final int FIRST_POPULATION = 1024;

    private final Traffic traffic;
    private final Consumer<Event> history;
    private final BlockingQueue<Batch> queue = new LinkedBlockingQueue<>();
    private final ConcurrentNavigableMap<Integer, Batch> waiting = new ConcurrentSkipListMap<>();
    private volatile int population = FIRST_POPULATION;
    private volatile boolean producing = true;
    private volatile boolean produced;

    Producer(Traffic traffic, Consumer<Event> history) {
        this.traffic = traffic;
        this.history = history;
    }

    void produce(int linksPerSecond, int batchesPerSecond, List<Encoding> encodings) throws InterruptedException {
        var random = new SplittableRandom(traffic.seed());
        int largest = Math.max(1, 2 * linksPerSecond / batchesPerSecond);
        long startMs = Clock.nowMs();
        long links = 0;
        for (int number = 0; producing; number++) {
            Encoding encoding = encodings.get(random.nextInt(encodings.size()));
            var batch = new Batch(number, Clock.nowMs(), 1 + random.nextInt(largest), population, encoding);
            history.accept(new Event.Queued(batch));
            waiting.put(number, batch);
            queue.add(batch);
            links += batch.size();
            population = Math.toIntExact(FIRST_POPULATION + links / LINKS_PER_ACCOUNT);
            Clock.sleepUntil(startMs + links * 1000 / linksPerSecond);
        }
        produced = true;
    }

    Batch take() throws InterruptedException {
        return queue.take();
    }

    void noteVerdict(Batch batch) {
        waiting.remove(batch.number());
    }

    void stopProducing() {
        producing = false;
    }

    boolean isProducing() {
        return producing;
    }

    boolean drained() {
        return produced && waiting.isEmpty();
    }

    int population() {
        return population;
    }

    /** No timely link without a verdict is older than this, among some batches. */
    long settledBeforeMs(Predicate<Batch> among) {
        long nowMs = Clock.nowMs();
        return waiting.values().stream()
                        .filter(among)
                        .mapToLong(Batch::timeMs)
                        .findFirst()
                        .orElse(nowMs)
                - Traffic.TIMELY_MS;
    }
}
