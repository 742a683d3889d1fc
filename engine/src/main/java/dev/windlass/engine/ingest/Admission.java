package dev.windlass.engine.ingest;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.WindowCount;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Keeps a node's input within its memory, and notices when clients are refused or held up, so that the coordinator can
 * keep their windows open.
 */
public final class Admission {
    /** Prepared loops and messages take some multiples of the input itself. */
    private static final int HEAP_PER_BACKLOG_BYTE = 10;

    private static final int HEAP_PER_DECISION_BYTE = 8;

    /** How long a refusal or an arrival counts as having just happened. It covers several reports. */
    private static final long RECENT_MILLIS = 1_000;

    private final NodeContext node;
    private final Supplier<List<InputLog>> logs;
    private final Deque<Arrival> recentArrivals = new ArrayDeque<>();
    private final Map<Object, Long> callsByAge = new LinkedHashMap<>();
    private long pushedBackAt = -RECENT_MILLIS;

    private record Arrival(long time, List<WindowCount> input) {}

    /** {@code logs} gives the open input logs of this node. */
    public Admission(NodeContext node, Supplier<List<InputLog>> logs) {
        this.node = node;
        this.logs = logs;
    }

    /** Makes a client's call, and notes whether it was turned away or slow. */
    public Verdict watch(Supplier<Verdict> call) {
        Object token = new Object();
        callsByAge.put(token, node.fibers().now());
        try {
            return call.get();
        } catch (EngineException e) {
            if (e.reason() == EngineException.Reason.UNAVAILABLE) {
                notePushBack();
            }
            throw e;
        } finally {
            if (isHeldUp(callsByAge.remove(token))) {
                notePushBack();
            }
        }
    }

    /** Notes that a client has been turned away, for a reason that time will cure. */
    public void notePushBack() {
        pushedBackAt = node.fibers().now();
    }

    public boolean isPushingBack() {
        return !isPast(pushedBackAt) || callsByAge.values().stream().limit(1).anyMatch(this::isHeldUp);
    }

    /** Returns the input that has just been admitted. */
    public List<WindowCount> arriving() {
        while (!recentArrivals.isEmpty() && isPast(recentArrivals.element().time())) {
            recentArrivals.remove();
        }
        return WindowCount.merge(recentArrivals.stream()
                .flatMap(arrival -> arrival.input().stream())
                .toList());
    }

    public long backlogBytes() {
        return logs.get().stream().mapToLong(InputLog::backlogBytes).sum();
    }

    /** Lets in a new submission, whose accepted input is given in the order of its windows, or throws. */
    void admit(List<WindowCount> input) {
        List<InputLog> open = logs.get();
        long heap = node.settings().memoryBytes();
        if (open.stream().mapToLong(InputLog::decisionBytes).sum() > heap / HEAP_PER_DECISION_BYTE) {
            throw overloaded("holds as many idempotency keys as it can: send fewer and larger requests");
        }
        if (input.isEmpty()) {
            return;
        }
        long firstOpen = node.view().progress().firstOpen();
        // The next window to close gets extra room, so that later ones cannot crowd out its stragglers.
        long limit = (input.getFirst().window() == firstOpen ? 2 : 1) * (heap / HEAP_PER_BACKLOG_BYTE);
        if (backlogBytes() > limit) {
            if (open.stream().noneMatch(log -> log.isDraining(firstOpen))) {
                throw overloaded("is full of input for open windows, and has room again when one closes");
            }
            notePushBack();
            throw overloaded("is full of input that is waiting to be logged or published");
        }
        recentArrivals.add(new Arrival(node.fibers().now(), input));
    }

    /** A call that takes less than half the grace has left its client time enough. */
    private boolean isHeldUp(long startedAt) {
        return node.fibers().now() - startedAt
                >= Math.max(RECENT_MILLIS, node.settings().grace().toMillis() / 2);
    }

    private boolean isPast(long time) {
        return node.fibers().now() - time >= RECENT_MILLIS;
    }

    private EngineException overloaded(String why) {
        return new EngineException(EngineException.Reason.OVERLOADED, "Node " + node.id() + " " + why);
    }
}
