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

/**
 * Asks other partitions about nodes of the forest, and caches the answers. Each node is asked about once, so the root
 * of a huge ring gets only one question from each partition. A stage may use only one instance.
 */
final class Inquiry {
    /** An answer has fields 1 to this. What they mean is up to the {@link Answerer}. */
    static final int LAST_FIELD = 6;

    /**
     * Asks an owner about a node or an account. A row has its address, the address to answer to, and 1 if it is an
     * account.
     */
    static final Channel QUESTIONS = Channel.byAddress("node-questions", 3);

    static final Channel ANSWERS = Channel.byAddress("node-answers", LAST_FIELD + 1);

    /** The value of a cached row's field 1 while its question is unanswered. */
    private static final long OPEN = Long.MIN_VALUE;

    interface Answerer {
        /**
         * Fills in one row of {@code answers} for each of {@code nodes}. A node is {@link KeyedRows#ABSENT} if the
         * question was about an account that is gone.
         */
        void answer(Superstep step, int[] nodes, Rows answers);
    }

    private final int partition;
    private final Answerer answerer;

    /** The cached answers. The key is a node's address, or the bitwise complement of an account's. */
    private final KeyedRows known;

    Inquiry(LoopContext context, Answerer answerer) {
        this(context, context.keyedRows("inquiry", LAST_FIELD + 1), answerer);
    }

    /** Creates an inquiry that uses {@code known} as its cache, and so can reuse the answers of earlier stages. */
    Inquiry(LoopContext context, KeyedRows known, Answerer answerer) {
        this.partition = context.partition();
        this.answerer = answerer;
        this.known = known;
    }

    /**
     * Stores the answers that have arrived, and answers other partitions' questions. Call it first in each superstep
     * but the stage's first.
     */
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

    /** Empties the cache. No question may still be unanswered. */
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
