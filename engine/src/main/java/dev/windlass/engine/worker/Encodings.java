package dev.windlass.engine.worker;

import dev.windlass.engine.loop.LoopMemory;
import dev.windlass.engine.protocol.NodeContext;
import java.util.Collection;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Has a node's partitions store something of a loop, without filling the heap with the encoded copies. */
record Encodings(NodeContext node, LoopMemory memory) {
    /** Rows are packed, and then copied into their record. */
    private static final int COPIES = 2;

    /** Copies of up to this part of the heap are made side by side. */
    private static final int HEAP_PER_BYTE_AT_ONCE = 10;

    /** {@code bytesOf} is the most that one item encodes at a time. */
    <T> void forEach(long window, Collection<T> items, ToLongFunction<T> bytesOf, Consumer<T> store) {
        long allBytes = COPIES * items.stream().mapToLong(bytesOf).sum();
        if (node.memory().guard().isEmpty() || allBytes <= node.memory().heapBytes() / HEAP_PER_BYTE_AT_ONCE) {
            node.fibers().forEach(items, store);
            return;
        }
        for (T item : items) {
            long bytes = COPIES * bytesOf.applyAsLong(item);
            node.fibers().compute(1, () -> memory.requireRoom(window, bytes));
            store.accept(item);
        }
    }
}
