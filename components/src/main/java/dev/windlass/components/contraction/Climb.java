package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;

/**
 * Distinct accounts, numbered from 0, each with a handle. Asking about one replaces its handle, two supersteps later,
 * with the handle {@linkplain Hooks#above above} it. The root of a giant is thus asked once by each partition.
 */
final class Climb {
    /** An account's address, and where to answer. */
    static final Channel QUESTIONS = Channel.byAddress("climb-questions", 2);

    static final Channel ANSWERS = Channel.byAddress("climb-answers", 2);

    private static final int HANDLE = 1;

    private final int partition;
    private final KeyedRows nodes;

    Climb(LoopContext context, String name) {
        partition = context.partition();
        nodes = context.keyedRows(name, 2);
    }

    /** Answers the questions that other partitions' climbs have sent here. */
    static void answer(Superstep step, Hooks hooks) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        Outbox askers = step.outbox(ANSWERS);
        for (Rows questions : step.inbox(QUESTIONS)) {
            for (int row = 0; row < questions.size(); row++) {
                askers.send(questions.get(row, 1), hooks.above(accounts, questions.get(row, 0)));
            }
        }
    }

    /** Returns an account's number. Of its handles, the one that says most is kept. */
    int add(long handle) {
        int node = nodes.insert(Handle.address(handle));
        nodes.set(node, HANDLE, Math.max(handle, handle(node)));
        return node;
    }

    int size() {
        return nodes.size();
    }

    long address(int node) {
        return nodes.get(node, 0);
    }

    long handle(int node) {
        return nodes.get(node, HANDLE);
    }

    void ask(int node, Outbox questions) {
        questions.send(address(node), Keys.address(partition, node));
    }

    /** Takes this superstep's answers, and tells whether there were any. */
    boolean receive(Superstep step) {
        boolean any = false;
        for (Rows answers : step.inbox(ANSWERS)) {
            for (int row = 0; row < answers.size(); row++) {
                nodes.set(Keys.addressIndex(answers.get(row, 0)), HANDLE, answers.get(row, 1));
                any = true;
            }
        }
        return any;
    }

    /** Forgets all accounts, and makes room for about {@code expected} others. */
    void reset(int expected) {
        nodes.clear();
        nodes.reserve(expected);
    }
}
