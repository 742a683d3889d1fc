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
import dev.windlass.components.contraction.store.MergeLog;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Turns one partition's links between ids into {@linkplain Edge edges} between handles, and into rivals for the {@link
 * Corrector}, in three supersteps.
 */
final class Intake {
    /** An id, and where to answer. */
    static final Channel QUESTIONS = Channel.byKey("questions", 2);

    /** Where the answer goes, the account's address, and the handle of its parent, or of itself if it is a root. */
    static final Channel ANSWERS = Channel.byAddress("answers", 3);

    /** Marks an answer's address if the account may have got its parent in this window. */
    private static final long NEWLY_ATTACHED = Long.MIN_VALUE;

    private static final int ENDS = 0;
    private static final int TIME = 1;

    private final LoopContext context;

    // Only prepare and entry use these two, and no restore comes between those.
    private final Endpoints endpoints;
    private DisjointSets joined = new DisjointSets();

    /** The links that no others here had made redundant: their pair of endpoints, their time and their kind. */
    private final Rows links;

    /** Redundant links in the same form. They join nothing, but one may be the earliest of its pair. */
    private final Rows spares;

    /** For each pair of endpoints, the lower one first, the row of its earliest spare plus one. */
    private final KeyedRows earliestSpares;

    Intake(LoopContext context) {
        this.context = context;
        endpoints = new Endpoints(context.partition(), QUESTIONS.width());
        links = context.rows("links", 2);
        spares = context.rows("spares", 2);
        earliestSpares = context.keyedRows("earliest-spares", 2);
    }

    void prepare(Rows batch) {
        endpoints.reserve(2 * batch.size());
        links.reserve(batch.size());
        for (int row = 0; row < batch.size(); row++) {
            int src = endpoints.add(batch, row, LinkEnd.SRC);
            int dst = endpoints.add(batch, row, LinkEnd.DST);
            if (joined.union(src, dst)) {
                add(links, src, dst, batch, row);
            } else if (src != dst) {
                addSpare(src, dst, batch, row);
            }
        }
    }

    /** Returns how many links wait for answers. */
    int waiting() {
        return links.size();
    }

    void ask(Superstep step) {
        endpoints.ask(step.outbox(QUESTIONS));
        joined = new DisjointSets();
    }

    /** Answers the questions, and shows each answer's handle to a listener. */
    void answer(Superstep step, LongConsumer listener) {
        Table accounts = step.table(Forest.ACCOUNTS);
        int firstMerge = step.archiveBefore(MergeLog.MERGES).size();
        Outbox askers = step.outbox(ANSWERS);
        for (Rows questions : step.inbox(QUESTIONS)) {
            answer(questions, accounts, firstMerge, askers, listener);
        }
    }

    /** Adds an edge for each link whose accounts may be in different components, and sends the rivals. */
    void addEdges(Superstep step, Rows edges) {
        if (links.isEmpty()) {
            return;
        }
        Answers answers = Answers.in(step);
        Outbox rivals = step.outbox(Corrector.RIVALS);
        edges.reserve(links.size());
        for (int link = 0; link < links.size(); link++) {
            addEdge(link, answers, edges);
            sendRival(links, link, answers, rivals);
        }
        for (int pair = 0; pair < earliestSpares.size(); pair++) {
            sendRival(spares, (int) earliestSpares.get(pair, 1) - 1, answers, rivals);
        }
        links.clear();
        spares.clear();
        earliestSpares.clear();
    }

    private void addSpare(int src, int dst, Rows batch, int row) {
        int pair = earliestSpares.insert(Endpoints.pair(Math.min(src, dst), Math.max(src, dst)));
        int earliest = (int) earliestSpares.get(pair, 1) - 1;
        if (earliest < 0 || LinkRows.time(batch, row) < spares.get(earliest, TIME)) {
            add(spares, src, dst, batch, row);
            earliestSpares.set(pair, 1, spares.size());
        }
    }

    private static void add(Rows out, int src, int dst, Rows batch, int row) {
        out.add(Endpoints.pair(src, dst), LinkRows.time(batch, row));
        out.appendBytes(batch.bytes(), LinkRows.kindOffset(batch, row), LinkRows.kindLength(batch, row));
    }

    private void answer(Rows questions, Table accounts, int firstMerge, Outbox askers, LongConsumer listener) {
        int[] slots = accounts.insertKeysOf(questions);
        for (int row = 0; row < slots.length; row++) {
            long address = Keys.address(context.partition(), slots[row]);
            long above = Handle.storedAbove(accounts, address);
            boolean isNewlyAttached =
                    !Handle.isSameAccount(above, address) && Forest.merge(accounts, slots[row]) >= firstMerge;
            askers.send(
                    questions.get(row, Endpoints.REPLY_TO), address | (isNewlyAttached ? NEWLY_ATTACHED : 0), above);
            listener.accept(above);
        }
    }

    private void addEdge(int link, Answers answers, Rows edges) {
        int src = Endpoints.first(links.get(link, ENDS));
        int dst = Endpoints.second(links.get(link, ENDS));
        if (!answers.haveOneParent(src, dst)) {
            int edge = edges.add(
                    answers.handles[src],
                    answers.handles[dst],
                    answers.address(src) | Edge.SRC_BIT,
                    answers.address(dst));
            edges.set(edge, Edge.TIME, links.get(link, TIME));
            edges.appendBytes(links.bytes(), links.bytesOffset(link), links.bytesLength(link));
        }
    }

    /** A pair that was in one ring before this window has no hook in it. */
    private static void sendRival(Rows rows, int row, Answers answers, Outbox rivals) {
        int src = Endpoints.first(rows.get(row, ENDS));
        int dst = Endpoints.second(rows.get(row, ENDS));
        if (!answers.hadOneParentBeforeWindow(src, dst)) {
            Corrector.sendRival(rivals, answers.address(src), answers.address(dst), rows.get(row, TIME));
            rivals.appendBytes(rows.bytes(), rows.bytesOffset(row), rows.bytesLength(row));
        }
    }

    /** What the owners have said, by the number of the endpoint. */
    private static final class Answers {
        final long[] handles;
        private final long[] accounts;

        private Answers(int endpoints) {
            handles = new long[endpoints];
            accounts = new long[endpoints];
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

        boolean haveOneParent(int src, int dst) {
            return Handle.isSameAccount(handles[src], handles[dst]);
        }

        boolean hadOneParentBeforeWindow(int src, int dst) {
            return haveOneParent(src, dst) && ((accounts[src] | accounts[dst]) & NEWLY_ATTACHED) == 0;
        }

        private void scatter(Rows batch) {
            for (int row = 0; row < batch.size(); row++) {
                int endpoint = Keys.addressIndex(batch.get(row, 0));
                accounts[endpoint] = batch.get(row, 1);
                handles[endpoint] = batch.get(row, 2);
            }
        }
    }
}
