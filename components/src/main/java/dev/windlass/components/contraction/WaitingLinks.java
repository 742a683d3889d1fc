package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.common.Endpoints;
import dev.windlass.components.contraction.backlog.ByWindow;
import dev.windlass.components.contraction.caps.Standing;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The links that wait in the partition that read them, while it asks the owners of one or both of their accounts to
 * look those up. It asks about each account once.
 */
final class WaitingLinks {
    /**
     * Asks an account's owner to look it up. A row has the id, the address to answer to, and the first window in which the asker has
     * a link of it.
     */
    static final Channel QUESTIONS = Channel.byKey("questions", 3);

    /** Answers a question. A row has the address that asked, and the fields below. */
    static final Channel ANSWERS = Channel.byAddress("answers", 5);

    private static final int WINDOW = 2;

    /** The field of an answer with the account's address, including its {@link Standing} bits. */
    private static final int ADDRESS = 1;

    // The fields of an answer with the handle at which an edge of the account starts: for a link after the time in
    // HORIZON, and for an earlier link.
    private static final int LATE_END = 2;
    private static final int EARLY_END = 3;
    private static final int HORIZON = 4;

    /**
     * A value of {@link #HORIZON} that is before all links, so that all use {@link #LATE_END}. It also says that the
     * account's parent was too busy to be asked for the grandparent.
     */
    private static final long BELOW_BUSY_PARENT = Long.MIN_VALUE + 1;

    // A waiting link's row has these two fields after the link's own: the numbers of the questions about its two
    // accounts.
    private static final int SRC_QUESTION = LinkRows.WIDTH;
    private static final int DST_QUESTION = LinkRows.WIDTH + 1;
    private static final int NOT_ASKED = -1;

    private final LoopContext context;

    /** Numbers the distinct accounts that are asked about. Only the pass's first superstep uses it. */
    private final Endpoints endpoints;

    private final Rows links;
    private final Course course;
    private final Newcomers newcomers;
    private int asked;

    WaitingLinks(LoopContext context, Course course, Newcomers newcomers) {
        this.context = context;
        this.course = course;
        this.newcomers = newcomers;
        endpoints = new Endpoints(context.partition(), WINDOW);
        links = context.rows("waiting-links", DST_QUESTION + 1);
    }

    void add(Rows batch, int row, boolean askSrc, boolean askDst) {
        int link = links.addCopy(batch, row);
        links.set(link, SRC_QUESTION, askSrc ? endpoints.add(batch, row, LinkEnd.SRC) : NOT_ASKED);
        links.set(link, DST_QUESTION, askDst ? endpoints.add(batch, row, LinkEnd.DST) : NOT_ASKED);
    }

    /** Reserves room for {@code more} links that will be asked about at both their ends. */
    void reserve(int more) {
        links.reserve(more);
        endpoints.reserve(2 * more);
    }

    int size() {
        return links.size();
    }

    /** Sends the questions about a window's accounts, except those that were already asked about for an earlier window of this pass. */
    void ask(Superstep step, long window) {
        if (asked < endpoints.size()) {
            endpoints.ask(step.outbox(QUESTIONS), asked, window);
            asked = endpoints.size();
        }
    }

    /**
     * Answers other partitions' questions about this partition's accounts. If all edges are known to go to the solver,
     * it returns the handles at which they will start, so that tracing those can begin at once.
     */
    Rows answer(Superstep step, OwnAccounts accounts) {
        Answers answers = new Answers(step, accounts);
        if (step.aggregated(Course.LATER_ROWS) == 0) {
            step.inbox(QUESTIONS).forEach(answers::giveForOwnWindow);
        } else {
            new ByWindow(step.inbox(QUESTIONS), QUESTIONS.width(), WINDOW)
                    .forEachPartThrough(course.lastWindow(), answers::give);
        }
        return answers.ends;
    }

    /**
     * Adds an edge for each link whose two accounts are now known, if it may bind and may join two rings. Forwards the links that
     * still lack an account, and returns their number.
     *
     * @param climbs if {@code edges} are its edges, it is told which questions each edge came from
     */
    int release(Superstep step, Rows edges, @Nullable Climbs climbs, Screen screen, Sightings sightings) {
        if (links.isEmpty()) {
            return 0;
        }
        Rows answers = inOrderOfQuestions(step);
        int[] uses = usesOfQuestions();
        HalfLinks onward = new HalfLinks(step);
        int sent = 0;
        long window = context.window();
        for (int link = 0; link < links.size(); link++) {
            long next = course.windowOf(LinkRows.time(links, link));
            if (next != window) {
                if (next > course.lastWindow()) {
                    break;
                }
                sightings.flush();
                window = next;
            }
            if (links.get(link, SRC_QUESTION) == NOT_ASKED || links.get(link, DST_QUESTION) == NOT_ASKED) {
                sendOn(link, answers, onward);
                sent++;
                continue;
            }
            Rows out = addEdge(link, answers, uses, edges, screen, sightings);
            if (out != null && climbs != null) {
                int src = (int) links.get(link, SRC_QUESTION);
                int dst = (int) links.get(link, DST_QUESTION);
                Climbs gated = screen.holderOf(out);
                (gated == null ? climbs : gated)
                        .noteQuestions(
                                src,
                                dst,
                                gated == null
                                        && answers.get(src, HORIZON) == BELOW_BUSY_PARENT
                                        && answers.get(dst, HORIZON) == BELOW_BUSY_PARENT);
            }
        }
        links.clear();
        return sent;
    }

    private static Rows inOrderOfQuestions(Superstep step) {
        List<Rows> batches = new ArrayList<>();
        step.inbox(ANSWERS).forEach(batches::add);
        Rows ordered = new Rows(ANSWERS.width(), (int) PassInput.size(batches));
        for (Rows answers : batches) {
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

    /** Returns, for each question, how many waiting links have the account that it asks about. */
    private int[] usesOfQuestions() {
        int[] uses = new int[2 * links.size()];
        for (int link = 0; link < links.size(); link++) {
            for (int field = SRC_QUESTION; field <= DST_QUESTION; field++) {
                if (links.get(link, field) != NOT_ASKED) {
                    uses[(int) links.get(link, field)]++;
                }
            }
        }
        return uses;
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

    /** Adds a link's edge, unless the link joins nothing. Returns the rows to which it was added, or null. */
    private @Nullable Rows addEdge(int link, Rows answers, int[] uses, Rows edges, Screen screen, Sightings sightings) {
        int srcQuestion = (int) links.get(link, SRC_QUESTION);
        int dstQuestion = (int) links.get(link, DST_QUESTION);
        long src = answers.get(srcQuestion, ADDRESS);
        long dst = answers.get(dstQuestion, ADDRESS);
        long time = LinkRows.time(links, link);
        boolean mayRepeat = uses[srcQuestion] > 1 && uses[dstQuestion] > 1;
        sightings.add(Handle.address(src), Handle.address(dst), time, links, link, mayRepeat);
        long near = end(link, answers, srcQuestion);
        long far = end(link, answers, dstQuestion);
        Rows out = screen.sort(src, dst, time, links, link, edges);
        if (out == null || Handle.isSameAccount(near, far)) {
            return null;
        }
        int edge = out.add(near, far, src | Edge.SRC_BIT, dst);
        out.set(edge, Edge.TIME, time);
        out.set(edge, Edge.TIE_BREAKER, LinkRows.tieBreaker(links, link));
        out.appendBytes(links.bytes(), LinkRows.kindOffset(links, link), LinkRows.kindLength(links, link));
        return out;
    }

    /** Builds this partition's answers to one superstep's questions about its accounts. */
    private final class Answers {
        final Rows ends = new Rows(1);

        private final Course.Way way = course.way();
        private final OwnAccounts accounts;
        private final Outbox askers;
        private final Climbs.Asking parents;
        private final Lookahead ahead;

        Answers(Superstep step, OwnAccounts accounts) {
            this.accounts = accounts;
            askers = step.outbox(ANSWERS);
            ahead = Lookahead.of(step);
            long links = step.aggregated(ContractionLoop.OPEN_EDGES) + step.aggregated(Course.LATER_ROWS);
            parents = new Climbs.Asking(step, way == Course.Way.UNDECIDED ? links : 0, context.partitions());
        }

        void giveForOwnWindow(Rows questions) {
            int[] slots = accounts.slotsOf(questions);
            for (int row = 0; row < slots.length; row++) {
                send(questions, row, slots[row]);
            }
        }

        /** Answers some questions of one window. Windows must come in order. */
        void give(Rows questions, long window) {
            if (window == context.window()) {
                giveForOwnWindow(questions);
                return;
            }
            for (int row = 0; row < questions.size(); row++) {
                if (row % Lookahead.ROWS == 0) {
                    ahead.load(accounts.table(), questions, row);
                }
                int slot = accounts.find(questions, row);
                if (Nodes.of(accounts.table(), slot) != KeyedRows.ABSENT) {
                    send(questions, row, slot);
                    continue;
                }
                if (slot == KeyedRows.ABSENT && newcomers.find(questions, row) == KeyedRows.ABSENT) {
                    slot = accounts.findOrReuse(questions, row);
                }
                boolean hasSlot = slot != KeyedRows.ABSENT;
                int node = newcomers.expect(accounts.table(), questions, row, hasSlot, window);
                long end = Handle.ofRoot(accounts.address(node), Forest.ALONE);
                long account = accounts.account(hasSlot ? slot : node, questions, row);
                send(questions.get(row, Endpoints.REPLY_TO), account, end, end, Long.MIN_VALUE);
            }
        }

        private void send(Rows questions, int row, int slot) {
            long replyTo = questions.get(row, Endpoints.REPLY_TO);
            long horizon = accounts.horizon(slot);
            long lateEnd = accounts.end(slot, Long.MAX_VALUE);
            long earlyEnd = horizon == Long.MIN_VALUE ? lateEnd : accounts.end(slot, horizon);
            boolean climbs = way == Course.Way.UNDECIDED
                    && horizon == Long.MIN_VALUE
                    && !Handle.isSameAccount(lateEnd, accounts.address(slot));
            boolean isBusy = climbs && !parents.ask(Handle.address(lateEnd), replyTo);
            send(
                    replyTo,
                    accounts.account(slot, questions, row),
                    lateEnd,
                    earlyEnd,
                    isBusy ? BELOW_BUSY_PARENT : horizon);
        }

        private void send(long replyTo, long address, long lateEnd, long earlyEnd, long horizon) {
            // A pass that goes to the solver whole starts tracing here, before the links' times are known. So answer
            // with the latest horizon, which makes every edge start at earlyEnd.
            askers.send(replyTo, address, lateEnd, earlyEnd, way == Course.Way.WHOLE ? Long.MAX_VALUE : horizon);
            if (way == Course.Way.WHOLE) {
                ends.add(earlyEnd);
            }
        }
    }
}
