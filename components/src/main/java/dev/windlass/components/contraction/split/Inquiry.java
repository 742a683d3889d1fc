package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Nodes;

/** Asks about nodes, each once, and keeps the answers. So the top of a giant hears from each partition once. A stage has at most one. */
final class Inquiry {
    /** Fields 1 to this are the asker's. */
    static final int LAST_FIELD = 6;

    /** A node's or an account's address, where to answer, and 1 for an account. */
    static final Channel QUESTIONS = Channel.byAddress("node-questions", 3);

    static final Channel ANSWERS = Channel.byAddress("node-answers", LAST_FIELD + 1);

    /** Field 1 of a row, until it has its answer. */
    private static final long OPEN = Long.MIN_VALUE;

    interface Answerer {
        /** Fills in one row for each node, which is {@link KeyedRows#ABSENT} for an account that is gone. */
        void answer(Superstep step, int[] nodes, Rows answers);
    }

    private final int partition;
    private final Answerer answerer;

    /** By a node's address, or by the complement of an account's. */
    private final KeyedRows known;

    Inquiry(LoopContext context, Answerer answerer) {
        this(context, context.keyedRows("inquiry", LAST_FIELD + 1), answerer);
    }

    /** Goes on from the answers of earlier stages. */
    Inquiry(LoopContext context, KeyedRows known, Answerer answerer) {
        this.partition = context.partition();
        this.answerer = answerer;
        this.known = known;
    }

    /** Comes first in each superstep after the entry. */
    void exchange(Superstep step) {
        for (Rows answers : step.inbox(ANSWERS)) {
            for (int row = 0; row < answers.size(); row++) {
                for (int field = 1; field <= LAST_FIELD; field++) {
                    known.set(Keys.addressIndex(answers.get(row, 0)), field, answers.get(row, field));
                }
            }
        }
        Rows questions = new Rows(QUESTIONS.width());
        step.inbox(QUESTIONS).forEach(batch -> questions.addRange(batch, 0, batch.size()));
        if (!questions.isEmpty()) {
            answer(step, questions);
        }
    }

    /** Returns the row that has, or will have, the answer for an account's node. */
    int aboutAccount(Superstep step, long account) {
        return ask(step, ~account, account);
    }

    int aboutNode(Superstep step, long node) {
        return ask(step, node, node);
    }

    /** All must have been answered. */
    void forget() {
        known.clear();
    }

    boolean isAnswered(int row) {
        return known.get(row, 1) != OPEN;
    }

    long get(int row, int field) {
        return known.get(row, field);
    }

    private int ask(Superstep step, long key, long address) {
        int next = known.size();
        int row = known.insert(key);
        if (row == next) {
            known.set(row, 1, OPEN);
            step.outbox(QUESTIONS).send(address, Keys.address(partition, row), key < 0 ? 1 : 0);
        }
        return row;
    }

    private void answer(Superstep step, Rows questions) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        int[] nodes = new int[questions.size()];
        Rows answers = new Rows(ANSWERS.width(), nodes.length);
        for (int row = 0; row < nodes.length; row++) {
            int index = Keys.addressIndex(questions.get(row, 0));
            nodes[row] = questions.get(row, 2) == 0 ? index : Nodes.of(accounts, index);
            answers.add(questions.get(row, 1));
        }
        answerer.answer(step, nodes, answers);
        Outbox askers = step.outbox(ANSWERS);
        for (int row = 0; row < nodes.length; row++) {
            askers.sendCopy(answers, row);
        }
    }
}
