package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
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
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns one partition's links between ids into {@linkplain Edge edges} between handles, in three supersteps. */
final class Intake {
    /** An id, and where to answer. */
    static final Channel QUESTIONS = Channel.byKey("questions", 2);

    /**
     * Where the answer goes, the account, and the handle of its parent, or of itself if it is a root. The account is an address, but if
     * an earlier pass over this window attached it, then it is a handle.
     */
    static final Channel ANSWERS = Channel.byAddress("answers", 3);

    private static final int ENDS = 0;
    private static final int TIME = 1;
    private static final int TIE_BREAKER = 2;

    private final LoopContext context;

    // Only prepare and entry use these two, and no restore comes between those.
    private final Endpoints endpoints;
    private long latestTime = Long.MIN_VALUE;

    /** The fields above, and the kind. */
    private final Rows links;

    Intake(LoopContext context) {
        this.context = context;
        endpoints = new Endpoints(context.partition(), QUESTIONS.width());
        links = context.rows("links", TIE_BREAKER + 1);
    }

    void prepare(Rows batch) {
        endpoints.reserve(2 * batch.size());
        links.reserve(batch.size());
        for (int row = 0; row < batch.size(); row++) {
            int src = endpoints.add(batch, row, LinkEnd.SRC);
            int dst = endpoints.add(batch, row, LinkEnd.DST);
            if (src != dst) {
                latestTime = Math.max(latestTime, LinkRows.time(batch, row));
                links.add(Endpoints.pair(src, dst), LinkRows.time(batch, row), LinkRows.tieBreaker(batch, row));
                links.appendBytes(batch.bytes(), LinkRows.kindOffset(batch, row), LinkRows.kindLength(batch, row));
            }
        }
    }

    /** Returns how many links wait for answers. */
    int waiting() {
        return links.size();
    }

    void ask(Superstep step) {
        endpoints.ask(step.outbox(QUESTIONS));
        step.contribute(Horizon.LATEST_TIME, latestTime);
    }

    /** Answers the questions. For a pass that goes to the solver whole, it also lists the handles at which edges will start. */
    void answer(Superstep step, @Nullable Rows smallPassEnds) {
        Table accounts = step.table(Forest.ACCOUNTS);
        int firstHook = Joins.firstOfWindow(step);
        Outbox askers = step.outbox(ANSWERS);
        for (Rows questions : step.inbox(QUESTIONS)) {
            answer(questions, accounts, firstHook, askers, smallPassEnds);
        }
    }

    /** Adds an edge for each link whose accounts may have been apart until its time. */
    void addEdges(Superstep step, Rows edges) {
        if (links.isEmpty()) {
            return;
        }
        Answers answers = Answers.in(step);
        long horizon = Horizon.of(step);
        edges.reserve(links.size());
        for (int link = 0; link < links.size(); link++) {
            addEdge(link, answers, links.get(link, TIME) > horizon, edges);
        }
        links.clear();
    }

    private void answer(Rows questions, Table accounts, int firstHook, Outbox askers, @Nullable Rows smallPassEnds) {
        int[] slots = accounts.insertKeysOf(questions);
        for (int row = 0; row < slots.length; row++) {
            long account = Keys.address(context.partition(), slots[row]);
            long above = Handle.storedAbove(accounts, account);
            if (!Handle.isSameAccount(above, account) && Forest.hook(accounts, slots[row]) >= firstHook) {
                account = Handle.ofAttached(accounts, account);
                // A small pass's traces start before any link's time is known here, and so take no short cut.
                above = smallPassEnds == null ? above : account;
            }
            askers.send(questions.get(row, Endpoints.REPLY_TO), account, above);
            if (smallPassEnds != null) {
                smallPassEnds.add(above);
            }
        }
    }

    private void addEdge(int link, Answers answers, boolean isPastHorizon, Rows edges) {
        int src = Endpoints.first(links.get(link, ENDS));
        int dst = Endpoints.second(links.get(link, ENDS));
        long near = answers.end(src, isPastHorizon);
        long far = answers.end(dst, isPastHorizon);
        if (!Handle.isSameAccount(near, far)) {
            int edge = edges.add(near, far, answers.address(src) | Edge.SRC_BIT, answers.address(dst));
            edges.set(edge, Edge.TIME, links.get(link, TIME));
            edges.set(edge, Edge.TIE_BREAKER, links.get(link, TIE_BREAKER));
            edges.appendBytes(links.bytes(), links.bytesOffset(link), links.bytesLength(link));
        }
    }

    /** What the owners have said, by the number of the endpoint. */
    private static final class Answers {
        private final long[] accounts;
        private final long[] aboves;

        private Answers(int endpoints) {
            accounts = new long[endpoints];
            aboves = new long[endpoints];
        }

        static Answers in(Superstep step) {
            List<Rows> batches = new ArrayList<>();
            step.inbox(ANSWERS).forEach(batches::add);
            Answers answers = new Answers(batches.stream().mapToInt(Rows::size).sum());
            batches.forEach(answers::scatter);
            return answers;
        }

        long address(int endpoint) {
            return Handle.address(accounts[endpoint]);
        }

        /** Returns the highest handle that is known to be joined to an account by links before a given one. */
        long end(int endpoint, boolean isPastHorizon) {
            boolean isAttachedInWindow = accounts[endpoint] != address(endpoint);
            return isAttachedInWindow && !isPastHorizon ? accounts[endpoint] : aboves[endpoint];
        }

        private void scatter(Rows batch) {
            for (int row = 0; row < batch.size(); row++) {
                int endpoint = Keys.addressIndex(batch.get(row, 0));
                accounts[endpoint] = batch.get(row, 1);
                aboves[endpoint] = batch.get(row, 2);
            }
        }
    }
}
