package dev.windlass.engine.ingest;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.protocol.ClusterView;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Retries;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.wire.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Forwards submissions to the owners of their partitions, and retries through any failover.
 *
 * <p>Tiny submissions that arrive while a call to their owner is under way wait for it, and then share the next call. So a lone
 * submission waits for nothing, and each costs less the more there are. Other small submissions do not wait, and share a call only
 * with those that are there when it is sent.
 */
final class Forwarder {
    /**
     * Submissions wait at most this long for the previous call, so that a slow call, as for a stalled journal, holds up no further
     * ones.
     */
    private static final long MAX_GATHERING_MILLIS = 25;

    private final NodeContext node;
    private final Fibers fibers;
    private final Credit credit;

    /** By owner, the latest group of submissions that share a call, until that has its answer. */
    private final Map<Integer, Group> latest = new HashMap<>();

    private record Pending(
            Submit request, long begunAt, Consumer<Verdict> onVerdict, CompletableFuture<Verdict> verdict) {
        void complete(Verdict given) {
            onVerdict.accept(given);
            verdict.complete(given);
        }
    }

    private static final class Group {
        final List<Pending> members = new ArrayList<>();
        final CompletableFuture<Void> ended = new CompletableFuture<>();
        long bytes;
        boolean isSent;
        long sentAt;
    }

    Forwarder(NodeContext node, Credit credit) {
        this.node = node;
        this.fibers = node.fibers();
        this.credit = credit;
    }

    /** Sends a submission without blocking. The future completes on a fiber, just after {@code onVerdict} has been called. */
    CompletableFuture<Verdict> send(Submit request, Consumer<Verdict> onVerdict) {
        Pending pending = new Pending(request, fibers.now(), onVerdict, new CompletableFuture<>());
        Plan plan = node.view().plan();
        if (plan.epoch() > 0 && Gathering.takes(request.submission(), node.tuning())) {
            long bytes = Gathering.bytesOf(request.submission());
            Group group = openGroupFor(plan.owners()[request.partition()], Gathering.gainsByWaiting(bytes));
            group.members.add(pending);
            group.bytes += bytes;
        } else {
            fibers.spawn(() -> callAlone(pending));
        }
        return pending.verdict();
    }

    private Group openGroupFor(int owner, boolean mayWait) {
        Group before = latest.get(owner);
        if (before != null && !before.isSent && !Gathering.isFull(before.bytes, node.tuning())) {
            return before;
        }
        Group group = new Group();
        latest.put(owner, group);
        Group awaited = mayWait && before != null && before.isSent ? before : null;
        fibers.spawn(() -> {
            callAfter(awaited, group);
            latest.remove(owner, group);
            group.ended.complete(null);
        });
        return group;
    }

    private void callAfter(@Nullable Group before, Group group) {
        if (before != null && fibers.now() < before.sentAt + MAX_GATHERING_MILLIS) {
            fibers.awaitDone(before.ended, before.sentAt + MAX_GATHERING_MILLIS - fibers.now());
        }
        group.isSent = true;
        group.sentAt = fibers.now();
        if (group.members.size() == 1) {
            callAlone(group.members.getFirst());
        } else {
            callTogether(group.members);
        }
        // Free the members, since the next group still refers to this one.
        group.members.clear();
    }

    private void callAlone(Pending pending) {
        try {
            pending.complete(call(pending, pending.request()));
        } catch (RuntimeException e) {
            pending.verdict().completeExceptionally(e);
        }
    }

    /**
     * Sends several submissions in one call. In a failover the call follows the first one's partition, whose new owner sends back
     * those that it does not own.
     */
    private void callTogether(List<Pending> members) {
        try {
            Submits request = new Submits(members.stream().map(Pending::request).toList());
            List<Submits.Outcome> outcomes = call(members.getFirst(), request).all();
            for (int place = 0; place < members.size(); place++) {
                settle(members.get(place), outcomes.get(place));
            }
        } catch (RuntimeException e) {
            members.forEach(member -> member.verdict().completeExceptionally(e));
        }
    }

    private void settle(Pending member, Submits.Outcome outcome) {
        if (outcome.verdict() != null) {
            member.complete(outcome.verdict());
        } else if (outcome.overload().isEmpty()) {
            fibers.spawn(() -> callAlone(member));
        } else {
            member.verdict()
                    .completeExceptionally(new EngineException(EngineException.Reason.OVERLOADED, outcome.overload()));
        }
    }

    /**
     * Calls the partition's owner. If that is unavailable during a shortage, the error names the shortage, which may
     * well be the cause.
     */
    private <R extends Record, Q extends Record & Request<R>> R call(Pending first, Q request) {
        node.view().turnAwayIfSlow(node.id());
        try {
            return callThroughFailover(first.request().partition(), request, first.begunAt());
        } catch (EngineException e) {
            throw credit.shortage()
                    .filter(_ -> e.reason() == EngineException.Reason.UNAVAILABLE)
                    .map(room -> EngineException.unavailable(room.refusal() + ". " + e.getMessage()))
                    .orElse(e);
        }
    }

    /**
     * Calls the partition's owner, and keeps trying through a change of coordinator, even once the client may have
     * given up. The client's retry may go to the very node that has fallen silent, and so arrive too late.
     */
    private <R extends Record, Q extends Record & Request<R>> R callThroughFailover(
            int partition, Q request, long begunAt) {
        ClusterView view = node.view();
        long keptUntil = begunAt + (view.isInContact() ? Retries.DETOUR_MILLIS + Retries.RETRY_MILLIS : 0);
        try {
            return node.router().callOwner(partition, request, begunAt + TimeLimits.ROUTING_MILLIS - fibers.now());
        } catch (EngineException e) {
            if (e.reason() != EngineException.Reason.UNAVAILABLE
                    || view.isInContact()
                    || !view.changed().await(view::isInContact, keptUntil - fibers.now())) {
                throw e;
            }
            return node.router().callOwner(partition, request);
        }
    }
}
