package dev.windlass.engine.ingest;

import static dev.windlass.engine.protocol.Report.Delayed.NONE;
import static dev.windlass.engine.protocol.Retries.NEXT_IN_QUEUE_MILLIS;
import static dev.windlass.engine.protocol.Retries.RETRY_MILLIS;
import static dev.windlass.engine.protocol.Retries.TIMEOUT_MILLIS;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Report;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
    private final Set<Call> calls = new LinkedHashSet<>();

    /** Until when each window may get the next batch of a queue. */
    private final Map<Long, Long> queues = new HashMap<>();

    private final long startedAt;
    private long heldUpUntil = Long.MIN_VALUE;

    /** A client's call in progress. */
    private static final class Call {
        final long startedAt;
        final Refusals.Since since;
        final long firstWindow;
        final long medianTime;
        long listedUntil = Long.MAX_VALUE;

        Call(long startedAt, Refusals.Since since, long firstWindow, long medianTime) {
            this.startedAt = startedAt;
            this.since = since;
            this.firstWindow = firstWindow;
            this.medianTime = medianTime;
        }
    }

    /** {@code onChange} is told when a due window has stopped waiting for a call. */
    public Outstanding(NodeContext node, Runnable onChange) {
        this.node = node;
        this.onChange = onChange;
        this.refusals =
                new Refusals(node.fibers()::now, this::since, node.settings().memoryBytes());
        this.startedAt = node.fibers().now();
    }

    /** Makes a client's call, for a batch with records in those windows. */
    Verdict during(String key, long[] windows, long medianTime, Supplier<Verdict> submit) {
        Call call = new Call(now(), since(), firstFrom(node.view().progress().firstOpen(), windows), medianTime);
        calls.add(call);
        boolean clientRetries = false;
        try {
            Verdict verdict = submit.get();
            clientRetries = now() - call.startedAt >= TIMEOUT_MILLIS;
            return verdict;
        } catch (EngineException e) {
            clientRetries = e.reason() == EngineException.Reason.UNAVAILABLE;
            // An owner reports its own refusals, since it will see their retries. The call covers the time until it
            // has.
            if (e.reason() == EngineException.Reason.OVERLOADED) {
                call.listedUntil = now() + HELD_UP_MILLIS;
            }
            throw e;
        } finally {
            if (clientRetries) {
                refusals.add(key, call.firstWindow, 0, RETRY_MILLIS);
            }
            end(call);
        }
    }

    /** Notes that this node, as a batch's owner, has no room for it. The retry ends the wait, which can thus be generous. */
    void noteRefused(String key, long window, long bytes) {
        refusals.add(key, window, bytes, RETRY_MILLIS + TIMEOUT_MILLIS);
    }

    /** Notes that some node has turned a batch away without reading it. Its retry may also meet a silent node. */
    void noteUnread(String key) {
        refusals.addUnread(key, RETRY_MILLIS + TIMEOUT_MILLIS + RETRY_MILLIS);
    }

    /** Notes that this node has logged a batch. If that had been turned away, its sender has time to send the next. */
    void noteLogged(String key, List<Part> parts) {
        if (refusals.remove(key) && !parts.isEmpty()) {
            refusals.add(key, parts.getFirst().firstWindow(), 0, NEXT_IN_QUEUE_MILLIS);
        }
    }

    /** Returns the room that batches which were turned away need, for windows before the given one. */
    long refusedBytesBefore(long window) {
        return refusals.bytesBefore(window);
    }

    public Report.Delayed report() {
        refusals.expire();
        calls.removeIf(call -> call.listedUntil <= now());
        queues.values().removeIf(until -> until <= now());
        return new Report.Delayed(
                !refusals.isEmpty() || now() < heldUpUntil || calls.stream().anyMatch(this::isHeldUp),
                refusals.firstWindow(),
                queues.keySet().stream().reduce(NONE, Math::min),
                pending(),
                now() - startedAt);
    }

    /** A batch that nobody has read may be for any window. */
    private List<Report.Pending> pending() {
        long dueBelow = dueBelow();
        long term = node.view().term();
        Map<Long, Long> sinceByWindow = new TreeMap<>();
        refusals.unread().forEach(since -> sinceByWindow.merge(0L, since.sequenceIn(term), Math::min));
        calls.stream()
                .filter(call -> call.firstWindow < dueBelow)
                .forEach(call -> sinceByWindow.merge(call.firstWindow, call.since.sequenceIn(term), Math::min));
        return sinceByWindow.entrySet().stream()
                .map(entry -> new Report.Pending(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** A batch of mostly old records has waited in its client, and so may others. A few old records are mere stragglers. */
    private void end(Call call) {
        if (call.listedUntil == Long.MAX_VALUE) {
            calls.remove(call);
            long window = node.settings().windowOf(call.medianTime);
            if (call.medianTime < node.view().clusterTime() - NEXT_IN_QUEUE_MILLIS
                    && window >= node.view().progress().firstOpen()) {
                queues.put(window, now() + NEXT_IN_QUEUE_MILLIS);
            }
        }
        if (isHeldUp(call)) {
            heldUpUntil = now() + NEXT_IN_QUEUE_MILLIS;
        }
        if (call.firstWindow < dueBelow()) {
            onChange.run();
        }
    }

    private boolean isHeldUp(Call call) {
        return now() - call.startedAt >= HELD_UP_MILLIS;
    }

    private Refusals.Since since() {
        return new Refusals.Since(node.view().term(), node.view().sequence());
    }

    private long dueBelow() {
        if (node.view().progress().clock() == ClockMode.MANUAL) {
            return 0;
        }
        return node.settings()
                .windowOf(node.view().latestTime() - node.settings().grace().toMillis());
    }

    private long now() {
        return node.fibers().now();
    }

    private static long firstFrom(long window, long[] windows) {
        int found = Arrays.binarySearch(windows, window);
        int index = found >= 0 ? found : -found - 1;
        return index < windows.length ? windows[index] : NONE;
    }
}
