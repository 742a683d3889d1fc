package dev.windlass.service.endpoints;

import dev.windlass.api.Aggregate;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.near.NeighbourQuery;
import dev.windlass.engine.Requester;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets the small searches that a node is serving at the same time advance together, and share their messages to the partitions,
 * since a message costs more than one search's few rows in it. The searches of one window are a <em>party</em>. Its next round is
 * sent once every member has added its request. The first member sends it, and hands out the answers. So a lone search never waits,
 * and the busier the node is, the more each round carries.
 */
final class SharedRounds {
    /** How long a round waits for the other searches' requests. A search that takes longer may be waiting for a node that has stopped. */
    static final Duration USUAL_WAIT = Duration.ofMillis(50);

    /** A request with more rows is sent by itself. It is worth its own messages, and would hold the other searches up. */
    private static final int MAX_REQUEST_ROWS = 256;

    private final Duration maxWait;
    private final Map<Long, Party> parties = new HashMap<>();

    private static final class Party {
        int members;
        Round next = new Round();

        /** Lets the next round be sent if every member has added its request. */
        void checkAttendance() {
            if (!next.requests.isEmpty() && next.requests.size() >= members) {
                next.isFull.complete(true);
            }
        }
    }

    private static final class Round {
        final List<Rows> requests = new ArrayList<>();
        final CompletableFuture<Boolean> isFull = new CompletableFuture<>();

        /** The answers to each of the round's requests, or an empty list if the round has failed. */
        final CompletableFuture<List<List<Rows>>> answers = new CompletableFuture<>();
    }

    /** A round waits for a party's other members for at most {@code maxWait}. */
    SharedRounds(Duration maxWait) {
        this.maxWait = maxWait;
    }

    /**
     * Runs a search on the calling thread, and shares its rounds with others. The search must send no query but the
     * {@link NeighbourQuery}.
     */
    <T> T run(PublishedWindow window, Function<PublishedWindow, T> search) {
        Member member = new Member(window);
        try {
            return search.apply(member);
        } finally {
            member.leave();
        }
    }

    /** The window as one search sees it. It joins the party with its first request. */
    private final class Member implements PublishedWindow {
        private final PublishedWindow own;
        private @Nullable Party party;
        private boolean hasLeft;

        Member(PublishedWindow own) {
            this.own = own;
        }

        @Override
        public List<Rows> ask(Query query, Rows request) {
            if (hasLeft || request.size() > MAX_REQUEST_ROWS) {
                leave();
                return own.ask(query, request);
            }
            Requester.requireCurrentWaiting();
            Party joined;
            Round round;
            int place;
            synchronized (SharedRounds.this) {
                if (party == null) {
                    party = parties.computeIfAbsent(own.window(), _ -> new Party());
                    party.members++;
                }
                joined = party;
                round = joined.next;
                place = round.requests.size();
                round.requests.add(request);
                joined.checkAttendance();
            }
            if (place == 0) {
                return send(round, joined, query);
            }
            List<List<Rows>> answers = round.answers.join();
            // If the shared round has failed, ask again alone. The cause may have concerned only the search that sent
            // it, such as its client leaving.
            return answers.isEmpty() ? own.ask(query, request) : answers.get(place);
        }

        private List<Rows> send(Round round, Party joined, Query query) {
            List<List<Rows>> answers = List.of();
            try {
                awaitOthers(round);
                synchronized (SharedRounds.this) {
                    joined.next = new Round();
                }
                answers = NeighbourQuery.askTogether(round.requests, all -> own.ask(query, all));
                return answers.getFirst();
            } finally {
                round.answers.complete(answers);
            }
        }

        private void awaitOthers(Round round) {
            try {
                var _ = round.isFull.get(maxWait.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException | ExecutionException _) {
                // Send the round without the missing searches. They will join a later one.
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }

        void leave() {
            hasLeft = true;
            if (party != null) {
                synchronized (SharedRounds.this) {
                    if (--party.members == 0) {
                        parties.remove(own.window());
                    }
                    party.checkAttendance();
                }
                party = null;
            }
        }

        @Override
        public List<Rows> askAll(Query query, Rows request) {
            return own.askAll(query, request);
        }

        @Override
        public long window() {
            return own.window();
        }

        @Override
        public int partitions() {
            return own.partitions();
        }

        @Override
        public long total(Aggregate total) {
            return own.total(total);
        }

        @Override
        public void hold(long bytes) {
            own.hold(bytes);
        }

        @Override
        public long spareBytes() {
            return own.spareBytes();
        }

        @Override
        public void release(long bytes) {
            own.release(bytes);
        }
    }
}
