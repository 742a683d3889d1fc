package dev.windlass.engine.local;

import dev.windlass.engine.platform.Scratch;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Scratch space that needs no disk. */
final class OffHeapRegion implements Scratch.Region {
    private final Arena arena = Arena.ofShared();

    @Override
    public MemorySegment allocate(int bytes) {
        return arena.allocate(bytes, Long.BYTES);
    }

    @Override
    public void close() {
        arena.close();
    }
}
