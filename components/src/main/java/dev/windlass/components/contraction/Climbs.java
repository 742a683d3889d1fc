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
 * Weeds out the links that join nothing, which most do, so that the solver gets few of them. The two accounts of a repeated link mostly
 * have the same parent, and nearly always meet within two levels. So while an account's owner answers with the parent, it also has the
 * parent's owner tell the asker of the grandparent. Meanwhile the asker holds its edges here.
 */
final class Climbs {
    /** A parent's address, and where to answer. */
    static final Channel QUESTIONS = Channel.byAddress("parent-questions", 2);
    /** Where the answer goes, and the grandparent's handle. A root gives none. */
    static final Channel ANSWERS = Channel.byAddress("grandparents", 2);
    /** An edge whose near handle has made way for a hash of its ends, and follows the other fields. */
    static final Channel PAIRS = Channel.byKey("edges-by-pair", Solver.MOVED_NEAR + 1);
    /** The one in which those answers arrive. */
    static final int LAST_SUPERSTEP = 3;

    /** A parent is busy if all partitions together might send its owner this share of what a partition has to answer. */
    private static final int QUESTIONS_PER_BUSY_PARENT = 16;

    private static final int LEAST_BUSY_COUNT = 4;
    private static final int EARLIEST = 1;

    /** In place of the questions of an edge between two parents that were not asked. */
    private static final long BOTH_BUSY = -1;

    private final Rows edges;
    /** For each of the first edges, the pair of the numbers of its ends' questions. */
    private final Rows questions;

    Climbs(LoopContext context, String name) {
        edges = context.rows(name + "-edges", Edge.WIDTH);
        questions = context.rows(name + "-questions", 1);
    }

    /** One partition's {@link #QUESTIONS} in one superstep. */
    static final class Asking {
        private final Outbox owners;
        private final Repeats asked;

        /** {@code links} is how many all partitions have. */
        Asking(Superstep step, long links, int partitions) {
            long accounts = Math.ceilDiv(2 * links, partitions);
            owners = step.outbox(QUESTIONS);
            asked = new Repeats(
                    accounts, Math.max(LEAST_BUSY_COUNT, accounts / partitions / QUESTIONS_PER_BUSY_PARENT));
        }

        /** Asks a parent unless it has turned out to be busy, and tells whether it has asked. */
        boolean ask(long parent, long replyTo) {
            asked.add(parent);
            if (asked.isFrequent(parent)) {
                return false;
            }
            owners.send(parent, replyTo);
            return true;
        }
    }

    /** Only a hook of an earlier window is sure to be before the asker's links. */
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

    /** Returns the edges that are held, to which the caller adds. */
    Rows edges() {
        return edges;
    }

    /** Notes which questions the ends of the newest edge came from. Edges without any must come after all others. */
    void noteQuestions(int near, int far, boolean bothAreBusy) {
        questions.add(bothAreBusy ? BOTH_BUSY : Endpoints.pair(near, far));
    }

    /**
     * Sends edges to meet their repeats, if those are likely to be in many partitions. That is so between two busy parents. In a backlog it is
     * also so between two roots, since the links of its first windows come again in later ones, and their accounts have no parents yet.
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

    /** Moves the edges' ends up. Drops those whose ends meet, and of those with the same ends keeps the earliest. */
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
