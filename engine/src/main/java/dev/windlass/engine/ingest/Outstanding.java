package dev.windlass.engine.ingest;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.Retries;
import dev.windlass.engine.protocol.WindowCount;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The batches that this node knows to be on their way: those that wait in it, those that it has turned away, and those
 * that may be queued behind the last ones. The coordinator keeps their windows open.
 */
public final class Outstanding {
    /** A call that has taken this long is being delayed by the cluster. */
    private static final long HELD_UP_MILLIS = 500;

    private final NodeContext node;
    private final Runnable onChange;
    private final Refusals refusals;
    private final Map<Object, Call> calls = new LinkedHashMap<>();
    private final Deque<Arrival> arrivals = new ArrayDeque<>();

    /**
     * A client's call in progress.
     *
     * @param firstOpen the first of its windows that was open when it began
     * @param firstOnTime the first that was not yet due, so that a stream of stragglers holds no window
     */
    private record Call(long startedAt, long firstOpen, long firstOnTime) {}

    private record Arrival(long time, List<WindowCount> input) {}

    /** {@code onChange} is told when a due window has stopped waiting for a call. */
    public Outstanding(NodeContext node, Runnable onChange) {
        this.node = node;
        this.onChange = onChange;
        this.refusals = new Refusals(node.fibers()::now);
    }

    /** Makes a client's call, for a batch with records in those windows. */
    Verdict during(String key, long[] windows, Supplier<Verdict> submit) {
        long firstOpen = firstFrom(node.view().progress().firstOpen(), windows);
        Call call = new Call(node.fibers().now(), firstOpen, Math.max(firstOpen, firstFrom(dueBelow(), windows)));
        Object token = new Object();
        calls.put(token, call);
        try {
            return submit.get();
        } catch (EngineException e) {
            // The batch's owner knows of its own refusals. It cannot tell this node when a retry has reached it.
            if (e.reason() == EngineException.Reason.UNAVAILABLE) {
                refusals.add(key, firstOpen, 0, Retries.AFTER_REFUSAL_MILLIS, clusterTime());
            }
            throw e;
        } finally {
            calls.remove(token);
            if (windowOf(call) < dueBelow()) {
                onChange.run();
            }
        }
    }

    /** Notes that this node, as a batch's owner, has no room for it. */
    void noteRefused(String key, long window, long bytes) {
        refusals.add(key, window, bytes, returnMillis(), clusterTime());
    }

    /** Notes that some node has turned a batch away without reading it. */
    void noteUnread(String key) {
        refusals.addUnread(key, returnMillis(), clusterTime());
    }

    /** Notes that this node has logged a batch. If that had been turned away, its sender has time to send the next. */
    void noteLogged(String key, List<Part> parts) {
        if (refusals.remove(key) && !parts.isEmpty()) {
            refusals.add(key, parts.getFirst().firstWindow(), 0, Retries.NEXT_IN_QUEUE_MILLIS, clusterTime());
        }
        arrivals.add(new Arrival(
                node.fibers().now(),
                parts.stream()
                        .map(part ->
                                new WindowCount(part.firstWindow(), part.rows().size()))
                        .toList()));
    }

    /** Returns the room that batches which were turned away need, for windows before the given one. */
    long refusedBytesBefore(long window) {
        return refusals.bytesBefore(window);
    }

    public Report.Delayed report() {
        refusals.expire();
        while (!arrivals.isEmpty() && node.fibers().now() - arrivals.element().time() >= Retries.NEXT_IN_QUEUE_MILLIS) {
            arrivals.remove();
        }
        long firstWindow = calls.values().stream().mapToLong(this::windowOf).reduce(refusals.firstWindow(), Math::min);
        return new Report.Delayed(
                !refusals.isEmpty() || calls.values().stream().limit(1).anyMatch(this::isHeldUp),
                firstWindow < dueBelow() ? firstWindow : Refusals.NONE,
                refusals.unreadSince(),
                WindowCount.merge(arrivals.stream()
                        .flatMap(arrival -> arrival.input().stream())
                        .toList()));
    }

    /** An owner sees the retry, so a long wait costs nothing unless the client has given up. */
    private long returnMillis() {
        return Math.max(Retries.AFTER_SILENCE_MILLIS, node.settings().grace().toMillis());
    }

    private long windowOf(Call call) {
        return isHeldUp(call) ? call.firstOpen() : call.firstOnTime();
    }

    private boolean isHeldUp(Call call) {
        return node.fibers().now() - call.startedAt() >= HELD_UP_MILLIS;
    }

    private long dueBelow() {
        return node.settings().windowOf(clusterTime() - node.settings().grace().toMillis());
    }

    private long clusterTime() {
        return node.view().clusterTime();
    }

    private static long firstFrom(long window, long[] windows) {
        int found = Arrays.binarySearch(windows, window);
        int index = found >= 0 ? found : -found - 1;
        return index < windows.length ? windows[index] : Refusals.NONE;
    }
}
