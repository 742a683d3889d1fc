package dev.windlass.engine.read;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Requester;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.wire.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Puts one query to some partitions, with one call to each node. A partition whose node lacks the window, or falls silent, is asked
 * for at its next holder. A node that is only busy still answers pings, and is waited for, so that load is seldom doubled.
 *
 * <p>This is for fibers.
 */
final class Scatter {
    /** A query that takes longer may be stuck, as on a disk that hangs. */
    private static final long LONG_TRY_MILLIS = 30_000;

    /** A try outlasts its time-out by this much only if the node has said that it is at work, or its line is slow. */
    private static final long AT_WORK_MILLIS = TimeLimits.RESEND_MILLIS + 500;

    private final NodeContext node;
    private final Holders holders;
    private final Ask whole;
    private final BiConsumer<List<PartitionRows>, Ask.Answers> onArrival;
    private final Requester requester;
    private final long startedAt;
    private final Map<Integer, Rows> answers = new TreeMap<>();

    /** By partition, the nodes that have failed to answer for it in this try. */
    private final Map<Integer, List<Integer>> passedOver = new TreeMap<>();

    private EngineException lastFailure = EngineException.unavailable("The cluster is starting");

    /**
     * The moment from which the time limit for failing nodes counts. It moves forward by the time that nodes were at
     * work on the query.
     */
    private long patientSince;

    /** {@code onArrival} sees each node's share and its answers as they arrive, on any thread, and may refuse them by throwing. */
    Scatter(
            NodeContext node,
            Holders holders,
            Ask whole,
            Requester requester,
            BiConsumer<List<PartitionRows>, Ask.Answers> onArrival) {
        this.onArrival = onArrival;
        this.node = node;
        this.holders = holders;
        this.whole = whole;
        this.requester = requester;
        this.startedAt = node.fibers().now();
        this.patientSince = startedAt;
    }

    /** Returns the answers in the order of their partitions. */
    List<Rows> run() {
        while (true) {
            long epoch = node.view().plan().epoch();
            passedOver.clear();
            askNextHolders(whole.requests());
            if (answers.size() == whole.requests().size()) {
                return List.copyOf(answers.values());
            }
            if (millisLeft() <= Rpc.LATE_MILLIS) {
                throw lastFailure;
            }
            node.view().changed().await(() -> node.view().plan().epoch() != epoch, Rpc.LATE_MILLIS);
        }
    }

    private void askNextHolders(List<PartitionRows> requests) {
        Map<Integer, List<PartitionRows>> shares = new TreeMap<>();
        for (PartitionRows request : requests) {
            if (!answers.containsKey(request.partition())) {
                List<Integer> failed = passedOver.computeIfAbsent(request.partition(), _ -> new ArrayList<>());
                holdersOf(request).stream()
                        .filter(holder -> !failed.contains(holder))
                        .findFirst()
                        .ifPresent(holder -> {
                            failed.add(holder);
                            shares.computeIfAbsent(holder, _ -> new ArrayList<>())
                                    .add(request);
                        });
            }
        }
        node.fibers().forEach(shares.entrySet(), share -> {
            ask(share.getKey(), share.getValue());
            askNextHolders(share.getValue());
        });
    }

    private void ask(int holder, List<PartitionRows> share) {
        long askedAt = node.fibers().now();
        try {
            Ask.Answers answered = node.rpc()
                    .transfer(
                            holder,
                            whole.of(share),
                            Math.min(TimeLimits.RESEND_MILLIS, millisLeft()),
                            () -> {
                                requester.requireWaiting();
                                noteWork(holder, askedAt);
                                return isWorthWaitingFor(holder, share, askedAt) && !givesWay(holder, share, askedAt);
                            },
                            arrived -> onArrival.accept(share, arrived));
            answered.found().forEach(answer -> answers.put(answer.partition(), answer.rows()));
            share.stream()
                    .filter(request -> !answers.containsKey(request.partition()))
                    .findFirst()
                    .ifPresent(lacking -> lastFailure = EngineException.unavailable(
                            "Partition " + lacking.partition() + " is being moved or restored"));
        } catch (EngineException e) {
            if (e.reason() != EngineException.Reason.UNAVAILABLE) {
                throw e;
            }
            lastFailure = e;
        }
    }

    private void noteWork(int holder, long askedAt) {
        if (node.fibers().now() - askedAt >= AT_WORK_MILLIS && holders.seemsWell(holder)) {
            patientSince = node.fibers().now();
        }
    }

    /**
     * Tells whether to keep waiting for a node. A short read gives up on one whose ping is late. A long read would lose
     * its work at each pause, so it waits until the node is silent. Each try waits for a silent node as long as all
     * earlier tries took, since that may be the only one with the window.
     */
    private boolean isWorthWaitingFor(int holder, List<PartitionRows> share, long askedAt) {
        long now = node.fibers().now();
        boolean isLongRead = now - startedAt >= TimeLimits.RESEND_MILLIS;
        return (isLongRead ? holders.isAtMostLate(holder) : holders.seemsWell(holder))
                || now - askedAt < askedAt - startedAt
                || isOnlyHolder(holder, share);
    }

    /**
     * Tells whether to leave a node that answers pings but not the query, since it may have a slow connection or be
     * stuck. An early try soon moves on to another holder. A later one, or an export's, lasts at least as long as all
     * before it, so that a query of any length gets to its end.
     */
    private boolean givesWay(int holder, List<PartitionRows> share, long askedAt) {
        long now = node.fibers().now();
        boolean isShortTry = !whole.bulk() && askedAt - startedAt < TimeLimits.RESEND_MILLIS;
        long tryMillis = isShortTry ? TimeLimits.RESEND_MILLIS : Math.max(LONG_TRY_MILLIS, askedAt - startedAt);
        if (now - askedAt < tryMillis || isOnlyHolder(holder, share)) {
            return false;
        }
        if (!isShortTry) {
            holders.noteStuck(holder);
        }
        patientSince = now;
        return true;
    }

    private boolean isOnlyHolder(int holder, List<PartitionRows> share) {
        return share.stream().flatMap(request -> holdersOf(request).stream()).allMatch(other -> other == holder);
    }

    private List<Integer> holdersOf(PartitionRows request) {
        return holders.of(request.partition(), whole.window(), whole.epoch());
    }

    private long millisLeft() {
        return node.router().patienceMillis() - (node.fibers().now() - patientSince);
    }
}
