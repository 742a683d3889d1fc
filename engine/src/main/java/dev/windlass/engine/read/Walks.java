package dev.windlass.engine.read;

import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Requester;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.read.WalkNotices.Gait;
import dev.windlass.engine.read.WalkNotices.Route;
import dev.windlass.engine.read.WalkNotices.Walked;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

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
    CompletableFuture<List<Rows>> follow(
            long window, long epoch, Query query, List<Rows> starts, boolean mayWait, boolean isPatient) {
        Query declared =
                walker.queryNamed(query.name()).orElseGet(() -> node.catalog().requireQuery(query.name()));
        Gait brief = node.lineup().count() > MOST_NODES_WITHOUT_TOURS ? Gait.TOUR : Gait.QUICK;
        Gait gait = declared.handler() instanceof Query.BriefHandler ? brief : Gait.WHOLE_WAY;
        Route route = new Route(node.id(), epoch, window, query.name(), lateNodes, gait);
        if (mayWait && gait != Gait.TOUR) {
            return begin(route, declared, starts, waiting, departures.get(), isPatient);
        }
        Parcels out = new Parcels(node.rpc());
        CompletableFuture<List<Rows>> ends = begin(route, declared, starts, out, -1, isPatient);
        out.send();
        return ends;
    }

    void depart() {
        departures.incrementAndGet();
        waiting.send();
    }

    @Override
    public CompletableFuture<Rows> walkWholeWay(Route like, Query query, Rows row, Parcels out) {
        Route route = new Route(node.id(), like.epoch(), like.window(), like.query(), lateNodes, Gait.WHOLE_WAY);
        return begin(route, query, List.of(row), out, -1, /* isPatient= */ false)
                .thenApply(List::getFirst);
    }

    @Override
    public void takeBack(long ticket, int steps, Rows row, Parcels out) {
        WalkGroup group = underWay.get(WalkGroup.numberIn(ticket));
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
        if (!group.advance(index, steps, row)) {
            return;
        }
        if (group.ends.isDone()) {
            underWay.remove(group.number);
            stalls.noteEnded(group.leftAt);
            usual.note(group.leftAt, node.fibers().now());
        } else if (!Walker.isEnd(row) && (steps == Walked.BLOCKED || !group.isBrief())) {
            goOnByCalls(group);
        } else {
            var _ = sendToAllHolders(group, index, /* hasMoved= */ true, out);
        }
    }

    private CompletableFuture<List<Rows>> begin(
            Route route, Query query, List<Rows> starts, Parcels out, long departuresBefore, boolean isPatient) {
        WalkGroup group = new WalkGroup(
                nextNumber.getAndIncrement(),
                route,
                query,
                starts,
                node.fibers().now(),
                departuresBefore);
        group.isPatient = isPatient || !group.isBrief();
        underWay.put(group.number, group);
        ticker.wake();
        walker.begin(group, starts, out);
        return group.ends;
    }

    private void receive(Walked walked) {
        Parcels out = new Parcels(node.rpc());
        for (int index = 0; index < walked.tickets().length; index++) {
            takeBack(walked.tickets()[index], walked.steps()[index], Walker.rowOf(walked.rows(), index), out);
        }
        out.send();
    }

    /** Returns the nodes that it has sent the row to. */
    private List<Integer> sendToAllHolders(WalkGroup group, int index, boolean hasMoved, Parcels out) {
        WalkGroup.Place place = group.placeOf(index);
        if (Walker.isEnd(place.row())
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
        asked.forEach(holder -> out.addOnward(holder, route, group.ticket(index), place.steps(), place.row()));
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
            group.isPatient = group.isPatient || stalls.seat(group.ends);
            if (group.isPatient) {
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
        group.ends.completeExceptionally(EngineException.unavailable(
                "No node answers for a partition that this lookup needs. Lookups of other accounts may succeed"));
    }

    /** Rows share a message only if their routes have the very same array. */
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
                if (failure != null) {
                    group.ends.completeExceptionally(failure);
                }
            });
        }
    }

    private WalkGroup call(WalkGroup group) {
        Route route = group.route;
        Requester requester = requesterOf(group);
        for (int index = 0; index < group.size(); index++) {
            Rows row = walker.awaitShortcut(route, group.placeOf(index).row());
            while (!Walker.isEnd(row) && !group.ends.isDone()) {
                int partition = group.query
                        .routing()
                        .partitionOf(row.get(0, 0), node.settings().partitions());
                Ask ask = new Ask(
                        route.epoch(),
                        route.window(),
                        route.query(),
                        List.of(new PartitionRows(partition, row)),
                        false,
                        Ask.rankOf(node.id(), group.number));
                row = new Scatter(node, holders, ask, requester, (_, _) -> {})
                        .run()
                        .getFirst();
                row = walker.awaitShortcut(route, row);
            }
            var _ = group.advance(index, Walked.BLOCKED, row);
        }
        return group;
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
