package dev.windlass.engine.local;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.windlass.engine.platform.Scratch;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Scratch space that needs no disk. */
final class OffHeapRegion implements Scratch.Region {
    private final List<MemorySegment> pieces = new ArrayList<>();

    /** Closing a shared arena briefly stops every thread, so there is none until it is needed. */
    private @Nullable Arena arena;

    @Override
    public long append(byte[] bytes, int length) {
        if (arena == null) {
            arena = Arena.ofShared();
        }
        pieces.add(arena.allocateFrom(JAVA_BYTE, MemorySegment.ofArray(bytes), JAVA_BYTE, 0, length));
        return pieces.size() - 1L;
    }

    @Override
    public byte[] read(long position, int length) {
        return pieces.get((int) position).toArray(JAVA_BYTE);
    }

    @Override
    public void close() {
        if (arena != null) {
            arena.close();
            arena = null;
        }
    }
}
