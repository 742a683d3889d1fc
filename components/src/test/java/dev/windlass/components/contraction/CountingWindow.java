package dev.windlass.components.contraction;

import dev.windlass.api.Aggregate;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Wraps a window, with a given amount of spare heap for readers. It records the most memory that readers hold, including the answers
 * that they are reading, and how often they ask each query.
 */
final class CountingWindow implements PublishedWindow {
    private final PublishedWindow real;
    private final long spareBytes;
    private final Map<String, Integer> timesAsked = new HashMap<>();
    private final Set<String> unanswered = new HashSet<>();
    private long heldBytes;
    private long mostBytes;

    CountingWindow(PublishedWindow real, long spareBytes) {
        this.real = real;
        this.spareBytes = spareBytes;
    }

    /** Makes a query answer with no rows from now on. */
    CountingWindow without(String query) {
        unanswered.add(query);
        return this;
    }

    int timesAsked(String query) {
        return timesAsked.getOrDefault(query, 0);
    }

    long mostBytes() {
        return mostBytes;
    }

    @Override
    public long window() {
        return real.window();
    }

    @Override
    public int partitions() {
        return real.partitions();
    }

    @Override
    public long total(Aggregate total) {
        return real.total(total);
    }

    @Override
    public long spareBytes() {
        return spareBytes;
    }

    @Override
    public void hold(long bytes) {
        heldBytes += bytes;
        mostBytes = Math.max(mostBytes, heldBytes);
    }

    @Override
    public void release(long bytes) {
        heldBytes -= bytes;
    }

    @Override
    public List<Rows> ask(Query query, Rows request) {
        timesAsked.merge(query.name(), 1, Integer::sum);
        return unanswered.contains(query.name()) ? List.of() : counted(real.ask(query, request));
    }

    @Override
    public List<Rows> askAll(Query query, Rows request) {
        return counted(real.askAll(query, request));
    }

    private List<Rows> counted(List<Rows> answers) {
        mostBytes = Math.max(
                mostBytes,
                heldBytes + answers.stream().mapToLong(Rows::encodedBytes).sum());
        return answers;
    }
}
