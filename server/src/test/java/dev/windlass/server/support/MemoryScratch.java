package dev.windlass.server.support;

import dev.windlass.engine.platform.Scratch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Scratch space in the heap, which needs no closing. */
public final class MemoryScratch implements Scratch, Scratch.Region {
    private final List<byte[]> pieces = new ArrayList<>();

    @Override
    public Region open() {
        return this;
    }

    @Override
    public long append(byte[] bytes, int length) {
        pieces.add(Arrays.copyOf(bytes, length));
        return pieces.size() - 1L;
    }

    @Override
    public byte[] read(long position, int length) {
        return pieces.get((int) position);
    }

    @Override
    public void close() {}
}
