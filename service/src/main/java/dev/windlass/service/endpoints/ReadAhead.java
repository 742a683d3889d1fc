package dev.windlass.service.endpoints;

import dev.windlass.text.Futures;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Takes pages from slow sources. A few are read at a time, each one page ahead on a thread of its own. */
final class ReadAhead<T> implements Iterator<T>, AutoCloseable {
    private record Fetch<T>(Iterator<T> source, CompletableFuture<Optional<T>> page) {}

    private final ExecutorService threads;
    private final Queue<Fetch<T>> fetches = new ArrayDeque<>();

    private final Queue<Iterator<T>> unstarted;

    ReadAhead(List<Iterator<T>> sources) {
        this(sources, sources.size());
    }

    ReadAhead(List<Iterator<T>> sources, int atOnce) {
        threads = Executors.newFixedThreadPool(
                atOnce, Thread.ofPlatform().name("export-", 0).daemon().factory());
        unstarted = new ArrayDeque<>(sources);
        while (fetches.size() < atOnce && !unstarted.isEmpty()) {
            fetch(unstarted.remove());
        }
    }

    /** Throws what a source threw. */
    @Override
    public boolean hasNext() {
        while (!fetches.isEmpty() && Futures.resultOf(fetches.element().page()).isEmpty()) {
            fetches.remove();
            if (!unstarted.isEmpty()) {
                fetch(unstarted.remove());
            }
        }
        return !fetches.isEmpty();
    }

    @Override
    public T next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        Fetch<T> done = fetches.remove();
        fetch(done.source());
        return Futures.resultOf(done.page()).orElseThrow();
    }

    /** Returns at once. Fetches that are under way run to their end. */
    @Override
    public void close() {
        threads.shutdown();
    }

    private void fetch(Iterator<T> source) {
        fetches.add(new Fetch<>(
                source,
                CompletableFuture.supplyAsync(
                        () -> source.hasNext() ? Optional.of(source.next()) : Optional.empty(), threads)));
    }
}
