package dev.windlass.server.endpoints;

import dev.windlass.server.Futures;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Takes pages from several slow sources in turn, each of which fetches one page ahead on a thread of its own. */
final class ReadAhead<T> implements Iterator<T>, AutoCloseable {
    private record Fetch<T>(Iterator<T> source, CompletableFuture<Optional<T>> page) {}

    private final ExecutorService threads;
    private final Queue<Fetch<T>> fetches = new ArrayDeque<>();

    ReadAhead(List<Iterator<T>> sources) {
        threads = Executors.newFixedThreadPool(
                sources.size(), Thread.ofPlatform().name("export-", 0).daemon().factory());
        sources.forEach(this::fetch);
    }

    /** Throws what a source threw. */
    @Override
    public boolean hasNext() {
        while (!fetches.isEmpty() && Futures.resultOf(fetches.element().page()).isEmpty()) {
            fetches.remove();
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
