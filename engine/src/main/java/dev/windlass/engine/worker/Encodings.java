package dev.windlass.engine.worker;

import dev.windlass.engine.loop.LoopMemory;
import dev.windlass.engine.protocol.NodeContext;
import java.util.Collection;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Has a node's partitions store something of a loop, without filling the heap with the encoded copies. */
record Encodings(NodeContext node, LoopMemory memory) {
    /** Encoding needs twice the rows' size: they are packed, and then copied into their record. */
    private static final int COPIES = 2;

    /** Partitions are encoded side by side only if all their copies fit in 1/10 of the heap. */
    private static final int HEAP_PER_BYTE_AT_ONCE = 10;

    /**
     * Stores all items, side by side if the heap allows, and otherwise one by one. {@code bytesOf} is the most that one
     * item encodes at a time.
     */
    <T> void forEach(Collection<T> items, ToLongFunction<T> bytesOf, Consumer<T> store) {
        long allBytes = COPIES * items.stream().mapToLong(bytesOf).sum();
        if (node.memory().guard().isEmpty() || allBytes <= node.memory().heapBytes() / HEAP_PER_BYTE_AT_ONCE) {
            node.fibers().forEach(items, store);
        } else {
            items.forEach(store);
        }
    }

    /**
     * Encodes on a compute thread, and fails the window if the heap has no room. The need is not known in advance,
     * since only packing tells it.
     */
    <T> T encode(long window, Supplier<T> encoder) {
        return node.fibers().compute(() -> memory.call(window, encoder));
    }
}
