package dev.windlass.server.support;

import dev.windlass.engine.platform.Scratch;
import java.lang.foreign.MemorySegment;

/** Scratch space in the heap, which needs no closing. */
public final class MemoryScratch implements Scratch, Scratch.Region {
    @Override
    public Region open() {
        return this;
    }

    @Override
    public MemorySegment allocate(int bytes) {
        return MemorySegment.ofArray(new byte[bytes]);
    }

    @Override
    public void close() {}
}
