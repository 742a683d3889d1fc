package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.components.common.Endpoints;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.store.Joins;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Weeds out the links whose accounts are in one ring already, as most are, so that the solver gets few of them. The two
 * accounts of a repeated link mostly have the same parent, and nearly always meet within two levels. So while an
 * account's owner answers with the parent, it also has the parent's owner tell the asker of the grandparent. Meanwhile
 * the asker, the partition that has the link, holds its edges here.
 */
final class Climbs {
    /** Asks a parent's owner for the grandparent. A row has the parent's address, and the address to answer to. */
    static final Channel QUESTIONS = Channel.byAddress("parent-questions", 2);
    /** Answers a question, with the address that asked and the grandparent's handle. A parent that is a root sends no answer. */
    static final Channel ANSWERS = Channel.byAddress("grandparents", 2);
    /**
     * Sends an edge to the partition given by a hash of its two ends, where its repeats meet. The hash takes field 0, so the near
     * handle moves to the last field.
     */
    static final Channel PAIRS = Channel.byKey("edges-by-pair", Solver.MOVED_NEAR + 1);
    /** The superstep in which the grandparents' answers arrive. */
    static final int LAST_SUPERSTEP = 3;

    /**
     * A parent counts as busy, and is not asked, if the questions about it from all partitions could be 1/16 of all that its owner
     * has to answer.
     */
    private static final int QUESTIONS_PER_BUSY_PARENT = 16;

    private static final int LEAST_BUSY_COUNT = 4;
    private static final int EARLIEST = 1;

    /**
     * Stands in {@link #questions} for an edge whose two parents have so many links that neither was asked for its own
     * parent.
     */
    private static final long BOTH_BUSY = -1;

    private final Rows edges;
    /**
     * For each edge, the numbers of the look-ups of its two accounts, packed into one long, by which the answers about
     * grandparents are matched to it. Edges without those come last, and have no row here.
     */
    private final Rows questions;

    Climbs(LoopContext context, String name) {
        edges = context.rows(name + "-edges", Edge.WIDTH);
        questions = context.rows(name + "-questions", 1);
    }

    /** Sends one partition's {@link #QUESTIONS} in one superstep, and leaves out those for busy parents. */
    static final class Asking {
        private final Outbox owners;
        private final Repeats asked;

        /** {@code links} is the number of links in all partitions together. */
        Asking(Superstep step, long links, int partitions) {
            long accounts = Math.ceilDiv(2 * links, partitions);
            owners = step.outbox(QUESTIONS);
            asked = new Repeats(
                    accounts, Math.max(LEAST_BUSY_COUNT, accounts / partitions / QUESTIONS_PER_BUSY_PARENT));
        }

        /** Asks a parent for the grandparent, unless that parent has turned out to be busy. Tells whether it has asked. */
        boolean ask(long parent, long replyTo) {
            asked.add(parent);
            if (asked.isFrequent(parent)) {
                return false;
            }
            owners.send(parent, replyTo);
            return true;
        }
    }

    /**
     * Answers the questions for grandparents. It answers only for a parent that was attached in an earlier window,
     * since only then is the parent sure to have been joined to the grandparent before the time of the asker's links.
     */
    static void answer(Superstep step) {
        for (Rows asked : step.inbox(QUESTIONS)) {
            Table forest = step.table(Forest.ACCOUNTS);
            int firstOpenHook = Joins.firstOfWindow(step);
            long[] aboves = Handle.storedAbove(forest, asked);
            Outbox askers = step.outbox(ANSWERS);
            for (int row = 0; row < aboves.length; row++) {
                long parent = asked.get(row, 0);
                if (!Handle.isSameAccount(aboves[row], parent)
                        && Forest.hook(forest, Keys.addressIndex(parent)) < firstOpenHook) {
                    askers.send(asked.get(row, 1), aboves[row]);
                }
            }
        }
    }

    /** Returns the edges that are held here. The caller adds new ones to them. */
    Rows edges() {
        return edges;
    }

    /**
     * Notes the numbers of the look-ups that gave the newest edge its two ends. Edges that have none must be added
     * after all others.
     */
    void noteQuestions(int near, int far, boolean bothAreBusy) {
        questions.add(bothAreBusy ? BOTH_BUSY : Endpoints.pair(near, far));
    }

    /**
     * Sends edges to a partition chosen by their two ends, where duplicates are dropped, if those are likely to be in
     * many partitions. That is so between two busy parents. When several windows share the pass it is also so between
     * two roots, since the links of the first windows come again in later ones, and their accounts have no parents yet.
     */
    void sendPairs(Superstep step, boolean isBacklog) {
        boolean[] gone = new boolean[edges.size()];
        markParallel(gone, Edge.NEAR, Edge.FAR);
        Outbox meetings = step.outbox(PAIRS);
        Rows message = new Rows(PAIRS.width());
        int kept = 0;
        for (int row = 0; row < questions.size(); row++) {
            if (!gone[row] && (questions.get(row, 0) == BOTH_BUSY || (isBacklog && isBetweenRoots(row)))) {
                message.truncate(0);
                Edge.add(
                        message,
                        pairOf(row, Edge.NEAR, Edge.FAR),
                        edges.get(row, Edge.FAR),
                        edges,
                        row,
                        /* turned= */ false);
                message.set(0, Solver.MOVED_NEAR, edges.get(row, Edge.NEAR));
                meetings.sendCopy(message, 0);
                gone[row] = true;
            }
            if (!gone[row]) {
                questions.set(kept++, 0, questions.get(row, 0));
            }
        }
        questions.truncate(kept);
        keep(row -> !gone[row]);
    }

    /**
     * Moves the edges' ends up to their grandparents. It drops the edges whose ends then meet, and of edges with the same ends keeps
     * only the earliest.
     */
    void weed(Superstep step) {
        for (Rows pairs : step.inbox(PAIRS)) {
            for (int row = 0; row < pairs.size(); row++) {
                Edge.add(
                        edges,
                        pairs.get(row, Solver.MOVED_NEAR),
                        pairs.get(row, Edge.FAR),
                        pairs,
                        row,
                        /* turned= */ false);
            }
        }
        if (!edges.isEmpty()) {
            boolean[] dropped = raise(step);
            markParallel(dropped, Edge.NEAR, Edge.FAR);
            keep(row -> !dropped[row]);
        }
    }

    /**
     * Like {@link #weed}, for edges that may turn out not to bind. It drops those whose ends are already joined, but keeps parallel
     * edges, since the earlier of two may not bind.
     */
    void dropJoined(Superstep step) {
        if (!questions.isEmpty()) {
            boolean[] dropped = raise(step);
            keep(row -> !dropped[row]);
        }
    }

    /** Of the edges that have the same addresses in the fields {@code near} and {@code far}, drops all but the earliest. */
    void dropParallel(int near, int far) {
        boolean[] dropped = new boolean[edges.size()];
        markParallel(dropped, near, far);
        keep(row -> !dropped[row]);
    }

    /**
     * Moves the edges' ends up to the grandparents that have been reported, and returns for each edge whether its ends turned out to
     * be joined already.
     */
    private boolean[] raise(Superstep step) {
        KeyedRows grandparents = new KeyedRows(2);
        for (Rows answers : step.inbox(ANSWERS)) {
            for (int row = 0; row < answers.size(); row++) {
                grandparents.set(grandparents.insert(Keys.addressIndex(answers.get(row, 0))), 1, answers.get(row, 1));
            }
        }
        boolean[] dropped = new boolean[edges.size()];
        for (int row = 0; row < questions.size(); row++) {
            long near = raised(grandparents, Endpoints.first(questions.get(row, 0)), edges.get(row, Edge.NEAR));
            long far = raised(grandparents, Endpoints.second(questions.get(row, 0)), edges.get(row, Edge.FAR));
            dropped[row] = Handle.isSameAccount(near, far)
                    || Handle.isSameAccount(near, edges.get(row, Edge.FAR))
                    || Handle.isSameAccount(far, edges.get(row, Edge.NEAR));
            Edge.setEnds(edges, row, near, far, /* turned= */ false);
        }
        questions.clear();
        return dropped;
    }

    /** Drops the edges of the windows that no longer share the pass. */
    void dropBeyond(Course course) {
        long last = course.lastWindow();
        keep(row -> course.windowOf(edges.get(row, Edge.TIME)) <= last);
    }

    private static long raised(KeyedRows grandparents, int question, long end) {
        int found = grandparents.find(question);
        return found == KeyedRows.ABSENT ? end : grandparents.get(found, 1);
    }

    private void markParallel(boolean[] dropped, int near, int far) {
        KeyedRows pairs = new KeyedRows(EARLIEST + 1);
        for (int row = 0; row < dropped.length; row++) {
            if (dropped[row]) {
                continue;
            }
            int known = pairs.size();
            int pair = pairs.insert(pairOf(row, near, far));
            int other = (int) pairs.get(pair, EARLIEST);
            if (pair == known) {
                pairs.set(pair, EARLIEST, row);
            } else if (end(row, near) == end(other, near)) {
                boolean isEarlier = Edge.compare(edges, row, edges, other) < 0;
                dropped[isEarlier ? other : row] = true;
                pairs.set(pair, EARLIEST, isEarlier ? row : other);
            }
        }
    }

    private boolean isBetweenRoots(int row) {
        return end(row, Edge.NEAR) == Edge.account(edges, row, Edge.NEAR_ACCOUNT)
                && end(row, Edge.FAR) == Edge.account(edges, row, Edge.FAR_ACCOUNT);
    }

    private long pairOf(int row, int near, int far) {
        return Keys.mix(end(row, near)) + end(row, far);
    }

    private long end(int row, int field) {
        return Handle.address(edges.get(row, field));
    }

    void keep(IntPredicate stays) {
        int first = 0;
        while (first < edges.size() && stays.test(first)) {
            first++;
        }
        Rows kept = new Rows(Edge.WIDTH);
        IntStream.range(first, edges.size()).filter(stays).forEach(row -> kept.addCopy(edges, row));
        edges.truncate(first);
        edges.addRange(kept, 0, kept.size());
    }
}
