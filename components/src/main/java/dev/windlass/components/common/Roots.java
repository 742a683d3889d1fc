package dev.windlass.components.common;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;

/** Follows a batch of addresses to their roots, with one round of questions for each level and none asked twice. */
public final class Roots {
    private static final int ABOVE = 1;
    private static final int ANSWER = 2;

    /** Each address met, with the number of the one above it. A root is above itself, and has a row in the answers. */
    private final KeyedRows nodes = new KeyedRows(3);

    private final Rows answers = new Rows(3);

    /** Adds an address to follow, and returns the number by which to ask for its root. */
    int add(long address) {
        return nodes.insert(address);
    }

    void resolve(PublishedWindow window, Query climb) {
        int asked = 0;
        while (asked < nodes.size()) {
            Rows request = new Rows(2, nodes.size() - asked);
            for (; asked < nodes.size(); asked++) {
                request.add(nodes.get(asked, 0), asked);
            }
            window.ask(climb, request).forEach(this::accept);
        }
    }

    private void accept(Rows answer) {
        for (int row = 0; row < answer.size(); row++) {
            int node = (int) answer.get(row, 1);
            if (answer.get(row, 2) == 0) {
                nodes.set(node, ABOVE, add(answer.get(row, 0)));
            } else {
                nodes.set(node, ABOVE, node);
                nodes.set(node, ANSWER, answers.addCopy(answer, row));
            }
        }
    }

    /** Appends the label of a node's component, and returns its size. */
    long addLabel(int node, AccountIds labels) {
        int answer = (int) nodes.get(root(node), ANSWER);
        labels.addFrom(answers, answer, 0);
        return answers.get(answer, 2);
    }

    Root describe(int node) {
        int root = root(node);
        int answer = (int) nodes.get(root, ANSWER);
        return new Root(nodes.get(root, 0), AccountId.read(answers, answer, 0), answers.get(answer, 2));
    }

    private int root(int start) {
        int node = start;
        while (nodes.get(node, ABOVE) != node) {
            node = (int) nodes.get(node, ABOVE);
        }
        return node;
    }

    /** The account that stands for a component. */
    public record Root(long address, AccountId label, long size) {}
}
