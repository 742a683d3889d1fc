package dev.windlass.engine.read;

import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.read.WalkNotices.Route;
import dev.windlass.engine.read.WalkNotices.Walk;
import dev.windlass.engine.read.WalkNotices.Walked;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The answering side of {@link Walks}. It follows any node's rows through the partitions that this node holds, and sends each back
 * to the node that asked. It never retries: at any obstacle a row goes back as it is. The rows of all nodes take each step together,
 * since opening a partition's tables costs more than one step.
 *
 * <p>Only the thread of the {@link Ticks} may use it. That thread runs the queries itself while it keeps up, and otherwise hands
 * them to the query threads.
 */
final class Walker {
    /** The most steps for one row. That ends a walk that goes round in circles after its caller has gone. */
    private static final int MAX_STEPS = 64;

    /** The largest row that a walk may carry. A larger one would hold up the small messages that share its connection. */
    private static final int MAX_ROW_BYTES = 32 << 10;

    /**
     * The most bytes of other nodes' rows that may wait here, since no memory is reserved for them. Further ones are dropped, and
     * their nodes ask again.
     */
    private static final long MOST_UNREAD_BYTES = 2 << 20;

    /**
     * This many waiting rows, about half a millisecond of work, show that this thread is behind. It then hands the reading of tables
     * to other threads.
     */
    private static final int ROWS_WHEN_BEHIND = 384;

    /** The fewest rows of one partition that are handed to another thread. Fewer take less time than waking a thread does. */
    private static final int ROWS_WORTH_A_THREAD = 12;

    private final AtomicLong unreadBytes = new AtomicLong();
    private final NodeContext node;
    private final boolean hasSpareCores;
    private final LocalCopies copies;
    private final Ticks thread;
    private final Consumer<Party> toOwnWalks;
    private Map<Route, Party> waiting = new LinkedHashMap<>();

    /** The rows that are ready to be sent back, indexed by the node that asked. */
    private @Nullable Party[] leaving = {};

    private volatile Optional<Query> lastQuery = Optional.empty();

    Walker(NodeContext node, LocalCopies copies, Ticks thread, Consumer<Party> toOwnWalks) {
        this.node = node;
        this.hasSpareCores = node.platform().scheduler().cores() > 1;
        this.copies = copies;
        this.thread = thread;
        this.toOwnWalks = toOwnWalks;
        node.rpc().serveNoticesAside(Walk.class, this::receive);
    }

    /** Returns the rows of one window and query that wait for the next {@link #walkAll}. The caller may add to them. */
    Party waitingOn(Route route) {
        return waiting.computeIfAbsent(route, _ -> new Party());
    }

    void walkAll() {
        if (!waiting.isEmpty()) {
            Map<Route, Party> due = waiting;
            waiting = new LinkedHashMap<>();
            due.forEach(this::walk);
        }
        for (int asker = 0; asker < leaving.length; asker++) {
            Party back = leaving[asker];
            leaving[asker] = null;
            if (back != null) {
                send(asker, back);
            }
        }
    }

    /**
     * Finds a query by name. It caches the last one, since a job has dozens and nearly all lookups use the same. Any thread may call
     * this.
     */
    Optional<Query> queryNamed(String name) {
        Optional<Query> query = lastQuery;
        if (query.isEmpty() || !query.get().name().equals(name)) {
            query = node.catalog().query(name);
            lastQuery = query;
        }
        return query;
    }

    /**
     * Queues another node's rows, or drops them if too many are waiting. Unlike the other methods, it runs on whichever thread has
     * read the message.
     */
    private void receive(int asker, Walk walk) {
        if (unreadBytes.get() < MOST_UNREAD_BYTES) {
            unreadBytes.addAndGet(walk.rows().encodedBytes());
            thread.execute(() -> take(asker, walk));
        }
    }

    private void take(int asker, Walk walk) {
        unreadBytes.addAndGet(-walk.rows().encodedBytes());
        Party party = waitingOn(walk.route());
        party.reserve(walk.tickets().length);
        for (int row = 0; row < walk.tickets().length; row++) {
            party.add(walk.tickets()[row], walk.steps()[row], asker, walk.rows(), row);
        }
    }

    private void walk(Route route, Party arrived) {
        Optional<Query> query = queryNamed(route.query());
        for (int member = 0; query.isEmpty() && member < arrived.size(); member++) {
            sendBack(arrived, member, Walked.BLOCKED);
        }
        for (Party party = arrived; query.isPresent() && party.size() > 0; ) {
            party = stepOnce(route, query.get(), party);
        }
    }

    /** Runs the query once for each row, grouped by partition. Returns the rows that have advanced and need a further step. */
    private Party stepOnce(Route route, Query query, Party party) {
        long[] order = new long[party.size()];
        for (int member = 0; member < order.length; member++) {
            order[member] = (long) Party.partitionOf(party.batch(member), party.row(member)) << Integer.SIZE | member;
        }
        Arrays.sort(order);
        int mostAtOnce = query.handler() instanceof Query.BatchHandler ? order.length : 1;
        boolean handsOver = hasSpareCores && order.length >= ROWS_WHEN_BEHIND;
        Party moved = new Party(order.length);
        for (int from = 0, to; from < order.length; from = to) {
            int partition = (int) (order[from] >> Integer.SIZE);
            int width = party.batch((int) order[from]).width();
            to = from + 1;
            while (to < order.length
                    && to - from < mostAtOnce
                    && order[to] >> Integer.SIZE == partition
                    && party.batch((int) order[to]).width() == width) {
                to++;
            }
            Optional<QueryQueue> copy =
                    partition < 0 || partition >= node.settings().partitions()
                            ? Optional.empty()
                            : copies.queriesOf(partition, route.window(), route.epoch());
            Step step = new Step(party, order, from, to);
            if (copy.isPresent()) {
                take(
                        step,
                        copy.get()
                                .answerSoonest(
                                        query,
                                        step.request(width),
                                        route.window(),
                                        handsOver && step.size() >= ROWS_WORTH_A_THREAD),
                        route,
                        moved);
            } else {
                sendBack(step);
            }
        }
        return moved;
    }

    /**
     * The rows that one partition handles in one call. The low 32 bits of {@code order}, from {@code from} up to {@code to}, are
     * their indices in the party.
     */
    private record Step(Party party, long[] order, int from, int to) {
        int size() {
            return to - from;
        }

        int member(int row) {
            return (int) order[from + row];
        }

        Rows request(int width) {
            Rows request = new Rows(width, size());
            for (int row = 0; row < size(); row++) {
                request.addCopy(party.batch(member(row)), party.row(member(row)));
            }
            return request;
        }
    }

    private void take(Step step, CompletableFuture<Rows> answer, Route route, Party moved) {
        if (!answer.isDone()) {
            var _ = answer.whenComplete((_, _) -> thread.execute(() -> take(step, answer, route, waitingOn(route))));
        } else if (answer.state() == Future.State.SUCCESS) {
            goOn(step, answer.resultNow(), moved);
        } else if (answer.exceptionNow() instanceof EngineException refusal
                && refusal.reason() == EngineException.Reason.UNAVAILABLE) {
            sendBack(step);
        } else {
            // The query has failed, so send the rows back as blocked. The asking node then repeats it by a call, which
            // reports the reason.
            goOn(step, null, moved);
        }
    }

    private void goOn(Step step, @Nullable Rows answer, Party moved) {
        Party party = step.party;
        for (int row = 0; row < step.size(); row++) {
            int member = step.member(row);
            if (answer == null
                    || answer.size() != step.size()
                    || answer.bytesLength(row) > MAX_ROW_BYTES
                    || party.steps(member) >= MAX_STEPS) {
                sendBack(party, member, Walked.BLOCKED);
            } else {
                Party next = Party.isEnd(answer, row) ? leavingFor(party.asker(member)) : moved;
                next.add(party.ticket(member), party.steps(member) + 1, party.asker(member), answer, row);
            }
        }
    }

    private void sendBack(Step step) {
        for (int row = 0; row < step.size(); row++) {
            leavingFor(step.party.asker(step.member(row))).add(step.party, step.member(row));
        }
    }

    private void sendBack(Party party, int member, int steps) {
        int asker = party.asker(member);
        leavingFor(asker).add(party.ticket(member), steps, asker, party.batch(member), party.row(member));
    }

    private Party leavingFor(int asker) {
        if (asker >= leaving.length) {
            leaving = Arrays.copyOf(leaving, asker + 1);
        }
        Party party = leaving[asker];
        if (party == null) {
            party = new Party();
            leaving[asker] = party;
        }
        return party;
    }

    private void send(int asker, Party back) {
        if (asker == node.id()) {
            toOwnWalks.accept(back);
        } else {
            back.sendIn((tickets, steps, rows) -> node.rpc().tell(asker, new Walked(tickets, steps, rows)));
        }
    }
}
