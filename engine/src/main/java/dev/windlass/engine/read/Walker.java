package dev.windlass.engine.read;

import dev.windlass.api.Keys;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.protocol.Followers;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.read.WalkNotices.Gait;
import dev.windlass.engine.read.WalkNotices.Route;
import dev.windlass.engine.read.WalkNotices.Walk;
import dev.windlass.engine.read.WalkNotices.Walked;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in everybody's {@link Walks}. It takes rows as far as this node's copies and {@link Shortcuts} go, and sends each straight on
 * to a holder of its next partition. It needs no fiber, and never retries: at any obstacle a row goes back to its origin as it is. Any thread may use it.
 */
final class Walker {
    /** Ends a walk that goes round in circles after its caller has gone. */
    private static final int MAX_STEPS = 64;

    /** A larger row would hold up the small messages that share its lane. */
    private static final int MAX_ROW_BYTES = 32 << 10;

    /** A crowd is so many messages within so many milliseconds. */
    private static final int CROWD = 32;

    private static final long CROWD_MILLIS = 20;

    private final AtomicLong received = new AtomicLong();
    private volatile long countedAt = Long.MIN_VALUE / 2;
    private volatile Optional<Query> lastQuery = Optional.empty();
    private final NodeContext node;
    private final LocalCopies copies;
    private final Holders holders;
    private final Origin origin;
    private final Shortcuts shortcuts = new Shortcuts();
    private final Ticks<Visit> batches;

    /** How a row has come to be here. */
    private enum Arrival {
        /** It has begun here, or taken a step. */
        FRESH,
        /** If that was in vain it is not forwarded, since two nodes could then pass it to and fro. */
        SENT_HERE,
        /** With a {@link Tour}. It makes no shortcut, or every node on the way would count it. */
        RIDING
    }

    private record Visit(Route route, Party party, Arrival arrival) {}

    /** This node as the origin of walks. */
    interface Origin {
        /** Takes back a row. Whatever it sends in turn, it adds to {@code out}. */
        void takeBack(long ticket, int steps, Rows rows, int row, Parcels out);

        /** Begins a walk of its own for somebody's row, that waits for no shortcut. */
        CompletableFuture<Rows> walkWholeWay(Route like, Query query, Rows row, Parcels out);
    }

    Walker(NodeContext node, LocalCopies copies, Holders holders, Origin origin) {
        this.node = node;
        this.copies = copies;
        this.holders = holders;
        this.origin = origin;
        this.batches = new Ticks<>(node.platform().network(), node.platform().scheduler(), this::takeAll);
        node.rpc().serveNoticesAside(Walk.class, (_, walk) -> receive(walk));
    }

    /** Takes the first steps of one of this node's own groups. */
    void begin(WalkGroup group, Rows starts, Parcels out) {
        Party party = Party.of(starts, group.ticket(0), node.id(), 0);
        if (group.route.gait() == Gait.BATCH) {
            batches.add(new Visit(group.route, party, Arrival.FRESH));
        } else {
            Leg leg = new Leg(group.route, group.query, out);
            leg.take(party, Arrival.FRESH);
            leg.finish();
        }
    }

    /** Tells whether a row that has come back, or is late, now goes by a shortcut. Only one that {@code hasMoved} may make one. */
    boolean takeShortcut(WalkGroup group, int index, WalkGroup.Place place, boolean hasMoved, Parcels out) {
        Leg leg = new Leg(group.route, group.query, out).withoutTours();
        boolean counts = hasMoved && group.route.gait() != Gait.WHOLE_WAY;
        CompletableFuture<Rows> end = leg.shortcut(place.steps(), place.rows(), place.row(), counts);
        if (end != null) {
            leg.goOnAfter(end, Party.of(place.copy(), group.ticket(index), node.id(), place.steps()));
            leg.finish();
        }
        return end != null;
    }

    /** Returns a row's end if a shortcut brings it in time, and otherwise the row. This is for fibers. */
    Rows awaitShortcut(Route route, Rows row) {
        CompletableFuture<Rows> end = route.gait() == Gait.WHOLE_WAY || route.gait() == Gait.BATCH
                ? null
                : shortcuts.begunEndOf(route.window(), route.query(), row, 0);
        return end != null
                        && node.fibers().awaitDone(end, node.router().patienceMillis())
                        && !end.isCompletedExceptionally()
                ? end.resultNow()
                : row;
    }

    private void receive(Walk walk) {
        countMessage();
        Visit visit = new Visit(walk.route(), Party.of(walk), Arrival.SENT_HERE);
        if (walk.route().gait() == Gait.BATCH) {
            batches.add(visit);
        } else {
            takeAll(List.of(visit));
        }
    }

    /** Rows of like routes take their steps together, whichever nodes they have come from. */
    private void takeAll(List<Visit> visits) {
        Parcels out = new Parcels(node.rpc());
        List<Leg> legs = new ArrayList<>(1);
        for (Visit visit : visits) {
            Optional<Query> query = queryNamed(visit.route.query());
            Party party = visit.party;
            if (query.isPresent()) {
                legFor(visit.route, query.get(), legs, out).take(party, visit.arrival);
            }
            for (int row = 0; query.isEmpty() && row < party.size(); row++) {
                out.addBack(visit.route, party.ticket(row), party.origin(row), Walked.BLOCKED, party.rows, row);
            }
        }
        legs.forEach(Leg::finish);
        out.send();
    }

    private Leg legFor(Route route, Query query, List<Leg> legs, Parcels out) {
        for (Leg leg : legs) {
            if (leg.route.isLike(route)) {
                return leg;
            }
        }
        legs.add(new Leg(route, query, out));
        return legs.getLast();
    }

    /** A job has dozens of queries, and nearly all walks are of one. */
    Optional<Query> queryNamed(String name) {
        Optional<Query> query = lastQuery;
        if (query.isEmpty() || !query.get().name().equals(name)) {
            query = node.catalog().query(name);
            lastQuery = query;
        }
        return query;
    }

    private void countMessage() {
        if (received.incrementAndGet() % CROWD == 0) {
            long now = node.fibers().now();
            if (now - countedAt <= CROWD_MILLIS) {
                node.platform().network().noteCrowd();
            }
            countedAt = now;
        }
    }

    static boolean isEnd(Rows rows, int row) {
        return rows.get(row, 0) == PublishedWindow.END;
    }

    /** Where a leg's rows for one partition go: into this node's copy if it has one, and otherwise to a holder, if that is worth a try. */
    private static final class Way {
        final @Nullable QueryQueue copy;
        final int holder;

        /** The rows that will take their next step in the copy together. */
        @Nullable
        Party waiting;

        Way(@Nullable QueryQueue copy, int holder) {
            this.copy = copy;
            this.holder = holder;
        }
    }

    /** The time of some rows with one route on one thread. It takes them in, and then has all take their steps until none is left here. */
    private final class Leg {
        private final Route route;
        private final Query query;
        private final Parcels out;
        private final Map<Integer, Way> ways = new HashMap<>();
        private final Queue<Way> toStep = new ArrayDeque<>();
        private @Nullable Map<Tour.Name, Tour> tours;

        Leg(Route route, Query query, Parcels out) {
            this.route = route;
            this.query = query;
            this.out = out;
            this.tours = route.gait() == Gait.TOUR ? new LinkedHashMap<>() : null;
        }

        /** That is for rows which have lost their company. */
        Leg withoutTours() {
            tours = null;
            return this;
        }

        void take(Party party, Arrival arrival) {
            for (int row = 0; row < party.size(); row++) {
                boolean rides = tours != null
                        && arrival == Arrival.SENT_HERE
                        && row > 0
                        && Tour.Name.of(party, row).equals(Tour.Name.of(party, row - 1));
                take(party, row, rides ? Arrival.RIDING : arrival);
            }
        }

        void finish() {
            for (Way way = toStep.poll(); way != null; way = toStep.poll()) {
                Party party = Objects.requireNonNull(way.waiting);
                way.waiting = null;
                step(Objects.requireNonNull(way.copy), party);
            }
            if (tours != null) {
                tours.values().forEach(tour -> tour.goOn(route, out));
            }
        }

        private void take(Party party, int row, Arrival arrival) {
            int partition = Keys.addressPartition(party.rows.get(row, 0));
            int steps = party.steps(row);
            if (isEnd(party.rows, row)) {
                sendBack(party, row, steps);
            } else if (partition < 0 || partition >= node.settings().partitions() || steps >= MAX_STEPS) {
                sendBack(party, row, Walked.BLOCKED);
            } else if (!takesShortcut(party, row, arrival)) {
                send(wayTo(partition), party, row, arrival);
            }
        }

        private boolean takesShortcut(Party party, int row, Arrival arrival) {
            // A walk that made further ones could go round in circles without ever counting its steps.
            boolean counts = arrival != Arrival.RIDING && route.gait() != Gait.WHOLE_WAY;
            CompletableFuture<Rows> end = shortcut(party.steps(row), party.rows, row, counts);
            if (end == null) {
                return false;
            }
            if (tours == null && end.state() == Future.State.SUCCESS) {
                sendBack(party.ticket(row), party.origin(row), party.steps(row) + 1, end.resultNow(), 0);
            } else {
                goOnAfter(end, party.copyOf(row));
            }
            return true;
        }

        private @Nullable CompletableFuture<Rows> shortcut(int steps, Rows rows, int row, boolean counts) {
            long window = route.window();
            boolean isMakingOne = route.gait() == Gait.WHOLE_WAY && steps == 0;
            if (isMakingOne || route.gait() == Gait.CAREFUL || !(query.handler() instanceof Query.BriefHandler)) {
                return shortcuts.knownEndOf(window, route.query(), rows, row);
            }
            if (route.gait() == Gait.BATCH) {
                return shortcuts.knownEndInBatch(window, route.query(), rows, row, this::walkWholeWay);
            }
            return counts
                    ? shortcuts.endOf(window, route.query(), rows, row, this::walkWholeWay)
                    : shortcuts.begunEndOf(window, route.query(), rows, row);
        }

        private CompletableFuture<Rows> walkWholeWay(Rows often) {
            return origin.walkWholeWay(route, query, often, out);
        }

        private Way wayTo(int partition) {
            Way way = ways.get(partition);
            if (way == null) {
                Optional<QueryQueue> copy = copies.queriesOf(partition, route.window(), route.epoch());
                int holder =
                        copy.isPresent() || route.gait() == Gait.CAREFUL ? Followers.NOBODY : holders.first(partition);
                way = new Way(copy.orElse(null), holder == node.id() || isLate(holder) ? Followers.NOBODY : holder);
                ways.put(partition, way);
            }
            return way;
        }

        private boolean isLate(int holder) {
            return route.late().length > 0 && Arrays.stream(route.late()).anyMatch(late -> late == holder);
        }

        private void send(Way way, Party party, int row, Arrival arrival) {
            if (way.copy != null && query.handler() instanceof Query.BatchHandler) {
                if (way.waiting == null) {
                    way.waiting = new Party(party.rows.width());
                    toStep.add(way);
                }
                way.waiting.add(party, row);
            } else if (way.copy != null) {
                step(way.copy, party.copyOf(row));
            } else if (arrival == Arrival.SENT_HERE || way.holder == Followers.NOBODY) {
                sendBack(party, row, party.steps(row));
            } else if (tours != null) {
                tourOf(tours, party, row).addOnward(way.holder, party, row);
            } else {
                out.addOnward(
                        way.holder, route, party.ticket(row), party.origin(row), party.steps(row), party.rows, row);
            }
        }

        private void step(QueryQueue copy, Party party) {
            goOnAfter(copy.answerSoonest(query, party.rows, route.window()), party);
        }

        /** {@code next} has a row for each of the party's. */
        private void goOnAfter(CompletableFuture<Rows> next, Party party) {
            if (next.state() == Future.State.SUCCESS) {
                goOn(party, next.resultNow());
                return;
            }
            var _ = next.whenComplete((answer, failure) -> {
                Parcels alone = new Parcels(node.rpc());
                Leg later = new Leg(route, query, alone).withoutTours();
                if (failure != null
                        && next.exceptionNow() instanceof EngineException refusal
                        && refusal.reason() == EngineException.Reason.UNAVAILABLE) {
                    for (int row = 0; row < party.size(); row++) {
                        later.sendBack(party, row, party.steps(row));
                    }
                } else {
                    later.goOn(party, answer);
                }
                later.finish();
                alone.send();
            });
        }

        /** After a failure there is no answer. The origin then asks again with a call, and gets the reason. */
        private void goOn(Party party, @Nullable Rows answer) {
            Party moved = answer != null && answer.size() == party.size() ? party.movedTo(answer) : null;
            for (int row = 0; row < party.size(); row++) {
                if (moved != null && moved.rows.bytesLength(row) <= MAX_ROW_BYTES) {
                    take(moved, row, Arrival.FRESH);
                } else {
                    sendBack(party, row, Walked.BLOCKED);
                }
            }
        }

        private void sendBack(Party party, int row, int steps) {
            if (tours != null && party.origin(row) != node.id() && isEnd(party.rows, row)) {
                tourOf(tours, party, row).addEnd(party, row);
            } else {
                sendBack(party.ticket(row), party.origin(row), steps, party.rows, row);
            }
        }

        private void sendBack(long ticket, int home, int steps, Rows rows, int row) {
            if (home == node.id()) {
                origin.takeBack(ticket, steps, rows, row, out);
            } else {
                out.addBack(route, ticket, home, steps, rows, row);
            }
        }

        private static Tour tourOf(Map<Tour.Name, Tour> tours, Party party, int row) {
            return tours.computeIfAbsent(Tour.Name.of(party, row), _ -> new Tour());
        }
    }
}
