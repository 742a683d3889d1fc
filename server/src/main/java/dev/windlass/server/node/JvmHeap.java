package dev.windlass.server.node;

import dev.windlass.engine.memory.Heap;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/** This JVM's heap. */
final class JvmHeap implements Heap {
    private final Runtime runtime = Runtime.getRuntime();
    private final long maxBytes = runtime.maxMemory();
    private final List<MemoryPoolMXBean> olderPools = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
            .toList();

    @Override
    public long maxBytes() {
        return maxBytes;
    }

    @Override
    public long usedBytes() {
        return runtime.totalMemory() - runtime.freeMemory();
    }

    @Override
    public long olderBytes() {
        return olderPools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    }

    @Override
    public void collect() {
        System.gc();
    }
}
