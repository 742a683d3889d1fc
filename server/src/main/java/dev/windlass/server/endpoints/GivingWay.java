package dev.windlass.server.endpoints;

import java.time.Duration;
import java.util.Iterator;
import java.util.function.Consumer;

/** Fetches pages between the windows' loops. While loops run without a break, it still works a quarter of the time. */
final class GivingWay<T> implements Iterator<T> {
    private static final int PAUSES_PER_FETCH = 3;

    /** A fetch that has waited for a failover says nothing about the work in it. */
    private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(3).toNanos();

    private final Iterator<T> pages;
    private final Consumer<Duration> awaitIdle;
    private long lastFetchNanos;

    GivingWay(Iterator<T> pages, Consumer<Duration> awaitIdle) {
        this.pages = pages;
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
        T page = pages.next();
        lastFetchNanos = System.nanoTime() - startNanos;
        return page;
    }
}
