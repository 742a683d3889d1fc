package dev.windlass.components.contraction;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.store.Handle;

/**
 * A union-find structure in which one partition notes what it has learned of which accounts are above which in the
 * forest. It numbers the accounts from 0, and calls those numbers <em>nodes</em>.
 */
final class Ancestry {
    private static final int HANDLE = 1;

    /** The field with the number of a node that is known to be above this one, plus one. It is 0 if none is known. */
    private static final int ABOVE = 2;

    private final KeyedRows nodes;

    Ancestry(LoopContext context, String name) {
        nodes = context.keyedRows(name, 3);
    }

    /**
     * Returns the number of a handle's account, and adds the account if it is new. Of the handles given for one
     * account, the one with the highest rank is kept.
     */
    int add(long handle) {
        int node = nodes.insert(Handle.address(handle));
        nodes.set(node, HANDLE, Math.max(handle, handle(node)));
        return node;
    }

    /**
     * Loads into the CPU's cache the rows that {@link #add} will need for the handles in a field of the next messages.
     */
    void prefetch(Lookahead ahead, Rows messages, int from, int field) {
        ahead.load(nodes, messages, from, field, Handle.ADDRESS_MASK);
    }

    void reserve(int moreNodes) {
        nodes.reserve(moreNodes);
    }

    int size() {
        return nodes.size();
    }

    long handle(int node) {
        return nodes.get(node, HANDLE);
    }

    void link(int node, int above) {
        nodes.set(node, ABOVE, above + 1L);
    }

    /** Returns the highest node that is known to be above {@code node}, or {@code node} itself if none is. */
    int top(int node) {
        int top = node;
        for (int above = above(top); above >= 0; above = above(top)) {
            top = above;
        }
        for (int current = node; current != top; ) {
            int next = above(current);
            link(current, top);
            current = next;
        }
        return top;
    }

    private int above(int node) {
        return (int) nodes.get(node, ABOVE) - 1;
    }
}
