package dev.windlass.engine.read;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.protocol.TimeLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a node work on a few {@link Ask}s of each query at a time, so that those which it begins end before their
 * callers give up. The others wait in line, and are refused before they have cost any work.
 *
 * <p>A line is served in the order of arrival while it moves fast enough to serve all. Beyond that it is served by
 * {@linkplain Ask#rank rank}. A read needs the answers of many nodes, and if each chose by itself whom to refuse,
 * hardly any read would get them all. A request that is being worked on <em>has a turn</em>. That covers all requests
 * of its read, or a read that comes to one standby in place of several owners would crowd itself out.
 *
 * <p>Only a fiber may wait for a turn. Any thread may give one back.
 */
public final class QueryTurns {
    /** The longest wait in line. It leaves time to compute the answer before the caller would ask elsewhere. */
    private static final long MAX_WAIT_MILLIS = TimeLimits.RESEND_MILLIS * 2 / 3;

    /** A line is too long if it is longer than what it has served in this time. */
    private static final long RECENT_MILLIS = MAX_WAIT_MILLIS / 2;

    /**
     * If a request's work takes longer than this, its line begins half as many partitions at once. If it takes under
     * half as long, the line begins one more.
     */
    private static final long LONG_TURN_MILLIS = TimeLimits.RESEND_MILLIS - MAX_WAIT_MILLIS;

    private final Fibers fibers;
    private final int maxPartitionsAtOnce;
    private final long maxWaitingBytes;
    private final Map<String, Line> lines = new HashMap<>();
    private long waitingBytes;
    private long arrivals;

    /**
     * Creates empty waiting lines.
     *
     * @param maxPartitionsAtOnce work on a request begins only when fewer partitions than this are still
     *     answering the same query
     * @param maxWaitingBytes what the requests in all lines may hold together
     */
    public QueryTurns(Fibers fibers, int maxPartitionsAtOnce, long maxWaitingBytes) {
        this.fibers = fibers;
        this.maxPartitionsAtOnce = maxPartitionsAtOnce;
        this.maxWaitingBytes = maxWaitingBytes;
    }

    /**
     * Waits until a request that holds so many bytes may be worked on.
     *
     * @throws EngineException if the node has too much to do
     */
    public Turn await(Ask ask, long bytes) {
        Turn turn = join(ask, bytes);
        boolean begun = false;
        try {
            begun = (turn.begins.isDone() || fibers.awaitDone(turn.begins, MAX_WAIT_MILLIS)) && turn.begins.join();
        } finally {
            if (!begun) {
                turn.close();
            }
        }
        if (!begun) {
            throw new EngineException(
                    EngineException.Reason.OVERLOADED, "A node has more reads of this kind than it can answer in time");
        }
        return turn;
    }

    private synchronized Turn join(Ask ask, long bytes) {
        Turn turn = new Turn(lines.computeIfAbsent(ask.query(), _ -> new Line()), ask, bytes);
        if (turn.line.hasRoom() || turn.line.begun.stream().anyMatch(other -> other.rank == turn.rank)) {
            turn.begin();
            return turn;
        }
        turn.line.add(turn);
        while (waitingBytes > maxWaitingBytes) {
            Line largest = Collections.max(lines.values(), Comparator.comparingLong(line -> line.bytes));
            Turn last = largest.byRank.last();
            largest.remove(last);
            last.begins.complete(false);
        }
        return turn;
    }

    /** One request's right to have its partitions answer. */
    public final class Turn implements AutoCloseable {
        private final Line line;
        private final long rank;
        private final long number = arrivals++;
        private final int partitions;
        private final long bytes;
        private final CompletableFuture<Boolean> begins = new CompletableFuture<>();
        private int unanswered;
        private long begunAt;

        private Turn(Line line, Ask ask, long bytes) {
            this.line = line;
            this.rank = ask.rank();
            this.partitions = ask.requests().size();
            this.bytes = bytes;
        }

        /**
         * Notes that one partition has answered, so that the next request can begin while this one's last partitions
         * are at work.
         */
        public void noteAnswered() {
            giveBack(1);
        }

        @Override
        public void close() {
            giveBack(partitions);
        }

        private void begin() {
            begunAt = fibers.now();
            unanswered = partitions;
            line.unanswered += partitions;
            line.begun.add(this);
            begins.complete(true);
        }

        private void giveBack(int count) {
            synchronized (QueryTurns.this) {
                int given = Math.min(count, unanswered);
                unanswered -= given;
                line.unanswered -= given;
                if (given > 0 && unanswered == 0) {
                    line.begun.remove(this);
                    line.adaptTo(fibers.now() - begunAt);
                }
                line.remove(this);
                line.moveOn();
            }
        }
    }

    private final class Line {
        final SequencedSet<Turn> byArrival = new LinkedHashSet<>();
        final NavigableSet<Turn> byRank =
                new TreeSet<>(Comparator.<Turn>comparingLong(turn -> turn.rank).thenComparingLong(turn -> turn.number));
        final List<Turn> begun = new ArrayList<>();
        final Queue<Long> servedAt = new ArrayDeque<>();
        int partitionsAtOnce = 1;
        int unanswered;
        long bytes;

        boolean hasRoom() {
            return unanswered < partitionsAtOnce;
        }

        void adaptTo(long turnMillis) {
            if (turnMillis > LONG_TURN_MILLIS) {
                partitionsAtOnce = Math.max(1, partitionsAtOnce / 2);
            } else if (turnMillis < LONG_TURN_MILLIS / 2) {
                partitionsAtOnce = Math.min(maxPartitionsAtOnce, partitionsAtOnce + 1);
            }
        }

        void add(Turn turn) {
            byArrival.add(turn);
            byRank.add(turn);
            bytes += turn.bytes;
            waitingBytes += turn.bytes;
        }

        void remove(Turn turn) {
            if (byArrival.remove(turn)) {
                byRank.remove(turn);
                bytes -= turn.bytes;
                waitingBytes -= turn.bytes;
            }
        }

        void moveOn() {
            while (hasRoom() && !byArrival.isEmpty()) {
                long now = fibers.now();
                while (!servedAt.isEmpty() && servedAt.element() <= now - RECENT_MILLIS) {
                    servedAt.remove();
                }
                Turn next = byArrival.size() <= servedAt.size() ? byArrival.getFirst() : byRank.first();
                servedAt.add(now);
                for (Turn ofSameRead : byArrival.stream()
                        .filter(turn -> turn.rank == next.rank)
                        .toList()) {
                    remove(ofSameRead);
                    ofSameRead.begin();
                }
            }
        }
    }
}
