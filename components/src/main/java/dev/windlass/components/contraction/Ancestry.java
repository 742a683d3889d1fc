package dev.windlass.components.contraction;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.store.Handle;

/** What one partition has learned of which accounts are above which. The accounts are <em>nodes</em>, numbered from 0. */
final class Ancestry {
    private static final int HANDLE = 1;

    /** A node above this one, plus one, or 0 if none is known. */
    private static final int ABOVE = 2;

    private final KeyedRows nodes;

    Ancestry(LoopContext context, String name) {
        nodes = context.keyedRows(name, 3);
    }

    /** Returns an account's node. Of its handles, the highest is kept. */
    int add(long handle) {
        int node = nodes.insert(Handle.address(handle));
        nodes.set(node, HANDLE, Math.max(handle, handle(node)));
        return node;
    }

    /** Comes before the handles in a field of the next messages are added. */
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

    /** Returns the highest node that is known to be above one, or else that one. */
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
