package dev.windlass.components.contraction.removal;

import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Binding;

/**
 * Tells the {@link RemovalListener} of the links that one lane removes, and whether each had been {@linkplain Binding binding}. With
 * caps that depends on both accounts, so a link waits until the other account's owner has said since when that account is full. A
 * hub's owner gets one question from each partition in a superstep, however many links are removed. An instance is valid for one
 * superstep.
 */
final class CutLinks {
    // The fields of a link that waits for the answer of its other account's owner.
    private static final int OWN = 0;
    private static final int OTHER = 1;
    private static final int FENCE = 2;
    private static final int FIRST_TIME = 3;
    private static final int ASKED_AT = 4;

    private static final int SUPERSTEPS_TO_ANSWER = 2;

    /** Stands in a question in place of the address to answer to, if no answer is needed. */
    private static final long NOBODY = -1;

    private final Superstep step;
    private final int partition;
    private final Lane lane;
    private final RemovalListener listener;
    private final Binding binding;
    private final Rows waiting;

    /**
     * Each account whose owner has been asked in this superstep, with the fence and the address of the last such question, so that
     * it is not repeated.
     */
    private final KeyedRows asked = new KeyedRows(3);

    /**
     * Each account of this partition that has been reported to the listener in this superstep, with the fence of the last report, so
     * that it is not repeated.
     */
    private final KeyedRows touched = new KeyedRows(2);

    private boolean hasSent;

    CutLinks(Superstep step, LoopContext context, Lane lane, RemovalListener listener) {
        this.step = step;
        this.lane = lane;
        this.listener = listener;
        partition = context.partition();
        binding = Binding.of(step);
        waiting = context.rows(lane.nameOf("cut-links"), ASKED_AT + 1);
    }

    static void declareIn(Dataflow flow, Lane lane) {
        flow.declare(questionsOf(lane), answersOf(lane));
    }

    /**
     * Returns the channel that asks since when an account is full. A row has the account, which loses a link, the retraction's
     * fence, and the address to answer to.
     */
    private static Channel questionsOf(Lane lane) {
        return Channel.byAddress(lane.nameOf("cut-link-questions"), 3);
    }

    /** Returns the channel of the answers. A row has the address that asked, the account, and the time from which the account is full. */
    private static Channel answersOf(Lane lane) {
        return Channel.byAddress(lane.nameOf("cut-link-answers"), 3);
    }

    /**
     * Reports a removed link of an account of this partition, now or once the other account's owner has answered. {@code firstTime}
     * is no later than the link's first removed sighting.
     */
    void add(long own, long other, byte[] kind, long firstTime, long fence) {
        if (!binding.mayBind(kind, 0, kind.length) || !binding.admits(Keys.addressIndex(own), firstTime)) {
            touch(own, fence);
            ask(other, fence, NOBODY);
        } else if (binding.hasCaps()) {
            waiting.add(own, other, fence, firstTime, step.number());
            ask(other, fence, Keys.address(partition, 0));
        } else {
            listener.removed(step, lane, fence, own, other);
        }
    }

    /**
     * Answers other partitions' questions, and reports the links whose answers have arrived. Call it before {@link #add} in each
     * superstep.
     */
    void receive() {
        for (Rows questions : step.inbox(questionsOf(lane))) {
            for (int row = 0; row < questions.size(); row++) {
                long own = questions.get(row, 0);
                touch(own, questions.get(row, 1));
                if (questions.get(row, 2) != NOBODY) {
                    step.outbox(answersOf(lane))
                            .send(questions.get(row, 2), own, binding.fullSince(Keys.addressIndex(own)));
                    hasSent = true;
                }
            }
        }
        KeyedRows fullSince = new KeyedRows(2);
        for (Rows answers : step.inbox(answersOf(lane))) {
            for (int row = 0; row < answers.size(); row++) {
                fullSince.set(fullSince.insert(answers.get(row, 1)), 1, answers.get(row, 2));
            }
        }
        decide(fullSince);
    }

    boolean hasSent() {
        return hasSent;
    }

    private void decide(KeyedRows fullSince) {
        int row = 0;
        for (; row < waiting.size() && waiting.get(row, ASKED_AT) + SUPERSTEPS_TO_ANSWER <= step.number(); row++) {
            long other = waiting.get(row, OTHER);
            if (Binding.admitsBy(fullSince.get(fullSince.find(other), 1), waiting.get(row, FIRST_TIME))) {
                listener.removed(step, lane, waiting.get(row, FENCE), waiting.get(row, OWN), other);
            } else {
                touch(waiting.get(row, OWN), waiting.get(row, FENCE));
            }
        }
        if (row > 0) {
            Rows later = new Rows(waiting.width());
            later.addRange(waiting, row, waiting.size());
            waiting.takeOver(later);
        }
    }

    private void ask(long other, long fence, long asker) {
        int row = asked.insert(other);
        if (asked.get(row, 1) != fence || (asked.get(row, 2) == NOBODY && asker != NOBODY)) {
            asked.set(row, 1, fence);
            asked.set(row, 2, asker);
            step.outbox(questionsOf(lane)).send(other, fence, asker);
            hasSent = true;
        }
    }

    private void touch(long own, long fence) {
        int row = touched.insert(own);
        if (touched.get(row, 1) != fence) {
            touched.set(row, 1, fence);
            listener.mayBeUnlinked(step, lane, fence, own);
        }
    }
}
