package dev.windlass.engine.read;

import dev.windlass.api.Ends;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Requester;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.read.WalkNotices.Gait;
import dev.windlass.engine.read.WalkNotices.Route;
import dev.windlass.engine.read.WalkNotices.Walked;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * {@linkplain PublishedWindow#follow Follows} rows for this node's reads. A row goes in up to three ways, each dearer and surer than the last:
 *
 * <ol>
 *   <li>From holder to holder, as each node's {@link Walker} passes it on.
 *   <li>If it is late or comes back early, to all holders of its partition at once. The first to bring it further counts, and so on for each step.
 *       So one silent node delays it only once, and nobody has to know which it is.
 *   <li>If that fails too, by calls on a fiber. These wait for a failover, and bring the reason for a failure. Most lookups are
 *       {@linkplain Stalls refused} instead.
 * </ol>
 *
 * <p>Any thread may use this.
 */
final class Walks implements Walker.Origin {
    private static final int MAX_LATE_NODES = 8;

    /** Among so few, the rows of different lookups share their messages as soon as there are enough to matter. */
    private static final int MOST_NODES_WITHOUT_TOURS = 16;

    /** More rows than one usual lookup has travel as a batch. */
    private static final int MOST_ROWS_WITHOUT_BATCH = 4;

    /** The second way costs only about twice the messages, so it is taken long before a node would be doubted. */
    private static final long LEAST_LATE_MILLIS = 10;

    /** The wait doubles with each. */
    private static final int REPEATS = 5;

    /** After so long, two repeats are enough. Time alone never is, since this node may have been paused. */
    private static final long LONG_MILLIS = 640;

    /** The walk for a shortcut is kept up for so long, since the next would begin with short waits again. */
    private static final long SHORTCUT_MILLIS = 2_000;

    /** All nodes may be waiting for the same row. */
    private static final long GAP_MILLIS_PER_NODE = 3;

    /** Whether rows wait for a failover. */
    enum Patience {
        FULL,
        /** Only if few others do. */
        IF_SEATED,
        /** They are of many callers, who would all have to wait for the few that need it. */
        NONE
    }

    private final NodeContext node;
    private final Holders holders;
    private final Walker walker;
    private final RetryTimer ticker;
    private final Stalls stalls;
    private final Map<Long, WalkGroup> underWay = new ConcurrentHashMap<>();

    /** The rows that wait for the next {@link #depart}. */
    private final Parcels waiting;

    private final AtomicLong departures = new AtomicLong();

    /** Starts at random, so that the end of an earlier process's walk matches none. */
    private final AtomicLong nextNumber;

    private volatile int[] lateNodes = {};
    private volatile @Nullable WalkGroup lastGroup;

    private final UsualTime usual = new UsualTime();

    Walks(NodeContext node, LocalCopies copies, Holders holders) {
        this.node = node;
        this.holders = holders;
        this.stalls = new Stalls(node.fibers()::now);
        this.waiting = new Parcels(node.rpc());
        this.nextNumber =
                new AtomicLong(WalkGroup.numberIn(node.fibers().random().nextLong()) / 2);
        this.ticker =
                new RetryTimer(node.fibers(), this::repeatLateWalks, () -> !underWay.isEmpty() || lateNodes.length > 0);
        this.walker = new Walker(node, copies, holders, this);
        node.rpc().serveNoticesAside(Walked.class, (_, walked) -> receive(walked));
    }

    /** If rows {@code mayWait}, those that have to leave this node do so at the next {@link #depart}, which the caller sees to. */
    CompletableFuture<Ends> follow(
            long window, long epoch, Query query, Rows starts, boolean mayWait, Patience patience) {
        Query declared =
                walker.queryNamed(query.name()).orElseGet(() -> node.catalog().requireQuery(query.name()));
        Gait gait = gaitOf(declared, starts.size());
        Route route = new Route(epoch, window, query.name(), lateNodes, gait);
        if (mayWait && gait == Gait.QUICK) {
            return begin(route, declared, starts, waiting, departures.get(), patience);
        }
        Parcels out = new Parcels(node.rpc());
        CompletableFuture<Ends> ends = begin(route, declared, starts, out, -1, patience);
        out.send();
        return ends;
    }

    private Gait gaitOf(Query query, int rows) {
        int nodes = node.lineup().count();
        if (!(query.handler() instanceof Query.BriefHandler)) {
            return Gait.WHOLE_WAY;
        }
        if (nodes > MOST_NODES_WITHOUT_TOURS && rows < nodes) {
            return Gait.TOUR;
        }
        return rows > MOST_ROWS_WITHOUT_BATCH ? Gait.BATCH : Gait.QUICK;
    }

    void depart() {
        departures.incrementAndGet();
        waiting.send();
    }

    @Override
    public CompletableFuture<Rows> walkWholeWay(Route like, Query query, Rows row, Parcels out) {
        Route route = new Route(like.epoch(), like.window(), like.query(), lateNodes, Gait.WHOLE_WAY);
        return begin(route, query, row, out, -1, Patience.IF_SEATED)
                .thenApply(ends -> ends.eachAlone().getFirst());
    }

    @Override
    public void takeBack(long ticket, int steps, Rows rows, int row, Parcels out) {
        WalkGroup group = groupNumbered(WalkGroup.numberIn(ticket));
        int index = WalkGroup.indexIn(ticket);
        if (group == null) {
            return;
        }
        if (!stalls.isEmpty()) {
            WalkGroup.Place before = group.placeOf(index);
            if (steps > before.steps() && steps != Walked.BLOCKED) {
                stalls.noteAnswered(before.partition());
            }
        }
        if (!group.advance(index, steps, rows, row)) {
            return;
        }
        if (group.ends.isDone()) {
            underWay.remove(group.number);
            stalls.noteEnded(group.leftAt);
            usual.note(group.leftAt, node.fibers().now());
        } else if (Walker.isEnd(rows, row)) {
            return;
        } else if (steps == Walked.BLOCKED || !group.isBrief()) {
            goOnByCalls(group);
        } else {
            var _ = sendToAllHolders(group, index, /* hasMoved= */ true, out);
        }
    }

    /** Rows of one group mostly come back one after the other. */
    private @Nullable WalkGroup groupNumbered(long number) {
        WalkGroup group = lastGroup;
        if (group == null || group.number != number || group.ends.isDone()) {
            group = underWay.get(number);
            lastGroup = group;
        }
        return group;
    }

    private CompletableFuture<Ends> begin(
            Route route, Query query, Rows starts, Parcels out, long departuresBefore, Patience patience) {
        WalkGroup group = new WalkGroup(
                nextNumber.getAndIncrement(),
                route,
                query,
                starts,
                node.fibers().now(),
                departuresBefore);
        group.patience = group.isBrief() ? patience : Patience.FULL;
        underWay.put(group.number, group);
        ticker.wake();
        walker.begin(group, starts, out);
        return group.ends;
    }

    private void receive(Walked walked) {
        Parcels out = new Parcels(node.rpc());
        for (int row = 0; row < walked.tickets().length; row++) {
            takeBack(walked.tickets()[row], walked.steps()[row], walked.rows(), row, out);
        }
        out.send();
    }

    /** Returns the nodes that it has sent the row to. */
    private List<Integer> sendToAllHolders(WalkGroup group, int index, boolean hasMoved, Parcels out) {
        WalkGroup.Place place = group.placeOf(index);
        if (place.isEnd()
                || place.steps() == Walked.BLOCKED
                || group.isCalling.get()
                || walker.takeShortcut(group, index, place, hasMoved, out)) {
            return List.of();
        }
        Route route = group.route.with(Gait.CAREFUL);
        List<Integer> all = holders.of(place.partition(), route.window(), route.epoch());
        List<Integer> well = all.stream().filter(holders::seemsWell).toList();
        // The one that seems well may lack the window.
        List<Integer> asked = well.isEmpty() || group.repeats > 1 ? all : well;
        asked.forEach(holder ->
                out.addOnward(holder, route, group.ticket(index), node.id(), place.steps(), place.rows(), place.row()));
        return asked;
    }

    /** A late row may still come back first. */
    private void repeatLateWalks() {
        noteLateNodes();
        long now = node.fibers().now();
        long lateMillis = usual.lateAfterMillis(LEAST_LATE_MILLIS);
        Parcels out = new Parcels(node.rpc());
        Set<Integer> suspects = new TreeSet<>();
        long longestGap = Math.max(
                lateMillis << (REPEATS - 1), GAP_MILLIS_PER_NODE * node.lineup().count());
        stalls.forgetOld();
        for (WalkGroup group : underWay.values()) {
            if (group.departuresBefore == departures.get()) {
                group.leftAt = now;
                group.triedAt = now;
            }
            if (now - group.triedAt >= Math.min(lateMillis << Math.max(0, group.repeats - 1), longestGap)
                    && isRepeated(group, now)) {
                group.noteRepeat(now);
                for (int index = 0; group.isBrief() && index < group.size(); index++) {
                    suspects.addAll(sendToAllHolders(group, index, /* hasMoved= */ false, out));
                }
            }
        }
        out.send();
        suspects.forEach(node.rpc()::doubt);
    }

    /** Tells whether a late group gets a further try. If not, it is left to calls or refused. */
    private boolean isRepeated(WalkGroup group, long now) {
        boolean isRefused;
        if (group.isBrief() && group.route.gait() == Gait.WHOLE_WAY) {
            isRefused = now - group.leftAt >= SHORTCUT_MILLIS;
        } else {
            boolean meetsStall = group.repeats > 0 && group.awaitedPartitions().anyMatch(stalls::hasStalled);
            if (!meetsStall && group.repeats < (now - group.leftAt >= LONG_MILLIS ? 2 : REPEATS)) {
                return true;
            }
            if (group.patience == Patience.IF_SEATED && stalls.seat(group.ends)) {
                group.patience = Patience.FULL;
            }
            if (group.patience == Patience.FULL) {
                goOnByCalls(group);
                return false;
            }
            isRefused = meetsStall || isStuck(group);
        }
        if (isRefused) {
            refuse(group);
        }
        return !isRefused;
    }

    private boolean isStuck(WalkGroup group) {
        Route route = group.route;
        boolean mostAnswer = 2 * node.rpc().lateNodes().count() < node.lineup().count() - 1;
        return stalls.isStuckSince(group.leftAt)
                || (mostAnswer
                        && group.awaitedPartitions()
                                .anyMatch(partition -> holders.of(partition, route.window(), route.epoch()).stream()
                                        .noneMatch(holders::seemsWell)));
    }

    private void refuse(WalkGroup group) {
        group.awaitedPartitions().forEach(stalls::noteStalled);
        underWay.remove(group.number);
        group.giveUp(EngineException.unavailable(
                "No node answers for a partition that this lookup needs. Lookups of other accounts may succeed"));
    }

    private void noteLateNodes() {
        int[] late = node.rpc()
                .lateNodes()
                .filter(other -> !node.view().isDown(other))
                .limit(MAX_LATE_NODES)
                .toArray();
        if (!Arrays.equals(late, lateNodes)) {
            lateNodes = late;
        }
    }

    private void goOnByCalls(WalkGroup group) {
        if (group.isCalling.compareAndSet(false, true)) {
            var _ = node.fibers().begin(() -> call(group)).whenComplete((_, failure) -> {
                underWay.remove(group.number);
                Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                if (cause instanceof RuntimeException refusal) {
                    group.giveUp(refusal);
                } else if (failure != null) {
                    group.ends.completeExceptionally(failure);
                }
            });
        }
    }

    /** Each round asks each partition once, about all its rows if the handler takes a batch. */
    private WalkGroup call(WalkGroup group) {
        Route route = group.route;
        Requester requester = requesterOf(group);
        Rows[] places = new Rows[group.size()];
        Arrays.setAll(places, index -> group.placeOf(index).copy());
        while (true) {
            SortedMap<Integer, List<Integer>> asked = nextRound(group, places);
            if (asked.isEmpty() || group.ends.isDone()) {
                return group;
            }
            List<PartitionRows> requests = new ArrayList<>();
            asked.forEach((partition, indexes) -> {
                Rows request = new Rows(places[indexes.getFirst()].width(), indexes.size());
                indexes.forEach(index -> request.addCopy(places[index], 0));
                requests.add(new PartitionRows(partition, request));
            });
            long rank = Ask.rankOf(node.id(), group.number);
            Ask ask = new Ask(route.epoch(), route.window(), route.query(), requests, false, rank);
            Iterator<Rows> answers = new Scatter(node, holders, ask, requester, (_, _) -> {})
                    .run()
                    .iterator();
            for (List<Integer> indexes : asked.values()) {
                Rows answer = answers.next();
                for (int row = 0; row < indexes.size(); row++) {
                    places[indexes.get(row)] = indexes.size() == 1 ? answer : answer.copyOf(row);
                }
            }
        }
    }

    /** Hands the group the rows that have ended, and returns those to ask about, by partition. */
    private SortedMap<Integer, List<Integer>> nextRound(WalkGroup group, Rows[] places) {
        SortedMap<Integer, List<Integer>> asked = new TreeMap<>();
        for (int index = 0; index < places.length; index++) {
            if (!Walker.isEnd(places[index], 0)) {
                places[index] = walker.awaitShortcut(group.route, places[index]);
            }
            if (Walker.isEnd(places[index], 0)) {
                var _ = group.advance(index, Walked.BLOCKED, places[index], 0);
                continue;
            }
            int partition = group.query
                    .routing()
                    .partitionOf(places[index].get(0, 0), node.settings().partitions());
            List<Integer> ofPartition = asked.computeIfAbsent(partition, _ -> new ArrayList<>());
            if (ofPartition.isEmpty() || group.query.handler() instanceof Query.BatchHandler) {
                ofPartition.add(index);
            }
        }
        return asked;
    }

    /** Nobody tells a walk that its client has left. A brief step that takes long is stuck, so it is given up. */
    private Requester requesterOf(WalkGroup group) {
        long until = node.fibers().now() + node.router().patienceMillis();
        return () -> {
            if (group.ends.isDone() || (group.isBrief() && node.fibers().now() >= until)) {
                throw EngineException.unavailable("No node has answered query '" + group.query.name() + "' in time");
            }
        };
    }
}
