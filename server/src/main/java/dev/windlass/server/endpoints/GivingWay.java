package dev.windlass.server.endpoints;

import java.time.Duration;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.Function;

/** Fetches and finishes pages between the windows' loops. While loops run without a break, it still works a quarter of the time. */
final class GivingWay<P, T> implements Iterator<T> {
    private static final int PAUSES_PER_FETCH = 3;

    /** A fetch that has waited for a failover says nothing about the work in it. */
    private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(3).toNanos();

    private final Iterator<P> pages;
    private final Function<P, T> finish;
    private final Consumer<Duration> awaitIdle;
    private long lastFetchNanos;

    GivingWay(Iterator<P> pages, Function<P, T> finish, Consumer<Duration> awaitIdle) {
        this.pages = pages;
        this.finish = finish;
        this.awaitIdle = awaitIdle;
    }

    @Override
    public boolean hasNext() {
        return pages.hasNext();
    }

    @Override
    public T next() {
        awaitIdle.accept(Duration.ofNanos(Math.min(PAUSES_PER_FETCH * lastFetchNanos, MAX_PAUSE_NANOS)));
        long startNanos = System.nanoTime();
        T page = finish.apply(pages.next());
        lastFetchNanos = System.nanoTime() - startNanos;
        return page;
    }
}
