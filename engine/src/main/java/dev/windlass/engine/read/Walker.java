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
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in everybody's {@link Walks}. It takes a row as far as this node's copies and {@link Shortcuts} go, and sends it straight on
 * to a holder of the next partition. It needs no fiber, and never retries: at any obstacle the row goes back to its origin as it is. Any thread may use it.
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

    /** How a row has come to be here. */
    private enum Arrival {
        /** It has begun here, or taken a step. */
        FRESH,
        /** If that was in vain it is not forwarded, since two nodes could then pass it to and fro. */
        SENT_HERE,
        /** With a {@link Tour}. It makes no shortcut, or every node on the way would count it. */
        RIDING
    }

    /** This node as the origin of walks. */
    interface Origin {
        /** Takes back a row. Whatever it sends in turn, it adds to {@code out}. */
        void takeBack(long ticket, int steps, Rows row, Parcels out);

        /** Begins a walk of its own for somebody's row, that waits for no shortcut. */
        CompletableFuture<Rows> walkWholeWay(Route like, Query query, Rows row, Parcels out);
    }

    Walker(NodeContext node, LocalCopies copies, Holders holders, Origin origin) {
        this.node = node;
        this.copies = copies;
        this.holders = holders;
        this.origin = origin;
        node.rpc().serveNoticesAside(Walk.class, (_, walk) -> receive(walk));
    }

    /** Takes the first steps of one of this node's own groups. */
    void begin(WalkGroup group, List<Rows> starts, Parcels out) {
        Tour tour = group.route.gait() == Gait.TOUR ? new Tour() : null;
        for (int index = 0; index < starts.size(); index++) {
            new Leg(group.route, group.query, group.ticket(index), tour, out).go(0, starts.get(index), Arrival.FRESH);
            if (tour != null && (index + 1 == starts.size() || !Tour.joins(index, index + 1))) {
                tour.goOn(group.route, out);
            }
        }
    }

    /** Tells whether a row that has come back, or is late, now goes by a shortcut. Only one that {@code hasMoved} may make one. */
    boolean takeShortcut(WalkGroup group, int index, WalkGroup.Place place, boolean hasMoved, Parcels out) {
        Leg leg = new Leg(group.route, group.query, group.ticket(index), null, out);
        CompletableFuture<Rows> end =
                leg.shortcut(place.steps(), place.row(), hasMoved && group.route.gait() != Gait.WHOLE_WAY);
        if (end != null) {
            leg.goOnAfter(end, place.steps(), place.row());
        }
        return end != null;
    }

    /** Returns a row's end if a shortcut brings it in time, and otherwise the row. This is for fibers. */
    Rows awaitShortcut(Route route, Rows row) {
        CompletableFuture<Rows> end =
                route.gait() == Gait.WHOLE_WAY ? null : shortcuts.begunEndOf(route.window(), route.query(), row);
        return end != null
                        && node.fibers().awaitDone(end, node.router().patienceMillis())
                        && !end.isCompletedExceptionally()
                ? end.resultNow()
                : row;
    }

    private void receive(Walk walk) {
        countMessage();
        Parcels out = new Parcels(node.rpc());
        Route route = walk.route();
        Optional<Query> query = queryNamed(route.query());
        Tour tour = route.gait() == Gait.TOUR ? new Tour() : null;
        long[] tickets = walk.tickets();
        Arrival arrival = Arrival.SENT_HERE;
        for (int index = 0; index < tickets.length; index++) {
            Rows row = rowOf(walk.rows(), index);
            if (query.isEmpty()) {
                out.addBack(route, tickets[index], Walked.BLOCKED, row);
            } else {
                new Leg(route, query.get(), tickets[index], tour, out).go(walk.steps()[index], row, arrival);
            }
            if (tour != null) {
                boolean goesOn = index + 1 < tickets.length && Tour.joins(tickets[index], tickets[index + 1]);
                arrival = goesOn ? Arrival.RIDING : Arrival.SENT_HERE;
                if (!goesOn) {
                    tour.goOn(route, out);
                }
            }
        }
        out.send();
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

    static Rows rowOf(Rows rows, int index) {
        Rows row = new Rows(rows.width(), 1);
        row.addCopy(rows, index);
        return row;
    }

    static boolean isEnd(Rows row) {
        return row.get(0, 0) == PublishedWindow.END;
    }

    /** One row's time on one thread. */
    private final class Leg {
        private final Route route;
        private final Query query;
        private final long ticket;
        private final @Nullable Tour tour;
        private final Parcels out;

        Leg(Route route, Query query, long ticket, @Nullable Tour tour, Parcels out) {
            this.tour = tour;
            this.route = route;
            this.query = query;
            this.ticket = ticket;
            this.out = out;
        }

        void go(int steps, Rows row, Arrival arrival) {
            int partition = Keys.addressPartition(row.get(0, 0));
            if (isEnd(row)) {
                sendBack(steps, row);
            } else if (partition < 0 || partition >= node.settings().partitions() || steps >= MAX_STEPS) {
                sendBack(Walked.BLOCKED, row);
            } else {
                step(partition, steps, row, arrival);
            }
        }

        private void step(int partition, int steps, Rows row, Arrival arrival) {
            CompletableFuture<Rows> next = stepHere(partition, steps, row, arrival);
            if (next != null) {
                goOnAfter(next, steps, row);
            } else {
                int holder = holders.first(partition);
                if (arrival == Arrival.SENT_HERE
                        || route.gait() == Gait.CAREFUL
                        || holder == Followers.NOBODY
                        || holder == node.id()
                        || isLate(holder)) {
                    sendBack(steps, row);
                } else if (tour != null) {
                    tour.addOnward(holder, ticket, steps, row);
                } else {
                    out.addOnward(holder, route, ticket, steps, row);
                }
            }
        }

        private @Nullable CompletableFuture<Rows> shortcut(int steps, Rows row, boolean counts) {
            boolean isMakingOne = route.gait() == Gait.WHOLE_WAY && steps == 0;
            if (isMakingOne || route.gait() == Gait.CAREFUL || !(query.handler() instanceof Query.BriefHandler)) {
                return shortcuts.knownEndOf(route.window(), route.query(), row);
            }
            return counts
                    ? shortcuts.endOf(
                            route.window(), route.query(), row, often -> origin.walkWholeWay(route, query, often, out))
                    : shortcuts.begunEndOf(route.window(), route.query(), row);
        }

        private @Nullable CompletableFuture<Rows> stepHere(int partition, int steps, Rows row, Arrival arrival) {
            // A walk that made further ones could go round in circles without ever counting its steps.
            CompletableFuture<Rows> end =
                    shortcut(steps, row, arrival != Arrival.RIDING && route.gait() != Gait.WHOLE_WAY);
            if (end != null) {
                return end;
            }
            Optional<QueryQueue> queue = copies.queriesOf(partition, route.window(), route.epoch());
            return queue.isPresent() ? queue.get().answerSoonest(query, row, route.window()) : null;
        }

        private void goOnAfter(CompletableFuture<Rows> next, int steps, Rows row) {
            if (next.state() == Future.State.SUCCESS) {
                goOn(steps, row, next.resultNow());
                return;
            }
            var _ = next.whenComplete((answer, failure) -> {
                Parcels alone = new Parcels(node.rpc());
                Leg later = new Leg(route, query, ticket, null, alone);
                if (failure != null
                        && next.exceptionNow() instanceof EngineException refusal
                        && refusal.reason() == EngineException.Reason.UNAVAILABLE) {
                    later.sendBack(steps, row);
                } else {
                    later.goOn(steps, row, answer);
                }
                alone.send();
            });
        }

        /** After a failure there is no answer. The origin then asks again with a call, and gets the reason. */
        private void goOn(int steps, Rows row, @Nullable Rows answer) {
            if (answer != null && answer.size() == 1 && answer.encodedBytes() <= MAX_ROW_BYTES) {
                go(steps + 1, answer, Arrival.FRESH);
            } else {
                sendBack(Walked.BLOCKED, row);
            }
        }

        private boolean isLate(int holder) {
            return route.late().length > 0 && Arrays.stream(route.late()).anyMatch(late -> late == holder);
        }

        private void sendBack(int steps, Rows row) {
            if (route.origin() == node.id()) {
                origin.takeBack(ticket, steps, row, out);
            } else if (tour != null && isEnd(row)) {
                tour.addEnd(ticket, steps, row);
            } else {
                out.addBack(route, ticket, steps, row);
            }
        }
    }
}
