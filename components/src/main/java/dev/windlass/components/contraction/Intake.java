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
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Turns one partition's links between ids into {@linkplain Edge edges} between handles, in three supersteps. */
final class Intake {
    /** An id, and where to answer. */
    static final Channel QUESTIONS = Channel.byKey("questions", 2);

    /** Where the answer goes, the account's address, and the handle of its parent, or of itself if it is a root. */
    static final Channel ANSWERS = Channel.byAddress("answers", 3);

    private final int partition;

    // Only prepare and entry use these two, and no restore comes between those.
    private final Endpoints endpoints;
    private DisjointSets joined = new DisjointSets();

    /** The links that no earlier ones here make redundant: their pair of endpoints, their time and their kind. */
    private final Rows links;

    Intake(LoopContext context) {
        partition = context.partition();
        endpoints = new Endpoints(partition, QUESTIONS.width());
        links = context.rows("links", 2);
    }

    void prepare(Rows batch) {
        endpoints.reserve(2 * batch.size());
        links.reserve(batch.size());
        for (int row = 0; row < batch.size(); row++) {
            addLink(batch, row);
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
        Outbox askers = step.outbox(ANSWERS);
        for (Rows questions : step.inbox(QUESTIONS)) {
            answer(questions, accounts, askers, listener);
        }
    }

    /** Adds an edge for each link whose accounts may be in different components. */
    void addEdges(Superstep step, Rows edges) {
        if (links.isEmpty()) {
            return;
        }
        List<Rows> batches = new ArrayList<>();
        step.inbox(ANSWERS).forEach(batches::add);
        int endpointCount = batches.stream().mapToInt(Rows::size).sum();
        long[] addresses = new long[endpointCount];
        long[] handles = new long[endpointCount];
        for (Rows answers : batches) {
            scatter(answers, addresses, handles);
        }
        edges.reserve(links.size());
        for (int link = 0; link < links.size(); link++) {
            addEdge(link, addresses, handles, edges);
        }
        links.clear();
    }

    private void addLink(Rows batch, int row) {
        int src = endpoints.add(batch, row, LinkEnd.SRC);
        int dst = endpoints.add(batch, row, LinkEnd.DST);
        if (joined.union(src, dst)) {
            links.add(Endpoints.pair(src, dst), LinkRows.time(batch, row));
            links.appendBytes(batch.bytes(), LinkRows.kindOffset(batch, row), LinkRows.kindLength(batch, row));
        }
    }

    private void answer(Rows questions, Table accounts, Outbox askers, LongConsumer listener) {
        int[] slots = accounts.insertKeysOf(questions);
        for (int row = 0; row < slots.length; row++) {
            long address = Keys.address(partition, slots[row]);
            long above = Handle.storedAbove(accounts, address);
            askers.send(questions.get(row, Endpoints.REPLY_TO), address, above);
            listener.accept(above);
        }
    }

    private static void scatter(Rows answers, long[] addresses, long[] handles) {
        for (int row = 0; row < answers.size(); row++) {
            int endpoint = Keys.addressIndex(answers.get(row, 0));
            addresses[endpoint] = answers.get(row, 1);
            handles[endpoint] = answers.get(row, 2);
        }
    }

    private void addEdge(int link, long[] addresses, long[] handles, Rows edges) {
        int src = Endpoints.first(links.get(link, 0));
        int dst = Endpoints.second(links.get(link, 0));
        if (!Handle.isSameAccount(handles[src], handles[dst])) {
            int edge = edges.add(handles[src], handles[dst], addresses[src] | Edge.SRC_BIT, addresses[dst]);
            edges.set(edge, Edge.TIME, links.get(link, 1));
            edges.appendBytes(links.bytes(), links.bytesOffset(link), links.bytesLength(link));
        }
    }
}
