package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Forest;

/**
 * Proposes each of a partition's edges to its lower end. An account that is the lower end of many is <em>crowded</em>:
 * it gets only the best of them, and a question. The others are held until it has said what is above it.
 */
final class EdgeRouter {
    /** A crowded account's address, and the partition that asks. */
    static final Channel QUESTIONS = Channel.byAddress("crowd-questions", 2);

    /** The partition that asked, the account's address, and the handle {@linkplain Hooks#above above} it. */
    static final Channel ANSWERS = Channel.byAddress("crowd-answers", 3);

    private static final int COUNT = 1;
    private static final int BEST_ROW = 2;

    private final long replyTo;
    private final int maxProposals;
    private final Rows held;

    EdgeRouter(LoopContext context, int maxProposals) {
        this.maxProposals = maxProposals;
        replyTo = Keys.address(context.partition(), 0);
        held = context.rows("held", Edge.WIDTH);
    }

    /** Answers other partitions' routers. The proposals that came with the questions must have been accepted. */
    static void answer(Superstep step, Hooks hooks) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        for (Rows questions : step.inbox(QUESTIONS)) {
            Outbox askers = step.outbox(ANSWERS);
            for (int row = 0; row < questions.size(); row++) {
                long address = questions.get(row, 0);
                askers.send(questions.get(row, 1), address, hooks.above(accounts, address));
            }
        }
    }

    /** Adds the held edges whose crowded end has answered. */
    void release(Superstep step, Rows edges) {
        KeyedRows aboves = new KeyedRows(2);
        for (Rows answers : step.inbox(ANSWERS)) {
            for (int row = 0; row < answers.size(); row++) {
                aboves.set(aboves.insert(answers.get(row, 1)), 1, answers.get(row, 2));
            }
        }
        if (aboves.size() == 0) {
            return;
        }
        Rows waiting = new Rows(Edge.WIDTH);
        releaseAll(waiting);
        for (int row = 0; row < waiting.size(); row++) {
            int answer = aboves.find(Handle.address(waiting.get(row, Edge.NEAR)));
            if (answer == KeyedRows.ABSENT) {
                held.addCopy(waiting, row);
            } else {
                Hooks.passOn(aboves.get(answer, 1), waiting, row, edges);
            }
        }
    }

    void releaseAll(Rows edges) {
        edges.addRange(held, 0, held.size());
        held.clear();
    }

    /** Proposes or holds each edge that is needed, and returns how many are now proposed or held. */
    int propose(Superstep step, Rows edges) {
        KeyedRows lowerEnds = new KeyedRows(3);
        int[] lowerEndOf = turnUpwards(edges, step.memo(KnownRanks.class, KnownRanks::new), lowerEnds);
        Outbox proposals = step.outbox(Hooks.PROPOSALS);
        Outbox questions = step.outbox(QUESTIONS);
        int proposed = 0;
        for (int row = 0; row < lowerEndOf.length; row++) {
            int best = (int) lowerEnds.get(lowerEndOf[row], BEST_ROW);
            boolean crowded = lowerEnds.get(lowerEndOf[row], COUNT) > maxProposals;
            if (row != best && Handle.isSameAccount(edges.get(row, Edge.FAR), edges.get(best, Edge.FAR))) {
                continue;
            }
            if (row != best && crowded) {
                held.addCopy(edges, row);
                continue;
            }
            long address = Handle.address(edges.get(row, Edge.NEAR));
            edges.set(row, Edge.NEAR, address);
            proposals.sendCopy(edges, row);
            proposed++;
            if (crowded) {
                questions.send(address, replyTo);
            }
        }
        return proposed + held.size();
    }

    /** Makes each edge's lower end its near one, and returns that end's number among all lower ends. */
    private static int[] turnUpwards(Rows edges, KnownRanks ranks, KeyedRows lowerEnds) {
        lowerEnds.reserve(edges.size());
        int[] lowerEndOf = new int[edges.size()];
        for (int row = 0; row < lowerEndOf.length; row++) {
            long near = ranks.raise(edges.get(row, Edge.NEAR));
            long far = ranks.raise(edges.get(row, Edge.FAR));
            long higher = Math.max(near, far);
            if (near > far) {
                Edge.turnLink(edges, row);
            }
            edges.set(row, Edge.NEAR, Math.min(near, far));
            edges.set(row, Edge.FAR, higher);
            int end = lowerEnds.insert(Handle.address(Math.min(near, far)));
            long count = lowerEnds.get(end, COUNT);
            lowerEnds.set(end, COUNT, count + 1);
            if (count == 0 || higher > edges.get((int) lowerEnds.get(end, BEST_ROW), Edge.FAR)) {
                lowerEnds.set(end, BEST_ROW, row);
            }
            lowerEndOf[row] = end;
        }
        return lowerEndOf;
    }
}
