package dev.windlass.components.contraction.split;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.common.Endpoints;
import dev.windlass.components.contraction.store.Bypasses;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.contraction.store.Nodes;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Tells which links <em>joined</em>, and so are part of the forest's spanning trees. Such a link is the hook of a node above one of its
 * accounts, so a test follows both chains of hooks. Marking links as they join would make every cluster pay for retractions.
 */
final class LinkTests {
    // An answer about a node is its hook, when it got its account, and its address.
    private static final int TARGET = 1;
    private static final int NEAR = 2;
    private static final int FAR = 3;
    private static final int MOMENT = 4;
    private static final int BORN = 5;
    private static final int NODE = 6;
    private static final long NO_HOOK = -1;

    // A test starts with its two accounts, and has for each the row of the answer that it has got to.
    private static final int PLACES = 2;
    private static final int TAG = 4;
    /** From when both accounts have had their nodes. An earlier hook joined nodes that are empty now. */
    private static final int SINCE = 5;

    private static final long NOT_KNOWN = Long.MAX_VALUE;

    interface Listener {
        /** Is told of a link that joined. The near side was hooked under the other. */
        void joined(long tag, long account, long other, boolean accountIsNear);
    }

    private final int partition;
    private final Inquiry hooks;
    private final Rows tests;

    LinkTests(LoopContext context, KeyedRows known) {
        partition = context.partition();
        hooks = new Inquiry(context, known, this::answer);
        tests = context.rows("link-tests", SINCE + 1);
    }

    void add(Superstep step, long account, long other, long tag) {
        int test = tests.add(account, other, hooks.aboutAccount(step, account), hooks.aboutAccount(step, other));
        tests.set(test, TAG, tag);
        tests.set(test, SINCE, NOT_KNOWN);
    }

    /** Comes in each superstep after the entry. A test that is not decided goes on if its tag passes {@code goesOn}. */
    void advance(Superstep step, Listener listener, LongPredicate goesOn) {
        hooks.exchange(step);
        Bypasses bypasses = Bypasses.of(step);
        Rows open = new Rows(tests.width());
        for (int test = 0; test < tests.size(); test++) {
            if (!isDecided(step, test, bypasses, listener) && goesOn.test(tests.get(test, TAG))) {
                open.addCopy(tests, test);
            }
        }
        tests.truncate(0);
        tests.addRange(open, 0, open.size());
    }

    private boolean isDecided(Superstep step, int test, Bypasses bypasses, Listener listener) {
        if (tests.get(test, SINCE) == NOT_KNOWN) {
            if (!hooks.isAnswered(place(test, 0)) || !hooks.isAnswered(place(test, 1))) {
                return false;
            }
            tests.set(test, SINCE, Math.max(hooks.get(place(test, 0), BORN), hooks.get(place(test, 1), BORN)));
            Boolean isInTree = bypasses.isInTree(hooks.get(place(test, 0), NODE), hooks.get(place(test, 1), NODE));
            if (isInTree != null) {
                if (isInTree) {
                    listener.joined(
                            tests.get(test, TAG),
                            tests.get(test, 0),
                            tests.get(test, 1),
                            tests.get(test, 0) < tests.get(test, 1));
                }
                return true;
            }
        }
        for (int side = 1; side >= 0; side--) {
            if (climbsToLink(step, test, side)) {
                listener.joined(tests.get(test, TAG), tests.get(test, 0), tests.get(test, 1), side == 0);
                return true;
            }
        }
        return hooks.isAnswered(place(test, 0)) && hooks.isAnswered(place(test, 1));
    }

    private boolean climbsToLink(Superstep step, int test, int side) {
        for (int row = place(test, side);
                hooks.isAnswered(row) && hooks.get(row, TARGET) != NO_HOOK;
                row = place(test, side)) {
            if (hooks.get(row, NEAR) == tests.get(test, side)
                    && hooks.get(row, FAR) == tests.get(test, 1 - side)
                    && hooks.get(row, MOMENT) >= tests.get(test, SINCE)) {
                return true;
            }
            tests.set(test, PLACES + side, hooks.aboutNode(step, hooks.get(row, TARGET)));
        }
        return false;
    }

    private int place(int test, int side) {
        return (int) tests.get(test, PLACES + side);
    }

    private void answer(Superstep step, int[] nodes, Rows answers) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        LongStream.Builder wanted = LongStream.builder();
        for (int row = 0; row < nodes.length; row++) {
            answers.set(row, TARGET, NO_HOOK);
            answers.set(row, NODE, Keys.address(partition, nodes[row]));
            answers.set(row, BORN, Nodes.born(accounts, nodes[row]));
            if (nodes[row] != KeyedRows.ABSENT && !Forest.isRoot(accounts, nodes[row])) {
                wanted.add(Endpoints.pair(Forest.hook(accounts, nodes[row]), row));
            }
        }
        Joins joins = new Joins(step, partition);
        Rows edge = new Rows(Edge.WIDTH);
        // In this order each block is read once.
        for (long hookAndRow : wanted.build().sorted().toArray()) {
            int row = Endpoints.second(hookAndRow);
            edge.truncate(0);
            joins.addEdge(Endpoints.first(hookAndRow), edge);
            answers.set(row, TARGET, Handle.address(edge.get(0, Edge.FAR)));
            answers.set(row, NEAR, Edge.account(edge, 0, Edge.NEAR_ACCOUNT));
            answers.set(row, FAR, Edge.account(edge, 0, Edge.FAR_ACCOUNT));
            answers.set(row, MOMENT, joins.era(Endpoints.first(hookAndRow)).moment());
        }
    }
}
