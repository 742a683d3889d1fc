package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.common.Endpoints;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import org.jspecify.annotations.Nullable;

/** The links that wait at their partition while it asks about one of their ends, or both. It asks about each account once. */
final class WaitingLinks {
    /** An id, and where to answer. */
    static final Channel QUESTIONS = Channel.byKey("questions", 2);

    /** Where the answer goes, and the fields below. */
    static final Channel ANSWERS = Channel.byAddress("answers", 5);

    private static final int ADDRESS = 1;

    // Where the account's links start, if they are past its horizon and if they are not.
    private static final int LATE_END = 2;
    private static final int EARLY_END = 3;
    private static final int HORIZON = 4;

    // A waiting link has these two after its own fields.
    private static final int SRC_QUESTION = LinkRows.WIDTH;
    private static final int DST_QUESTION = LinkRows.WIDTH + 1;
    private static final int NOT_ASKED = -1;

    private final int partition;

    /** Only the entry uses it. */
    private final Endpoints endpoints;

    private final Rows links;

    WaitingLinks(LoopContext context) {
        partition = context.partition();
        endpoints = new Endpoints(partition, QUESTIONS.width());
        links = context.rows("waiting-links", DST_QUESTION + 1);
    }

    void add(Rows batch, int row, boolean askSrc, boolean askDst) {
        int link = links.addCopy(batch, row);
        links.set(link, SRC_QUESTION, askSrc ? endpoints.add(batch, row, LinkEnd.SRC) : NOT_ASKED);
        links.set(link, DST_QUESTION, askDst ? endpoints.add(batch, row, LinkEnd.DST) : NOT_ASKED);
    }

    int size() {
        return links.size();
    }

    void ask(Superstep step) {
        endpoints.ask(step.outbox(QUESTIONS));
    }

    /** Answers the questions. For a pass that goes to the solver whole, it also lists the handles at which edges will start. */
    void answer(Superstep step, @Nullable Rows smallPassEnds) {
        OwnAccounts accounts = new OwnAccounts(step, partition);
        for (Rows questions : step.inbox(QUESTIONS)) {
            answer(questions, accounts, step.outbox(ANSWERS), smallPassEnds);
        }
    }

    /** Adds an edge for each link whose two ends are now known and may have been apart. Sends on the others, and returns how many. */
    int release(Superstep step, Rows edges, Sightings sightings) {
        if (links.isEmpty()) {
            return 0;
        }
        Rows answers = inOrderOfQuestions(step);
        HalfLinks onward = new HalfLinks(step);
        int sent = 0;
        for (int link = 0; link < links.size(); link++) {
            if (links.get(link, SRC_QUESTION) == NOT_ASKED || links.get(link, DST_QUESTION) == NOT_ASKED) {
                sendOn(link, answers, onward);
                sent++;
            } else {
                addEdge(link, answers, edges, sightings);
            }
        }
        links.clear();
        return sent;
    }

    private static void answer(Rows questions, OwnAccounts accounts, Outbox askers, @Nullable Rows smallPassEnds) {
        int[] slots = accounts.slotsOf(questions);
        Rows answer = new Rows(ANSWERS.width());
        for (int row = 0; row < slots.length; row++) {
            long horizon = accounts.horizon(slots[row]);
            long lateEnd = accounts.end(slots[row], Long.MAX_VALUE);
            long earlyEnd = horizon == Long.MIN_VALUE ? lateEnd : accounts.end(slots[row], horizon);
            answer.truncate(0);
            answer.add(questions.get(row, Endpoints.REPLY_TO), accounts.address(slots[row]), lateEnd, earlyEnd);
            // A small pass's traces start before any link's time is known here, and so take no short cut.
            answer.set(0, HORIZON, smallPassEnds == null ? horizon : Long.MAX_VALUE);
            askers.sendCopy(answer, 0);
            if (smallPassEnds != null) {
                smallPassEnds.add(earlyEnd);
            }
        }
    }

    private static Rows inOrderOfQuestions(Superstep step) {
        Rows ordered = new Rows(ANSWERS.width());
        for (Rows answers : step.inbox(ANSWERS)) {
            for (int row = 0; row < answers.size(); row++) {
                int question = Keys.addressIndex(answers.get(row, 0));
                while (ordered.size() <= question) {
                    ordered.add();
                }
                for (int field = ADDRESS; field <= HORIZON; field++) {
                    ordered.set(question, field, answers.get(row, field));
                }
            }
        }
        return ordered;
    }

    private long end(int link, Rows answers, int question) {
        return answers.get(
                question, LinkRows.time(links, link) > answers.get(question, HORIZON) ? LATE_END : EARLY_END);
    }

    private void sendOn(int link, Rows answers, HalfLinks onward) {
        boolean knowsSrc = links.get(link, SRC_QUESTION) != NOT_ASKED;
        int known = (int) links.get(link, knowsSrc ? SRC_QUESTION : DST_QUESTION);
        onward.send(
                (knowsSrc ? LinkEnd.DST : LinkEnd.SRC).key(links, link),
                end(link, answers, known),
                answers.get(known, ADDRESS) | (knowsSrc ? Edge.SRC_BIT : 0),
                LinkRows.time(links, link),
                LinkRows.tieBreaker(links, link),
                links,
                link);
    }

    private void addEdge(int link, Rows answers, Rows edges, Sightings sightings) {
        int src = (int) links.get(link, SRC_QUESTION);
        int dst = (int) links.get(link, DST_QUESTION);
        sightings.add(answers.get(src, ADDRESS), answers.get(dst, ADDRESS), LinkRows.time(links, link), links, link);
        long near = end(link, answers, src);
        long far = end(link, answers, dst);
        if (!Handle.isSameAccount(near, far)) {
            int edge = edges.add(near, far, answers.get(src, ADDRESS) | Edge.SRC_BIT, answers.get(dst, ADDRESS));
            edges.set(edge, Edge.TIME, LinkRows.time(links, link));
            edges.set(edge, Edge.TIE_BREAKER, LinkRows.tieBreaker(links, link));
            edges.appendBytes(links.bytes(), LinkRows.kindOffset(links, link), LinkRows.kindLength(links, link));
        }
    }
}
